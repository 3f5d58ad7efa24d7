package client

import (
	"math/rand/v2"
	"net/url"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

const (
	failedGatewayBackoff = 8 * time.Second
	// When several gateways refuse in a row, the cause is behind them. The client then
	// retries on one connection, because a TLS handshake per retry would delay the recovery.
	switchBurst      = 3
	switchInterval   = 2 * time.Second
	outageRetryDelay = 300 * time.Millisecond
)

// setGateways shuffles baseURLs and makes them the candidates of later failovers.
func (c *Client) setGateways(baseURLs []*url.URL) {
	rand.Shuffle(len(baseURLs), func(left, right int) { baseURLs[left], baseURLs[right] = baseURLs[right], baseURLs[left] })
	c.baseURLs.Store(&baseURLs)
}

// isAtFault reports whether another gateway may do better. The first failure at a
// gateway with heartbeats is retried without the cost of a new connection.
func (g *gateway) isAtFault(err error, attemptIndex int) bool {
	return api.GetCode(err) != api.CodeOverloaded && (attemptIndex > 0 || !g.isWatched())
}

// avoidGateway moves to the next gateway, unless that would fail in the same way.
// One that still responds is left only as often as switchLimiter permits.
func (c *Client) avoidGateway(failed *gateway, cause error) {
	active := failed.getChannel()
	if active != nil && active.isOutageShared.Load() && api.GetCode(cause) == api.CodeUnavailable {
		return
	}
	isResponding := api.GetCode(cause) != "" || active != nil
	if c.gateway.Load() != failed || isResponding && !c.allowSwitch(active) {
		return
	}
	if active != nil {
		c.joinSearch(active, false)
	} else if c.gateway.CompareAndSwap(failed, c.newSuccessor(failed)) {
		failed.retireChannel()
	}
}

// allowSwitch spends one token for leaving active, however many of its requests and subscriptions fail. active may be nil.
func (c *Client) allowSwitch(active *channel) bool {
	if active == nil {
		return c.switchLimiter.Allow()
	}
	c.searchMutex.Lock()
	defer c.searchMutex.Unlock()
	isAllowed := active.isAvoided.Load() && c.search != nil || c.switchLimiter.Allow()
	if isAllowed {
		active.isAvoided.Store(true)
	}
	return isAllowed
}

// orderGatewaysBySite makes a gateway of another site follow current, because those of its own site tend to fail with it.
// The two kinds then alternate, because that other site may be down too.
func (c *Client) orderGatewaysBySite(current *url.URL, siteURLs []string) {
	known := c.baseURLs.Load()
	index := slices.Index(*known, current)
	if index < 0 || len(siteURLs) == 0 {
		return
	}
	var remote, local []*url.URL
	for _, baseURL := range slices.Concat((*known)[index+1:], (*known)[:index]) {
		if slices.Contains(siteURLs, baseURL.String()) {
			local = append(local, baseURL)
		} else {
			remote = append(remote, baseURL)
		}
	}
	ordered, pairCount := []*url.URL{current}, min(len(remote), len(local))
	for pairIndex := range pairCount {
		ordered = append(ordered, remote[pairIndex], local[pairIndex])
	}
	c.baseURLs.CompareAndSwap(known, new(slices.Concat(ordered, remote[pairCount:], local[pairCount:])))
}

// newReplacement returns the gateway that request names, if the client knows it, and otherwise the successor. request may be nil.
func (c *Client) newReplacement(previous *gateway, request *devicewire.GoAway) *gateway {
	baseURLs := *c.baseURLs.Load()
	index := slices.IndexFunc(baseURLs, func(baseURL *url.URL) bool { return request != nil && baseURL.String() == request.URL })
	if index < 0 || baseURLs[index] == previous.baseURL {
		return c.newSuccessor(previous)
	}
	return c.newGateway(baseURLs[index])
}

func (c *Client) newSuccessor(previous *gateway) *gateway {
	baseURLs := *c.baseURLs.Load()
	index := slices.Index(baseURLs, previous.baseURL) + 1
	// Returning to a gateway that has just failed would cost another timeout.
	if failed := c.lastFailedGateway.Load(); failed != nil && failed.baseURL == baseURLs[index%len(baseURLs)] &&
		len(baseURLs) > 2 && failed.channel.Load().received.getIdleTime() < failedGatewayBackoff {
		index++
	}
	successor := c.newGateway(baseURLs[index%len(baseURLs)])
	successor.isProxied.Store(successor.baseURL == previous.baseURL && previous.isProxied.Load())
	successor.lacksChannel.Store(previous.lacksChannel.Load()) // The cause is usually on the device's side.
	return successor
}

// followGateways ignores advertised unless it includes the gateway in use. Otherwise the device
// reaches the cluster by another name, and may be unable to reach the advertised ones.
func (c *Client) followGateways(advertised []string) {
	onGatewaysChanged := c.login.Load().onGatewaysChanged
	if onGatewaysChanged == nil || !slices.Contains(advertised, c.gateway.Load().baseURL.String()) {
		return
	}
	known, hasChanged := *c.baseURLs.Load(), false
	var baseURLs []*url.URL
	var validTexts []string
	for _, text := range advertised {
		baseURL, err := parseGatewayURL(text)
		if err != nil {
			continue
		}
		if index := slices.IndexFunc(known, func(other *url.URL) bool { return *other == *baseURL }); index >= 0 {
			baseURL = known[index]
		} else {
			hasChanged = true
		}
		baseURLs, validTexts = append(baseURLs, baseURL), append(validTexts, text)
	}
	if hasChanged || len(baseURLs) != len(known) {
		c.setGateways(baseURLs)
		onGatewaysChanged(validTexts)
	}
}
