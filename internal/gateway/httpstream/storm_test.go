package httpstream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestStormNeedsManyHandshakesThatAreBothPendingAndFrequent(t *testing.T) {
	detector, now := stormDetector{limiter: rate.NewLimiter(stormRate, stormPendingCount)}, time.Now()
	repeat := func(count int, interval time.Duration, actions ...func(time.Time)) bool {
		for range count {
			now = now.Add(interval)
			for _, action := range actions {
				action(now)
			}
		}
		return detector.isInStorm(now)
	}
	require.False(t, repeat(5000, time.Millisecond, detector.startHandshake, detector.finishHandshake), "the gateway keeps up")
	require.False(t, repeat(1000, 20*time.Millisecond, detector.startHandshake), "connections stall")
	require.True(t, repeat(1000, time.Millisecond, detector.startHandshake))
	require.True(t, repeat(1000, time.Millisecond, detector.finishHandshake))
	require.False(t, repeat(1, stormMemory))
}
