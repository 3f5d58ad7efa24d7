package channel

import (
	"bytes"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
)

// maxStreamsPerChannel bounds the subscriptions of one device.
const maxStreamsPerChannel = 1 << 14

var errTooManySubscriptions = api.NewProblem(api.CodeInvalidRequest, "the channel has more than %d subscriptions", maxStreamsPerChannel)

// subscription is the fanout.Sink of a watch request. The connection's mutex guards it.
type subscription struct {
	stream *Stream
	source *fanout.Stream
	pusher *Pusher
	// credit may become negative, because one Send is never split.
	credit int
	// isBlocked is set while source waits for a call of Wake.
	isBlocked bool
	// unsubscribeAnnouncements is nil without announcements.
	unsubscribeAnnouncements func()
}

// Subscribe sends the response head, and then the entries of source as the body. It starts or discards source. pusher may be nil.
func (s *Stream) Subscribe(source *fanout.Stream, pusher *Pusher) error {
	c, sink := s.connection, newSubscription(s, source, pusher)
	c.mutex.Lock()
	streamCount := len(c.streams)
	c.mutex.Unlock()
	if streamCount > maxStreamsPerChannel {
		source.Discard()
		return errTooManySubscriptions
	}
	_ = s.sendOutput(false, func() { s.subscription = sink }) // An error means that the stream has ended.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !s.isOpenLocked() {
		source.Discard()
		return nil
	}
	sink.startLocked()
	return nil
}

func newSubscription(stream *Stream, source *fanout.Stream, pusher *Pusher) *subscription {
	return &subscription{stream: stream, source: source, pusher: pusher, credit: devicewire.SubscriptionWindow}
}

// startLocked follows the response head.
func (s *subscription) startLocked() {
	s.stream.message.IsUrgent, s.stream.message.OnSent = true, s.wakeLocked
	if s.pusher != nil && s.pusher.SubscribeAnnouncements != nil {
		s.unsubscribeAnnouncements = s.pusher.SubscribeAnnouncements(s)
	}
	s.source.Start(s)
}

func (s *subscription) isWritableLocked() bool { return s.credit > 0 && !s.stream.message.IsQueued() }

func (s *subscription) wakeLocked() {
	if s.isBlocked && s.isWritableLocked() {
		s.isBlocked = false
		s.source.Wake()
	}
}

func (s *subscription) addCreditLocked(byteCount int) {
	s.credit = min(s.credit+byteCount, devicewire.SubscriptionWindow)
	s.wakeLocked()
}

func (s *subscription) abort() { s.source.Close(fanout.ErrDisconnected) }

// IsWritable implements fanout.Sink.
func (s *subscription) IsWritable() bool {
	s.stream.connection.mutex.Lock()
	defer s.stream.connection.mutex.Unlock()
	s.isBlocked = !s.isWritableLocked()
	return !s.isBlocked
}

// Send implements fanout.Sink.
func (s *subscription) Send(data []byte) error {
	stream, c := s.stream, s.stream.connection
	var pushed block.List
	if s.pusher != nil {
		pushed = s.pusher.selectBlocks(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !stream.isOpenLocked() {
		return fanout.ErrDisconnected
	}
	s.startPushLocked(pushed)
	s.credit -= len(data)
	stream.parts[0] = data
	stream.message.Parts = stream.parts[:]
	c.queue.Push(&stream.message)
	c.flushLocked()
	stream.parts[0] = bytes.Clone(stream.parts[0]) // What the socket has not accepted.
	return nil
}

// Close implements fanout.Sink.
func (s *subscription) Close() {
	c := s.stream.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.unsubscribeAnnouncements != nil {
		s.unsubscribeAnnouncements()
	}
	s.stream.resetLocked(s.source.GetCloseReason())
	// Subscriptions tend to end together, so their frames share a write: that of the last one, or the next heartbeat.
	if len(c.streams) == 0 || len(c.queue.Control) >= devicewire.MaxPayloadSize {
		c.flushLocked()
	} else if len(c.queue.Control) > 0 {
		c.dueTime.Store(0)
	}
}
