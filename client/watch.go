package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

// ErrOutOfOrder ends a watch whose stream skipped or repeated an entry.
var ErrOutOfOrder = errors.New("watch stream is out of order")

// WatchHandler receives a watch stream on the goroutine that called Watch or Watcher.Run.
// Every field is optional. An error from a function ends the watch.
type WatchHandler struct {
	// OnEntries receives the next entries of one namespace.
	OnEntries func(event api.WatchEvent) error
	// OnFrames receives the same entries without the cost of decoding. frames is valid only during the call.
	OnFrames func(frames []wire.EntryFrame) error
	// OnConnectionChange receives nil once every namespace is subscribed, and the cause when a subscription or a connection attempt fails.
	OnConnectionChange func(err error)
	// OnRefusal receives the reason why the server refuses the cursor of namespace, which is then no
	// longer watched. The other namespaces continue. Without OnRefusal, the refusal ends the watch.
	OnRefusal func(namespace api.NamespaceID, err error)
	// WillDownload declares that the device downloads every new revision. The gateway may then send the
	// blocks of a small one after its entry, and FetchBlocks needs no request for them.
	WillDownload bool
	// OnAnnouncement receives the blocks of files that are still being uploaded, which FetchBlocks can already read.
	// It needs WillDownload and a channel. Announcements may be lost, and have no order with the entries.
	OnAnnouncement func(namespace api.NamespaceID, announcement api.Announcement)
}

// Watch delivers every entry after cursors exactly once, in journal order,
// switching gateways as needed and retrying without a time limit. It returns
// when ctx ends, the handler fails, the server refuses a cursor or the token, or
// the certificate of every gateway is untrusted.
func (c *Client) Watch(ctx context.Context, cursors []api.Cursor, handler WatchHandler) error {
	if len(cursors) == 0 {
		return api.NewProblem(api.CodeInvalidRequest, "the watch has no cursor")
	}
	watcher := c.NewWatcher(handler)
	for _, cursor := range cursors {
		watcher.Add(cursor)
	}
	return watcher.Run(ctx)
}

// Watcher is a Watch whose namespaces can change while it runs. Add and Remove are safe for concurrent use, also in the handler.
type Watcher struct {
	client  *Client
	handler WatchHandler
	// signal wakes Run after any event.
	signal chan struct{}
	frames []wire.EntryFrame // Owned by Run.
	// mayLackQuorum is set if the last stream over HTTP met an unavailable shard. Run owns it.
	mayLackQuorum bool
	// deliveredCount is the number of entries so far. Run owns it.
	deliveredCount int
	// pushRetry says until when the journals are polled, because a channel or a stream has delivered nothing.
	pushRetry retrySchedule

	mutex         sync.Mutex
	subscriptions map[api.NamespaceID]*subscription
	// changed holds the subscriptions that Run must look at, each at most once.
	changed []*subscription
}

// subscription is the state of one namespace across connections. Run owns the fields without a comment.
type subscription struct {
	isRemoved atomic.Bool
	// Watcher.mutex guards these. isStarted is set once Run has seen the subscription, and so the end of its predecessor.
	isQueued, isStarted bool

	cursor    api.Cursor
	stream    *channelStream
	remainder []byte
	// retries is nil unless the subscription has failed on the current channel.
	retries *retryGroup
}

// NewWatcher returns a watcher without namespaces.
func (c *Client) NewWatcher(handler WatchHandler) *Watcher {
	return &Watcher{client: c, handler: handler, signal: make(chan struct{}, 1), subscriptions: map[api.NamespaceID]*subscription{}}
}

// Add watches the namespace of cursor from that position, in place of any earlier one. See IsCurrent.
func (w *Watcher) Add(cursor api.Cursor) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeLocked(w.subscriptions[cursor.Namespace])
	w.subscriptions[cursor.Namespace] = &subscription{cursor: cursor}
	w.enqueueLocked(w.subscriptions[cursor.Namespace])
}

// Remove stops watching namespace. See IsCurrent.
func (w *Watcher) Remove(namespace api.NamespaceID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeLocked(w.subscriptions[namespace])
}

// IsCurrent is for the handler. It is false if Add or Remove has changed namespace since the entries were received.
func (w *Watcher) IsCurrent(namespace api.NamespaceID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.subscriptions[namespace] != nil && w.subscriptions[namespace].isStarted
}

func (w *Watcher) removeLocked(removed *subscription) {
	if removed != nil && !removed.isRemoved.Swap(true) {
		delete(w.subscriptions, removed.cursor.Namespace)
		w.enqueueLocked(removed)
	}
}

func (w *Watcher) enqueue(changed *subscription) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.enqueueLocked(changed)
}

func (w *Watcher) enqueueLocked(changed *subscription) {
	if !changed.isQueued {
		changed.isQueued, w.changed = true, append(w.changed, changed)
	}
	w.wake()
}

func (w *Watcher) wake() {
	wait.SendSignal(w.signal)
}

// takeChanged returns the changed subscriptions, and reuses spare for the next ones.
func (w *Watcher) takeChanged(spare []*subscription) (changed []*subscription) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	changed, w.changed = w.changed, spare[:0]
	for _, current := range changed {
		current.isQueued, current.isStarted = false, true
	}
	return changed
}

