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
	progressTimeout  = 30 * time.Second
	watchdogInterval = 250 * time.Millisecond
)

var errNoProgress = api.NewProblem(api.CodeUnavailable, "the request made no progress for %s", progressTimeout)

// watchdog cancels a request that is stuck. A fast request costs one stopped timer.
type watchdog struct {
	startTime time.Time
	// progressOffset is the time.Duration from startTime to the last progress.
	progressOffset atomic.Int64
	// shard is 1 plus the index of the shard on which the request depends, or 0.
	shard atomic.Int32

	mu struct {
		sync.Mutex
		timer *time.Timer // nil once stopped
	}
}

func (w *watchdog) start(g *Gateway, call *call, cancel context.CancelCauseFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.startTime = call.startTime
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

func (w *watchdog) recordProgress() { w.progressOffset.Store(int64(time.Since(w.startTime))) }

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
	idleTime, shard := now.Sub(w.startTime)-time.Duration(w.progressOffset.Load()), int(w.shard.Load())-1
	if idleTime >= progressTimeout {
		cancel(errNoProgress)
		// The deadlines release a handler that waits for the client. They fail only on a closed connection.
		controller := http.NewResponseController(call.writer)
		_ = controller.SetReadDeadline(now)
		_ = controller.SetWriteDeadline(now.Add(drainTimeout))
		return
	}
	if shard >= 0 && idleTime >= watchdogInterval/2 && g.isIsolated(shard) {
		cancel(errIsolated)
	}
	w.mu.timer.Reset(watchdogInterval)
}
