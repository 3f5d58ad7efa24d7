package syncer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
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
	s.awaitUse(ctx, status.Report{Namespace: s.directory.Namespace, State: status.Synced}, nil)
	return ctx.Err() == nil
}

// awaitActivity returns at once unless the directory has an idle record. It then waits for a use, a remote change or the end of ctx.
func (s *supervisor) awaitActivity(ctx context.Context) {
	var record idleRecord
	if s.directory.IdleTimeout == 0 || atomicfile.ReadVersionedJSON(s.directory.getStatePath(idleRecordName), idleFormatVersion, &record) != nil {
		return
	}
	events := inbox.New()
	s.stream.updateSubscriber(api.Cursor{Namespace: s.directory.Namespace, Seq: record.Report.Cursor, HistoryID: record.HistoryID}, events)
	defer s.stream.removeSubscriber(s.directory.Namespace)
	s.awaitUse(ctx, record.Report, events)
}

// awaitUse answers status requests with report meanwhile. events, if set, receives the entries of the namespace.
func (s *supervisor) awaitUse(ctx context.Context, report status.Report, events *inbox.Inbox) {
	s.siblings.StopEngine(s.directory.Namespace)
	s.lastReport.Store(&report)
	s.sessionError.Store(nil)
	s.handle.setEngine(nil, nil)
	outdated := report
	outdated.State = status.Pending
	defer s.lastReport.Store(&outdated)
	var wakeups <-chan struct{}
	var startTimer <-chan time.Time
	if events != nil {
		wakeups = events.Wakeups()
	}
	for {
		select {
		case <-wakeups:
			if delivery := events.TakeDelivery(); len(delivery.Entries) > 0 || delivery.NeedsJournalRead && !delivery.IsReconnected || s.stream.isRefused(s.directory.Namespace) {
				s.lastReport.Store(&outdated)
				wakeups, startTimer = nil, time.After(s.backgroundStarts.Reserve().Delay())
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
