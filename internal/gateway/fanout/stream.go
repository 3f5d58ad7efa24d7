package fanout

import (
	"container/list"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/retry"
)

// maxWriteBytes bounds one write, and so the memory of a blocked stream and the
// time for which one stream occupies its worker. A write has at least one entry.
const maxWriteBytes = 128 << 10

var errEmptyPage = errors.New("the journal replica has not applied the requested entries")

// Identity names the device that owns a stream.
type Identity struct {
	User     string
	DeviceID string
}

// Sink is the transport of a stream. One goroutine calls its methods, and none of
// them may block.
type Sink interface {
	// IsWritable reports whether the previous Send has completed. A sink that
	// returned false calls Stream.Wake when that Send completes or fails.
	IsWritable() bool
	// Send starts to transmit data, and keeps no reference to it.
	Send(data []byte) error
	// Close ends the response. It is the last call.
	Close()
}

type subscription struct {
	topic *topic
	seq   uint64 // last seq passed to the sink
}

// page holds entries read from the journal for one lagging subscription.
type page struct {
	topic   *topic
	entries []*entry
	// purgeSeq is the value of topic.purgeSeq before the read. A later purge invalidates the page.
	purgeSeq uint64
}

// Stream is one device's watch stream.
type Stream struct {
	hub      *Hub
	worker   *worker
	identity Identity
	encoding Encoding

	isQueued    atomic.Bool
	closeReason atomic.Pointer[api.Problem]
	page        atomic.Pointer[page]

	// Owned by the worker after Start.
	sink             Sink
	subscriptions    []subscription
	rotation         int  // index of the subscription that is served first
	isPaging         bool // a page is being read or sent
	isFinished       bool
	heartbeatTime    time.Time
	heartbeatElement *list.Element
}

// Start begins delivery to sink.
func (s *Stream) Start(sink Sink) {
	s.sink = sink
	s.worker.enqueue(s)
}

// Discard releases a stream that was not started.
func (s *Stream) Discard() {
	for _, subscription := range s.subscriptions {
		subscription.topic.removeSubscriber(s)
	}
	s.hub.streamCount.Add(-1)
}

// Wake schedules a flush. Any goroutine may call it.
func (s *Stream) Wake() {
	if !s.isQueued.Swap(true) {
		s.worker.enqueue(s)
	}
}

// Close ends the stream with reason as its last event. Entries published after
// Close returns are not sent. Any goroutine may call it; the first reason wins.
func (s *Stream) Close(reason *api.Problem) {
	if s.closeReason.CompareAndSwap(nil, reason) {
		s.Wake()
	}
}

// GetCloseReason returns the reason why the stream has ended, or nil.
func (s *Stream) GetCloseReason() *api.Problem { return s.closeReason.Load() }

// flush sends the available entries and a heartbeat if one is due. Afterwards the
// stream is finished or its heartbeat is not due.
func (s *Stream) flush(now time.Time) {
	if s.isFinished {
		return
	}
	isWritable := s.sink.IsWritable()
	buffer := s.worker.buffer[:0]
	hasHeartbeats := s.encoding != ChannelFrames
	if isWritable {
		if hasHeartbeats && s.heartbeatElement == nil {
			buffer = s.encoding.appendHeartbeat(buffer) // A stream starts with a heartbeat.
			s.worker.recordHeartbeat(s, now)
		}
		buffer = s.appendAvailableEntries(buffer)
	}
	// A heartbeat that shares a write with entries saves a write of its own.
	age := now.Sub(s.heartbeatTime)
	if hasHeartbeats && (age >= heartbeatInterval || len(buffer) > 0 && age >= heartbeatInterval/8) {
		s.closeIfFeedIsStale(now)
		buffer = s.encoding.appendHeartbeat(buffer)
		s.worker.recordHeartbeat(s, now)
	}
	s.worker.buffer = buffer

	// The reason is loaded after the entries, so a removal hides later entries.
	if reason := s.closeReason.Load(); reason != nil {
		if event := s.encoding.appendError(buffer[:0], reason); isWritable && len(event) > 0 {
			_ = s.sink.Send(event) // best effort
		}
		s.finish()
	} else if isWritable && len(buffer) > 0 {
		s.hub.writeCount.Add(1)
		if s.sink.Send(buffer) != nil {
			s.finish()
		}
	}
}

func (s *Stream) closeIfFeedIsStale(now time.Time) {
	for _, subscription := range s.subscriptions {
		if subscription.topic.feed.isStale(now) {
			s.Close(errStaleFeed)
		}
	}
}

