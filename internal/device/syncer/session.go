package syncer

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/localdb"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/accesswatch"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/streaming"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/watcher"
)

const (
	// rescanInterval finds the changes that cause no notification, such as writes through a new hard link outside the root.
	rescanInterval = 5 * time.Minute
	// pollInterval is due at each step of an idle engine, although those are a second apart only on average.
	pollInterval = 900 * time.Millisecond
	// The time between periodic reports is at least this multiple of their duration.
	reportIdleFactor    = 200
	maxConcurrentFsyncs = 32
)

var errPollingRequested = errors.New("--poll is set")

// session is an engine running on a directory that is present.
type session struct {
	*supervisor
	*workspace
	watcher            *watcher.Watcher
	marker             os.FileInfo // Of the process lock, which identifies the root.
	reportTime         time.Time
	hasUnreportedEvent bool
	// historyID and user are those of the last registration.
	historyID, user string
	// loginCount is loginFollower.replacementCount at the start of the session.
	loginCount int64
	// activityTime is that of the start, the last change of the cursor or the last check for idleness.
	activityTime time.Time
	cursor       api.Cursor
}

func (s *supervisor) runSession(ctx context.Context) (err error) {
	events := inbox.New()
	current := &session{supervisor: s, activityTime: time.Now(), watcher: watcher.NewInactive(errPollingRequested, events.RequestScan)}
	current.loginCount = s.logins.replacementCount.Load()
	if current.marker, err = os.Stat(s.directory.getStatePath(processLockName)); err != nil {
		return errRootMissing
	}
	if err := s.removeIdleRecord(); err != nil {
		return err
	}
	var jobs sync.WaitGroup
	config := engine.Config{Options: s.config.Options, Server: s.config.Client, Logger: s.logger, StartJob: jobs.Go, Siblings: s.siblings, MaxConcurrentFsyncs: maxConcurrentFsyncs}
	config.MinStreamedSize = streaming.DefaultMinSize
	if s.directory.Frontend != nil {
		current.watcher = watcher.NewInactive(nil, events.RequestScan)
		config.IsWatched = func() bool { return true }
	} else if !s.config.IsOnce && !s.config.IsPolling {
		current.watcher = watcher.Start(s.directory.Path, events.RequestScan)
		defer current.watcher.Close()
		config.WatchDirectory = current.watcher.WatchDirectory
		config.IsWatched = func() bool { return current.watcher.GetFailure() == nil }
		if tracker, err := accesswatch.Start(s.directory.Path); err == nil {
			config.Accesses = tracker
			defer tracker.Close()
		} else if !errors.Is(err, errors.ErrUnsupported) {
			s.logger.Warn("reads are not observed, so a save is based on the revision on disk", "error", err)
		}
	}
	if s.config.VerificationRate > 0 {
		config.AdmitVerification = func(byteCount int64) bool { return s.isAwaited.Load() || s.verifications.admit(time.Now(), byteCount) }
	}
	config.FindDestinations = newDestinationFinder(s.group, s.directory.Path).findDestinations
	config.MovedVersions = &movedVersions{namespace: s.namespace}
	rootPath := s.directory.Path
	config.HasFormerFile = func(filePath string) bool { return HasFileInAny(readFormerDirectories(rootPath), filePath) }
	config.ResolveLinks = func(ctx context.Context, linkPaths []string) ([]string, error) {
		return s.linkResolver.ResolveLinks(ctx, rootPath, linkPaths, s.getPathMapper())
	}
	config.StoreExclusions = func(excludedPaths []string) error {
		s.directory.ExcludedPaths = slices.Compact(slices.Sorted(slices.Values(excludedPaths)))
		return writeBinding(s.directory)
	}
	config.StoreOnlyPaths = func(onlyPaths []string) error {
		s.directory.OnlyPaths = onlyPaths
		return writeBinding(s.directory)
	}
	config.StoreRootID = func(rootID api.FileID) error {
		directory := s.directory
		directory.RootID, directory.FirstRootID = rootID, directory.getFirstRootID()
		err := writeBinding(directory)
		if err == nil { // claimDirectory discards the state if the two differ.
			s.directory.RootID, s.directory.FirstRootID = rootID, directory.FirstRootID
		}
		return err
	}
	if s.directory.Frontend == nil {
		config.CheckBinding = s.checkBinding
	}
	config.IsConfirmed, s.hasStarted = config.IsConfirmed && !s.hasStarted, true
	stateFS := &localdb.FailStopFS{FS: s.stateFS}
	opener := workspaceOpener{directory: s.directory, stateFS: stateFS, hasWindowsNames: s.config.HasWindowsNames, config: config, inbox: events}
	if current.workspace, err = opener.openWorkspace(ctx); errors.Is(err, statedb.ErrCorrupt) && stateFS.GetFailure() == nil {
		s.logger.Warn("rebuilding the sync state from the disk and the server; nothing is deleted", "error", err)
		if err = os.RemoveAll(s.directory.getStatePath(databaseName)); err == nil {
			current.workspace, err = opener.openWorkspace(ctx)
		}
	}
	if err != nil {
		return cmp.Or(stateFS.GetFailure(), err)
	}
	ctx, cancel := context.WithCancel(ctx)
	filesystem := current.engineFilesystem
	s.handle.setEngine(current.engine, nil)
	if !s.config.IsOnce {
		jobs.Go(func() { s.restoreLostBlocks(ctx, filesystem) })
	}
	if err = current.runSteps(ctx); err == nil && s.config.IsOnce && s.lastReport.Load().State != status.Offline {
		s.restoreLostBlocks(ctx, filesystem)
	}
	s.handle.setEngine(nil, nil)
	cancel()
	isIdle := errors.Is(err, errIdle)
	if jobs.Wait(); isIdle || err == nil && current.isRootPresent() {
		err = current.engine.Stop()
	}
	s.stream.removeSubscriber(s.directory.Namespace)
	if err = errors.Join(err, current.Close()); err != nil && !current.isRootPresent() {
		return errRootMissing
	}
	if err == nil && isIdle {
		return cmp.Or(current.writeIdleRecord(), errIdle)
	}
	if err == nil && current.hasStaleLogin() {
		return errLoginReplaced
	}
	return err
}

