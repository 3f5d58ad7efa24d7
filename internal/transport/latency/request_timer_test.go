package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRequestTimerCountsUnfinishedRequestsAndIgnoresFewOnes(t *testing.T) {
	const step, duration = 5 * time.Millisecond, 2 * time.Second
	measureRange := func(period, requestTime time.Duration) (lowest, highest time.Duration) {
		var timer RequestTimer
		for now := time.Duration(0); now <= duration; now += step {
			if now%period == 0 {
				timer.RecordStart(now)
			}
			if now >= requestTime && (now-requestTime)%period == 0 {
				timer.RecordEnd(now)
			}
			lowest, highest = timer.TakeRange(now)
		}
		return lowest, highest
	}
	for _, requestTime := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
		lowest, highest := measureRange(10*time.Millisecond, requestTime)
		assert.Equal(t, [2]time.Duration{requestTime, requestTime}, [2]time.Duration{lowest, highest})
	}
	lowest, _ := measureRange(10*time.Millisecond, time.Hour)
	assert.Greater(t, lowest, time.Second, "no request ends")
	_, highest := measureRange(time.Second, time.Hour)
	assert.Zero(t, highest, "three requests")
}

func TestRefusedRequestsAreNoMeasurement(t *testing.T) {
	var timer RequestTimer
	now := time.Duration(0)
	runInterval := func(isRefused bool) (highest time.Duration) {
		for range minRequestCount {
			timer.RecordStart(now)
			timer.RecordEnd(now + time.Millisecond)
			now += minInterval / minRequestCount
		}
		if isRefused {
			timer.DiscardIntervals()
		}
		_, highest = timer.TakeRange(now)
		return highest
	}
	assert.Equal(t, time.Millisecond, runInterval(false))
	assert.Zero(t, runInterval(true))
	assert.Equal(t, time.Millisecond, runInterval(false))
}