func (w *Watcher) hasChanges() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.changed) > 0
}

// takeAll returns every subscription, and forgets the changes so far.
func (w *Watcher) takeAll() []*subscription {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	all := slices.Collect(maps.Values(w.subscriptions))
	for _, current := range all {
		current.isQueued, current.isStarted = false, true
	}
	w.changed = nil
	return all
}

// Run delivers entries, and returns in the same cases as Watch. After it has returned, it may be called again.
func (w *Watcher) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, w.wake)()
	certificateErrors := map[string]error{}
	for failureCount, channelFailureCount := 0, 0; ctx.Err() == nil; {
		if len(w.takeAll()) == 0 {
			<-w.signal
			continue
		}
		target, active, err := w.client.connect(ctx, false)
		startTime := time.Now()
		if active != nil && channelFailureCount < maxChannelFailures {
			previousCount := w.deliveredCount
			if err = (&channelWatch{Watcher: w, channel: active}).run(ctx); w.deliveredCount > previousCount {
				channelFailureCount = 0
			} else if err != nil {
				channelFailureCount++
			}
		} else if err == nil {
			err = w.watchOverHTTP(ctx, target, failureCount, active != nil)
		}
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if time.Since(startTime) > 2*heartbeatTimeout {
			failureCount, channelFailureCount = 0, 0
			clear(certificateErrors)
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		if target != nil {
			err = target.wrapError(err)
		}
		if !w.client.shouldRetry(err, certificateErrors) {
			return err
		}
		if target != nil {
			w.client.avoidGateway(target, err)
		}
		w.reportConnection(err)
		_ = wait.Sleep(ctx, computeRetryDelay(failureCount, 0)) // The loop checks ctx.
		failureCount++
	}
	return ctx.Err()
}

func (w *Watcher) reportConnection(err error) {
	if w.handler.OnConnectionChange != nil {
		w.handler.OnConnectionChange(err)
	}
}

// handleRefusal returns a permanentError unless the handler accepts the loss of one namespace.
func (w *Watcher) handleRefusal(refused *subscription, refusal error) error {
	if w.handler.OnRefusal == nil || api.GetCode(refusal) == api.CodeUnauthenticated {
		return permanentError{refusal}
	}
	w.mutex.Lock()
	wasRemoved := refused.isRemoved.Load()
	w.removeLocked(refused)
	w.mutex.Unlock()
	if !wasRemoved {
		w.handler.OnRefusal(refused.cursor.Namespace, refusal)
	}
	return nil
}

func newWatchRequest(subscriptions ...*subscription) *request {
	call := &request{method: http.MethodGet, path: "/v1/watch", query: url.Values{}, accept: api.MediaTypeWatch}
	for _, current := range subscriptions {
		call.query.Add("cursor", current.cursor.String())
	}
	return call
}

// adoptHistoryID makes a reconnection detect a restore in between.
func (s *subscription) adoptHistoryID(historyID string) {
	s.cursor.HistoryID = cmp.Or(s.cursor.HistoryID, historyID)
}

// deliverData delivers the complete frames of remainder and data, and returns the rest. getCursor returns nil for
// an unexpected namespace. A gap or a repeated entry is a server bug, so it ends the watch instead of being retried unnoticed.
func (w *Watcher) deliverData(remainder, data []byte, getCursor func(api.NamespaceID) *api.Cursor) ([]byte, error) {
	if len(remainder) > 0 {
		data = append(remainder, data...)
	}
	frames, consumed, err := wire.ParseFrames(w.frames[:0], data)
	defer clear(frames)
	if w.frames = frames; err != nil {
		return nil, err
	}
	for start, end := 0, 1; start < len(frames); end++ {
		if namespace := frames[start].Namespace; end == len(frames) || frames[end].Namespace != namespace {
			if err := w.deliverFrames(frames[start:end], getCursor(namespace)); err != nil {
				return nil, permanentError{err}
			}
			start = end
		}
	}
	if consumed == 0 && len(remainder) > 0 {
		return data, nil
	}
	return append([]byte(nil), data[consumed:]...), nil
}

// deliverFrames passes consecutive frames of one namespace to the handler. It advances cursor only if the handler receives them.
func (w *Watcher) deliverFrames(frames []wire.EntryFrame, cursor *api.Cursor) (err error) {
	event := api.WatchEvent{Namespace: frames[0].Namespace}
	for index, frame := range frames {
		if cursor == nil || frame.Seq != cursor.Seq+api.Seq(index)+1 {
			return fmt.Errorf("%w: received %s:%d at offset %d after cursor %v", ErrOutOfOrder, frame.Namespace, frame.Seq, index+1, cursor)
		}
		if w.handler.OnEntries != nil {
			entry, err := wire.DecodeEntry(frame.Encoded)
			if err != nil {
				return err
			}
			event.Entries = append(event.Entries, entry)
		}
	}
	cursor.Seq += api.Seq(len(frames))
	w.deliveredCount += len(frames)
	if w.handler.OnFrames != nil {
		err = w.handler.OnFrames(frames)
	}
	if w.handler.OnEntries != nil {
		err = cmp.Or(err, w.handler.OnEntries(event))
	}
	return err
}
