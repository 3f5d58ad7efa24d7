package httpapi

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// downloadAccess repeats the authorization of a download in each accessCheckInterval. The handler checks before
// each part of a block, so nothing is sent on an old verdict. A timer checks while the handler waits for a slow reader.
type downloadAccess struct {
	call   *call
	ctx    context.Context
	cancel context.CancelFunc
	// checkAccess fails if the caller may no longer read the content.
	checkAccess func(context.Context) error
	isWriting   atomic.Bool

	// mutex also guards call.accessCheckTime.
	mutex sync.Mutex
	timer *time.Timer
	err   error
}

// startDownloadAccess returns a monitor that the caller must stop before the handler returns.
func (c *call) startDownloadAccess(ctx context.Context, checkAccess func(context.Context) error) *downloadAccess {
	access := &downloadAccess{call: c, checkAccess: checkAccess}
	access.ctx, access.cancel = context.WithCancel(ctx)
	access.mutex.Lock()
	defer access.mutex.Unlock()
	access.timer = time.AfterFunc(accessCheckInterval-time.Since(c.accessCheckTime), access.checkOnTimer)
	return access
}

func (a *downloadAccess) stop() {
	a.cancel()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.timer.Stop()
}

func (a *downloadAccess) checkOnTimer() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case a.ctx.Err() != nil:
	case a.requireAccessLocked() == nil:
		a.timer.Reset(accessCheckInterval - time.Since(a.call.accessCheckTime))
	case a.isWriting.Load():
		_ = http.NewResponseController(a.call.writer).SetWriteDeadline(time.Now()) // It fails only on a closed connection.
	}
}

// requireAccess returns the first failure of a check. An unanswered check fails, because it could hide a revocation or a purge.
func (a *downloadAccess) requireAccess() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.requireAccessLocked()
}

func (a *downloadAccess) requireAccessLocked() error {
	if a.err != nil || time.Since(a.call.accessCheckTime) < accessCheckInterval {
		return a.err
	}
	if _, a.err = a.call.authorize(a.ctx); a.err == nil {
		ctx, cancel := context.WithTimeout(a.ctx, accessCheckTimeout)
		defer cancel()
		a.err = a.checkAccess(ctx)
	}
	a.call.accessCheckTime = time.Now()
	return a.err
}
