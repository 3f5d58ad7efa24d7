package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"unicode"
)

// login holds the settings of a Client that ReplaceLogin replaces, apart from its gateways.
type login struct {
	authorization     string
	hasToken          bool
	tlsConfig         *tls.Config
	transport         *http.Transport
	onGatewaysChanged func(gateways []string)
}

// ReplaceLogin makes the client use the Gateways, Token, TLS and OnGatewaysChanged of config. Running calls and
// watches continue with them, so check first, with WithLogin, that they belong to the same user and cluster.
func (c *Client) ReplaceLogin(config Config) error {
	previous := c.login.Load()
	baseURLs, err := c.setLogin(config)
	if err != nil {
		return err
	}
	c.cancelSearch()
	c.session.latest.Store(nil) // A resumed session would skip the new trust check.
	c.channelRetry.reset()
	c.gateway.Swap(c.newGateway(baseURLs[0])).retireChannel()
	previous.transport.CloseIdleConnections()
	return nil
}

// GetKnownUser returns the user of the last successful GetIdentity, or "". It makes no request, so it outlasts a revocation.
func (c *Client) GetKnownUser() string { return *cmp.Or(c.user.Load(), new("")) }

// WithLogin returns a new client with the login of config. It shares the dialer of c, and its record of refused proxy credentials.
func (c *Client) WithLogin(config Config) (*Client, error) {
	config.DialContext, config.RetryTimeout = c.dialContext, c.retryTimeout
	return newClient(config, c.forwardProxy)
}

// setLogin validates and stores the login of config, and returns its gateways in the order of failover.
func (c *Client) setLogin(config Config) ([]*url.URL, error) {
	token := strings.TrimSpace(config.Token)
	if len(config.Gateways) == 0 {
		return nil, errors.New("no gateway URL is configured")
	}
	if strings.ContainsFunc(token, unicode.IsControl) {
		return nil, errors.New("token contains a control character")
	}
	baseURLs := make([]*url.URL, len(config.Gateways))
	for index, text := range config.Gateways {
		var err error
		if baseURLs[index], err = parseGatewayURL(text); err != nil {
			return nil, err
		}
		if _, err := c.forwardProxy.selectURL(baseURLs[index]); err != nil {
			return nil, err
		}
	}
	c.linkBaseURL.Store(baseURLs[0])
	c.setGateways(baseURLs)
	c.login.Store(&login{
		authorization: "Bearer " + token, hasToken: token != "", tlsConfig: config.TLS,
		transport: c.newTransport(config.TLS), onGatewaysChanged: config.OnGatewaysChanged,
	})
	return baseURLs, nil
}
