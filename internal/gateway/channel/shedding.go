package channel

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// MinShedAge spares younger channels of a faulty gateway, because their devices may reach no other one.
	MinShedAge = 3 * time.Second
	// A gateway that sends all its devices away asks drainRate per second, and more to finish within maxDrainTime.
	// Faster handshakes delay the saves of others.
	drainRate    = 300
	maxDrainTime = 4 * time.Second
	// moveTimeout is how long a stopping gateway then keeps serving the devices that have no other channel yet.
	moveTimeout = time.Second
)

// Shed asks up to count devices to move to another gateway, in random order.
// Each keeps its channel until it has another. A channel is skipped for minAge after it was opened or asked.
func (s *Server) Shed(count int, minAge time.Duration, request devicewire.GoAway) {
	for _, member := range s.listConnections() {
		if count <= 0 {
			return
		}
		if member.sendGoAway(minAge, request) {
			count--
		}
	}
}

// StartEvacuation sends request to every device of a gateway that still delivers entries. A device with
// a request is asked at once. The others follow gradually, so that their handshakes do not delay it.
func (s *Server) StartEvacuation(request devicewire.GoAway) {
	if s.evacuation.Swap(&request) != nil {
		return
	}
	go func() {
		defer s.evacuation.Store(nil)
		for _, member := range s.listConnections() {
			if member.hasRequest() {
				member.sendGoAway(MinShedAge, request)
			}
		}
		s.shedGradually(context.Background(), MinShedAge, request)
	}()
}

// SetDiversion makes requests move their devices to one of urls, at up to drainRate. The busiest devices therefore move first. Nil ends that.
func (s *Server) SetDiversion(urls []string) { s.diversionURLs.Store(&urls) }

// moveIfShedLocked follows the arrival of a request.
func (c *connection) moveIfShedLocked() {
	if request := c.server.evacuation.Load(); request != nil {
		c.sendGoAwayLocked(MinShedAge, *request)
	} else if urls := *c.server.diversionURLs.Load(); len(urls) > 0 && c.isShedableLocked(MinShedAge) && c.server.diversionLimiter.Allow() {
		c.sendGoAwayLocked(MinShedAge, devicewire.GoAway{URL: urls[rand.IntN(len(urls))]})
	}
}

// EstimateShedTime returns how long ShedAll takes to ask the devices.
func (s *Server) EstimateShedTime() time.Duration {
	return min(time.Duration(s.CountConnections())*time.Second/drainRate, maxDrainTime)
}

// ShedAll asks every device to move, at a rate that the other gateways can accept, and waits until they have.
func (s *Server) ShedAll(ctx context.Context) {
	s.shedGradually(ctx, 0, devicewire.GoAway{})
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	for s.CountConnections() > 0 && wait.Sleep(ctx, heartbeatTick) == nil {
	}
}

func (s *Server) shedGradually(ctx context.Context, minAge time.Duration, request devicewire.GoAway) {
	connections := s.listConnections()
	for batch := range slices.Chunk(connections, max(drainRate/int(time.Second/heartbeatTick), len(connections)/int(maxDrainTime/heartbeatTick))) {
		for _, member := range batch {
			member.sendGoAway(minAge, request)
		}
		_ = wait.Sleep(ctx, heartbeatTick) // After ctx ends, the remaining batches follow at once.
	}
}

func (c *connection) hasRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requestCount > 0 || c.retries.demand > 0
}

func (c *connection) sendGoAway(minAge time.Duration, request devicewire.GoAway) (isSent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sendGoAwayLocked(minAge, request)
}

func (c *connection) isShedableLocked(minAge time.Duration) bool {
	return c.server.readClock()-time.Duration(c.shedTime.Load()) >= minAge
}

func (c *connection) sendGoAwayLocked(minAge time.Duration, request devicewire.GoAway) (isSent bool) {
	if !c.isShedableLocked(minAge) {
		return false
	}
	c.shedTime.Store(int64(c.server.readClock()))
	c.server.GoAwayCount.Add(1)
	c.queue.Control = request.AppendFrame(c.queue.Control)
	c.flushLocked()
	return true
}
