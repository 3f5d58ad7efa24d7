package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
)

const (
	// progressTimeout ends a request that neither transfers data nor completes a
	// step. There is no limit on total time, because links and files vary widely.
	progressTimeout = 30 * time.Second
	// isolationTimeout ends a waiting request whose shard has not answered this
	// gateway for as long. It exceeds an election, which delays every gateway alike.
	isolationTimeout = 2 * time.Second
	watchdogInterval = 250 * time.Millisecond
)

var (
	errNoProgress = api.NewProblem(api.CodeUnavailable, "the request made no progress for %s", progressTimeout)
	errIsolated   = api.NewProblem(api.CodeUnavailable, "this gateway cannot reach a quorum of the namespace's shard; retry at another gateway")
)

// watchdog cancels a request that is stuck. A fast request costs one stopped timer.
type watchdog struct {
	hasProgressed atomic.Bool
	// shard is 1 plus the index of the shard on which the request depends, or 0.
	shard atomic.Int32

	mu struct {
		sync.Mutex
		timer        *time.Timer // nil once stopped
		progressTime time.Time
	}
}

func (w *watchdog) start(g *Gateway, call *call, cancel context.CancelCauseFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.mu.progressTime = call.startTime
	w.mu.timer = time.AfterFunc(watchdogInterval, func() { w.checkProgress(g, call, cancel) })
}

func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.timer != nil {
		w.mu.timer.Stop()
		w.mu.timer = nil
	}
}

func (w *watchdog) recordProgress() { w.hasProgressed.Store(true) }

// monitorShard applies isolationTimeout to the request.
func (w *watchdog) monitorShard(shard int) { w.shard.Store(int32(shard) + 1) }

// ignoreShard is for long transfers, which are cheaper to delay than to repeat.
func (w *watchdog) ignoreShard() { w.shard.Store(0) }

func (w *watchdog) checkProgress(g *Gateway, call *call, cancel context.CancelCauseFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.timer == nil {
		return
	}
	now := time.Now()
	if w.hasProgressed.Swap(false) {
		w.mu.progressTime = now
	}
	idleTime, shard := now.Sub(w.mu.progressTime), int(w.shard.Load())-1
	if idleTime >= progressTimeout {
		cancel(errNoProgress)
		// The deadlines release a handler that waits for the client. They fail only on a closed connection.
		controller := http.NewResponseController(call.writer)
		_ = controller.SetReadDeadline(now)
		_ = controller.SetWriteDeadline(now.Add(drainTimeout))
		return
	}
	if shard >= 0 && idleTime >= watchdogInterval && g.hub.GetFeedAge(shard) >= isolationTimeout {
		cancel(errIsolated)
	}
	w.mu.timer.Reset(watchdogInterval)
}
