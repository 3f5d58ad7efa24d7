package client

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	minSchedulingLag, maxSchedulingLag = 20 * time.Millisecond, time.Second
	schedulingLagLifetime              = 2 * time.Second
	// An upgrade waits for a processor about this often, and a frame once.
	wakeupsPerUpgrade = 8
)

// schedulingLag is the longest recent wait of this process for a processor. A starved process
// extends its timeouts by it, because more connection attempts would starve it further.
var schedulingLag lagMeter

type lagMeter struct {
	lag      atomic.Int64
	recorded activityClock
}

// measureLag waits in the queue of the goroutines that the network has woken. A timer would bypass that queue.
func (m *lagMeter) measureLag() {
	startTime := time.Now()
	runtime.Gosched()
	if lag := min(time.Since(startTime), maxSchedulingLag); lag > minSchedulingLag && lag >= m.getLag() {
		m.lag.Store(int64(lag))
		m.recorded.record()
	}
}

func (m *lagMeter) getLag() time.Duration {
	if m.recorded.getIdleTime() > schedulingLagLifetime {
		return 0
	}
	return time.Duration(m.lag.Load())
}
