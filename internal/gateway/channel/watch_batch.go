package channel

import (
	"context"
	"net/http"
	"net/url"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
)

// WatchBatch holds the watch requests of one WebSocket message, which share their authorization and the write of their responses.
// A request that the batch does not subscribe is served like any other, which also gives the reason of a refusal.
// So as an http.ResponseWriter, a batch discards what it receives. One goroutine uses it.
type WatchBatch struct {
	connection *connection
	// streams has nil in place of a request that has left the batch.
	streams []*Stream
}

// BatchSubscription is the argument of Stream.Subscribe for the request at Index of a WatchBatch.
type BatchSubscription struct {
	Index  int
	Source *fanout.Stream
	Pusher *Pusher
}

func (s *Server) isBatched(head *devicewire.RequestHead) bool {
	return s.config.ServeWatches != nil && head.Path == watchPath && head.Method == http.MethodGet && head.BodySize == 0 && head.IdempotencyKey == ""
}

// startWatchBatch is called by the goroutine that reads.
func (c *connection) startWatchBatch() {
	if len(c.batchedWatches) == 0 {
		return
	}
	batch := &WatchBatch{connection: c, streams: c.batchedWatches}
	c.batchedWatches = nil
	go func() {
		c.server.config.ServeWatches(c.ctx, batch)
		for index := range batch.streams {
			batch.ServeSeparately(index)
		}
	}()
}

// CountRequests returns the initial number of requests.
func (b *WatchBatch) CountRequests() int { return len(b.streams) }

// GetHead returns the head of a request that is still in the batch.
func (b *WatchBatch) GetHead(index int) *devicewire.RequestHead { return &b.streams[index].head }

// NewRequest returns a watch request without cursors that has the credential of the channel.
func (b *WatchBatch) NewRequest() *http.Request {
	return &http.Request{
		Method: http.MethodGet, URL: &url.URL{Path: watchPath}, ProtoMajor: 2, Header: http.Header{"Authorization": b.connection.authorization}, Body: http.NoBody,
		RemoteAddr: b.connection.remoteAddress,
	}
}

// ServeSeparately passes the request at index to the server's http.Handler, unless it has left the batch.
func (b *WatchBatch) ServeSeparately(index int) {
	if b.streams[index] != nil {
		b.connection.mutex.Lock()
		defer b.connection.mutex.Unlock()
		b.serveSeparatelyLocked(index)
	}
}

func (b *WatchBatch) serveSeparatelyLocked(index int) {
	stream := b.streams[index]
	b.streams[index] = nil
	if stream.ctx, stream.cancel = context.WithCancel(context.Background()); !stream.isOpenLocked() {
		stream.cancel()
	}
	b.connection.server.admitRequest(stream)
}

// Subscribe is Stream.Subscribe for each of subscriptions, with one write.
func (b *WatchBatch) Subscribe(historyID string, subscriptions []BatchSubscription) {
	c := b.connection
	head := (&devicewire.ResponseHead{Status: http.StatusOK, ContentType: api.MediaTypeWatch, HistoryID: historyID}).AppendTo(nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, added := range subscriptions {
		stream := b.streams[added.Index]
		if !stream.isOpenLocked() || len(c.streams) > maxStreamsPerChannel {
			added.Source.Discard()
			b.serveSeparatelyLocked(added.Index)
			continue
		}
		b.streams[added.Index] = nil
		c.queue.Control = devicewire.AppendFrame(c.queue.Control, devicewire.KindOpen, stream.message.StreamID, head)
		stream.releaseRequestLocked()
		stream.subscription = newSubscription(stream, added.Source, added.Pusher)
		stream.subscription.startLocked()
	}
	c.flushLocked()
}

// Header implements http.ResponseWriter.
func (*WatchBatch) Header() http.Header { return http.Header{} }

// WriteHeader implements http.ResponseWriter.
func (*WatchBatch) WriteHeader(int) {}

// Write implements http.ResponseWriter.
func (*WatchBatch) Write(data []byte) (int, error) { return len(data), nil }
