package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// silentGatewayTimeout covers a handshake and a request over a slow link.
const silentGatewayTimeout = 4 * time.Second

// avoidGatewayForNamespace is avoidGateway after the failure of a request for namespace, which is a result of request.getScope.
func (c *Client) avoidGatewayForNamespace(failed *gateway, cause error, namespace string) {
	if active := failed.getChannel(); active == nil || namespace == "" || api.GetCode(cause) != api.CodeUnavailable || !c.probeSilentGateways(active, namespace) {
		c.avoidGateway(failed, cause)
	}
}

// probeSilentGateways reports whether the gateway of active has named the only others that may have what it lacks. They may be down,
// or behind a partition together with those backends. So the client stays until one of them serves namespace, and asks as often as switchLimiter permits.
// It returns false if the client knows none of their URLs, because it may then reach them through a proxy.
func (c *Client) probeSilentGateways(active *channel, namespace string) bool {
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
				c.moveToFirstServing(active, candidates, namespace)
			}
		}()
	}
	return true
}

func (c *Client) moveToFirstServing(active *channel, candidates []*url.URL, namespace string) {
	ctx, cancel := context.WithTimeout(context.Background(), silentGatewayTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for _, candidate := range candidates {
		probes.Go(func() {
			if c.newGateway(candidate).requestAnswer(ctx, &request{method: http.MethodGet, path: namespacesPath + "/" + namespace}) == nil {
				cancel()
				active.goAway.CompareAndSwap(nil, &devicewire.GoAway{URL: candidate.String()})
				c.replaceChannel(active)
			}
		})
	}
	probes.Wait()
}
