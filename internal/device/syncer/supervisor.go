package syncer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/localdb"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	stallCheckInterval  = time.Second
	// replyTimeout is how long a status request waits for a busy engine.
	replyTimeout      = 2 * time.Second
	maxQueuedRequests = 16
)

// sessionBackoff spaces the sessions that fail, each of which scans the directory.
var sessionBackoff = retry.Backoff{Initial: healthCheckInterval, Max: 10 * time.Second}

var errRootMissing = errors.New("the directory was unmounted, moved or replaced; sync resumes when it returns")

// request is an ipc.Request on its way to the session's goroutine.
type request struct {
	kind ipc.Request
	// verificationNumber is the first verification that covers the changes made before the request.
	verificationNumber uint64
	reply              chan status.Report
}

// supervisor runs a session for one directory whenever it is present, and answers requests throughout.
type supervisor struct {
	*group
	handle *Handle
	// namespace is that of directory, whose binding only the goroutine of the sessions may read.
	namespace api.NamespaceID
	// config is that of the manager, with the settings of the directory.
	config Config
	// isAwaited is set from a request to finish the verifications until the directory is synced.
	isAwaited  atomic.Bool
	directory  Directory
	logger     *slog.Logger
	stateFS    *localdb.StallingFS
	requests   chan request
	lastReport atomic.Pointer[status.Report]
	lossState  atomic.Pointer[lossState]
	hasStarted bool
	// sessionError is why the last session ended, until the next one has completed a step.
	sessionError atomic.Pointer[error]
	// relocation is the result of findRelocation.
	relocation *Directory
	// verificationCount is the number of calls of engine.VerifyLocalTree, including a running one.
	verificationCount atomic.Uint64
	isVerifying       atomic.Bool
	// firstRequest, if set, has opened an idle engine, which answers it after its first step.
	firstRequest *request
	// linkResolver outlasts a session, so that each one does not add a blocked resolution.
	linkResolver localfs.LinkResolver
}

func newSupervisor(handle *Handle, directory Directory) *supervisor {
	s := &supervisor{
		group: handle.group, handle: handle, directory: directory, namespace: directory.Namespace, logger: handle.group.config.Logger.With("directory", directory.Path),
		stateFS: &localdb.StallingFS{FS: vfs.Default}, requests: make(chan request, maxQueuedRequests),
	}
	if s.config = handle.group.config; directory.Settings != nil {
		s.config.Options, s.config.HasWindowsNames, s.config.IsPolling = directory.Settings.Options, directory.Settings.HasWindowsNames, directory.Settings.IsPolling
	}
	s.lastReport.Store(&status.Report{Namespace: directory.Namespace, State: status.Pending})
	return s
}

func (s *supervisor) runSessions(ctx context.Context) error {
	if s.directory.MustExist {
		if err := s.reloadBinding(); err != nil && s.findRelocation() {
			return nil
		} else if err != nil {
			return err
		}
	} else if err := atomicfile.CreateDirectory(s.directory.Path, 0o777); err != nil {
		return err
	}
	if err := atomicfile.CreateDirectory(s.directory.getStatePath(""), 0o700); isReadOnlyError(err) {
		return s.importDirectory(ctx, err)
	} else if err != nil {
		return err
	}
	if err := s.checkStateWritable(); err != nil {
		return err
	}
	lock, err := s.claimDirectory()
	if err != nil {
		return err
	}
	s.sessionError.Store(nil)
	s.handle.setEngine(nil, nil)
	if s.namespace == s.handle.directory.Namespace { // After Reopen it may be one that the siblings do not know.
		s.rootPaths.Store(s.directory.Path, s.namespace)
		defer s.rootPaths.Delete(s.directory.Path)
	}
	if err := s.directory.recordVolume(); err != nil {
		s.logger.Warn("a later start cannot tell whether the volume of this directory is mounted", "error", err)
	}
	if s.directory.Frontend == nil && !s.config.IsOnce {
		RegisterForStatus(s.directory.Path)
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
	for failureCount := 0; ; failureCount++ {
		startTime := time.Now()
		for err = errIdle; errors.Is(err, errIdle); {
			if s.awaitActivity(ctx); ctx.Err() != nil && s.directory.IdleTimeout > 0 {
				return lock.Close()
			}
			err = s.monitorSession(ctx)
		}
		lock.Close()
		s.siblings.StopEngine(s.directory.Namespace)
		if err == nil || s.isSingle && !isRecoverable(err) || s.config.IsOnce || ctx.Err() != nil && !errors.Is(err, errRootMissing) {
			return err
		}
		if errors.Is(err, errRootMissing) || time.Since(startTime) > sessionBackoff.Max {
			failureCount = 0
		}
		if lock = s.awaitDirectory(ctx, err, sessionBackoff.GetDelay(failureCount)); lock == nil {
			return nil
		}
	}
}

// isRecoverable reports whether a session has ended because of its volume or its state, so that a new one may succeed.
func isRecoverable(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError || errors.Is(err, errLoginReplaced) || errors.Is(err, errRootMissing) || errors.Is(err, localdb.ErrWriteFailed) || errors.Is(err, statedb.ErrCorrupt)
}

func isBackingDirectory(path string) bool {
	_, err := os.Stat(filepath.Join(path, stub.Directory))
	return err == nil
}

// claimDirectory takes the lock that excludes other sync processes, and stores the binding.
func (s *supervisor) claimDirectory() (*flock.Flock, error) {
	if isBackingDirectory(s.directory.Path) && s.directory.Frontend == nil {
		return nil, fmt.Errorf("%s %w", s.directory.Path, errBackingDirectory)
	}
	lock := flock.New(s.directory.getStatePath(processLockName))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("%s is in use by another tessera sync, or by the background service", s.directory.Path)
	}
	binding := s.directory.Binding
	binding.FormatVersion, binding.DirectoryIdentity = formatVersion, getDirectoryIdentity(s.directory.Path)
	stored, err := ReadBinding(s.directory.Path)
	if errors.Is(err, atomicfile.ErrUnsupportedFormat) {
		return nil, errors.Join(err, lock.Close())
	}
	// A state of version 5 or lower does not name its namespace, so it is valid only with its binding.
	if errors.Is(err, ErrNotSynced) || err == nil && (stored.Namespace != binding.Namespace || stored.RootID != binding.RootID) {
		if err := os.RemoveAll(s.directory.getStatePath(databaseName)); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	} else if err == nil && !stored.equalPaths(binding.Selection) {
		if s.directory.Selection, err = applyStoppedSelection(Directory{Path: s.directory.Path, Binding: stored}, binding.Selection); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	if !reflect.DeepEqual(stored, binding) {
		// The .gitignore keeps the state out of a repository at the root.
		err := os.WriteFile(s.directory.getStatePath(".gitignore"), []byte("*\n"), 0o600)
		if err = errors.Join(err, writeBinding(s.directory)); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return lock, nil
}

// awaitDirectory pauses for at least delay, and claims the directory once it is present. It returns nil if ctx ends first, or after a relocation.
func (s *supervisor) awaitDirectory(ctx context.Context, reason error, delay time.Duration) *flock.Flock {
	s.logger.Warn("sync is paused", "reason", reason)
	if s.sessionError.Store(&reason); !errors.Is(reason, errLoginReplaced) {
		s.handle.setEngine(nil, reason)
	}
	for ; wait.Sleep(ctx, delay) == nil && !s.findRelocation(); delay = healthCheckInterval {
		if binding, err := ReadBinding(s.directory.Path); err == nil && binding.Namespace == s.directory.Namespace {
			if s.directory.MustExist {
				if err := s.reloadBinding(); err != nil {
					s.sessionError.Store(&err)
					continue
				}
			}
			if lock, err := s.claimDirectory(); err == nil {
				if errors.Is(reason, errRootMissing) {
					s.sessionError.Store(nil)
				}
				return lock
			}
		}
	}
	return nil
}

// alignDelay shortens a delay of at least a second so that it ends on a whole second. The idle directories of a process then wake it together.
func alignDelay(delay time.Duration) time.Duration {
	if delay < time.Second {
		return delay
	}
	return time.Until(time.Now().Add(delay).Truncate(time.Second))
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
		case <-time.After(alignDelay(stallCheckInterval)):
		}
		err := s.getStallError()
		if err != nil && (ctx.Err() != nil || s.config.IsOnce) {
			return err
		} else if err != nil && !wasStalled {
			s.logger.Warn("sync is paused", "reason", err)
		}
		wasStalled = err != nil
	}
}

