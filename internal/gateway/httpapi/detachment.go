package httpapi

import (
	"context"
	"math"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
)

var errClientDisconnected = api.NewProblem(api.CodeUnavailable, "the client has closed its connection, so the request was ended")

// detachedRequests tracks the requests of endpoints with isDetached, which a closed connection or a reset stream does not cancel:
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
func (d *detachedRequests) detach(request *http.Request) (ctx context.Context, release func()) {
	if !d.running.TryAcquire(1) {
		return request.Context(), func() {}
	}
	return d.ctx, func() { d.running.Release(1) }
}

// checkClientIsWaiting precedes each command of a request that is not detached, and follows the read of the command's base version.
// A client that has given up may have made the opposite change through another gateway. The socket shows that earlier than the context.
func (c *call) checkClientIsWaiting() error {
	if !c.isDetached && (c.request.Context().Err() != nil || httpstream.IsClosedByPeer(c.request)) {
		return errClientDisconnected
	}
	return nil
}

// DrainRequests waits for the detached requests until ctx ends, and then cancels them.
func (h *Handler) DrainRequests(ctx context.Context) {
	_ = h.detached.running.Acquire(ctx, math.MaxInt64) // The only error is that of ctx.
	h.detached.cancel()
}
