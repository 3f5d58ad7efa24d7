package chain

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// failureBackoff is how long a node is avoided after it failed a request.
	failureBackoff = time.Second
	// A request that a hedge has bypassed is overdue after graceFactor further hedge delays. Without
	// that margin, the ordinary jitter of a saturated cluster diverts a quarter of its writes to standbys.
	graceFactor = 2
	// A node is avoided for latenessFactor times as long as its answer was overdue.
	latenessFactor     = 10
	maxLatenessBackoff = 5 * time.Second
	// Reads prefer other members for slownessFactor times the latency of a slow request. Each gateway uses a node only a few times a second.
	slownessFactor = 30
	maxHedgeDelay  = 2 * time.Second
	// minBulkHedgeDelay exceeds the time that credit lets a write spend in the queue of a saturated disk.
	minBulkHedgeDelay = time.Second
	// Bulk writes avoid a node only for its lateness beyond bulkLatenessMargin, because they cause some themselves.
	bulkLatenessMargin = creditHorizon
	// A node is unreachable once its requests have failed for unreachableDelay, which exceeds the
	// time that the control group takes to replace nodes whose failure blocks writes.
	unreachableDelay = 3 * time.Second
	// One timeout can span unreachableDelay, so a retry has redialGracePeriod after the first failure.
	redialGracePeriod = time.Second
	// probeInterval separates a failure of an unreachable node from the next probe.
	probeInterval = 250 * time.Millisecond
	// isolationTimeout replaces RequestTimeout for a partition without a reachable quorum.
	isolationTimeout = 250 * time.Millisecond
)

// nodeHealth is one client's recent experience of a storage node. It affects which nodes are tried
// first and when a request is refused, never what counts as a copy.
type nodeHealth struct {
	// dueTime is when the node becomes suspect unless it answers one of its bypassed requests.
	dueTime                       atomic.Pointer[time.Time]
	avoidUntil, avoidForBulkUntil expiry
	// slowUntil makes reads prefer another member. That costs nothing, so unlike avoidUntil it needs no margin.
	slowUntil expiry
	// outage is nil unless the latest request failed with Unavailable.
	outage atomic.Pointer[outage]
	// isProbed is set while a probe is in flight.
	isProbed atomic.Bool
	credits  [workclass.Count]nodeCredit
}

// expiry is a deadline that only moves forward. The zero value has passed.
type expiry struct{ deadline atomic.Pointer[time.Time] }

func (e *expiry) extend(duration time.Duration) {
	deadline := time.Now().Add(duration)
	if current := e.deadline.Load(); current == nil || current.Before(deadline) {
		e.deadline.Store(&deadline)
	}
}

func (e *expiry) isPending() bool {
	deadline := e.deadline.Load()
	if deadline != nil && time.Until(*deadline) <= 0 {
		e.deadline.CompareAndSwap(deadline, nil)
		return false
	}
	return deadline != nil
}

// outage spans consecutive failures, from the start of the first request to the end of the last.
type outage struct{ startTime, firstFailureTime, endTime time.Time }

// recordResult notes the outcome of a request that was sent to the node at or after startTime.
func (h *nodeHealth) recordResult(startTime time.Time, err error) {
	current := h.outage.Load()
	if err != nil && rpc.GetCode(err) == rpc.Unavailable {
		now := time.Now()
		extended := &outage{startTime: startTime, firstFailureTime: now, endTime: now}
		if current != nil {
			extended.startTime, extended.firstFailureTime = current.startTime, current.firstFailureTime
		}
		h.outage.CompareAndSwap(current, extended)
	} else if current != nil {
		h.outage.Store(nil)
	}
}

func (h *nodeHealth) isUnreachable() bool {
	current := h.outage.Load()
	return current != nil && current.endTime.Sub(current.startTime) >= unreachableDelay && time.Since(current.firstFailureTime) >= redialGracePeriod
}

