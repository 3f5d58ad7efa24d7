package readcache

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/flow"
)

const (
	// Read-ahead covers baseLeadTime, for stalls and retries, and leadRoundTrips, for the bandwidth-delay product.
	baseLeadTime, leadRoundTrips = time.Second, 8
	minWindowSize                = 8 << 20
	// A prediction shares the memory for activeDuration after its last use.
	activeDuration = 2 * time.Second
	// Previews are short ranges, which share a connection with demand reads. Their backlog is previewGain times the
	// bandwidth-delay product, which lets the rate grow and delays a read by a few round trips at most.
	previewGain                          = 3
	minPreviewBacklog, maxPreviewBacklog = 512 << 10, 24 << 20
	// Each sample moves an estimate by estimateDecay toward a worse value, and at once to a better one.
	estimateDecay = 0.05
	rateHalfLife  = 500 * time.Millisecond
)

// linkEstimator measures the link from the cache's own requests, and sizes read-ahead. The zero value is ready.
type linkEstimator struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	roundTripTime  time.Duration
	deliveredBytes int64
	// rangeBytes counts the pieces in flight.
	rangeBytes int64
	// requestFinished is closed when the next request ends. It is nil while nothing waits.
	requestFinished chan struct{}
	demands         map[context.Context]windowDemand
}

type linkSample struct {
	startTime                 time.Time
	size, startDeliveredBytes int64
	isRange                   bool
}

func (l *linkEstimator) startRequest(size int64, isRange bool) linkSample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isRange {
		l.rangeBytes += size
	}
	return linkSample{time.Now(), size, l.deliveredBytes, isRange}
}

func (l *linkEstimator) finishRequest(sample linkSample, isDelivered bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sample.isRange {
		l.rangeBytes -= sample.size
	}
	if l.requestFinished != nil {
		close(l.requestFinished)
		l.requestFinished = nil
	}
	if !isDelivered {
		return
	}
	l.deliveredBytes += sample.size
	duration := max(time.Since(sample.startTime), time.Millisecond)
	rate := float64(l.deliveredBytes-sample.startDeliveredBytes) / duration.Seconds()
	l.bytesPerSecond = max(rate, l.bytesPerSecond+estimateDecay*(rate-l.bytesPerSecond))
	if sample.size >= flow.MinScheduledSize { // Its duration is mostly transfer time on a slow link.
		return
	}
	if l.roundTripTime == 0 || duration < l.roundTripTime {
		l.roundTripTime = duration
	} else if sample.startDeliveredBytes+sample.size == l.deliveredBytes { // It did not queue.
		l.roundTripTime += time.Duration(estimateDecay * float64(duration-l.roundTripTime))
	}
}

// windowDemand is the window that a prediction would use with unlimited memory.
type windowDemand struct {
	size        int64
	lastUseTime time.Time
}

// computeWindow returns the bytes that the prediction with the context owner may prefetch for a reader that consumes readerRate bytes per second.
// The prediction can use at most maxSize. What it leaves of its share of memorySize goes to the others.
func (l *linkEstimator) computeWindow(owner context.Context, readerRate float64, maxSize, memorySize int64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.demands == nil {
		l.demands = map[context.Context]windowDemand{}
	}
	// The lead time is many times the duration of a request, so a window that limits the measured rate still grows.
	now, window := time.Now(), int64(max(minWindowSize, min(readerRate, l.bytesPerSecond)*(baseLeadTime+leadRoundTrips*l.roundTripTime).Seconds()))
	var otherSizes []int64
	for other, demand := range l.demands {
		if other.Err() != nil || now.Sub(demand.lastUseTime) > activeDuration {
			delete(l.demands, other)
		} else if other != owner {
			otherSizes = append(otherSizes, demand.size)
		}
	}
	l.demands[owner] = windowDemand{min(window, maxSize), now}
	return min(window, computeFairShare(memorySize*5/8, otherSizes)) // The remainder is for the rounding of buffers and blocks.
}

// computeFairShare returns the max-min fair share of totalSize for one more consumer. It sorts otherSizes, the demands of the others.
func computeFairShare(totalSize int64, otherSizes []int64) int64 {
	slices.Sort(otherSizes)
	for len(otherSizes) > 0 && otherSizes[0] < totalSize/int64(len(otherSizes)+1) {
		totalSize, otherSizes = totalSize-otherSizes[0], otherSizes[1:]
	}
	return totalSize / int64(len(otherSizes)+1)
}

// newWindowFunction returns the windowFunction of a prediction that covers at most maxSize bytes.
func (c *Cache) newWindowFunction(maxSize int64) windowFunction {
	return func(owner context.Context, readerRate float64) int64 {
		return c.link.computeWindow(owner, readerRate, maxSize, c.config.MemorySize)
	}
}

// waitForPreviewRoom reports false if ctx ends first.
func (l *linkEstimator) waitForPreviewRoom(ctx context.Context) bool {
	for ctx.Err() == nil {
		l.mutex.Lock()
		if l.rangeBytes < min(maxPreviewBacklog, max(minPreviewBacklog, int64(previewGain*l.bytesPerSecond*l.roundTripTime.Seconds()))) {
			l.mutex.Unlock()
			return true
		}
		if l.requestFinished == nil {
			l.requestFinished = make(chan struct{})
		}
		requestFinished := l.requestFinished
		l.mutex.Unlock()
		select {
		case <-requestFinished:
		case <-ctx.Done():
		}
	}
	return false
}

// rateMeter is an exponentially weighted average of a reader's rate. The zero value is ready.
type rateMeter struct {
	lastTime       time.Time
	bytes, seconds float64
}

// recordRead returns the bytes per second.
func (m *rateMeter) recordRead(size int64, now time.Time) float64 {
	if !m.lastTime.IsZero() {
		elapsed := min(now.Sub(m.lastTime), 2*rateHalfLife) // After a pause, playback resumes at its former rate.
		weight := math.Exp2(-float64(elapsed) / float64(rateHalfLife))
		m.bytes, m.seconds = m.bytes*weight, m.seconds*weight+elapsed.Seconds()
	}
	m.lastTime, m.bytes = now, m.bytes+float64(size)
	return m.bytes / max(m.seconds, 0.001)
}
