package httpstream

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// In a storm, more than stormPendingCount handshakes are in progress, and more than stormRate start or end each second.
	// Connections that merely stall do not meet the second condition.
	stormPendingCount, stormRate = 128, 200
	// stormMemory covers the upgrades and subscriptions that follow the last handshakes.
	stormMemory = 300 * time.Millisecond
)

// stormDetector recognizes a mass reconnection.
type stormDetector struct {
	limiter      *rate.Limiter
	pendingCount atomic.Int64
	lastTime     atomic.Pointer[time.Time]
}

func (d *stormDetector) startHandshake(now time.Time) { d.recordChange(now, 1) }

func (d *stormDetector) finishHandshake(now time.Time) { d.recordChange(now, -1) }

func (d *stormDetector) recordChange(now time.Time, change int64) {
	if isFrequent := !d.limiter.AllowN(now, 1); d.pendingCount.Add(change) > stormPendingCount && isFrequent {
		d.lastTime.Store(&now)
	}
}

func (d *stormDetector) isInStorm(now time.Time) bool {
	lastTime := d.lastTime.Load()
	return lastTime != nil && now.Sub(*lastTime) < stormMemory
}

// IsInStorm reports whether many devices are connecting at once.
func (l *Listener) IsInStorm() bool { return l.storm.isInStorm(time.Now()) }
