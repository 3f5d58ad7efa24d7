package httpapi

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
)

const (
	// progressTimeout ends a request that neither transfers data nor completes a
	// step. There is no limit on total time, because links and files vary widely.
	progressTimeout  = 30 * time.Second
	WatchdogInterval = 250 * time.Millisecond
	// After socketCheckDelay without progress, the watchdog asks the socket whether a blocked write is draining.
	socketCheckDelay = 2 * time.Second
	// progressChunkSize is the unit in which a response counts as progress.
	progressChunkSize = 64 << 10
)

var errNoProgress = api.NewProblem(api.CodeUnavailable, "the request made no progress for %s", progressTimeout)

// DrainTimeout is how long a stopping gateway lets requests in progress finish.
const DrainTimeout = 3 * time.Second

// IsolationTimeout is how long a shard may leave this gateway unanswered before
// waiting requests fail. It exceeds an election, which delays every gateway alike.
const IsolationTimeout = 2 * time.Second

var errIsolated = api.NewProblem(api.CodeUnavailable, "this gateway cannot reach a quorum of the namespace's shard; retry at another gateway")

// watchdog cancels a request that is stuck. A fast request costs one stopped timer.
type watchdog struct {
	startTime time.Time
	// progressOffset is the time.Duration from startTime to the last progress.
	progressOffset atomic.Int64
	// shard is 1 plus the index of the shard on which the request depends, or 0.
	shard atomic.Int32
	// needsAnyShard is set while the request waits for the account lease, which any shard with a quorum can renew.
	needsAnyShard atomic.Bool
	// suspensionCount is the number of steps in progress that have their own timeout.
	suspensionCount atomic.Int32
	// usesStorage is set before start.
	usesStorage bool

	mu struct {
		sync.Mutex
		timer             *time.Timer // nil once stopped
		acknowledgedBytes uint64
	}
}

func (w *watchdog) start(h *Handler, call *call, cancel context.CancelCauseFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.startTime = call.startTime
	w.mu.timer = time.AfterFunc(WatchdogInterval, func() { w.checkProgress(h, call, cancel) })
}

func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.timer != nil {
		w.mu.timer.Stop()
		w.mu.timer = nil
	}
}

// RecordProgress implements files.Monitor.
func (w *watchdog) RecordProgress() { w.progressOffset.Store(int64(time.Since(w.startTime))) }

// SuspendTimeout implements files.Monitor. It suspends only progressTimeout.
func (w *watchdog) SuspendTimeout() { w.suspensionCount.Add(1) }

// ResumeTimeout implements files.Monitor.
func (w *watchdog) ResumeTimeout() {
	w.RecordProgress()
	w.suspensionCount.Add(-1)
}

// writeContent writes part of a response body. A block can take longer than progressTimeout on a slow link.
func (c *call) writeContent(data []byte) error {
	return httpstream.GatherRecords(c.request, len(data), func() error { return c.writeChunks(data) })
}

func (c *call) writeChunks(data []byte) error {
	for chunk := range slices.Chunk(data, progressChunkSize) {
		if err := c.download.requireAccess(); err != nil {
			return err
		}
		if _, err := c.writer.Write(chunk); err != nil {
			return err
		}
		c.watchdog.RecordProgress()
	}
	return nil
}

// monitorShard applies IsolationTimeout to the request.
func (w *watchdog) monitorShard(shard int) { w.shard.Store(int32(shard) + 1) }

// StartTransfer implements files.Monitor by ending monitorShard.
func (w *watchdog) StartTransfer() { w.shard.Store(0) }

func (w *watchdog) checkProgress(h *Handler, call *call, cancel context.CancelCauseFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.timer == nil {
		return
	}
	now, isSuspended := time.Now(), w.suspensionCount.Load() > 0
	idleTime, shard := now.Sub(w.startTime)-time.Duration(w.progressOffset.Load()), int(w.shard.Load())-1
	if idleTime >= socketCheckDelay {
		if byteCount := httpstream.CountAcknowledgedBytes(call.request); byteCount != w.mu.acknowledgedBytes {
			w.mu.acknowledgedBytes = byteCount
			w.RecordProgress()
			idleTime = 0
		}
	}
	if idleTime >= progressTimeout && !isSuspended {
		cancel(errNoProgress)
		// The deadlines release a handler that waits for the client. They fail only on a closed connection.
		controller := http.NewResponseController(call.writer)
		_ = controller.SetReadDeadline(now)
		_ = controller.SetWriteDeadline(now.Add(DrainTimeout))
		return
	}
	if shard >= 0 && idleTime >= WatchdogInterval/2 && h.isIsolated(shard) {
		cancel(errIsolated)
	}
	if w.needsAnyShard.Load() && idleTime >= WatchdogInterval/2 && h.isIsolatedFromAllShards() {
		cancel(accounts.ErrAccountLeaseExpired)
	}
	if err := h.checkStorage(); err != nil && w.usesStorage {
		cancel(err)
	}
	w.mu.timer.Reset(WatchdogInterval)
}
