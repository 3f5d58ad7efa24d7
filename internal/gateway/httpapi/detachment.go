package httpapi

import (
	"context"
	"math"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

// abandonedRequestTimeout bounds a long-running request after its client has disconnected. The watchdog bounds the others.
const abandonedRequestTimeout = 5 * time.Minute

// detachedRequests tracks the mutating requests, which a closed connection or a reset stream does not cancel:
// programs such as ffmpeg close without reading the response. An incomplete body still fails in call.Read.
type detachedRequests struct {
	ctx    context.Context
	cancel context.CancelFunc
	// running has one unit for each request. http.Server.Shutdown does not wait for those of a closed HTTP/2 connection.
	running *semaphore.Weighted
}

func newDetachedRequests() *detachedRequests {
	ctx, cancel := context.WithCancel(context.Background())
	return &detachedRequests{ctx: ctx, cancel: cancel, running: semaphore.NewWeighted(math.MaxInt64)}
}

// detach returns the context in which request runs. The caller must call release when the request has ended.
func (d *detachedRequests) detach(request *http.Request, isLongRunning bool) (ctx context.Context, release func()) {
	if request.Method == http.MethodGet || request.Method == http.MethodHead || !d.running.TryAcquire(1) {
		return request.Context(), func() {}
	}
	if !isLongRunning {
		return d.ctx, func() { d.running.Release(1) }
	}
	ctx, cancel := context.WithCancel(d.ctx)
	stopWatching := context.AfterFunc(request.Context(), func() { time.AfterFunc(abandonedRequestTimeout, cancel) })
	return ctx, func() {
		stopWatching()
		cancel()
		d.running.Release(1)
	}
}

// DrainRequests waits for the mutating requests until ctx ends, and then cancels them.
func (h *Handler) DrainRequests(ctx context.Context) {
	_ = h.detached.running.Acquire(ctx, math.MaxInt64) // The only error is that of ctx.
	h.detached.cancel()
}
