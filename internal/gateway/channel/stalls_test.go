package channel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedStallsCountAndOnlyWhileTheyLast(t *testing.T) {
	var detector stallDetector
	var now time.Duration
	runAndStall := func(runningTime, stall time.Duration) time.Duration {
		for end := now + runningTime; now < end; {
			now += heartbeatTick
			detector.recordTick(now, 0)
		}
		now += stall
		detector.recordTick(now, 0)
		return detector.getDelay()
	}
	require.Zero(t, runAndStall(time.Second, time.Minute))
	require.Zero(t, runAndStall(time.Second, 300*time.Millisecond))
	require.Equal(t, 300*time.Millisecond, runAndStall(100*time.Millisecond, 400*time.Millisecond))
	require.Zero(t, runAndStall(time.Second, 0))
}

func TestLateTicksOfABusyProcessAreNoStalls(t *testing.T) {
	var detector stallDetector
	for now := time.Duration(0); now < 2*time.Second; now += 240 * time.Millisecond {
		detector.recordTick(now, now)
		require.Zero(t, detector.getDelay())
	}
}
