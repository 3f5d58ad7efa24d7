package route

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// receiveWithSkew is Stamp.CheckArrival, after delay, on a node whose clock is ahead by skew.
func receiveWithSkew(stamp Stamp, delay, skew time.Duration) error {
	time.Sleep(delay)
	stamp.SendUnixNano -= int64(skew)
	if stamp.CheckArrival() == nil {
		return nil
	}
	return newExpiredError(time.Now().Add(skew), 0, 0)
}

func TestSkewCostsOneAttemptAndDoesNotExtendTheLifetime(t *testing.T) {
	for _, skew := range []time.Duration{-24 * time.Hour, -5 * time.Second, -maxClockLead, 0, time.Second, 5 * time.Second, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			router := New(nil, nil)
			var lastStamp Stamp
			for _, maxAttemptCount := range []int{2, 1} {
				attemptCount := 0
				require.NoError(t, router.SendWithExpiry("leader", func(stamp Stamp) error {
					attemptCount, lastStamp = attemptCount+1, stamp
					return receiveWithSkew(stamp, time.Millisecond, skew)
				}))
				require.LessOrEqual(t, attemptCount, maxAttemptCount, skew)
			}
			require.Error(t, receiveWithSkew(lastStamp, initialLifetime+maxClockLead, skew), skew)
		})
	}
}

func TestAttemptsPassASlowLinkUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendWithDelay := func(delay time.Duration) error {
			return New(nil, nil).SendWithExpiry("leader", func(stamp Stamp) error { return receiveWithSkew(stamp, delay, 0) })
		}
		require.NoError(t, sendWithDelay(20*time.Second))
		require.Equal(t, rpc.Unavailable, rpc.GetCode(sendWithDelay(2*maxLifetime)))
		require.NoError(t, Stamp{}.CheckArrival(), "an earlier release sends no stamp")
	})
}
