package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/wait"
)

const (
	// A gateway sends a heartbeat at least every second.
	heartbeatTimeout = 1500 * time.Millisecond
	maxStreamSilence = 4500 * time.Millisecond
	// A deadline also passes while this process is stalled, so a timed-out read is repeated briefly.
	readGracePeriod        = 100 * time.Millisecond
	initialWatchBufferSize = 1 << 10
	// The buffer grows past this size only for a frame that needs it.
	preferredWatchBufferSize = 128 << 10
)

// ErrOutOfOrder ends a watch whose stream skipped or repeated an entry.
var ErrOutOfOrder = errors.New("watch stream is out of order")

var errSilentStream = fmt.Errorf("%w: watch stream received no heartbeat for %s", errUnresponsive, heartbeatTimeout)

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
// when ctx ends, the handler fails, the server refuses a cursor or the token, or
// a certificate is untrusted and every other gateway has failed too.
func (c *Client) Watch(ctx context.Context, cursors []api.Cursor, handler WatchHandler) error {
	state := &watch{ctx: ctx, client: c, handler: handler, cursors: make(map[api.NamespaceID]*api.Cursor, len(cursors))}
	for _, cursor := range cursors {
		state.cursors[cursor.Namespace] = &cursor
	}
	defer func() {
		if state.replacement != nil {
			state.replacement.closeStream()
		}
	}()
	for shortStreamCount := 0; ; shortStreamCount++ {
		stream, err := state.openStream(ctx)
		if err == nil {
			err = state.consumeStream(ctx, stream)
		}
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if ctx.Err() != nil || !isRetryable(err) {
			return cmp.Or(ctx.Err(), err)
		}
		state.reportConnection(err)
		c.lastFailedGateway.Store(stream.gateway)
		c.avoidGateway(stream.gateway, err)
		if time.Since(stream.startTime) > heartbeatTimeout {
			shortStreamCount = 0
		}
		if err := wait.Sleep(ctx, computeRetryDelay(shortStreamCount, 0)); err != nil {
			return err
		}
	}
}

// watch is the state of a Watch call across its streams.
type watch struct {
	ctx     context.Context
	client  *Client
	handler WatchHandler
	cursors map[api.NamespaceID]*api.Cursor
	// replacement was opened at the current cursors while the previous stream was silent.
	replacement *streamAttempt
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

func (w *watch) openStream(ctx context.Context) (stream *streamAttempt, err error) {
	if stream, w.replacement = w.replacement, nil; stream != nil {
		return stream, nil
	}
	search := streamSearch{client: w.client, call: w.newRequest(), hedgeDelay: hedgeDelay, onFailure: w.reportConnection}
	return search.findStream(ctx, nil)
}

// consumeStream delivers the entries of stream until it fails.
func (w *watch) consumeStream(ctx context.Context, stream *streamAttempt) error {
	defer stream.closeStream()
	defer context.AfterFunc(ctx, stream.closeStream)()
	stream.gateway.watchCount.Add(1)
	defer stream.gateway.watchCount.Add(-1)
	stream.gateway.hasServed.Store(true)
	stream.connection.Load().watch = w
	// Adopting the history ID makes a reconnection detect a restore in between.
	for _, cursor := range w.cursors {
		cursor.HistoryID = cmp.Or(cursor.HistoryID, stream.response.Header.Get(api.HeaderHistoryID))
	}
	w.reportConnection(nil)
	return fmt.Errorf("gateway %s: %w", stream.gateway.baseURL, w.readStream(stream.response.Body))
}

// readConnection abandons a silent stream only once another has started. When all gateways are merely slow, the stream survives.
func (w *watch) readConnection(active *connection, buffer []byte) (int, error) {
	for _, timeout := range [...]time.Duration{heartbeatTimeout - readGracePeriod, readGracePeriod} {
		if count, err := active.readWithin(buffer, timeout); count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
	return w.readDuringSearch(active, buffer)
}

// readDuringSearch races a read of the silent connection against the start of a replacement.
func (w *watch) readDuringSearch(silent *connection, buffer []byte) (count int, err error) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	var reader sync.WaitGroup
	reader.Go(func() {
		if count, _ = silent.readWithin(buffer, maxStreamSilence-heartbeatTimeout); count > 0 {
			cancel()
		} else {
			silent.gateway.isSilent.Store(true)
			w.client.avoidGateway(silent.gateway, errSilentStream)
		}
	})
	hasReportedFailure := false
	search := streamSearch{client: w.client, call: w.newRequest(), hedgeDelay: hedgeDelayAfterSilence, onFailure: func(err error) {
		hasReportedFailure = true
		w.reportConnection(err)
	}}
	w.replacement, err = search.findStream(ctx, silent.gateway)
	isAbandoned := w.replacement != nil || ctx.Err() == nil
	if isAbandoned {
		silent.close()
	}
	if reader.Wait(); isAbandoned || count == 0 {
		return 0, cmp.Or(err, errSilentStream)
	}
	if hasReportedFailure {
		w.reportConnection(nil)
	}
	return count, nil
}

func (w *watch) readStream(body io.Reader) error {
	buffer, length := make([]byte, initialWatchBufferSize), 0
	var frames []wire.EntryFrame
	for {
		count, readError := body.Read(buffer[length:])
		if w.replacement != nil {
			return errSilentStream // The replacement repeats whatever this read has returned.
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
