package chain

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// failureBackoff is how long a node is avoided after it failed a request.
	failureBackoff = time.Second
	// A node that answers after a hedge has bypassed it is avoided for latenessFactor times the
	// difference. A node that stays slow thus sees under a tenth of its writes.
	latenessFactor     = 10
	maxLatenessBackoff = 5 * time.Second
	maxHedgeDelay      = 2 * time.Second
)

// nodeHealth is one client's recent experience of a storage node. It only affects which nodes are tried first.
type nodeHealth struct {
	// overdueCount is the number of unanswered requests that a hedge has bypassed.
	overdueCount atomic.Int64
	avoidUntil   atomic.Pointer[time.Time]
}

func (h *nodeHealth) isSuspect() bool {
	if deadline := h.avoidUntil.Load(); deadline != nil {
		if time.Until(*deadline) > 0 {
			return true
		}
		h.avoidUntil.CompareAndSwap(deadline, nil)
	}
	return h.overdueCount.Load() > 0
}

func (h *nodeHealth) avoidFor(duration time.Duration) {
	deadline := time.Now().Add(duration)
	if current := h.avoidUntil.Load(); current == nil || current.Before(deadline) {
		h.avoidUntil.Store(&deadline)
	}
}

func (h *nodeHealth) startOverdue() { h.overdueCount.Add(1) }

func (h *nodeHealth) finishOverdue(bypassTime time.Time) {
	h.avoidFor(min(latenessFactor*time.Since(bypassTime), maxLatenessBackoff))
	h.overdueCount.Add(-1)
}

// latencyEstimator tracks the moving mean and mean deviation of one kind of request, as TCP does for round trips.
type latencyEstimator struct {
	mutex           sync.Mutex
	sampleCount     time.Duration
	mean, deviation time.Duration
}

// latencyWindow is the approximate number of recent samples that the estimate reflects.
const latencyWindow = 128

func (e *latencyEstimator) observe(latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sampleCount = min(e.sampleCount+1, latencyWindow)
	e.mean += (latency - e.mean) / e.sampleCount
	e.deviation += ((latency - e.mean).Abs() - e.deviation) / e.sampleCount
}

// getHedgeDelay grows with load, so that an overloaded cluster does not receive hedges on top.
func (e *latencyEstimator) getHedgeDelay(minDelay time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return max(min(2*e.mean+4*e.deviation, maxHedgeDelay), minDelay, time.Millisecond)
}
