package syncer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
)

// An engine with Directory.IdleTimeout closes only when it is synced, and then writes an idle record. The record
// is durably removed before the next engine opens. A directory that has one therefore has nothing to send.

const (
	idleRecordName    = "idle.json"
	idleFormatVersion = 1
	// minOpenTime keeps an engine that a remote change has opened for the changes that follow.
	minOpenTime = 10 * time.Second
)

// errIdle ends a session that is synced and unused.
var errIdle = errors.New("the engine is idle")

type idleRecord struct {
	FormatVersion int           `json:"format_version"`
	HistoryID     string        `json:"history_id"`
	Report        status.Report `json:"report"`
}

// IsIdle reports whether the directory at path has an idle record, and so nothing to send.
func IsIdle(path string) bool {
	_, err := os.Stat(getStatePath(path, idleRecordName))
	return err == nil
}

// getUseNumber returns the number of uses so far, and whether the last one ended at least idleTimeout ago.
func (h *Handle) getUseNumber(idleTimeout time.Duration) (useNumber uint64, isUnused bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.useNumber, h.userCount == 0 && time.Since(h.lastUseTime) >= idleTimeout
}

// detachEngine makes later users wait for the next engine, unless there has been a use after useNumber.
func (h *Handle) detachEngine(useNumber uint64) (isDetached bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isDetached = h.useNumber == useNumber; isDetached {
		select {
		case <-h.useSignal: // This engine has served that use.
		default:
		}
		h.setEngineLocked(nil, nil)
	}
	return isDetached
}

// checkIdle returns errIdle if the session must end.
func (s *session) checkIdle() error {
	timeout := s.directory.IdleTimeout
	if timeout == 0 || time.Since(s.activityTime) < min(timeout, minOpenTime) || s.lastReport.Load().State != status.Synced {
		return nil
	}
	useNumber, isUnused := s.handle.getUseNumber(timeout)
	if !isUnused || !s.engine.IsSettled() {
		return nil
	}
	s.activityTime = time.Now()
	if err := s.engine.VerifyLocalTree(); err != nil {
		return err
	}
	if s.publishReport(); s.getLastReport().State == status.Synced && s.engine.IsSettled() && s.handle.detachEngine(useNumber) {
		return errIdle
	}
	return nil
}

func (s *session) writeIdleRecord() error {
	return atomicfile.WriteJSON(s.directory.getStatePath(idleRecordName), idleRecord{idleFormatVersion, s.historyID, *s.lastReport.Load()})
}

func (s *supervisor) removeIdleRecord() error {
	if err := os.Remove(s.directory.getStatePath(idleRecordName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.directory.getStatePath(""))
}

// awaitFirstUse creates nothing for a lazy directory until it is used. It returns false if ctx ends first.
func (s *supervisor) awaitFirstUse(ctx context.Context) bool {
	if _, err := os.Lstat(s.directory.Path); s.directory.IdleTimeout == 0 || !errors.Is(err, fs.ErrNotExist) || s.sessionError.Load() != nil {
		return true
	}
	s.awaitUse(ctx, status.Report{Namespace: s.directory.Namespace, State: status.Synced}, nil, nil)
	return ctx.Err() == nil
}

// awaitActivity returns at once unless the directory has an idle record. It then waits for a use, a remote change or the end of ctx.
func (s *supervisor) awaitActivity(ctx context.Context) {
	var record idleRecord
	if s.directory.IdleTimeout == 0 || atomicfile.ReadVersionedJSON(s.directory.getStatePath(idleRecordName), idleFormatVersion, &record) != nil {
		return
	}
	events, cursor := inbox.New(), api.Cursor{Namespace: s.directory.Namespace, Seq: record.Report.Cursor, HistoryID: record.HistoryID}
	s.stream.updateSubscriber(cursor, events)
	defer s.stream.removeSubscriber(s.directory.Namespace)
	s.awaitUse(ctx, record.Report, events, &cursor)
}

// checkCursor asks the server until it answers or ctx ends. The result says whether cursor is the end of the journal.
func (s *supervisor) checkCursor(ctx context.Context, cursor api.Cursor) <-chan bool {
	result := make(chan bool, 1)
	go func() {
		for failureCount := 0; ; failureCount++ {
			namespace, err := s.config.Client.GetNamespace(ctx, cursor.Namespace)
			if err == nil || api.GetCode(err) == api.CodeNamespaceNotFound {
				result <- err == nil && namespace.Seq == cursor.Seq && namespace.HistoryID == cursor.HistoryID
				return
			} else if wait.Sleep(ctx, sessionBackoff.GetDelay(failureCount)) != nil {
				return
			}
		}
	}()
	return result
}

// awaitUse answers status requests with report meanwhile. events and cursor are nil for a directory without a state. Otherwise events receives
// the entries after cursor, and the state is pending from a start or a reconnection until the server has confirmed that there are none.
func (s *supervisor) awaitUse(ctx context.Context, report status.Report, events *inbox.Inbox, cursor *api.Cursor) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.siblings.StopEngine(s.directory.Namespace)
	outdated := report
	outdated.State = status.Pending
	var wakeups <-chan struct{}
	var startTimer <-chan time.Time
	var isCurrent <-chan bool
	if events != nil {
		wakeups = events.Wakeups()
	}
	confirmCursor := func() {
		if s.lastReport.Store(&outdated); isCurrent == nil {
			isCurrent = s.checkCursor(ctx, *cursor)
		}
	}
	scheduleStart := func() {
		s.lastReport.Store(&outdated)
		wakeups, isCurrent, startTimer = nil, nil, time.After(s.backgroundStarts.Reserve().Delay())
	}
	if cursor != nil && !s.hasStarted {
		confirmCursor()
	} else {
		s.lastReport.Store(&report)
	}
	s.sessionError.Store(nil)
	s.handle.setEngine(nil, nil)
	defer s.lastReport.Store(&outdated)
	for {
		select {
		case <-wakeups:
			if delivery := events.TakeDelivery(); len(delivery.Entries) > 0 || delivery.NeedsJournalRead && !delivery.IsReconnected || s.stream.isRefused(s.directory.Namespace) {
				scheduleStart()
			} else if delivery.IsReconnected {
				confirmCursor()
			}
		case isConfirmed := <-isCurrent:
			if isCurrent = nil; isConfirmed {
				s.lastReport.Store(&report)
			} else {
				scheduleStart()
			}
		case pending := <-s.requests:
			if pending.kind != ipc.GetStatus || len(s.handle.useSignal) > 0 {
				s.firstRequest = &pending
				return
			}
			pending.reply <- *s.lastReport.Load()
		case <-startTimer:
			return
		case <-s.handle.useSignal:
			return
		case <-ctx.Done():
			return
		}
	}
}
