package throttle

import "time"

const (
	// controlInterval is the minimum length of one latency window.
	controlInterval = 100 * time.Millisecond
	// A window is congested when its mean foreground latency exceeds
	// baseline*latencyTolerance + latencySlack.
	latencyTolerance = 1.5
	latencySlack     = time.Millisecond
	// baselineGain is the weight of one window in the moving average of the baseline.
	baselineGain   = 0.05
	increaseFactor = 1.15
	decreaseFactor = 0.8
)

// Limits bounds the background rate of one disk, in bytes read plus bytes written per second.
// Floor == Ceiling gives a fixed rate. A floor takes precedence over a lower Ceiling.
type Limits struct {
	Floor float64
	// LastCopyFloor replaces Floor while LastCopy work is active.
	LastCopyFloor float64
	Ceiling       float64
}

// window holds the observations since the last adjustment.
type window struct {
	latencySum, latencySquareSum float64
	backgroundBytes              float64
	// wasLimited is set when a request had to wait for tokens or was bounded by the batch size.
	wasLimited bool
}

// controller adapts the background rate to foreground latency. It has no clock.
type controller struct {
	rate float64
	// baseline is the mean foreground latency, in seconds, of windows in which background work
	// stayed at or below the floor. Windows above the floor are excluded so that latency caused by
	// repair cannot raise its own target.
	baseline float64
}

// adjust updates the rate from the observations of a window that lasted elapsed.
func (c *controller) adjust(observed window, elapsed time.Duration, limits Limits) {
	isCongested := false
	if observed.latencySum > 0 {
		// Each batch is weighted by its duration, because a longer batch delays more saves.
		latency := observed.latencySquareSum / observed.latencySum
		isAtFloor := c.rate <= limits.Floor || observed.backgroundBytes <= limits.Floor*elapsed.Seconds()
		if c.baseline == 0 {
			c.baseline = latency
		} else if isAtFloor {
			c.baseline += baselineGain * (latency - c.baseline)
		}
		isCongested = latency > c.baseline*latencyTolerance+latencySlack.Seconds()
	}
	switch {
	case isCongested:
		c.rate *= decreaseFactor
	case observed.wasLimited:
		c.rate *= increaseFactor
	}
	c.rate = max(min(c.rate, limits.Ceiling), limits.Floor)
}