// checkBinding also stores the current name of the namespace, for status.
func (s *supervisor) checkBinding(ctx context.Context) error {
	if s.directory.CheckTarget != nil {
		if err := s.directory.CheckTarget(ctx, s.directory.Binding); err != nil {
			return err
		}
		s.directory.CheckTarget = nil
	}
	namespace, err := s.config.Client.GetNamespace(ctx, s.directory.Namespace)
	if err == nil && namespace.Name != s.directory.getLatestName() {
		s.directory.LatestName = namespace.Name
		_ = writeBinding(s.directory) // Only the status of a stopped client needs it.
	}
	return err
}

func (s *session) hasStaleLogin() bool { return s.loginCount != s.logins.replacementCount.Load() }

func (s *session) isRootPresent() bool {
	marker, err := os.Stat(s.directory.getStatePath(processLockName))
	return err == nil && os.SameFile(marker, s.marker)
}

func (s *session) runSteps(ctx context.Context) error {
	for ctx.Err() == nil && !s.hasStaleLogin() {
		idleTime, err := s.runStep(ctx)
		if err != nil {
			return err
		}
		if s.sessionError.Store(nil); s.config.IsOnce && s.engine.IsSettled() || s.findRelocation() {
			break
		}
		// A report costs time for each entry, and that of a synced directory changes only after an event.
		if time.Now().After(s.reportTime) && (s.hasUnreportedEvent || s.lastReport.Load().State != status.Synced || !s.engine.IsSettled()) {
			s.hasUnreportedEvent = false
			s.publishReport()
		}
		if pending := s.firstRequest; pending != nil {
			s.firstRequest, idleTime = nil, 0
			err = s.executeRequest(ctx, *pending)
		} else {
			err = s.checkIdle()
		}
		if err != nil {
			return err
		}
		select {
		case call := <-s.handle.calls:
			call(s.engine)
			s.hasUnreportedEvent = true
		case pending := <-s.requests:
			if err := s.executeRequest(ctx, pending); err != nil {
				return err
			}
		case <-s.engine.Wakeups():
			s.hasUnreportedEvent = true
		case <-time.After(alignDelay(idleTime)):
		case <-ctx.Done():
		}
	}
	s.publishReport()
	return nil
}

