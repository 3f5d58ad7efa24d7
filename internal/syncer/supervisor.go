package syncer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/atomicfile"
	"github.com/tessera-drive/tessera/internal/syncer/ipc"
	"github.com/tessera-drive/tessera/internal/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/syncer/status"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	// replyTimeout is how long a status request waits for a busy engine.
	replyTimeout      = 2 * time.Second
	maxQueuedRequests = 16
)

var errRootMissing = errors.New("the directory was unmounted, moved or replaced; sync resumes when it returns")

// request is an ipc.Request on its way to the session's goroutine.
type request struct {
	kind ipc.Request
	done chan struct{} // Closed when lastReport reflects the request.
}

// supervisor runs a session for one directory whenever it is present, and answers requests throughout.
type supervisor struct {
	*process
	directory  Directory
	logger     *slog.Logger
	stateFS    *statedb.StallingFS
	requests   chan request
	lastReport atomic.Pointer[status.Report]
	isMissing  atomic.Bool
	hasStarted bool
}

func newSupervisor(shared *process, directory Directory) *supervisor {
	s := &supervisor{
		process: shared, directory: directory, logger: shared.config.Logger.With("directory", directory.Path),
		stateFS: &statedb.StallingFS{FS: vfs.Default}, requests: make(chan request, maxQueuedRequests),
	}
	s.lastReport.Store(&status.Report{Namespace: directory.Namespace, State: status.Pending})
	return s
}

func (s *supervisor) runSessions(ctx context.Context) error {
	if err := os.MkdirAll(s.directory.Path, 0o777); err != nil {
		return err
	}
	if err := os.MkdirAll(getStatePath(s.directory.Path, ""), 0o700); err != nil {
		return err
	}
	lock, err := s.claimDirectory()
	if err != nil {
		return err
	}
	var server sync.WaitGroup
	defer server.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server.Go(func() {
		if err := ipc.Serve(ctx, s.directory.Path, s.handleRequest); err != nil {
			s.logger.Warn("tessera status cannot reach this client", "error", err)
		}
	})
	for {
		err = s.monitorSession(ctx)
		lock.Close()
		s.siblings.StopEngine(s.directory.Namespace)
		if !errors.Is(err, errRootMissing) || s.config.IsOnce {
			return err
		}
		if lock = s.awaitDirectory(ctx); lock == nil {
			return nil
		}
	}
}

// claimDirectory takes the lock that excludes other sync processes, and stores the binding.
func (s *supervisor) claimDirectory() (*flock.Flock, error) {
	lock := flock.New(getStatePath(s.directory.Path, processLockName))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("%s is in use by another tessera sync", s.directory.Path)
	}
	binding := s.directory.Binding
	binding.FormatVersion = formatVersion
	stored, err := ReadBinding(s.directory.Path)
	if errors.Is(err, atomicfile.ErrUnsupportedFormat) {
		return nil, errors.Join(err, lock.Close())
	}
	if !reflect.DeepEqual(stored, binding) {
		// The .gitignore keeps the state out of a repository at the root.
		err := os.WriteFile(getStatePath(s.directory.Path, ".gitignore"), []byte("*\n"), 0o600)
		if err = errors.Join(err, atomicfile.WriteJSON(getStatePath(s.directory.Path, bindingName), binding)); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return lock, nil
}

// awaitDirectory claims the directory when it is back. It returns nil if ctx ends first.
func (s *supervisor) awaitDirectory(ctx context.Context) *flock.Flock {
	s.logger.Warn("sync is paused", "reason", errRootMissing)
	s.isMissing.Store(true)
	defer s.isMissing.Store(false)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(healthCheckInterval):
		}
		if binding, err := ReadBinding(s.directory.Path); err == nil && binding.Namespace == s.directory.Namespace {
			if lock, err := s.claimDirectory(); err == nil {
				return lock
			}
		}
	}
}

// monitorSession runs a session. One that is blocked on a full volume cannot be
// interrupted, so it is abandoned when the process is about to exit.
func (s *supervisor) monitorSession(ctx context.Context) error {
	result := make(chan error, 1)
	go func() { result <- s.runSession(ctx) }()
	for wasStalled := false; ; {
		select {
		case err := <-result:
			return err
		case <-time.After(healthCheckInterval):
		}
		err := s.getPauseError()
		if err != nil && (ctx.Err() != nil || s.config.IsOnce) {
			return err
		} else if err != nil && !wasStalled {
			s.logger.Warn("sync is paused", "reason", err)
		}
		wasStalled = err != nil
	}
}

func (s *supervisor) getPauseError() error {
	switch err := s.stateFS.GetStallError(); {
	case s.isMissing.Load():
		return errRootMissing
	case errors.Is(err, syscall.ENOSPC):
		return fmt.Errorf("cannot write the state database: %w (ENOSPC)", err)
	default:
		return err
	}
}

// getLastReport adds to the engine's last report what the engine cannot know.
func (s *supervisor) getLastReport() status.Report {
	report := *s.lastReport.Load()
	report.Directory = s.directory.Path
	if err := s.getPauseError(); err != nil {
		report.State, report.Reason = status.Paused, err.Error()
	} else if err := s.stream.getError(); err != nil && report.State != status.Paused && report.State != status.Offline {
		report.State, report.Reason = status.Offline, err.Error()
	}
	return report
}

func (s *supervisor) handleRequest(kind ipc.Request) status.Report {
	isAnswered := false
	// Status requests leave room in the queue, so a decision is never dropped for them.
	if len(s.requests) < maxQueuedRequests/2 || kind != ipc.GetStatus && len(s.requests) < maxQueuedRequests {
		pending := request{kind, make(chan struct{})}
		if s.getPauseError() == nil {
			s.requests <- pending
			select {
			case <-pending.done:
				isAnswered = true
			case <-time.After(replyTimeout):
			}
		}
	}
	report := s.getLastReport()
	if report.IsRunning = true; !isAnswered && (report.State == status.Synced || report.State == status.Pending) {
		report.State, report.Reason = status.Pending, "scanning, or waiting for the server"
	}
	return report
}
