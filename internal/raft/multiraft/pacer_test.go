package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerDelaysOnlyOverlappingRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 5 * time.Millisecond
		rounds := pacer{timer: time.NewTimer(time.Hour)}
		measureDelay := func(requestCount int) time.Duration {
			startTime := time.Now()
			for range requestCount {
				require.NoError(t, rounds.addRequest(0, 0, interval, func() {}))
			}
			<-rounds.timer.C
			for range rounds.takeRound(false) {
				rounds.finishRequest()
			}
			return time.Since(startTime)
		}
		require.Zero(t, measureDelay(1))
		require.Zero(t, measureDelay(2))
		require.Equal(t, interval, measureDelay(1))
		time.Sleep(concurrencyWindow * interval)
		require.Zero(t, measureDelay(1)+measureDelay(1))
	})
}

func TestPacerRefusesWhenFullOrClosed(t *testing.T) {
	rounds := pacer{timer: time.NewTimer(time.Hour)}
	require.NoError(t, rounds.addRequest(0, maxQueuedBytes, 0, func() {}))
	require.ErrorIs(t, rounds.addRequest(0, 0, 0, func() {}), ErrOverloaded)
	require.Len(t, rounds.takeRound(true), 1)
	require.ErrorAs(t, rounds.addRequest(0, 0, 0, func() {}), new(*NotLeaderError))
}
