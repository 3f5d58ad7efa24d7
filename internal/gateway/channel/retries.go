package channel

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

const (
	grantInterval = 10 * time.Millisecond
	// maxGrant is the most retries that one channel gets in its turn.
	maxGrant = 32
)

// retryQueue holds the channels whose devices have deferred requests, in the order of their turns.
type retryQueue struct {
	mutex       sync.Mutex
	connections []*connection
	// yielding holds the channels that join connections after a storm, so that they delay no other channel.
	yielding   []*connection
	isGranting bool // set while Server.grantRetries runs
}

// ShouldYield reports that the request should be deferred, because its device has arrived in a reconnection storm that
// still lasts. Entries have a deadline, so the remaining devices subscribe before the first ones send their backlog.
func (s *Stream) ShouldYield() bool { return s.connection.isYielding() }

func (c *connection) isYielding() bool {
	return c.server.readClock()-c.openTime < devicewire.MaxYield && c.server.config.IsInStorm()
}

// Defer ends a request that has had no effect and no response. The device sends it again when the gateway grants a retry.
func (s *Stream) Defer() {
	c := s.connection
	c.server.DeferralCount.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isOpenLocked() {
		s.removeLocked()
		c.queue.Control = devicewire.AppendFrame(c.queue.Control, devicewire.KindDefer, s.message.StreamID, nil)
		c.raiseRetryDemandLocked(c.retryDemand + 1)
	}
}

func (c *connection) raiseRetryDemandLocked(demand int) {
	if c.retryDemand == 0 && demand > 0 {
		c.dueTime.Store(min(c.dueTime.Load(), int64(c.server.readClock()+devicewire.HeartbeatInterval)))
		c.server.enqueueForRetry(c)
	}
	c.retryDemand = min(max(c.retryDemand, demand), maxGrant)
}

func (s *Server) enqueueForRetry(waiting *connection) {
	s.retries.mutex.Lock()
	defer s.retries.mutex.Unlock()
	list := &s.retries.connections
	if waiting.isYielding() {
		list = &s.retries.yielding
	}
	if *list = append(*list, waiting); !s.retries.isGranting {
		s.retries.isGranting = true
		go s.grantRetries()
	}
}

// grantRetries runs until no channel waits. A grant that exceeds the slots takes those of later intervals.
func (s *Server) grantRetries() {
	for slotCount := 0; s.retries.keepGranting(); {
		time.Sleep(grantInterval)
		for slotCount = min(slotCount, 0) + s.config.CountRetrySlots(grantInterval); slotCount > 0; {
			next := s.retries.takeNext()
			if next == nil {
				break
			}
			slotCount -= next.sendGrant()
		}
	}
}

func (q *retryQueue) keepGranting() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isGranting = len(q.connections)+len(q.yielding) > 0
	return q.isGranting
}

// takeNext returns nil if no channel may have a grant.
func (q *retryQueue) takeNext() (next *connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.yielding) > 0 && !q.yielding[0].isYielding() {
		q.connections = append(q.connections, removeFirst(&q.yielding))
	}
	if len(q.connections) > 0 {
		next = removeFirst(&q.connections)
	}
	return next
}

func removeFirst(list *[]*connection) (first *connection) {
	first, (*list)[0] = (*list)[0], nil
	*list = (*list)[1:]
	return first
}

// sendGrant returns the number of retries that it has granted. A device that has more deferred requests asks again.
func (c *connection) sendGrant() (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count, c.retryDemand = c.retryDemand, 0; c.socket.IsClosed() {
		return 0
	}
	c.queue.Control = devicewire.AppendNumber(c.queue.Control, devicewire.KindRetry, 0, uint64(count))
	c.flushLocked()
	return count
}
