package throttle

import "time"

const (
	// controlInterval is the minimum length of one latency window.
	controlInterval = 100 * time.Millisecond
	// The target of a window's mean foreground latency is baseline*latencyTolerance + latencySlack.
	// WriteSelector lengthens only the short batches, so the p99 grows far less than this mean.
	latencyTolerance = 2.1
	latencySlack     = time.Millisecond
	// The baseline is a moving average over baselineWindowCount windows. While background work waits
	// at the floor it follows backloggedBaselineDivisor times more slowly: on a shared machine, a node
	// would otherwise adopt the latency that its neighbors' transfers cause.
	baselineWindowCount       = 50
	backloggedBaselineDivisor = 10
	// A new node stays at the floor for learningPeriod after its first foreground write.
	learningPeriod = time.Second
	// The gain is the relative change of the rate at a headroom of 1. It falls in each window that
	// misses the target and otherwise recovers, so the rate moves quickly only while it is far from the limit.
	minGain, maxGain = 0.04, 0.6
	gainDecrease     = 0.6
	gainIncrease     = 1.06
	// minFactor and minHeadroom bound the decrease of the rate in one window.
	minFactor, minHeadroom = 0.6, -5
	// Below lowHeadroom the rate is at most maxUnusedFactor times the throughput, which is averaged
	// over throughputPeriod. A rate far above it inflates the batches and takes seconds to have any effect.
	lowHeadroom      = 0.5
	maxUnusedFactor  = 1.5
	throughputPeriod = 500 * time.Millisecond
)

// Limits bounds the background rate of one disk, in bytes read plus bytes written per second.
// Floor == Ceiling gives a fixed rate. A floor takes precedence over a lower Ceiling.
type Limits struct {
	Floor float64
	// LastCopyFloor replaces Floor while LastCopy work is active.
	LastCopyFloor float64
	Ceiling       float64
	// MaxQueueDelay is the target of the values passed to ObserveQueueDelay. Zero ignores them.
	MaxQueueDelay time.Duration
}

// window holds the observations since the last adjustment.
type window struct {
	latencySum, latencySquareSum float64
	queueDelaySum                time.Duration
	queueDelayCount              int
	backgroundBytes              float64
	// wasLimited is set when a request had to wait for tokens or was bounded by the batch size.
	wasLimited bool
}

// controller adapts the background rate to foreground latency and queueing delay. It has no clock.
type controller struct {
	rate, gain, throughput float64
	// baseline is the mean foreground latency, in seconds, of windows in which background work
	// was idle or at the floor. Other windows are excluded so that latency caused by
	// repair cannot raise its own target.
	baseline            float64
	baselineSampleCount int
	baselineAge         time.Duration
}

// adjust updates the rate from the observations of a window that lasted elapsed. isBusy reports
// whether background work was limited recently.
func (c *controller) adjust(observed window, elapsed time.Duration, limits Limits, isBusy bool) {
	c.throughput += min(elapsed.Seconds()/throughputPeriod.Seconds(), 1) * (observed.backgroundBytes/elapsed.Seconds() - c.throughput)
	// headroom is 1 if background work has no effect, 0 at the target, and negative beyond it.
	headroom := 1.0
	if observed.latencySum > 0 {
		// Each batch is weighted by its duration, because a longer batch delays more saves.
		latency := observed.latencySquareSum / observed.latencySum
		c.updateBaseline(latency, limits, isBusy)
		headroom = min(headroom, 1-(latency-c.baseline)/(c.baseline*(latencyTolerance-1)+latencySlack.Seconds()))
	}
	if observed.queueDelayCount > 0 && limits.MaxQueueDelay > 0 {
		headroom = min(headroom, 1-observed.queueDelaySum.Seconds()/float64(observed.queueDelayCount)/limits.MaxQueueDelay.Seconds())
	}
	if headroom < lowHeadroom {
		c.rate = min(c.rate, maxUnusedFactor*c.throughput)
	}
	switch {
	case c.baseline > 0 && c.baselineAge < learningPeriod:
		c.rate, c.baselineAge = limits.Floor, c.baselineAge+min(elapsed, learningPeriod/4)
	case !isBusy:
		// The rate is untested under the present load, so it decays, and the next transfer starts with the full gain.
		c.rate, c.gain = c.rate*minFactor/max(elapsed.Seconds(), 1), maxGain
	case headroom < 0:
		c.rate *= max(1+c.gain*max(headroom, minHeadroom), minFactor)
		c.gain = max(c.gain*gainDecrease, minGain)
	case observed.wasLimited:
		c.rate *= 1 + c.gain*headroom
		c.gain = min(c.gain*gainIncrease, maxGain)
	}
	c.rate = max(min(c.rate, limits.Ceiling), limits.Floor)
}

func (c *controller) updateBaseline(latency float64, limits Limits, isBusy bool) {
	switch {
	case !isBusy || c.baselineAge < learningPeriod:
		c.baselineSampleCount = min(c.baselineSampleCount+1, baselineWindowCount)
		c.baseline += (latency - c.baseline) / float64(c.baselineSampleCount)
	case c.rate <= limits.Floor:
		c.baseline += (latency - c.baseline) / (baselineWindowCount * backloggedBaselineDivisor)
	}
}
