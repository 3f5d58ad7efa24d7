// Package eventloop reads and writes many TCP connections from one goroutine, and polls them at a
// fixed interval while messages are frequent.
//
// With a goroutine for each direction of each connection, one small message wakes two or three
// threads, which costs more CPU time than the message. A Loop instead runs each connection's reader
// as a coroutine, and then writes what the readers have queued. While it polls at an interval, no
// thread waits for the sockets, so their senders wake none either. journal/block-path-cpu.md has the
// measurements.
//
// A reader that has a long backlog, or for which the loop has no time, continues on a goroutine of
// its own until its socket is empty. A loop therefore does not limit a process to one core.
//
// Polling delays every message. A Window delays only the sockets whose readers allow it.
//
// Only Linux has an implementation.
package eventloop

import (
	"net"
	"time"
)

// Socket is a TCP connection that moves to a Loop at Attach. Until then it is an ordinary connection.
// Afterwards it has no deadlines, Write behaves as WriteBuffers, and only the reader passed to Serve may call Read.
type Socket interface {
	net.Conn
	// Attach removes the connection from the runtime's network poller. No Read or Write may be in
	// progress. After a nil result the caller must call Serve.
	Attach() error
	// Serve runs reader on the loop, closes the socket and returns the result of reader. Except in
	// Read, reader must not block. It must return once Read has failed.
	Serve(reader func() error) error
	// TrySchedule runs task, which must not block, after the readers of the loop's current or next
	// round. It reports false and does nothing if the loop would have to be woken.
	TrySchedule(task func()) bool
	// SetDeferrable tells whether the next bytes may wait for the end of the loop's Window. Only the reader may call it.
	SetDeferrable(isDeferrable bool)
	// WriteBuffers writes buffers to an attached socket without blocking. It copies what the kernel
	// does not accept to a backlog, which the caller bounds and empties with DrainBacklog.
	WriteBuffers(buffers [][]byte) error
	// HasBacklog reports whether written bytes await DrainBacklog.
	HasBacklog() bool
	// DrainBacklog blocks until the kernel has accepted all written bytes or the socket has failed.
	DrainBacklog() error
}

// Window makes a loop read its deferrable sockets together, at the multiples of a length in Unix time.
// Their senders then wake no thread, and loops on all machines read at the same instants if their clocks agree.
type Window struct {
	// GetLength returns the current length, or 0 if no socket is to be deferred.
	GetLength func() time.Duration
	// Lead is how long before each multiple the window ends.
	Lead time.Duration
	// Gather is called at the end of each window in which a deferred socket received data. It must
	// call readSockets, and must not block.
	Gather func(readSockets func())
}

const (
	// rateWindow is the time over which the rate of events is measured.
	rateWindow = 50 * time.Millisecond
	// Polling starts at startEventsPerInterval and stops below stopEventsPerInterval. A peer that
	// awaits each reply causes one event per interval at most, so it cannot sustain polling.
	startEventsPerInterval = 2.0
	stopEventsPerInterval  = 1.5
	// After polling has stopped, it does not start for restartDelay. That bounds the share of time
	// for which such a peer is slowed.
	restartDelay = time.Second
)

// pollPolicy decides from the rate of events whether polling saves enough wake-ups to justify its latency.
type pollPolicy struct {
	getInterval func() time.Duration

	// interval is 0 while the loop wakes for each event.
	interval    time.Duration
	windowStart time.Time
	eventCount  int
	stopTime    time.Time
}

// recordEvents counts eventCount events at the time now, and returns the polling interval or 0.
func (p *pollPolicy) recordEvents(eventCount int, now time.Time) time.Duration {
	p.eventCount += eventCount
	elapsed := now.Sub(p.windowStart)
	if elapsed < rateWindow {
		return p.interval
	}
	configured := p.getInterval()
	eventsPerInterval := float64(p.eventCount) * float64(configured) / float64(elapsed)
	switch isPolling := p.interval > 0; {
	case isPolling && eventsPerInterval < stopEventsPerInterval:
		p.interval, p.stopTime = 0, now
	case isPolling || eventsPerInterval >= startEventsPerInterval && now.Sub(p.stopTime) >= restartDelay:
		p.interval = configured
	}
	p.windowStart, p.eventCount = now, 0
	return p.interval
}
