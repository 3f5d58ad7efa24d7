// Package client is the Go SDK of Tessera Drive.
//
// Every call fails over between gateways and retries until it has a definite
// answer, its context ends, or Config.RetryTimeout passes. Requests that change
// state carry an idempotency key, so a retry is applied at most once. A refusal
// is returned as an *api.Problem; see api.GetCode.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/netio"
)

// DefaultRetryTimeout is the default of Config.RetryTimeout.
const DefaultRetryTimeout = 30 * time.Second

// Config configures a Client. Only Gateways and Token are required.
type Config struct {
	// Gateways are base URLs. Plain HTTP is accepted for loopback addresses only.
	Gateways []string
	// Token is the device's bearer token.
	Token string
	// TLS is nil to trust the system's roots. See LoadTLSConfig.
	TLS *tls.Config
	// RetryTimeout is how long a call keeps retrying after its first failure.
	RetryTimeout time.Duration
	// Chunking saves one request if the caller already knows the cluster's setting.
	Chunking block.Chunking
	// DialContext replaces the TCP dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client acts as one device. It is safe for concurrent use.
type Client struct {
	baseURLs      []*url.URL
	successors    []int // The index that follows each gateway in a failover.
	authorization string
	retryTimeout  time.Duration
	tlsConfig     *tls.Config
	dialContext   func(ctx context.Context, network, address string) (net.Conn, error)

	session sessionCache
	gateway atomic.Pointer[gateway]
	// lastFailedGateway is the last one whose watch stream ended.
	lastFailedGateway atomic.Pointer[gateway]
	chunking          atomic.Pointer[block.Chunking]
}

// New validates config and returns a client without connecting.
func New(config Config) (*Client, error) {
	if len(config.Gateways) == 0 {
		return nil, errors.New("no gateway URL is configured")
	}
	client := &Client{
		authorization: "Bearer " + strings.TrimSpace(config.Token),
		successors:    chooseSuccessors(len(config.Gateways)),
		retryTimeout:  cmp.Or(config.RetryTimeout, DefaultRetryTimeout),
		tlsConfig:     config.TLS,
		dialContext:   config.DialContext,
	}
	if strings.ContainsFunc(client.authorization, unicode.IsControl) {
		return nil, errors.New("token contains a control character")
	}
	if client.dialContext == nil {
		client.dialContext = new(net.Dialer).DialContext
	}
	for _, text := range config.Gateways {
		baseURL, err := parseGatewayURL(text)
		if err != nil {
			return nil, err
		}
		client.baseURLs = append(client.baseURLs, baseURL)
	}
	client.gateway.Store(client.newGateway(rand.N(len(client.baseURLs))))
	if config.Chunking != (block.Chunking{}) {
		client.chunking.Store(new(config.Chunking))
	}
	return client, nil
}

// Close closes idle connections. Calls in flight end with their contexts.
func (c *Client) Close() { c.gateway.Load().pool.closeUnused() }

// LoadTLSConfig returns a configuration that trusts the certificates in caFile,
// or the system's roots if caFile is empty.
func LoadTLSConfig(caFile string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if caFile == "" {
		return config, nil
	}
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(bytes.TrimPrefix(certificates, []byte("\ufeff"))) {
		return nil, fmt.Errorf("CA file %s contains no PEM certificate", caFile)
	}
	return config, nil
}

func parseGatewayURL(text string) (*url.URL, error) {
	baseURL, err := url.Parse(strings.TrimRight(strings.TrimSpace(text), "/"))
	if err != nil || baseURL.Host == "" || baseURL.Scheme != "https" && baseURL.Scheme != "http" {
		return nil, fmt.Errorf("gateway URL %q does not have the form https://HOST[:PORT]", text)
	}
	if baseURL.Scheme == "http" && !netio.IsLoopback(baseURL.Hostname()) {
		return nil, fmt.Errorf("gateway URL %q would send the token unencrypted; use https", text)
	}
	return baseURL, nil
}
