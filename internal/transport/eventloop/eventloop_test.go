package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollingFollowsTheEventRate(t *testing.T) {
	now, configured := time.Unix(100, 0), time.Millisecond
	policy := pollPolicy{getInterval: func() time.Duration { return configured }, windowStart: now}
	recordWindow := func(eventsPerMillisecond int) time.Duration {
		now = now.Add(rateWindow)
		return policy.recordEvents(eventsPerMillisecond*int(rateWindow/time.Millisecond), now)
	}
	require.Zero(t, recordWindow(1))
	require.Equal(t, configured, recordWindow(10))
	require.Equal(t, configured, recordWindow(2))
	require.Zero(t, recordWindow(1), "one peer that awaits each reply must not sustain polling")
	require.Zero(t, recordWindow(10), "polling must not restart before restartDelay")
	now = now.Add(restartDelay)
	require.Zero(t, recordWindow(0))
	require.Equal(t, configured, recordWindow(10))
	configured = 0
	require.Zero(t, recordWindow(10))
}
