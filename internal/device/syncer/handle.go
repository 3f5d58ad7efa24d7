package syncer

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

// ErrStopped means that a directory was removed from its manager, or that the manager was closed.
var ErrStopped = errors.New("the directory is no longer synced")

// Frontend is a component, such as a mounted drive, through which all changes of a directory pass.
// It replaces change notifications: it calls Handle.RequestScan after each change.
type Frontend struct {
	// Configure runs before each engine of the directory is created. It may wrap config.Filesystem and set config.Accesses.
	Configure func(config *engine.Config) error
	// OnStop, if set, follows each successful Configure, after the engine's jobs have ended.
	OnStop func()
}

// Handle is a directory of a Manager. Its methods are safe for concurrent use.
type Handle struct {
	group      *group
	directory  Directory
	ctx        context.Context
	cancel     context.CancelFunc
	supervisor atomic.Pointer[supervisor]
	// useSignal wakes a directory whose engine is closed.
	useSignal chan struct{}
	calls     chan func(*engine.Engine)
	// done is closed when run has returned, after the last write of err.
	done chan struct{}
	err  error

	mutex sync.Mutex
	// engine is set while a session runs steps. Otherwise failure is the reason, or nil if the engine is idle or starting.
	engine  *engine.Engine
	failure error
	// changed is closed and replaced when engine or failure changes.
	changed     chan struct{}
	userCount   int
	lastUseTime time.Time
	// useNumber counts the uses so far.
	useNumber uint64
}

func newHandle(owner *group, directory Directory) *Handle {
	h := &Handle{
		group: owner, directory: directory, useSignal: make(chan struct{}, 1), calls: make(chan func(*engine.Engine)),
		done: make(chan struct{}), changed: make(chan struct{}),
	}
	h.ctx, h.cancel = context.WithCancel(owner.ctx)
	h.supervisor.Store(newSupervisor(h, directory))
	return h
}

// run supervises the directory until it is removed. It retries one that cannot be claimed.
func (h *Handle) run() {
	defer close(h.done)
	defer h.cancel()
	for failureCount := 0; ; failureCount++ {
		h.err = h.runSupervisors()
		h.group.siblings.StopEngine(h.directory.Namespace)
		current := h.supervisor.Load()
		if h.err == nil || h.ctx.Err() != nil {
			return
		}
		if previous := current.sessionError.Swap(new(h.err)); h.group.onStartError != nil {
			h.group.onStartError(h.err)
			return
		} else if previous == nil || (*previous).Error() != h.err.Error() {
			current.logger.Warn("sync is paused", "reason", h.err)
		}
		if h.setEngine(nil, h.err); wait.Sleep(h.ctx, sessionBackoff.GetDelay(failureCount)) != nil {
			return
		}
	}
}

// runSupervisors follows the directory through its relocations.
func (h *Handle) runSupervisors() error {
	current := h.supervisor.Load()
	if !current.awaitFirstUse(h.ctx) {
		return nil
	}
	if current.directory.Reopen != nil {
		h.group.siblings.StopEngine(h.directory.Namespace)
		directory, err := awaitVolume(h.ctx, h.group.config.Logger, current.directory)
		if err != nil || directory.Reopen != nil {
			return err
		}
		current = newSupervisor(h, directory)
	}
	for {
		h.supervisor.Store(current)
		if err := current.runSessions(h.ctx); err != nil || current.relocation == nil {
			return err
		}
		current = newSupervisor(h, *current.relocation)
		current.hasStarted = true
	}
}

func (h *Handle) setEngine(running *engine.Engine, failure error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.setEngineLocked(running, failure)
}

func (h *Handle) setEngineLocked(running *engine.Engine, failure error) {
	close(h.changed)
	h.engine, h.failure, h.changed = running, failure, make(chan struct{})
}

// recordUse adds userCountChange to the number of users, and returns the engine if it is open.
func (h *Handle) recordUse(userCountChange int) *engine.Engine {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.userCount, h.lastUseTime = h.userCount+userCountChange, time.Now()
	if h.useNumber++; h.engine == nil && userCountChange >= 0 {
		wait.SendSignal(h.useSignal)
	}
	return h.engine
}

