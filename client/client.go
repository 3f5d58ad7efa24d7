// Package client is the Go SDK of Tessera Drive.
//
// Every call fails over between gateways and retries until it has a definite
// answer, its context ends, or Config.RetryTimeout passes. Requests that change
// state carry an idempotency key, so a retry is applied at most once; only cluster
// administration and garbage collection run again. A refusal is returned as an *api.Problem; see api.GetCode.
//
// Watches and small requests share one connection, the device channel. Large transfers use plain HTTP.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/loopback"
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
	// OnGatewaysChanged, if set, makes the client follow the cluster's gateways. When GetIdentity finds that they
	// have changed, the client uses them and passes them to it. It is not called behind a proxy or load balancer.
	OnGatewaysChanged func(gateways []string)
	// OnCorruptBlock, if set, is called concurrently for each received block that fails its hash check. The client fetches it again.
	OnCorruptBlock func(err error)
	// CacheURL is the base URL of an office cache, or NoCache. If it is empty, the cluster's setting selects the cache.
	CacheURL string
	// OnCacheFailure, if set, is called when the client suspends its use of the cache. Gateways then serve its downloads.
	OnCacheFailure func(err error)
	// DialContext replaces the TCP dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client acts as one device. It is safe for concurrent use.
type Client struct {
	// linkBaseURL is the first configured gateway.
	linkBaseURL atomic.Pointer[url.URL]
	// baseURLs are the gateways in the order of failover, a random cycle that spreads the devices of a failed one.
	baseURLs atomic.Pointer[[]*url.URL]
	login    atomic.Pointer[login]
	// user is nil until GetIdentity has succeeded.
	user         atomic.Pointer[string]
	forwardProxy *forwardProxy
	retryTimeout time.Duration
	dialContext  func(ctx context.Context, network, address string) (net.Conn, error)

	// uploads and downloads schedule the block requests of all calls.
	uploads, downloads flow.Window

	onCorruptBlock func(err error)
	// refusedBodySize is the smallest request body that a proxy has refused, or 0.
	refusedBodySize atomic.Int64

	cache   cacheSelector
	pushed  pushedBlocks
	session sessionCache
	gateway atomic.Pointer[gateway]
	// lastFailedGateway is the last one whose channel ended.
	lastFailedGateway atomic.Pointer[gateway]
	// returnTime is when an advisory move last ended at the URL that it started from.
	returnTime atomic.Pointer[time.Time]
	// switchLimiter paces the departures from gateways that still respond.
	switchLimiter *rate.Limiter
	chunking      atomic.Pointer[block.Chunking]

	clusterVersion atomic.Pointer[cachedClusterVersion]
	// isChannelSuspect is set from the failure of a channel that has delivered no frame until any channel delivers one.
	isChannelSuspect atomic.Bool
	channelRetry     retrySchedule
	// downloadDelay is the time.Duration for which the last bulk download waited for its response.
	downloadDelay atomic.Int64

	searchMutex sync.Mutex
	search      *channelSearch // nil unless one is running
}

// New validates config and returns a client without connecting.
func New(config Config) (*Client, error) {
	return newClient(config, newForwardProxy(httpproxy.FromEnvironment()))
}

func newClient(config Config, proxy *forwardProxy) (*Client, error) {
	client := &Client{
		switchLimiter:  rate.NewLimiter(rate.Every(switchInterval), switchBurst),
		retryTimeout:   cmp.Or(config.RetryTimeout, DefaultRetryTimeout),
		dialContext:    config.DialContext,
		forwardProxy:   proxy,
		onCorruptBlock: config.OnCorruptBlock,
	}
	if client.dialContext == nil {
		client.dialContext = new(net.Dialer).DialContext
	}
	baseURLs, err := client.setLogin(config)
	if err != nil {
		return nil, err
	}
	if err := client.configureCache(config); err != nil {
		return nil, err
	}
	client.gateway.Store(client.newGateway(baseURLs[0]))
	if config.Chunking != (block.Chunking{}) {
		client.chunking.Store(new(config.Chunking))
	}
	return client, nil
}

// Close closes each connection as soon as it is idle. Calls in flight end with their contexts.
func (c *Client) Close() {
	c.closeCache()
	c.cancelSearch()
	c.gateway.Load().retireChannel()
	c.login.Load().transport.CloseIdleConnections()
}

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
	if baseURL.Scheme == "http" && !loopback.ContainsHost(baseURL.Hostname()) {
		return nil, fmt.Errorf("gateway URL %q would send the token unencrypted; use https", text)
	}
	return baseURL, nil
}
