package syncer

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/syncer/engine"
	"github.com/tessera-drive/tessera/internal/syncer/ipc"
	"github.com/tessera-drive/tessera/internal/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/syncer/status"
	"github.com/tessera-drive/tessera/internal/syncer/watcher"
)

const (
	// rescanInterval finds the changes that cause no notification, such as writes through another hard link.
	rescanInterval = 5 * time.Minute
	pollInterval   = time.Second
	// The time between periodic reports is at least this multiple of their duration.
	reportIdleFactor = 200
)

var errPollingRequested = errors.New("--poll is set")

// session is an engine running on a directory that is present.
type session struct {
	*supervisor
	*workspace
	watcher    *watcher.Watcher
	marker     os.FileInfo // Of the process lock, which identifies the root.
	reportTime time.Time
}

func (s *supervisor) runSession(ctx context.Context) (err error) {
	inbox := engine.NewInbox()
	current := &session{supervisor: s, watcher: watcher.Start(s.directory.Path, inbox.RequestScan)}
	defer current.watcher.Close()
	if current.marker, err = os.Stat(getStatePath(s.directory.Path, processLockName)); err != nil {
		return errRootMissing
	}
	var jobs sync.WaitGroup
	config := engine.Config{Options: s.config.Options, Server: s.config.Client, Logger: s.logger, StartJob: jobs.Go, Siblings: s.siblings}
	if !s.config.IsOnce && !s.config.IsPolling {
		config.WatchDirectory = current.watcher.WatchDirectory
	}
	config.IsConfirmed, s.hasStarted = config.IsConfirmed && !s.hasStarted, true
	opener := workspaceOpener{directory: s.directory, stateFS: s.stateFS, hasWindowsNames: s.config.HasWindowsNames, config: config, inbox: inbox}
	if current.workspace, err = opener.openWorkspace(ctx); errors.Is(err, statedb.ErrCorrupt) {
		s.logger.Warn("rebuilding the sync state from the disk and the server; nothing is deleted", "error", err)
		if err = os.RemoveAll(getStatePath(s.directory.Path, databaseName)); err == nil {
			current.workspace, err = opener.openWorkspace(ctx)
		}
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	err = current.runSteps(ctx)
	cancel()
	jobs.Wait()
	s.stream.removeSubscriber(s.directory.Namespace)
	if err = errors.Join(err, current.Close()); err != nil && !current.isRootPresent() {
		return errRootMissing
	}
	return err
}

func (s *session) isRootPresent() bool {
	marker, err := os.Stat(getStatePath(s.directory.Path, processLockName))
	return err == nil && os.SameFile(marker, s.marker)
}

func (s *session) runSteps(ctx context.Context) error {
	for ctx.Err() == nil {
		idleTime, err := s.runStep(ctx)
		if err != nil {
			return err
		}
		if s.config.IsOnce && s.engine.IsSettled() {
			break
		}
		if time.Now().After(s.reportTime) {
			s.publishReport()
		}
		select {
		case pending := <-s.requests:
			if err := s.executeRequest(ctx, pending); err != nil {
				return err
			}
		case <-s.engine.Wakeups():
		case <-time.After(idleTime):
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
	if s.getPollingReason() != nil {
		interval = pollInterval
	}
	if !s.config.IsOnce && s.engine.IsRescanDue(interval) {
		s.watcher.PruneWatches(s.filesystem)
		s.engine.RequestScan(".", true)
	}
	idleTime, err = s.engine.RunStep(ctx)
	if cursor, isValid := s.engine.GetCursor(); isValid {
		s.stream.updateSubscriber(cursor, s.engine.Inbox)
	} else {
		s.stream.removeSubscriber(s.directory.Namespace)
	}
	return idleTime, err
}

func (s *session) getPollingReason() error {
	if s.config.IsPolling {
		return errPollingRequested
	}
	return s.watcher.GetFailure()
}

// executeRequest scans first, so that the report covers every change made before the request.
func (s *session) executeRequest(ctx context.Context, pending request) error {
	defer close(pending.done)
	if s.config.IsOnce || s.config.IsPolling {
		s.engine.RequestScan(".", true)
	}
	s.watcher.FlushEvents(ctx)
	switch pending.kind {
	case ipc.ConfirmDeletions:
		s.engine.ConfirmDeletions()
	case ipc.RestoreDeletions:
		s.engine.RestoreDeletions()
	}
	if !s.isRootPresent() {
		s.isMissing.Store(true)
		return errRootMissing
	}
	err := s.engine.ScanChanges()
	s.publishReport()
	return err
}

// publishReport also logs each change of state, other than to and from a transfer.
func (s *session) publishReport() {
	startTime := time.Now()
	report, previous := s.engine.BuildReport(), s.lastReport.Load()
	s.reportTime = time.Now().Add(max(time.Second, reportIdleFactor*time.Since(startTime)))
	if err := s.getPollingReason(); err != nil && !s.config.IsOnce {
		if report.PollingReason = err.Error(); previous.PollingReason == "" {
			s.logger.Warn("polling for local changes", "reason", err)
		}
	}
	s.lastReport.Store(&report)
	switch {
	case s.config.IsOnce || report.State == previous.State || report.State == status.Pending:
	case report.State == status.Synced:
		s.logger.Info("synced", "entries", report.EntryCount, "revision", report.Cursor)
	default:
		s.logger.Warn("sync is "+string(report.State), "reason", report.Reason)
	}
}
