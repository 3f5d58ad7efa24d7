package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalFollowsTheRateInBothDirections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyInterval = 16 * time.Millisecond
		meter := NewMeter(1000)
		measureInterval := func(rate int) (interval time.Duration) {
			for range rate {
				time.Sleep(time.Second / time.Duration(rate))
				meter.RecordEvent()
				interval = meter.GetInterval(busyInterval)
			}
			return interval
		}
		require.Zero(t, measureInterval(100))
		require.Equal(t, busyInterval/4, measureInterval(200))
		require.Equal(t, 2*busyInterval, measureInterval(5000))
		require.Equal(t, busyInterval, measureInterval(1500))
		require.Equal(t, busyInterval/2, measureInterval(900))
		time.Sleep(2 * time.Second)
		require.Zero(t, meter.GetInterval(busyInterval))
	})
}
