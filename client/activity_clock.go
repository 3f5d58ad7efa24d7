package client

import (
	"sync/atomic"
	"time"
)

var processStart = time.Now()

// activityClock records the last occurrence of an event on the monotonic clock.
type activityClock struct{ elapsed atomic.Int64 }

func (a *activityClock) record() { a.elapsed.Store(int64(time.Since(processStart))) }

func (a *activityClock) isAfter(other *activityClock) bool {
	return a.elapsed.Load() > other.elapsed.Load()
}

func (a *activityClock) getIdleTime() time.Duration {
	return time.Since(processStart) - time.Duration(a.elapsed.Load())
}