func (s *supervisor) getStallError() error {
	err := s.stateFS.GetStallError()
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("cannot write the state database: %w (ENOSPC)", err)
	}
	return err
}

func (s *supervisor) getPauseError() error {
	if err := s.sessionError.Load(); err != nil {
		return *err
	}
	return s.getStallError()
}

func (s *supervisor) getLastReport() status.Report { return s.completeReport(*s.lastReport.Load()) }

// completeReport adds to a report of the engine what the engine cannot know.
func (s *supervisor) completeReport(report status.Report) status.Report {
	report.Directory = s.directory.Path
	if err := s.getPauseError(); err != nil {
		report.State, report.Reason = status.Paused, err.Error()
	} else if refusal := s.logins.refusal.Load(); refusal != nil && report.State != status.Paused {
		report.State, report.Reason = status.Offline, (*refusal).Error()
	} else if err := s.stream.getError(s.namespace); err != nil && report.State != status.Paused && report.State != status.Offline {
		report.State, report.Reason = status.Offline, err.Error()
	} else if loss := s.lossState.Load(); loss != nil && report.State == status.Synced {
		report.State, report.Reason = loss.state, loss.reason
	}
	return report
}

func (s *supervisor) awaitReply(pending request) (report status.Report, isAnswered bool) {
	timeout := time.After(replyTimeout)
	select {
	case s.requests <- pending:
	case <-timeout:
		return report, false
	}
	select {
	case report, isAnswered = <-pending.reply:
	case <-timeout:
	}
	return report, isAnswered
}

func (s *supervisor) handleRequest(kind ipc.Request) status.Report {
	if kind == ipc.FinishVerification {
		s.isAwaited.Store(true)
		report := s.getLastReport()
		report.IsRunning = true
		return report
	}
	pending := request{kind, s.verificationCount.Load() + 1, make(chan status.Report, 1)}
	if command, argument := kind.SplitPath(); command == ipc.GetStatus {
		if number, err := strconv.ParseUint(argument, 10, 64); err == nil && number > 0 {
			pending.kind, pending.verificationNumber = command, number
		}
	}
	var report status.Report
	isAnswered := false
	// Status requests leave room in the queue, so a decision is never dropped for them.
	hasRoom := len(s.requests) < maxQueuedRequests/2 || pending.kind != ipc.GetStatus && len(s.requests) < maxQueuedRequests
	if hasRoom && s.getPauseError() == nil {
		report, isAnswered = s.awaitReply(pending)
	}
	if !isAnswered {
		report = *s.lastReport.Load()
	}
	report = s.completeReport(report)
	if report.IsRunning = true; !isAnswered && (report.State == status.Synced || report.State == status.Pending) {
		if report.State, report.Reason = status.Pending, "scanning, or waiting for the server"; s.isVerifying.Load() {
			report.VerificationNumber = pending.verificationNumber
		}
	}
	return report
}
