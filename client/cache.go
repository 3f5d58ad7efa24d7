package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/flow"
)

// NoCache is the Config.CacheURL of a device that uses no office cache, whatever the cluster's setting.
const NoCache = "off"

const (
	// minCachedSize is the smallest transfer that uses a cache. For a smaller one, the round trip for the grant outweighs the bytes.
	minCachedSize = flow.MinScheduledSize
	// cacheLookupInterval is the age at which a transfer refreshes the cache's URL, in the background.
	cacheLookupInterval = time.Minute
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
	lookups       singleflight.Group

	mutex sync.Mutex
	// lookupTime is zero until the first lookup has ended.
	lookupTime time.Time
	// current is nil if the device has no cache.
	current *cacheSession
}

// cacheSession is the use of one cache until its first failure.
type cacheSession struct {
	baseURL   string
	transport *http.Transport
	// ctx ends with the failure, and so ends all requests to the cache.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// resumeTime is set before ctx ends, and is guarded by cacheSelector.mutex.
	resumeTime time.Time

	downloads flow.Window
	hedging   cacheHedging
	fills     cacheFills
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
	session := &cacheSession{baseURL: baseURL, transport: &http.Transport{
		DialContext: c.dialContext, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout, DisableCompression: true,
	}}
	if gatewayTLS := c.login.Load().tlsConfig; gatewayTLS != nil {
		session.transport.TLSClientConfig = &tls.Config{RootCAs: gatewayTLS.RootCAs, MinVersion: tls.VersionTLS12}
	}
	session.ctx, session.cancel = context.WithCancelCause(context.Background())
	return session
}

// recordCacheURL applies the api.Identity.CacheURL of a gateway's response.
func (c *Client) recordCacheURL(text string) {
	if c.cache.configuredURL != "" {
		return
	}
	baseURL, err := api.NormalizeCacheURL(text)
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if c.cache.lookupTime = time.Now(); err != nil {
		c.cache.current = nil
	} else if c.cache.current == nil || c.cache.current.baseURL != baseURL {
		c.cache.current = c.newCacheSession(baseURL)
	}
}

// FindCache returns the URL of the office cache that downloads use now, or "". The first large download of a client
// waits one round trip for this lookup, unless FindCache or GetIdentity has been called earlier.
func (c *Client) FindCache(ctx context.Context) string {
	if session := c.getCacheSession(ctx); session != nil {
		return session.baseURL
	}
	return ""
}

// getCacheSession returns nil if the device has no cache, or that is suspended. Only the first lookup is awaited, and only briefly.
func (c *Client) getCacheSession(ctx context.Context) *cacheSession {
	c.cache.mutex.Lock()
	lookupTime := c.cache.lookupTime
	c.cache.mutex.Unlock()
	if c.cache.configuredURL == "" && (lookupTime.IsZero() || time.Since(lookupTime) > cacheLookupInterval) {
		if finished := c.cache.lookups.DoChan("", c.lookUpCache); lookupTime.IsZero() {
			select {
			case <-finished:
			case <-time.After(cacheResponseTimeout):
			case <-ctx.Done():
			}
		}
	}
	return c.getKnownCacheSession()
}

func (c *Client) lookUpCache() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.retryTimeout)
	defer cancel()
	_, _ = c.GetIdentity(ctx) // It calls recordCacheURL. After a failure, the known cache stays.
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	c.cache.lookupTime = time.Now()
	return nil, nil
}

// getKnownCacheSession is getCacheSession without a lookup.
func (c *Client) getKnownCacheSession() *cacheSession {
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
	if session := c.getKnownCacheSession(); session != nil {
		session.fills.waitUntilIdle()
		session.transport.CloseIdleConnections()
	}
}

// newRequest returns a request to the cache. It carries the grant, and never the device's token or the blocks' keys.
func (s *cacheSession) newRequest(ctx context.Context, path string, query url.Values, granted api.CacheGrant, body io.Reader) (*http.Request, error) {
	query.Set("count", strconv.Itoa(len(granted.Blocks)/block.PackedRefSize))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.baseURL+path+"?"+query.Encode(), body)
	if err == nil {
		request.Header.Set("Authorization", api.CacheGrantScheme+granted.Token)
		request.Header[api.HeaderIdempotencyKey] = nil // net/http then repeats the request if an idle connection was closed.
	}
	return request, err
}
