// Package pacing decides how long work may wait to share a system call, a wake-up or an fsync with later
// work. A quiet node does not wait at all, and a busy one waits to save CPU time. See journal/adaptive-batching.md.
package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

// sampleDuration is the shortest time over which a rate is measured.
const sampleDuration = 250 * time.Millisecond

// GetDelayUntilMultiple returns the positive time from now to the next multiple of interval in
// Unix time. Nodes that act at such instants share wake-ups and fsyncs if their clocks agree.
func GetDelayUntilMultiple(now time.Time, interval time.Duration) time.Duration {
	return interval - time.Duration(uint64(now.UnixNano())%uint64(interval))
}

// SleepUntilMultiple is wait.Sleep until the next multiple of interval. Periodic tasks then share
// a wake-up, which costs an idle process more than their work does.
func SleepUntilMultiple(ctx context.Context, interval time.Duration) error {
	return wait.Sleep(ctx, GetDelayUntilMultiple(time.Now(), interval))
}

// Meter derives a batching interval from the rate of events. It is safe for concurrent use.
type Meter struct {
	busyRate   float64
	eventCount atomic.Int64

	mutex       sync.Mutex
	sampleStart time.Time
	rate        float64
}

// NewMeter returns a meter for a node that is busy from busyRate events per second.
func NewMeter(busyRate float64) *Meter { return &Meter{busyRate: busyRate, sampleStart: time.Now()} }

// RecordEvent counts one event.
func (m *Meter) RecordEvent() { m.eventCount.Add(1) }

// GetInterval returns busyInterval on a busy node, twice that far above busyRate, and below it a half, a quarter or none.
// Nodes with different intervals therefore still share the multiples of the longer one.
func (m *Meter) GetInterval(busyInterval time.Duration) time.Duration {
	switch load := m.GetRate() / m.busyRate; {
	case load >= 2.2 && load < 6: // Beyond that, batches of busyInterval are large enough.
		return 2 * busyInterval
	case load >= 1:
		return busyInterval
	case load >= 0.3:
		return busyInterval / 2
	case load >= 0.15:
		return busyInterval / 4
	default:
		return 0
	}
}

// GetRate returns the events per second of the latest sample.
func (m *Meter) GetRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := time.Since(m.sampleStart); elapsed >= sampleDuration {
		m.rate, m.sampleStart = float64(m.eventCount.Swap(0))/elapsed.Seconds(), m.sampleStart.Add(elapsed)
	}
	return m.rate
}
