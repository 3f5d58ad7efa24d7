package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpproxy"
)

// ErrProxySettings matches the error for a malformed HTTPS_PROXY, or for credentials that the proxy refuses. A call does not retry it.
var ErrProxySettings = errors.New("check HTTPS_PROXY")

var (
	proxySchemes = []string{"http", "https", "socks5", "socks5h"}
	// credentialRetryDelays follow successive refusals. Directories lock an account after a few failures within about 30 minutes.
	credentialRetryDelays = []time.Duration{time.Minute, 10 * time.Minute, 35 * time.Minute}
)

// proxyTurnTimeout ends the turn of a connection whose gateway is slow to accept the tunnel. A refusal comes sooner.
const proxyTurnTimeout = 500 * time.Millisecond

// forwardProxy selects the proxy of the environment, and keeps refused credentials from being sent again and again.
type forwardProxy struct {
	// proxyURL is nil if HTTPS_PROXY is empty, or malformed as parseError says.
	proxyURL   *url.URL
	parseError error
	// matchTarget returns nil for a URL that needs no proxy.
	matchTarget func(*url.URL) (*url.URL, error)
	// turn is held while a connection presents the credentials, so that a refusal stops the next one.
	turn        chan struct{}
	turnTimeout time.Duration

	mutex        sync.Mutex
	refusal      error
	refusalCount int
	retryTime    time.Time
}

func newForwardProxy(environment *httpproxy.Config) *forwardProxy {
	// httpproxy ignores a malformed value, so it gets a placeholder and only applies NO_PROXY.
	matcher := httpproxy.Config{HTTPSProxy: "http://proxy.invalid", NoProxy: environment.NoProxy}
	proxy := &forwardProxy{turn: make(chan struct{}, 1), turnTimeout: proxyTurnTimeout}
	if text := strings.TrimSpace(environment.HTTPSProxy); text != "" {
		proxy.matchTarget = matcher.ProxyFunc()
		proxy.proxyURL, proxy.parseError = parseProxyURL(text)
	}
	return proxy
}

// parseProxyURL never quotes text, which may contain a password.
func parseProxyURL(text string) (*url.URL, error) {
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	if err == nil && parsed.Port() != "" {
		_, err = strconv.ParseUint(parsed.Port(), 10, 16)
	}
	// A mistyped scheme, or an unescaped delimiter in a password, moves the host out of the authority.
	if err != nil || !slices.Contains(proxySchemes, parsed.Scheme) || parsed.Hostname() == "" || strings.ContainsAny(parsed.Host, `"';,`) ||
		strings.Trim(parsed.Path, "/")+parsed.RawQuery+parsed.Fragment != "" {
		return nil, fmt.Errorf("%w: it does not have the form http://[USER:PASSWORD@]HOST[:PORT], with special characters in USER and PASSWORD percent-encoded", ErrProxySettings)
	}
	return parsed, nil
}

// selectURL returns the proxy for target, or nil.
func (p *forwardProxy) selectURL(target *url.URL) (*url.URL, error) {
	if p.matchTarget == nil {
		return nil, nil
	}
	if placeholder, err := p.matchTarget(target); placeholder == nil {
		return nil, err
	}
	return p.proxyURL, p.parseError
}

// selectForRequest is http.Transport.Proxy. It fails while the credentials are withheld.
func (p *forwardProxy) selectForRequest(request *http.Request) (*url.URL, error) {
	proxyURL, err := p.selectURL(request.URL)
	if proxyURL != nil {
		err = p.getRefusal()
	}
	return proxyURL, err
}

func (p *forwardProxy) getRefusal() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.retryTime) {
		return p.refusal
	}
	return nil
}

// waitForTurn returns once the connection for target may present the credentials, if it has any.
func (p *forwardProxy) waitForTurn(ctx context.Context, target *dialTarget) error {
	if proxyURL, _ := p.selectURL(target.baseURL); proxyURL == nil || proxyURL.User == nil { // The transport has checked the error.
		return nil
	}
	select {
	case p.turn <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	endTurn := sync.OnceFunc(func() { <-p.turn })
	if refusal := p.getRefusal(); refusal != nil {
		endTurn()
		return refusal
	}
	target.endProxyTurn.Store(&endTurn)
	time.AfterFunc(p.turnTimeout, endTurn)
	return nil
}

// handleConnectResponse is http.Transport.OnProxyConnectResponse.
func (p *forwardProxy) handleConnectResponse(ctx context.Context, _ *url.URL, request *http.Request, response *http.Response) error {
	if endTurn := ctx.Value(dialTargetKey{}).(*dialTarget).endProxyTurn.Load(); endTurn != nil {
		defer (*endTurn)()
	}
	switch response.StatusCode {
	case http.StatusOK:
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.refusalCount = 0
		return nil
	case http.StatusProxyAuthRequired, http.StatusUnauthorized:
		return p.recordRefusal()
	}
	return fmt.Errorf("proxy %s of HTTPS_PROXY answered CONNECT %s with status %d %s", p.proxyURL.Host, request.Host, response.StatusCode, http.StatusText(response.StatusCode))
}

// convertError records the refusal of a SOCKS proxy, which net/http reports only as text. It returns any other err unchanged.
func (p *forwardProxy) convertError(target *url.URL, err error) error {
	if proxyURL, _ := p.selectURL(target); proxyURL != nil && err != nil && strings.HasSuffix(err.Error(), "username/password authentication failed") {
		return p.recordRefusal()
	}
	return err
}

func (p *forwardProxy) recordRefusal() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.retryTime) {
		return p.refusal
	}
	if p.proxyURL.User == nil { // No account can be locked, so the delay does not grow.
		p.refusal = fmt.Errorf("%w: proxy %s requires a user name and password, with Basic authentication", ErrProxySettings, p.proxyURL.Host)
		p.refusalCount = 0
	} else {
		p.refusal = fmt.Errorf("%w: proxy %s refused the password of user %q; correct it and restart this program",
			ErrProxySettings, p.proxyURL.Host, p.proxyURL.User.Username())
	}
	p.retryTime = time.Now().Add(credentialRetryDelays[min(p.refusalCount, len(credentialRetryDelays)-1)])
	p.refusalCount++
	return p.refusal
}
