package shard

import "time"

// maxClockDriftDivisor allows the rates of two monotonic clocks to differ by 0.1%.
const maxClockDriftDivisor = 1000

// delayEstimator measures how much longer a message of one stream took than the fastest one.
// It compares only intervals, so the offset between the two clocks does not matter.
type delayEstimator struct {
	lastArrivalTime    time.Time
	lastAge, lastDelay time.Duration
}

// estimateDelay takes a message that arrived at arrivalTime, and was sent at streamAge after the start of the stream.
func (e *delayEstimator) estimateDelay(arrivalTime time.Time, streamAge time.Duration) time.Duration {
	if !e.lastArrivalTime.IsZero() {
		sendInterval := streamAge - e.lastAge
		e.lastDelay = max(0, e.lastDelay+arrivalTime.Sub(e.lastArrivalTime)-sendInterval-sendInterval/maxClockDriftDivisor)
	}
	e.lastArrivalTime, e.lastAge = arrivalTime, streamAge
	return e.lastDelay
}
