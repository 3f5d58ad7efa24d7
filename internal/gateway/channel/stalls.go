package channel

import (
	"sync"
	"time"
)

const (
	minStall = 150 * time.Millisecond
	// stallMemory exceeds the running time between the stalls of a throttled process.
	stallMemory = 750 * time.Millisecond
)

// stallDetector recognizes a process that is stopped for most of the time, such as by a CPU quota
// or by its host. A single stall does not count. Times are values of Server.readClock.
type stallDetector struct {
	mutex                             sync.Mutex
	lastCPUTime                       time.Duration
	lastTime, lastStallEnd            time.Duration
	lastStall, shorterOfLastTwoStalls time.Duration
}

// recordTick is called every heartbeatTick while the process runs. A late tick is no stall if the process
// has used half a core meanwhile: it is then busy, and the handshakes of its devices would overload its peers too.
func (d *stallDetector) recordTick(now, cpuTime time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if stall := now - d.lastTime; stall >= minStall+heartbeatTick && cpuTime-d.lastCPUTime < stall/2 {
		if d.shorterOfLastTwoStalls = min(stall, d.lastStall); d.lastTime-d.lastStallEnd > d.shorterOfLastTwoStalls {
			d.shorterOfLastTwoStalls = 0
		}
		d.lastStall, d.lastStallEnd = stall, now
	}
	d.lastTime, d.lastCPUTime = max(d.lastTime, now), cpuTime
}

func (d *stallDetector) getDelay() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lastTime-d.lastStallEnd > stallMemory {
		return 0
	}
	return d.shorterOfLastTwoStalls
}
