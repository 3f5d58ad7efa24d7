package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/wait"
)

// A request has no fixed timeout, because a slow link or a large commit is not
// a failure. It is abandoned when its gateway misses the heartbeats of a watch
// stream, or, without a stream, is silent and also fails a probe.
const (
	watchdogDelay    = 400 * time.Millisecond
	watchdogInterval = 100 * time.Millisecond
	silenceTimeout   = time.Second
	// The probe timeout doubles with each attempt, which adapts it to slow links.
	initialProbeTimeout = 700 * time.Millisecond
	maxTimeoutDoublings = 4
	// progressTimeout abandons a connection that is stuck although its gateway answers others.
	progressTimeout      = time.Minute
	failedGatewayBackoff = 8 * time.Second
	// When all gateways, or more than outageGatewayCount, fail in a row, the cause is behind them. The
	// client then retries on one connection, because a TLS handshake per retry would delay the recovery.
	outageGatewayCount = 4
	outageHoldTime     = 2 * time.Second
	outageRetryDelay   = 300 * time.Millisecond
)

var processStart = time.Now()

// activityClock records the last occurrence of an event on the monotonic clock.
type activityClock struct{ elapsed atomic.Int64 }

func (a *activityClock) record() int64 {
	elapsed := int64(time.Since(processStart))
	a.elapsed.Store(elapsed)
	return elapsed
}

func (a *activityClock) getIdleTime() time.Duration {
	return time.Since(processStart) - time.Duration(a.elapsed.Load())
}

// avoidGateway moves new requests to another gateway. The random order spreads the devices of a failed one.
// A gateway that still answers is kept until its holdUntil.
func (c *Client) avoidGateway(failed *gateway, cause error) {
	if c.gateway.Load() == failed && (api.GetCode(cause) == "" || !failed.isHeld()) {
		c.switchGateway(failed, c.newSuccessor(failed))
	}
}

// skipUntrustedGateway avoids failed if cause is its certificate. It then reports whether a gateway
// remains that has not failed since the last success, so that a wrong CA fails without a delay.
func (c *Client) skipUntrustedGateway(failed *gateway, cause error) (shouldRetry bool) {
	if !isUntrusted(cause) {
		return false
	}
	c.avoidGateway(failed, cause)
	return failed.hasServed.Load() || failed.failedPredecessorCount < len(c.baseURLs)-1
}

func (g *gateway) isHeld() bool { return !g.hasServed.Load() && time.Now().Before(g.holdUntil) }

func (c *Client) newSuccessor(previous *gateway) *gateway {
	index := c.successors[previous.index]
	// Returning to a gateway whose stream has just failed would cost another timeout, or a hold.
	if failed := c.lastFailedGateway.Load(); failed != nil && failed.index == index &&
		len(c.baseURLs) > 2 && failed.received.getIdleTime() < failedGatewayBackoff {
		index = c.successors[index]
	}
	successor := c.newGateway(index)
	if successor.failedPredecessorCount = 1; !previous.hasServed.Load() {
		successor.failedPredecessorCount += previous.failedPredecessorCount
	}
	if successor.failedPredecessorCount >= min(len(c.baseURLs)-1, outageGatewayCount) {
		successor.holdUntil = time.Now().Add(outageHoldTime + rand.N(outageHoldTime/2))
	}
	return successor
}

// switchGateway makes replacement the gateway in use, unless failed has already been replaced.
func (c *Client) switchGateway(failed, replacement *gateway) {
	if c.gateway.CompareAndSwap(failed, replacement) {
		failed.pool.retire()
	} else {
		replacement.pool.retire()
	}
}

// chooseSuccessors returns, for each of count gateways, the index that follows it in a random cycle.
func chooseSuccessors(count int) []int {
	order, successors := rand.Perm(count), make([]int, count)
	for position, index := range order {
		successors[index] = order[(position+1)%count]
	}
	return successors
}

// runWatchdog cancels the attempt if its gateway or connection stops responding.
func (a *attempt) runWatchdog(ctx context.Context, cancel context.CancelCauseFunc, probeTimeout time.Duration) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, a.gateway.getWatchdogInterval()) {
		switch active := a.connection.Load(); {
		case active != nil && !a.call.isLongRunning && active.progress.getIdleTime() > progressTimeout:
			cancel(fmt.Errorf("%w: no data transferred for %s", errUnresponsive, progressTimeout))
		case a.gateway.received.getIdleTime() < silenceTimeout:
		case a.gateway.isSilent.Load():
			cancel(fmt.Errorf("%w: its watch stream received no heartbeat", errUnresponsive))
		case a.gateway.watchCount.Load() == 0 && !a.gateway.probe(probeTimeout):
			cancel(fmt.Errorf("%w: no response to a probe within %s", errUnresponsive, probeTimeout))
		}
	}
}

// getWatchdogInterval is short only around the time at which a silent gateway is replaced.
func (g *gateway) getWatchdogInterval() time.Duration {
	idleTime := g.received.getIdleTime()
	return min(max(silenceTimeout-idleTime, watchdogInterval, (idleTime-heartbeatTimeout)/4), silenceTimeout)
}

// probe reports whether the gateway sends anything within timeout.
func (g *gateway) probe(timeout time.Duration) bool {
	// Any response counts, so the result of the request is irrelevant.
	_, _, _ = g.probes.Do("", func() (any, error) { return nil, g.sendProbe(timeout) })
	return g.received.getIdleTime() < silenceTimeout
}

func (g *gateway) sendProbe(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	g.pool.setProbing(true)
	defer g.pool.setProbing(false)
	probe := attempt{gateway: g, call: &request{method: http.MethodGet, path: "/v1/me"}}
	return probe.run(ctx, func(*http.Response) error { return nil })
}
