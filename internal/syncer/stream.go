package syncer

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/syncer/engine"
)

const streamRetryInterval = time.Second

// stream is the one watch stream of a process. It restarts whenever the set of namespaces or a history ID changes.
type stream struct {
	client *client.Client
	logger *slog.Logger

	mutex       sync.Mutex
	subscribers map[api.NamespaceID]subscriber
	restart     context.CancelFunc
	err         error
}

type subscriber struct {
	cursor api.Cursor
	inbox  *engine.Inbox
}

func newStream(sdk *client.Client, logger *slog.Logger) *stream {
	return &stream{client: sdk, logger: logger, subscribers: map[api.NamespaceID]subscriber{}, restart: func() {}}
}

func (s *stream) updateSubscriber(cursor api.Cursor, inbox *engine.Inbox) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.subscribers[cursor.Namespace]; previous.inbox != inbox || previous.cursor.HistoryID != cursor.HistoryID {
		s.restart()
	}
	s.subscribers[cursor.Namespace] = subscriber{cursor, inbox}
}

func (s *stream) removeSubscriber(namespace api.NamespaceID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isSubscribed := s.subscribers[namespace]; isSubscribed {
		delete(s.subscribers, namespace)
		s.restart()
	}
}

// getError returns the reason why the stream is down, or nil.
func (s *stream) getError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// deliverEntries runs the stream until ctx ends.
func (s *stream) deliverEntries(ctx context.Context) {
	for ctx.Err() == nil {
		attemptContext, restart := context.WithCancel(ctx)
		s.runAttempt(attemptContext, s.beginAttempt(restart))
		restart()
	}
}

func (s *stream) beginAttempt(restart context.CancelFunc) (cursors []api.Cursor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.restart = restart
	for _, current := range s.subscribers {
		cursors = append(cursors, current.cursor)
	}
	return cursors
}

func (s *stream) runAttempt(ctx context.Context, cursors []api.Cursor) {
	if len(cursors) > 0 {
		onEntries := func(event api.WatchEvent) error {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if ctx.Err() == nil { // Otherwise the subscriber may be gone, or follow another history.
				s.subscribers[event.Namespace].inbox.DeliverEntries(event.Entries)
			}
			return nil
		}
		if err := s.client.Watch(ctx, cursors, client.WatchHandler{OnEntries: onEntries, OnConnectionChange: s.recordConnection}); ctx.Err() == nil {
			s.recordConnection(err)
			s.notifySubscribers() // Each engine finds out whether it was its cursor that was refused.
		}
	}
	select {
	case <-ctx.Done():
	case <-time.After(streamRetryInterval):
	}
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
