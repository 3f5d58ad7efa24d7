package client

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/flow"
)

// NoCache is the Config.CacheURL of a device that uses no office cache, whatever the cluster's setting.
const NoCache = "off"

const (
	// minCachedSize is the smallest transfer that uses a cache. For a smaller one, the round trip for the grant outweighs the bytes.
	minCachedSize = flow.MinScheduledSize
	// cacheResponseTimeout bounds the connection to a cache and its response header, which never waits for the office's link.
	cacheResponseTimeout = time.Second
	// A failed cache is suspended for suspensionFactor times as long as the failure took, so failures cost a negligible share of any period.
	suspensionFactor             = 300
	minSuspension, maxSuspension = 5 * time.Second, 10 * time.Minute
)

var (
	errCacheSuspended = errors.New("the office cache is suspended")
	errCacheSilent    = fmt.Errorf("no response within %s", cacheResponseTimeout)
)

// cacheSelector holds the office cache of a Client.
type cacheSelector struct {
	// configuredURL is Config.CacheURL.
	configuredURL string
	onFailure     func(err error)

	mutex sync.Mutex
	// current is nil if the device has no cache.
	current *cacheSession
}

// cacheSession is the use of one cache until its first failure.
type cacheSession struct {
	baseURL, name string
	transport     *http.Transport
	// ctx ends with the failure, and so ends all requests to the cache.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// resumeTime is set before ctx ends, and is guarded by cacheSelector.mutex.
	resumeTime time.Time

	downloads flow.Window
	hedging   cacheHedging
	fills     cacheFills
	// latestGrants holds a receivedGrant for each api.NamespaceID.
	latestGrants sync.Map
	// receivedBytes counts what all reads have received.
	receivedBytes atomic.Int64
}

func (c *Client) configureCache(config Config) (err error) {
	c.cache.configuredURL, c.cache.onFailure = config.CacheURL, config.OnCacheFailure
	if config.CacheURL != "" && config.CacheURL != NoCache {
		if c.cache.configuredURL, err = api.NormalizeCacheURL(config.CacheURL); err == nil {
			c.cache.current = c.newCacheSession(c.cache.configuredURL)
		}
	}
	return err
}

// newCacheSession uses no proxy, because the cache is on the device's network.
func (c *Client) newCacheSession(baseURL string) *cacheSession {
	session := &cacheSession{baseURL: baseURL, name: cryptorand.Text(), transport: &http.Transport{
		DialContext: c.dialContext, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout, DisableCompression: true,
	}}
	if gatewayTLS := c.login.Load().tlsConfig; gatewayTLS != nil {
		session.transport.TLSClientConfig = &tls.Config{RootCAs: gatewayTLS.RootCAs, MinVersion: tls.VersionTLS12}
	}
	session.ctx, session.cancel = context.WithCancelCause(context.Background())
	return session
}

// recordCacheURL applies the cache that a gateway has named, or "" for none. Discovery costs no request of its own.
func (c *Client) recordCacheURL(text string) {
	if c.cache.configuredURL != "" {
		return
	}
	baseURL, err := api.NormalizeCacheURL(text)
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if err != nil {
		c.cache.current = nil
	} else if c.cache.current == nil || c.cache.current.baseURL != baseURL {
		c.cache.current = c.newCacheSession(baseURL)
	}
}

// getCacheSession returns nil if the device has no cache, or that is suspended.
func (c *Client) getCacheSession() *cacheSession {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if current := c.cache.current; current != nil && current.ctx.Err() != nil {
		if time.Now().Before(current.resumeTime) {
			return nil
		}
		c.cache.current = c.newCacheSession(current.baseURL)
	}
	return c.cache.current
}

// suspendCache ends session because of reason, a failure that has cost lostTime.
func (c *Client) suspendCache(session *cacheSession, reason error, lostTime time.Duration) {
	suspension := min(max(suspensionFactor*lostTime, minSuspension), maxSuspension)
	c.cache.mutex.Lock()
	isFirst := session.ctx.Err() == nil
	if isFirst {
		session.resumeTime = time.Now().Add(suspension)
		session.cancel(errCacheSuspended)
	}
	c.cache.mutex.Unlock()
	session.transport.CloseIdleConnections()
	if isFirst && c.cache.onFailure != nil {
		c.cache.onFailure(fmt.Errorf("office cache %s is not used for %s: %w", session.baseURL, suspension.Round(time.Second), reason))
	}
}

// closeCache lets pending fills finish briefly.
func (c *Client) closeCache() {
	if session := c.getCacheSession(); session != nil {
		session.fills.waitUntilIdle()
		session.transport.CloseIdleConnections()
	}
}

// newRequest returns a request to the cache. It carries the grant, and never the device's token or the blocks' keys.
func (s *cacheSession) newRequest(ctx context.Context, path string, query url.Values, grantToken string, blockCount int, body []byte) (*http.Request, error) {
	query.Set("count", strconv.Itoa(blockCount))
	query.Set("session", s.name)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.baseURL+path+"?"+query.Encode(), bytes.NewReader(body))
	if err == nil {
		request.Header.Set("Authorization", api.CacheGrantScheme+grantToken)
		request.Header[api.HeaderIdempotencyKey] = nil // net/http then repeats the request if an idle connection was closed.
	}
	return request, err
}

// sendHint makes a request whose failure costs nothing: the cache fetches what it lacks, and reads detect its failures.
func (s *cacheSession) sendHint(ctx context.Context, path, grantToken string, blockCount int, body []byte) {
	if request, err := s.newRequest(ctx, path, url.Values{}, grantToken, blockCount, body); err == nil {
		if response, err := s.transport.RoundTrip(request); err == nil {
			response.Body.Close()
		}
	}
}
