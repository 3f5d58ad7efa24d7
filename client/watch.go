package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

const (
	// A gateway sends a heartbeat at least every second.
	heartbeatTimeout       = 1500 * time.Millisecond
	initialWatchBufferSize = 1 << 10
	// The buffer grows past this size only for a frame that needs it.
	preferredWatchBufferSize = 128 << 10
)

// ErrOutOfOrder ends a watch whose stream skipped or repeated an entry.
var ErrOutOfOrder = errors.New("watch stream is out of order")

var errHeartbeatTimeout = errors.New("watch stream received no heartbeat")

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
		target := c.getPreferredGateway()
		retryAfter, err := c.runStream(ctx, target, state)
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !isRetryable(err) {
			return err
		}
		state.reportConnection(fmt.Errorf("gateway %s: %w", target.baseURL, err))
		c.avoidGateway(target)
		if api.GetCode(err) != api.CodeOverloaded {
			retryAfter = 0
		}
		sleep(ctx, computeRetryDelay(state.failureCount, retryAfter))
		state.failureCount++
	}
}

// watch is the state of a Watch call across its streams.
type watch struct {
	handler      WatchHandler
	cursors      map[api.NamespaceID]*api.Cursor
	failureCount int // Since the last stream that started.
}

func (w *watch) reportConnection(err error) {
	if w.handler.OnConnectionChange != nil {
		w.handler.OnConnectionChange(err)
	}
}

// runStream reads one stream until it fails. It also returns the Retry-After of a refusal.
func (c *Client) runStream(ctx context.Context, target *gateway, state *watch) (time.Duration, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	connectTimeout := heartbeatTimeout << min(state.failureCount/2, maxTimeoutDoublings)
	timeout := time.AfterFunc(connectTimeout, func() { cancel(errHeartbeatTimeout) })
	defer timeout.Stop()

	call := request{method: http.MethodGet, path: "/v1/watch", query: url.Values{}, accept: api.MediaTypeWatch}
	for _, cursor := range state.cursors {
		call.query.Add("cursor", cursor.String())
	}
	response, err := c.transport.RoundTrip(c.newHTTPRequest(ctx, target, &call))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return readProblem(response)
	}
	// Adopting the history ID makes a reconnection detect a restore in between.
	for _, cursor := range state.cursors {
		if cursor.HistoryID == "" {
			cursor.HistoryID = response.Header.Get(api.HeaderHistoryID)
		}
	}
	state.failureCount = 0
	state.reportConnection(nil)
	return 0, state.readStream(response.Body, timeout, &target.received)
}

// readStream delivers the frames of body. timeout runs only while it waits for the network.
func (w *watch) readStream(body io.Reader, timeout *time.Timer, received *activityClock) error {
	buffer, length := make([]byte, initialWatchBufferSize), 0
	var frames []wire.EntryFrame
	for {
		timeout.Reset(heartbeatTimeout)
		count, readError := body.Read(buffer[length:])
		timeout.Stop()
		if count > 0 {
			received.record()
		}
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
