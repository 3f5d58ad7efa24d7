package client

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// A request has no fixed timeout, because a slow link or a large commit is not
// a failure. It is abandoned when its gateway is silent and also fails a probe.
const (
	watchdogInterval = 250 * time.Millisecond
	silenceTimeout   = time.Second
	// The probe timeout doubles with each attempt, which adapts it to slow links.
	initialProbeTimeout = 600 * time.Millisecond
	maxTimeoutDoublings = 4
	// progressTimeout abandons a connection that is stuck although its gateway answers others.
	progressTimeout = time.Minute
)

var processStart = time.Now()

// activityClock records the last occurrence of an event on the monotonic clock.
type activityClock struct{ elapsed atomic.Int64 }

func (a *activityClock) record() { a.elapsed.Store(int64(time.Since(processStart))) }

func (a *activityClock) getIdleTime() time.Duration {
	return time.Since(processStart) - time.Duration(a.elapsed.Load())
}

type gateway struct {
	index    int32
	baseURL  *url.URL
	received activityClock
	probes   singleflight.Group
}

func (c *Client) getPreferredGateway() *gateway { return c.gateways[c.preferredIndex.Load()] }

// avoidGateway moves new requests to a random other gateway, which spreads the devices of a failed one.
func (c *Client) avoidGateway(failed *gateway) {
	if count := int32(len(c.gateways)); count > 1 {
		c.preferredIndex.CompareAndSwap(failed.index, (failed.index+c.failoverStride)%count)
	}
}

// chooseFailoverStride returns a random step that visits all of count gateways before it repeats one.
func chooseFailoverStride(count int32) int32 {
	for {
		stride := 1 + rand.Int32N(count)
		divisor, remainder := count, stride
		for remainder != 0 {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return stride
		}
	}
}

// attempt is one try of a request at one gateway.
type attempt struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	gateway  *gateway
	index    int
	progress activityClock
}

// monitorAttempt cancels current if its gateway or connection stops responding.
func (c *Client) monitorAttempt(current *attempt, isLongRunning bool) {
	for current.ctx.Err() == nil {
		if !isLongRunning && current.progress.getIdleTime() > progressTimeout {
			current.cancel(fmt.Errorf("no data transferred for %s", progressTimeout))
		} else if current.gateway.received.getIdleTime() >= silenceTimeout {
			if err := c.probeGateway(current.gateway, initialProbeTimeout<<min(current.index, maxTimeoutDoublings)); err != nil {
				current.cancel(err)
			}
		}
		sleep(current.ctx, silenceTimeout-current.gateway.received.getIdleTime())
	}
}

// probeGateway returns nil if target sends anything within timeout.
func (c *Client) probeGateway(target *gateway, timeout time.Duration) error {
	_, err, _ := target.probes.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		if response, err := c.transport.RoundTrip(c.newHTTPRequest(ctx, target, &request{method: http.MethodGet, path: "/v1/me"})); err == nil {
			target.received.record()
			closeBody(response.Body)
		}
		if idleTime := target.received.getIdleTime(); idleTime >= silenceTimeout {
			return nil, fmt.Errorf("no response to a probe within %s", timeout)
		}
		return nil, nil
	})
	return err
}

// trackedBody records each transfer of bytes on its clocks.
type trackedBody struct {
	io.ReadCloser
	progress, received *activityClock
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.progress.record()
		if b.received != nil {
			b.received.record()
		}
	}
	return count, err
}

// sleep returns after duration or when ctx ends.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
