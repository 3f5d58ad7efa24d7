package admission

import (
	"time"

	"github.com/tessera-drive/tessera/internal/base/fairqueue"
	"github.com/tessera-drive/tessera/internal/base/workclass"
)

// Saturated is the delay that lowers a limit to its minimum, however fast requests are.
const Saturated = time.Hour

const (
	// largeWriteFactor gives bulk writes a target delay of 1 s, because it takes several waiting blocks to keep every hard disk busy.
	// Their limit then changes that much more slowly, so it rises as if it were at least largeWriteGrowth.
	largeWriteFactor, largeWriteGrowth = 20, 64
	// minShardLimit replaces a higher minLimit for namespaces and shards, whose minimums add up.
	minShardLimit = 4
	// guaranteedCount requests of each priority get CPU credit within each target latency.
	guaranteedCount = 8
)

// policies implements priorities: a lower one reduces its limit at a shorter delay. Times are fractions of Config.GetTargetLatency.
var policies = [...]struct {
	targetDelay float64
	// A limit is not reduced while requests hold their credit for less than safeLatency.
	safeLatency float64
	// minLimit is small, because many gateways together must not overload a resource with it.
	minLimit, initialLimit float64
}{
	workclass.Interactive: {1.0 / 2, 1, 32, 64},
	workclass.Bulk:        {1.0 / 4, 0, 4, 16},
	workclass.Background:  {1.0 / 8, 0, 1, 4},
	PriorityRetry:         {1.0 / 4, 2.0 / 3, 2, 8},
	PriorityHandshake:     {1.0 / 4, 0, 2, 8},
}

// semaphore bounds the requests of one priority that use one resource. Namespaces take turns among its waiters.
// It has waiters only while it has running requests. Controller.mutex guards it.
type semaphore struct {
	resource     Resource
	limit        float64
	runningCount int
	// recentCount is a moving average of the number of releases within the target latency.
	recentCount float64
	// spareCount replaces a lower limit of PriorityRetry; see Controller.countSpareCreditLocked.
	spareCount float64
	// owedCount is the number of admissions by which a semaphore of KindCPU is behind guaranteedCount.
	owedCount float64
	waiters   *fairqueue.Queue[string, *reservation] // nil until a request waits
}

func newSemaphore(resource Resource) *semaphore {
	return &semaphore{resource: resource, limit: policies[resource.Priority].initialLimit}
}

// adjustLimit is a proportional controller, and reports whether delay exceeds its target. Within targetLatency
// the limit changes by up to its own size, in proportion to the difference between the two.
func (s *semaphore) adjustLimit(delay, elapsed, targetLatency time.Duration) (isCongested bool) {
	policy, runningCount, growth := policies[s.resource.Priority], float64(s.runningCount), s.limit
	if s.resource.Kind == KindDisks && workclass.Class(s.resource.ID) != workclass.Interactive {
		targetLatency, growth = largeWriteFactor*targetLatency, max(growth, largeWriteGrowth)
	} else if s.resource.Kind <= KindShard {
		policy.minLimit = min(policy.minLimit, minShardLimit)
	}
	step := computeStep(elapsed, targetLatency)
	headroom := max(1-float64(delay)/(policy.targetDelay*float64(targetLatency)), -1)
	if headroom < 0 {
		s.limit = max(policy.minLimit, min(s.limit, runningCount)*(1+headroom*step))
	} else if 2*runningCount >= s.limit {
		s.limit += growth * headroom * step
	}
	// Other work also fills a queue, and fewer requests would then only lose throughput.
	// By Little's law, this limit exceeds runningCount while requests take less than safeLatency.
	if s.recentCount *= 1 - step; delay < Saturated {
		s.limit = max(s.limit, s.recentCount*policy.safeLatency)
	}
	// Slow devices can hold all of minLimit without using CPU time.
	if s.resource.Kind == KindCPU && s.hasWaiters() {
		s.owedCount += guaranteedCount * step
	}
	return headroom < 0
}

// computeStep returns the weight of an interval of length elapsed in a moving average over period.
func computeStep(elapsed, period time.Duration) float64 {
	return min(float64(elapsed)/float64(period), 0.5)
}

func (s *semaphore) hasRoom() bool {
	return float64(s.runningCount) < max(s.limit, s.spareCount) || s.owedCount >= 1
}

func (s *semaphore) hasWaiters() bool { return s.waiters != nil && s.waiters.GetKeyCount() > 0 }

func (s *semaphore) admit(admitted *reservation) {
	s.runningCount++
	s.owedCount = max(0, s.owedCount-1)
	admitted.credit.semaphores[admitted.nextKind] = s
	admitted.nextKind++
}

func (s *semaphore) pushWaiter(waiting *reservation) {
	if s.waiters == nil {
		s.waiters = fairqueue.New[string, *reservation](1)
	}
	waiting.queue = s
	s.waiters.Push(waiting.request.Tenant.Namespace, waiting, 1)
}
