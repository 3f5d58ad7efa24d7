package channel

import "sync"

const watchPath = "/v1/watch"

// watchQueue bounds the subscriptions that open at once, so that they cannot starve the feeds and the saves.
// A queued one has no goroutine or timer, and the credit of its channel bounds their number. See journal/admitting-subscriptions.md.
type watchQueue struct {
	mutex         sync.Mutex
	freeSlotCount int
	waiting       []*Stream
}

// admitRequest starts stream, unless it is a subscription that must wait for a slot.
func (s *Server) admitRequest(stream *Stream) {
	if stream.holdsWatchSlot = stream.head.Path == watchPath; !stream.holdsWatchSlot || s.watches.acquireOrEnqueue(stream) {
		s.startRequest(stream)
	}
}

func (q *watchQueue) acquireOrEnqueue(stream *Stream) (isAcquired bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeSlotCount == 0 {
		q.waiting = append(q.waiting, stream)
		return false
	}
	q.freeSlotCount--
	return true
}

// releaseSlot returns the stream that takes over the slot, or nil.
func (q *watchQueue) releaseSlot() (next *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.freeSlotCount, q.waiting = q.freeSlotCount+1, nil
		return nil
	}
	next, q.waiting[0], q.waiting = q.waiting[0], nil, q.waiting[1:]
	return next
}

// releaseWatchSlot is called by the handler's goroutine, once it has its response.
func (s *Stream) releaseWatchSlot() {
	if server := s.connection.server; s.holdsWatchSlot {
		s.holdsWatchSlot = false
		if next := server.watches.releaseSlot(); next != nil {
			server.startRequest(next)
		}
	}
}
