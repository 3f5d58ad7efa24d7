package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

const (
	// A gateway sends a heartbeat at least every second.
	heartbeatTimeout           = 1500 * time.Millisecond
	maxStreamSilence           = 4500 * time.Millisecond
	maxConnectTimeoutDoublings = 3
	stableStreamDuration       = 3 * time.Second
	maxReconnectDelay          = 2 * time.Second
	// After an outage all devices connect at once, and an abandoned handshake only adds to the queue.
	outageConnectTimeout   = 6 * time.Second
	initialWatchBufferSize = 1 << 10
	// The buffer grows past this size only for a frame that needs it.
	preferredWatchBufferSize = 128 << 10
)

// ErrOutOfOrder ends a watch whose stream skipped or repeated an entry.
var ErrOutOfOrder = errors.New("watch stream is out of order")

// WatchHandler receives a watch stream on the goroutine that called Watch.
// Every field is optional. An error from a function ends the watch.
type WatchHandler struct {
	// OnEntries receives the next entries of one namespace.
	OnEntries func(event api.WatchEvent) error
	// OnFrames receives the same entries without the cost of decoding. frames is valid only during the call.
	OnFrames func(frames []wire.EntryFrame) error
	// OnConnectionChange receives nil when a stream starts, and the cause when a stream or a connection attempt fails.
	OnConnectionChange func(err error)
}

// Watch delivers every entry after cursors exactly once, in journal order,
// switching gateways as needed and retrying without a time limit. It returns
// when ctx ends, the handler fails, or the server refuses a cursor or the token.
func (c *Client) Watch(ctx context.Context, cursors []api.Cursor, handler WatchHandler) error {
	state := &watch{handler: handler, cursors: make(map[api.NamespaceID]*api.Cursor, len(cursors))}
	for _, cursor := range cursors {
		state.cursors[cursor.Namespace] = &cursor
	}
	for {
		current := &attempt{gateway: c.gateway.Load(), call: state.newRequest(), isForWatch: true}
		err := state.runStream(ctx, current)
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !isRetryable(err) {
			return err
		}
		state.reportConnection(err)
		c.avoidGateway(current.gateway, err)
		if errors.Is(err, errUnresponsive) {
			// Repeated timeouts suggest overload, which further handshakes would prolong.
			sleep(ctx, rand.N(1+min(time.Duration(state.timeoutCount)*time.Second/2, maxReconnectDelay)))
			state.timeoutCount++
		}
		if api.GetCode(err) != api.CodeOverloaded {
			current.retryAfter = 0
		}
		sleep(ctx, computeRetryDelay(state.failureCount, current.retryAfter))
		state.failureCount++
	}
}

// watch is the state of a Watch call across its streams.
type watch struct {
	handler      WatchHandler
	cursors      map[api.NamespaceID]*api.Cursor
	failureCount int // Since the last stream that started.
	timeoutCount int // Since the last stream that lasted stableStreamDuration.
}

func (w *watch) reportConnection(err error) {
	if w.handler.OnConnectionChange != nil {
		w.handler.OnConnectionChange(err)
	}
}

func (w *watch) newRequest() *request {
	call := &request{method: http.MethodGet, path: "/v1/watch", query: url.Values{}, accept: api.MediaTypeWatch}
	for _, cursor := range w.cursors {
		call.query.Add("cursor", cursor.String())
	}
	return call
}

// runStream reads one stream until it fails.
func (w *watch) runStream(ctx context.Context, current *attempt) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := heartbeatTimeout << min(w.timeoutCount, maxConnectTimeoutDoublings)
	if current.gateway.isHeld() {
		timeout = max(timeout, outageConnectTimeout)
	}
	current.gateway.watchCount.Add(1)
	defer current.gateway.watchCount.Add(-1)
	connectTimer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w: no watch stream within %s", errUnresponsive, timeout)) })
	defer connectTimer.Stop()
	search, stopSearch := context.WithCancel(ctx)
	defer stopSearch()
	defer time.AfterFunc(2*connectionAttemptDelay, func() {
		if target := current.gateway; !target.hasConnected.Load() && target.client.replaceGateway(search, target) {
			target.isSilent.Store(true)
			cancel(errUnreachable)
		}
	}).Stop()
	return current.run(ctx, func(response *http.Response) error {
		connectTimer.Stop()
		stopSearch()
		// Adopting the history ID makes a reconnection detect a restore in between.
		for _, cursor := range w.cursors {
			cursor.HistoryID = cmp.Or(cursor.HistoryID, response.Header.Get(api.HeaderHistoryID))
		}
		current.connection.Load().isStream = true
		current.gateway.hasServed.Store(true)
		w.reportConnection(nil)

		start := time.Now()
		err := w.readStream(response.Body)
		current.gateway.client.lastFailedGateway.Store(current.gateway)
		if w.failureCount = 0; time.Since(start) > stableStreamDuration {
			w.timeoutCount = 0
		}
		return err
	})
}

func (w *watch) readStream(body io.Reader) error {
	buffer, length := make([]byte, initialWatchBufferSize), 0
	var frames []wire.EntryFrame
	for {
		count, readError := body.Read(buffer[length:])
		length += count
		parsed, consumed, err := wire.ParseFrames(frames[:0], buffer[:length])
		if frames = parsed; err == nil && len(frames) > 0 {
			err = w.deliverFrames(frames)
		}
		if err = cmp.Or(err, readError); err != nil {
			return err
		}
		remainder := buffer[consumed:length]
		if length == len(buffer) && (consumed == 0 || length < preferredWatchBufferSize) {
			buffer = make([]byte, 2*length)
		}
		length = copy(buffer, remainder)
	}
}

// deliverFrames advances the cursors and calls the handler. A gap or a repeated
// entry is a server bug, so it ends the watch instead of being retried unnoticed.
func (w *watch) deliverFrames(frames []wire.EntryFrame) error {
	var cursor *api.Cursor
	for _, frame := range frames {
		if cursor == nil || cursor.Namespace != frame.Namespace {
			cursor = w.cursors[frame.Namespace]
		}
		if cursor == nil || frame.Seq != cursor.Seq+1 {
			return permanentError{fmt.Errorf("%w: received %s:%d after cursor %v", ErrOutOfOrder, frame.Namespace, frame.Seq, cursor)}
		}
		cursor.Seq = frame.Seq
	}
	var err error
	if w.handler.OnFrames != nil {
		err = w.handler.OnFrames(frames)
	}
	if err == nil && w.handler.OnEntries != nil {
		err = deliverEntries(frames, w.handler.OnEntries)
	}
	if err != nil {
		return permanentError{err}
	}
	return nil
}

func deliverEntries(frames []wire.EntryFrame, onEntries func(api.WatchEvent) error) error {
	var entries []api.JournalEntry
	for index, frame := range frames {
		entry, err := wire.DecodeEntry(frame.Encoded)
		if err != nil {
			return err
		}
		entries = append(entries, entry)
		if index+1 == len(frames) || frames[index+1].Namespace != frame.Namespace {
			if err := onEntries(api.WatchEvent{Namespace: frame.Namespace, Entries: entries}); err != nil {
				return err
			}
			entries = nil
		}
	}
	return nil
}
