package client

import (
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// A gateway sends heartbeats while a request waits for a shard or for storage, so only the gateway itself or
// the link can make a channel silent. A silent channel is kept until another gateway has answered. When all
// gateways are slow, or the link is, it speaks first, and the false alarm costs no request.
const (
	heartbeatSlack       = 750 * time.Millisecond
	heartbeatTimeout     = devicewire.HeartbeatInterval + heartbeatSlack
	busyHeartbeatTimeout = devicewire.BusyHeartbeatInterval + heartbeatSlack
	// A timer also fires after this process was stalled, so the reader gets readGracePeriod to run.
	readGracePeriod = 100 * time.Millisecond
	// Without a replacement, a channel is closed after maxSilence. Its watches report the outage earlier, within P7.
	maxUnreportedSilence, maxSilence = 4500 * time.Millisecond, 10 * time.Second
)

var (
	errSilentChannel = fmt.Errorf("%w: its channel received no heartbeat", errUnresponsive)
	errSlowGateway   = fmt.Errorf("%w: it reports that it is slow or cut off", errUnresponsive)
)

// getSilenceLocked returns how long a frame has been expected, and its timeout, which is 0 if none is expected.
func (c *channel) getSilenceLocked() (silence, timeout time.Duration) {
	silence = c.received.getIdleTime()
	switch isUnanswered := c.requested.isAfter(&c.received); {
	case isUnanswered && c.subscriptionCount > 0:
		return silence, min(heartbeatTimeout, silence-c.requested.getIdleTime()+busyHeartbeatTimeout)
	case isUnanswered:
		return c.requested.getIdleTime(), busyHeartbeatTimeout
	case len(c.streams) > c.subscriptionCount:
		return silence, busyHeartbeatTimeout
	case c.subscriptionCount > 0 || len(c.deferred.waiters) > 0:
		return silence, heartbeatTimeout
	}
	return silence, 0
}

func (c *channel) getTimeUntilSuspicionLocked() time.Duration {
	silence, timeout := c.getSilenceLocked()
	return timeout - readGracePeriod - silence
}

// isSilent reports whether a frame is overdue.
func (c *channel) isSilent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	silence, timeout := c.getSilenceLocked()
	return timeout > 0 && silence >= timeout
}

// checkSilence replaces a silent channel and closes an idle one.
func (c *channel) checkSilence() {
	c.mutex.Lock()
	silence, timeout := c.getSilenceLocked()
	wasSuspected := c.isSuspected
	c.isSuspected = timeout > 0 && silence >= timeout-readGracePeriod
	switch {
	case c.err != nil:
	case timeout == 0 && silence >= idleTimeout:
		c.closeLocked(errChannelRetired)
	case timeout == 0:
		c.timer.Reset(idleTimeout - silence)
	case c.isSuspected:
		c.timer.Reset(readGracePeriod)
	default:
		c.timer.Reset(timeout - readGracePeriod - silence)
	}
	isOverdue := c.err == nil && wasSuspected && c.isSuspected && silence >= timeout+schedulingLag.getLag()
	c.mutex.Unlock()
	// Transfers that move show that the link is merely saturated.
	isGatewaySilent := c.gateway.isProxied.Load() || c.gateway.progress.getIdleTime() >= silenceTimeout
	switch {
	case !isOverdue:
	// A retired channel has its replacement.
	case c.isRetired.Load() || silence >= maxSilence && isGatewaySilent:
		c.abandon(errSilentChannel)
	default:
		c.setInterrupted(silence >= maxUnreportedSilence && isGatewaySilent)
		c.gateway.client.replaceChannel(c)
	}
}

// setInterrupted wakes the watches if isInterrupted changes.
func (c *channel) setInterrupted(isInterrupted bool) {
	if c.isInterrupted.Swap(isInterrupted) != isInterrupted {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.wakeWatchesLocked()
	}
}

func (c *channel) abandon(cause error) {
	c.gateway.isSilent.Store(true)
	c.close(cause)
}