// awaitEngine returns the open engine, and a channel that is closed when it stops.
func (h *Handle) awaitEngine(ctx context.Context) (*engine.Engine, <-chan struct{}, error) {
	for {
		h.mutex.Lock()
		running, failure, changed := h.engine, h.failure, h.changed
		h.mutex.Unlock()
		if running != nil || failure != nil {
			return running, changed, failure
		}
		select {
		case <-changed:
		case <-time.After(stallCheckInterval):
			if err := h.GetStallError(); err != nil { // The engine cannot open its state.
				return nil, nil, err
			}
		case <-h.ctx.Done():
			return nil, nil, ErrStopped
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

// Acquire opens the engine and keeps it from closing for idleness until release is called. It fails while the directory is paused
// by an error. Such an error, or a new login, replaces the engine at any time. Only the methods of its Inbox may be called directly.
func (h *Handle) Acquire(ctx context.Context) (running *engine.Engine, release func(), err error) {
	running, release = h.recordUse(1), sync.OnceFunc(func() { h.recordUse(-1) })
	if running == nil {
		if running, _, err = h.awaitEngine(ctx); err != nil {
			release()
			return nil, nil, err
		}
	}
	return running, release, nil
}

// Call opens the engine, and runs action on its goroutine between two steps. Once action has started, Call waits for it regardless of ctx.
func (h *Handle) Call(ctx context.Context, action func(*engine.Engine) error) error {
	h.recordUse(1)
	defer h.recordUse(-1)
	result := make(chan error, 1)
	for {
		_, changed, err := h.awaitEngine(ctx)
		if err != nil {
			return err
		}
		select {
		case h.calls <- func(running *engine.Engine) { result <- action(running) }:
			return <-result
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// RequestScan is inbox.Inbox.RequestScan. It never blocks. A closed engine is opened, and then scans everything.
func (h *Handle) RequestScan(path string, isRecursive bool) {
	if running := h.recordUse(0); running != nil {
		running.RequestScan(path, isRecursive)
	}
}

// GetBinding returns the binding with which the directory was added.
func (h *Handle) GetBinding() Binding { return h.directory.Binding }

// IsOpen reports whether the engine is running.
func (h *Handle) IsOpen() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.engine != nil
}

// GetStallError returns the error on which a write of the state database is blocked, or nil.
func (h *Handle) GetStallError() error { return h.supervisor.Load().getStallError() }

// GetLastReport returns the latest periodic status without waiting. It may not cover recent changes.
func (h *Handle) GetLastReport() status.Report {
	report := h.supervisor.Load().getLastReport()
	report.IsRunning = h.ctx.Err() == nil
	return report
}

// GetStatus returns a status that is synced only if every change made before the call is acknowledged. It does not open an idle engine.
func (h *Handle) GetStatus(ctx context.Context) status.Report {
	report := h.SendRequest(ipc.GetStatus)
	for report.VerificationNumber != 0 && wait.Sleep(ctx, lockRetryInterval) == nil {
		report = h.SendRequest(ipc.GetStatus.WithPath(strconv.FormatUint(report.VerificationNumber, 10)))
	}
	return report
}

// SendRequest is ipc.Send without the socket.
func (h *Handle) SendRequest(request ipc.Request) status.Report {
	if h.ctx.Err() != nil {
		report := h.GetLastReport()
		report.State, report.Reason = status.Paused, ErrStopped.Error()
		return report
	}
	return h.supervisor.Load().handleRequest(request)
}

// Remove stops the engine and waits for it. All files and the state stay, so unsent changes are sent when the directory is added again.
func (h *Handle) Remove() {
	h.cancel()
	<-h.done
	h.group.mutex.Lock()
	defer h.group.mutex.Unlock()
	if namespace := h.directory.Namespace; h.group.handles[namespace] == h {
		delete(h.group.handles, namespace)
		h.group.siblings.RemoveEngine(namespace)
	}
}

// Bind creates directory with its binding, for a later Manager.Add with MustExist. It fails while a process syncs the directory.
func Bind(directory Directory) error {
	if err := errors.Join(atomicfile.CreateDirectory(directory.Path, 0o777), atomicfile.CreateDirectory(directory.getStatePath(""), 0o700)); err != nil {
		return err
	}
	lock, err := (&supervisor{directory: directory}).claimDirectory()
	if err != nil {
		return err
	}
	return errors.Join(directory.recordVolume(), lock.Close())
}

// reloadBinding replaces the binding of a directory that must exist already.
func (s *supervisor) reloadBinding() error {
	binding, err := s.directory.readOwnBinding()
	if err == nil && binding.Namespace != s.directory.Namespace {
		err = fmt.Errorf("%s is synced with namespace %s, expected %s", s.directory.Path, binding.Namespace, s.directory.Namespace)
	}
	if err == nil {
		s.directory.Binding = binding
	}
	return err
}