func (s *session) runStep(ctx context.Context) (idleTime time.Duration, err error) {
	if !s.isRootPresent() {
		return 0, errRootMissing
	}
	interval := rescanInterval
	if s.watcher.GetFailure() != nil {
		interval = pollInterval
	}
	if !s.config.IsOnce && s.engine.IsRescanDue(interval) {
		s.watcher.PruneWatches(s.filesystem)
		s.engine.RequestScan(".", true)
	}
	idleTime, err = s.engine.RunStep(ctx)
	if cursor, isValid := s.engine.GetCursor(); isValid {
		s.stream.updateSubscriber(cursor, s.engine.Inbox)
		s.storeUser(s.engine.GetUser())
		if s.updateRegistration(cursor.HistoryID); cursor != s.cursor {
			s.cursor, s.activityTime = cursor, time.Now()
		}
	} else {
		s.stream.removeSubscriber(s.directory.Namespace)
	}
	return idleTime, err
}

// executeRequest scans first, so that the report covers every change made before the request.
func (s *session) executeRequest(ctx context.Context, pending request) error {
	defer close(pending.reply)
	if s.directory.Frontend == nil {
		s.watcher.FlushEvents(ctx)
	}
	switch pending.kind {
	case ipc.ConfirmDeletions:
		s.engine.ConfirmDeletions()
	case ipc.RestoreDeletions:
		if err := errors.Join(s.engine.ScanChanges(), s.engine.RejectHeldChanges()); err != nil {
			return err
		}
	default:
		if err := s.applySelection(pending.kind); err != nil {
			return err
		}
	}
	if !s.isRootPresent() {
		s.sessionError.Store(&errRootMissing)
		return errRootMissing
	}
	if err := s.engine.UpdateLocalTree(); err != nil {
		return err
	}
	s.engine.RequestDeselectionSearch()
	// Notifications miss some writes, so only a verification can show that everything is synced.
	if s.publishReport(); s.lastReport.Load().State == status.Synced && s.verificationCount.Load() < pending.verificationNumber {
		s.isVerifying.Store(true)
		defer s.isVerifying.Store(false)
		s.verificationCount.Add(1)
		if err := s.engine.VerifyLocalTree(); err != nil {
			return err
		}
		s.publishReport()
	}
	pending.reply <- *s.lastReport.Load()
	return nil
}

// publishReport also logs each change of state, other than to and from a transfer.
func (s *session) publishReport() {
	startTime := time.Now()
	report, previous := s.engine.BuildReport(), s.lastReport.Load()
	s.directory.describeRemote(&report)
	s.reportTime = time.Now().Add(max(pollInterval, reportIdleFactor*time.Since(startTime)))
	if err := s.watcher.GetFailure(); err != nil && !s.config.IsOnce {
		if report.PollingReason = err.Error(); previous.PollingReason == "" {
			s.logger.Warn("polling for local changes", "reason", err)
		}
	}
	if s.lastReport.Store(&report); report.State == status.Synced {
		s.isAwaited.Store(false)
	}
	switch {
	case s.config.IsOnce || report.State == previous.State || report.State == status.Pending:
	case report.State == status.Synced:
		s.logger.Info("synced", "entries", report.EntryCount, "revision", report.Cursor)
	default:
		s.logger.Warn("sync is "+string(report.State), "reason", report.Reason)
	}
}
