package client

import (
	"context"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// silentGatewayTimeout covers a handshake and a request over a slow link.
const silentGatewayTimeout = 4 * time.Second

// probeSilentGateways reports whether the gateway of active has named the only others that may have what it lacks. They may be down,
// or behind a partition together with those backends. So the client stays until one of them answers it, and asks as often as switchLimiter permits.
// It returns false if the client knows none of their URLs, because it may then reach them through a proxy.
func (c *Client) probeSilentGateways(active *channel) bool {
	silentURLs := active.silentURLs.Load()
	if silentURLs == nil {
		return false
	}
	candidates := slices.DeleteFunc(slices.Clone(*c.baseURLs.Load()), func(known *url.URL) bool {
		return known == active.gateway.baseURL || !slices.Contains(*silentURLs, known.String())
	})
	if len(candidates) == 0 {
		return false
	}
	if !active.isProbing.Swap(true) {
		go func() {
			defer active.isProbing.Store(false)
			if c.switchLimiter.Allow() {
				c.moveToFirstResponding(active, candidates)
			}
		}()
	}
	return true
}

func (c *Client) moveToFirstResponding(active *channel, candidates []*url.URL) {
	ctx, cancel := context.WithTimeout(context.Background(), silentGatewayTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for _, candidate := range candidates {
		probes.Go(func() {
			if probe := (&upgradeAttempt{gateway: c.newGateway(candidate)}); probe.requestOverHTTP(ctx) == nil {
				cancel()
				active.goAway.CompareAndSwap(nil, &devicewire.GoAway{URL: candidate.String()})
				c.replaceChannel(active)
			}
		})
	}
	probes.Wait()
}
