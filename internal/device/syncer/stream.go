package syncer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
)

const streamRetryInterval = time.Second

// stream is the watch of a group.
type stream struct {
	watcher *client.Watcher
	logger  *slog.Logger

	mutex       sync.Mutex
	subscribers map[api.NamespaceID]*subscriber
	err         error
	// hasHadSubscriber is set from the first subscription.
	hasHadSubscriber atomic.Bool
}

type subscriber struct {
	cursor api.Cursor
	inbox  *inbox.Inbox
	// refusal is set from a refusal of cursor until the next attempt.
	refusal error
}

func newStream(sdk *client.Client, logger *slog.Logger) *stream {
	s := &stream{logger: logger, subscribers: map[api.NamespaceID]*subscriber{}}
	s.watcher = sdk.NewWatcher(client.WatchHandler{OnEntries: s.passEntries, OnAnnouncement: s.passAnnouncement, OnConnectionChange: s.recordConnection, OnRefusal: s.recordRefusal, WillDownload: true})
	return s
}

func (s *stream) updateSubscriber(cursor api.Cursor, inbox *inbox.Inbox) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.subscribers[cursor.Namespace]; previous != nil && previous.inbox == inbox && previous.cursor.HistoryID == cursor.HistoryID {
		previous.cursor = cursor
		return
	}
	s.subscribers[cursor.Namespace] = &subscriber{cursor: cursor, inbox: inbox}
	s.hasHadSubscriber.Store(true)
	s.watcher.Add(cursor)
}

func (s *stream) removeSubscriber(namespace api.NamespaceID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.subscribers, namespace)
	s.watcher.Remove(namespace)
}

// getError returns the reason why namespace receives no entries, or nil.
func (s *stream) getError(namespace api.NamespaceID) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.subscribers[namespace]; current != nil && current.refusal != nil {
		return current.refusal
	}
	return s.err
}

func (s *stream) isRefused(namespace api.NamespaceID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.subscribers[namespace] != nil && s.subscribers[namespace].refusal != nil
}

// listCursors returns the cursor of each subscriber, and whether the last connection attempt has failed.
func (s *stream) listCursors() (cursors []api.Cursor, isDisconnected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.subscribers {
		cursors = append(cursors, current.cursor)
	}
	return cursors, s.err != nil && len(cursors) > 0
}

// deliverEntries runs the stream until ctx ends.
func (s *stream) deliverEntries(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = streamRetryInterval {
		if err := s.watcher.Run(ctx); ctx.Err() == nil {
			s.recordConnection(err)
			s.notifySubscribers() // Each engine finds out whether the token was refused.
		}
	}
}

func (s *stream) passEntries(event api.WatchEvent) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Otherwise the subscriber is gone, or follows another history.
	if current := s.subscribers[event.Namespace]; current != nil && s.watcher.IsCurrent(event.Namespace) {
		current.inbox.DeliverEntries(event.Entries)
	}
	return nil
}

func (s *stream) passAnnouncement(namespace api.NamespaceID, announcement api.Announcement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.subscribers[namespace]; current != nil {
		current.inbox.DeliverAnnouncement(announcement)
	}
}

// recordRefusal makes the engine find out why its cursor is refused, and tries again later.
func (s *stream) recordRefusal(namespace api.NamespaceID, refusal error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refused := s.subscribers[namespace]
	if refused == nil {
		return
	}
	refused.refusal = refusal
	refused.inbox.ReportReconnection()
	time.AfterFunc(streamRetryInterval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.subscribers[namespace] == refused {
			refused.refusal = nil
			s.watcher.Add(refused.cursor)
		}
	})
}

func (s *stream) recordConnection(err error) {
	s.mutex.Lock()
	wasDown := s.err != nil
	s.err = err
	s.mutex.Unlock()
	if err != nil && !wasDown {
		s.logger.Warn("disconnected", "error", err)
	} else if err == nil && wasDown {
		s.logger.Info("reconnected")
		s.notifySubscribers()
	}
}

func (s *stream) notifySubscribers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.subscribers {
		current.inbox.ReportReconnection()
	}
}