// probeIfUnreachable finds the end of an outage, because requests avoid an unreachable node.
func (h *nodeHealth) probeIfUnreachable(pool *rpc.Pool, address string) {
	current := h.outage.Load()
	if current != nil && h.isUnreachable() && time.Since(current.endTime) >= probeInterval {
		h.sendProbe(pool, address)
	}
}

// sendProbe does nothing while an earlier probe is in flight.
func (h *nodeHealth) sendProbe(pool *rpc.Pool, address string) {
	if h.isProbed.Swap(true) {
		return
	}
	startTime := time.Now()
	latency.SendProbe(pool, address, func(_ time.Duration, err error) {
		h.recordResult(startTime, err)
		h.isProbed.Store(false)
	})
}

func (h *nodeHealth) isSuspect() bool { return h.isSuspectFor(workclass.Interactive) }

func (h *nodeHealth) isSuspectFor(class workclass.Class) bool {
	avoidUntil, margin := &h.avoidUntil, time.Duration(0)
	if class != workclass.Interactive {
		avoidUntil, margin = &h.avoidForBulkUntil, bulkLatenessMargin
	}
	dueTime := h.dueTime.Load()
	return avoidUntil.isPending() || dueTime != nil && time.Since(*dueTime) > margin
}

func (h *nodeHealth) avoidFor(duration time.Duration) {
	h.avoidUntil.extend(duration)
	h.avoidForBulkUntil.extend(duration)
}

// recordLatency notes an interactive request whose hedge was due after hedgeDelay.
func (h *nodeHealth) recordLatency(latency, hedgeDelay time.Duration) {
	if latency > hedgeDelay {
		h.slowUntil.extend(min(slownessFactor*latency, maxLatenessBackoff))
	}
}

func (h *nodeHealth) getReadCost() int {
	if h.slowUntil.isPending() {
		return 1
	}
	return 0
}

// recordBypass must be followed by recordLateReply with the same dueTime.
func (h *nodeHealth) recordBypass(dueTime time.Time) { h.dueTime.CompareAndSwap(nil, &dueTime) }

func (h *nodeHealth) recordLateReply(dueTime time.Time) {
	lateness := time.Since(dueTime)
	h.avoidUntil.extend(min(latenessFactor*lateness, maxLatenessBackoff))
	h.avoidForBulkUntil.extend(min(latenessFactor*(lateness-bulkLatenessMargin), maxLatenessBackoff))
	h.dueTime.Store(nil)
}

// latencyEstimator tracks the moving mean and mean deviation of one kind of request, as TCP does for round trips.
type latencyEstimator struct {
	mutex           sync.Mutex
	sampleCount     time.Duration
	mean, deviation time.Duration
	// lowerQuartile is a streaming estimate. Unlike the mean, it does not follow one node that slows down gradually.
	lowerQuartile time.Duration
}

const (
	// latencyWindow is the approximate number of recent samples that the mean reflects.
	latencyWindow = 128
	// maxQuartileFactor bounds the hedge delay relative to the lower quartile.
	maxQuartileFactor = 10
)

func (e *latencyEstimator) observe(latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sampleCount = min(e.sampleCount+1, latencyWindow)
	e.mean += (latency - e.mean) / e.sampleCount
	e.deviation += ((latency - e.mean).Abs() - e.deviation) / e.sampleCount
	// One step up and three down balance where a quarter of the samples are lower.
	switch step := e.lowerQuartile/16 + time.Microsecond; {
	case e.sampleCount == 1:
		e.lowerQuartile = latency
	case latency > e.lowerQuartile:
		e.lowerQuartile += step
	default:
		e.lowerQuartile -= 3 * step
	}
}

// getHedgeDelay grows with load, so that an overloaded cluster does not receive hedges on top.
func (e *latencyEstimator) getHedgeDelay(minDelay time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return max(min(2*e.mean+4*e.deviation, maxQuartileFactor*e.lowerQuartile, maxHedgeDelay), minDelay, time.Millisecond)
}
