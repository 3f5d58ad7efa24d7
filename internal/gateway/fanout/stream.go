package fanout

import (
	"container/list"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
)

// maxWriteBytes bounds one write, and so the memory of a blocked stream and the
// time for which one stream occupies its worker. A longer entry is sent in parts.
const maxWriteBytes = 128 << 10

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

// QueueingSink is a Sink that accepts one last Send while it is not writable.
type QueueingSink interface {
	Sink
	QueuesLastSend()
}

type subscription struct {
	topic *topic
	seq   uint64    // last seq passed to the sink
	read  *pageRead // nil unless a page is being read or sent
}

// Stream is one device's watch stream.
type Stream struct {
	hub      *Hub
	worker   *worker
	identity Identity
	encoding Encoding
	// historyID is empty unless events have IDs.
	historyID string

	isQueued    atomic.Bool
	closeReason atomic.Pointer[api.Problem]
	memberships membershipOrder
	progress    streamProgress

	// Owned by the worker after Start.
	sink             Sink
	subscriptions    []subscription
	rotation         int           // index of the subscription that is served first
	pageCount        int           // of the subscriptions with a read
	partial          *partialEntry // nothing else may be sent until its end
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
	isWritable, wasWithinEntry := s.sink.IsWritable(), s.partial != nil
	buffer := s.worker.buffer[:0]
	hasHeartbeats := s.encoding != ChannelFrames
	if isWritable {
		if hasHeartbeats && s.heartbeatElement == nil {
			buffer = s.encoding.appendHeartbeat(buffer) // A stream starts with a heartbeat.
			s.worker.recordHeartbeat(s, now)
		}
		buffer = s.appendAvailableEntries(buffer)
	}
	s.holdWaitingPages()
	s.progress.recordFlush(now.Sub(s.hub.startTime), len(buffer), !isWritable || len(buffer) >= maxWriteBytes || s.pageCount > 0)
	// A heartbeat that shares a write with entries saves a write of its own.
	age := now.Sub(s.heartbeatTime)
	if hasHeartbeats && (age >= heartbeatInterval || len(buffer) > 0 && age >= heartbeatInterval/8) {
		if s.closeIfFeedIsStale(now); s.partial == nil {
			buffer = s.encoding.appendHeartbeat(buffer)
		}
		s.worker.recordHeartbeat(s, now)
	}
	s.worker.buffer = buffer

	// The reason is loaded after the entries, so a removal hides later entries.
	if reason := s.closeReason.Load(); reason != nil {
		_, isQueueing := s.sink.(QueueingSink)
		if event := s.encoding.appendError(buffer[:0], reason); (isWritable || isQueueing) && !wasWithinEntry && len(event) > 0 {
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
		if problem := subscription.topic.feed.checkConfirmation(now); problem != nil {
			s.Close(problem)
		}
	}
}

func (s *Stream) finish() {
	s.isFinished = true
	s.closeReason.CompareAndSwap(nil, ErrDisconnected) // stops a page read
	if s.heartbeatElement != nil {
		s.worker.heartbeatOrder.Remove(s.heartbeatElement)
	}
	if s.partial != nil {
		s.releaseEntry(s.partial.entry)
		s.partial = nil
	}
	for index := range s.subscriptions {
		if s.subscriptions[index].read != nil {
			s.dropPage(&s.subscriptions[index])
		}
	}
	s.sink.Close()
	s.Discard()
}

// appendAvailableEntries serves the subscriptions round-robin, so that a long
// catch-up in one namespace does not delay the others.
func (s *Stream) appendAvailableEntries(buffer []byte) []byte {
	if s.partial != nil {
		return s.appendNextPart(buffer)
	}
	first := s.rotation
	for offset := range s.subscriptions {
		index := (first + offset) % len(s.subscriptions)
		subscription := &s.subscriptions[index]
		entries := s.readEntries(subscription)
		if len(entries) == 0 {
			continue
		}
		buffer = s.appendEntries(buffer, subscription, entries)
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
