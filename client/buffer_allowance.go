package client

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/flow"
)

// A proxy acknowledges megabytes at the speed of the LAN and forwards them at that of its uplink, or holds a download
// until it is complete. The device sees silence meanwhile, as from a failed gateway; see journal/buffering-proxies.md.

const (
	// An uplink probe has 1/uplinkProbeDivisor of the bytes of the request for which it is sent.
	uplinkProbeDivisor = 32
	// minProbedBodySize is the smallest body whose repetition costs more than a probe.
	minProbedBodySize = 32 << 10
	// An allowance is allowanceFactor times the estimated transfer time.
	allowanceFactor = 2
	maxAllowance    = 30 * time.Minute
)

// bufferAllowance is the time that a silent exchange gets beyond its timeout, while its bytes may be in a proxy's buffer.
type bufferAllowance struct {
	exchange   *exchange
	duration   time.Duration
	needsProbe bool
}

func (e *exchange) newBufferAllowance() *bufferAllowance {
	allowance := &bufferAllowance{exchange: e, needsProbe: e.call.getBodySize() >= minProbedBodySize && e.call.getScope() != ""}
	if e.call.responseSize >= flow.MinScheduledSize {
		allowance.duration = allowanceFactor * time.Duration(e.client.downloadDelay.Load())
	}
	return allowance
}

// isExceeded reports whether the exchange has been idle for timeout and the allowance. Its first call may measure the uplink.
func (a *bufferAllowance) isExceeded(ctx context.Context, timeout time.Duration) bool {
	if a.exchange.hasResponse.Load() {
		return true
	}
	if a.needsProbe {
		a.needsProbe = false
		a.duration += allowanceFactor * uplinkProbeDivisor * a.exchange.probeUplink(ctx, timeout)
	}
	return a.exchange.progress.getIdleTime() > timeout+min(a.duration, maxAllowance)
}

// probeUplink returns how long a gateway takes to receive a fraction of the request's size, or 0 if none answers.
// A probe competes for the uplink as the request does. It is repeated, because a proxy may give it to a failed gateway too.
func (e *exchange) probeUplink(ctx context.Context, timeout time.Duration) time.Duration {
	// This query changes nothing, and a gateway reads all of it before it answers.
	call := &request{method: http.MethodPost, path: namespacesPath + "/" + e.call.getScope() + "/blocks/missing", contentType: api.MediaTypeJSON}
	call.body = [][]byte{bytes.Repeat([]byte{' '}, e.call.getBodySize()/uplinkProbeDivisor), []byte(`{"blocks":[]}`)}
	for ; timeout <= progressTimeout && ctx.Err() == nil; timeout *= 2 {
		probeContext, cancel := context.WithTimeout(ctx, timeout)
		startTime := time.Now()
		probe := exchange{attempt: &attempt{client: e.client, gateway: e.gateway, call: call}}
		err := probe.roundTrip(probeContext, func(*http.Response) error { return nil })
		if cancel(); err == nil {
			return time.Since(startTime)
		}
	}
	return 0
}

// recordDownloadDelay makes the wait of a bulk download for its response, complete or not, the estimate for the next one.
func (e *exchange) recordDownloadDelay() {
	if e.call.responseSize >= flow.MinScheduledSize {
		e.client.downloadDelay.Store(int64(e.progress.getIdleTime()))
	}
}