func (s *Stream) finish() {
	s.isFinished = true
	s.closeReason.CompareAndSwap(nil, ErrDisconnected) // stops a page read
	if s.heartbeatElement != nil {
		s.worker.heartbeatOrder.Remove(s.heartbeatElement)
	}
	s.sink.Close()
	s.Discard()
}

// appendAvailableEntries serves the subscriptions round-robin, so that a long
// catch-up in one namespace does not delay the others.
func (s *Stream) appendAvailableEntries(buffer []byte) []byte {
	first := s.rotation
	for offset := range s.subscriptions {
		index := (first + offset) % len(s.subscriptions)
		subscription := &s.subscriptions[index]
		entries := s.readEntries(subscription)
		if len(entries) == 0 {
			continue
		}
		var count int
		buffer, count = s.encoding.appendEntries(buffer, subscription.topic.namespace, entries)
		subscription.seq += uint64(count)
		s.hub.deliveryCount.Add(int64(count))
		if fault.IsDefectEnabled(fault.DropWatchEvent) && subscription.seq%7 == 0 {
			subscription.seq++
		}
		if len(buffer) >= maxWriteBytes {
			s.rotation = index + 1
			s.Wake()
			break
		}
	}
	return buffer
}

// readEntries returns entries that start at the subscription's next seq, from
// its page or its topic's ring. It starts a page read if neither has that seq.
func (s *Stream) readEntries(subscription *subscription) []*entry {
	if page := s.page.Load(); page != nil && page.topic == subscription.topic {
		s.Wake()
		offset := subscription.seq + 1 - page.entries[0].seq
		if offset < uint64(len(page.entries)) && page.purgeSeq == page.topic.purgeSeq.Load() {
			return page.entries[offset:]
		}
		// The subscriptions that follow get the next page read before this one.
		s.page.Store(nil)
		s.isPaging = false
		return nil
	}
	entries, isLagging := subscription.topic.readAfter(subscription.seq)
	if isLagging && !s.isPaging {
		s.isPaging = true
		topic, afterSeq := subscription.topic, subscription.seq
		s.hub.pageReads.Go(func() {
			// The only error is the end of the hub's context.
			_ = retry.DoUntilSuccess(s.hub.ctx, retryDelay, func() error { return s.readPage(topic, afterSeq) })
		})
	}
	return entries
}

func (s *Stream) readPage(topic *topic, afterSeq uint64) error {
	timeoutCount := s.hub.pageTimeoutCount.Load()
	topic.pageSlots <- struct{}{}
	defer func() { <-topic.pageSlots }()
	purgeSeq := topic.purgeSeq.Load()
	// Another stream's page may have extended the ring meanwhile.
	if entries, _ := topic.readAfter(afterSeq); len(entries) > 0 {
		s.setPage(topic, []*entry{entries[0]}, purgeSeq)
		return nil
	}
	s.hub.pageSlots <- struct{}{}
	defer func() { <-s.hub.pageSlots }()
	// A stream that was queued behind a read that timed out cannot afford a second timeout.
	if s.hub.pageTimeoutCount.Load() != timeoutCount {
		s.Close(errStaleFeed)
	}
	if s.closeReason.Load() != nil {
		return nil
	}
	s.hub.pageReadCount.Add(1)
	ctx, cancel := context.WithTimeout(s.hub.ctx, s.hub.config.FeedTimeout)
	defer cancel()
	encodedEntries, err := s.hub.config.Journal.ReadEntries(ctx, s.identity.User, topic.namespace, afterSeq)
	switch {
	case isRefusal(err):
		s.Close(newAccessRemovedProblem(topic.namespace))
		return nil
	case err != nil && ctx.Err() != nil:
		// Heartbeats must not hold a device on a gateway that cannot send its entries.
		s.hub.pageTimeoutCount.Add(1)
		s.Close(errStaleFeed)
		return nil
	case err != nil:
		return err
	case len(encodedEntries) == 0:
		return errEmptyPage
	}
	entries := make([]*entry, len(encodedEntries))
	for index, data := range encodedEntries {
		entries[index] = newEntry(wire.EntryFrame{Namespace: topic.namespace, Seq: api.Seq(afterSeq) + api.Seq(index+1), Encoded: data})
		if s.encoding == ServerSentEvents {
			entries[index].getJSON() // keeps JSON encoding off the worker
		}
	}
	topic.prependEntries(entries, purgeSeq)
	s.setPage(topic, entries, purgeSeq)
	return nil
}

func (s *Stream) setPage(topic *topic, entries []*entry, purgeSeq uint64) {
	s.page.Store(&page{topic: topic, entries: entries, purgeSeq: purgeSeq})
	s.Wake()
}
