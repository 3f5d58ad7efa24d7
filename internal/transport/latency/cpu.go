package latency

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	cpuSampleInterval = time.Second
	// Each sample has a weight of 1/cpuSmoothing, so that a stall does not hide the load.
	cpuSmoothing = 4
)

// CPUMeter measures the share of its cores that this process uses.
type CPUMeter struct {
	mutex                sync.Mutex
	sampleTime           time.Time
	cpuSeconds, fraction float64
}

// GetFraction returns 0 where there is no procfs.
func (m *CPUMeter) GetFraction() float32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := time.Since(m.sampleTime); elapsed >= cpuSampleInterval {
		cpuSeconds := ReadCPUTime().Seconds()
		m.fraction += ((cpuSeconds-m.cpuSeconds)/elapsed.Seconds()/float64(runtime.GOMAXPROCS(0)) - m.fraction) / cpuSmoothing
		m.sampleTime, m.cpuSeconds = time.Now(), cpuSeconds
	}
	return float32(m.fraction)
}

// ReadCPUTime returns the CPU time of this process, or 0 where there is no procfs.
func ReadCPUTime() time.Duration {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := process.Stat() // It is zero after an error.
	return time.Duration(stat.CPUTime() * float64(time.Second))
}
