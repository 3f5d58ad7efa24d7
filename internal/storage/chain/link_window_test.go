package chain

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// It is the regression test of X430. The requests of a burst share the link, and the first one happens to finish last.
func TestFirstRequestOfABurstDoesNotRaiseTheBaseLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, transferTime = 1 << 20, 100 * time.Millisecond
		var queue creditQueue
		for _, burstLength := range []int{1, initialLinkWindow / size} {
			burst := make([]*ticket, burstLength)
			for index := range burst {
				burst[index] = newTestTicket(size)
				require.True(t, queue.enqueue(t.Context(), burst[index]))
			}
			for index := range burst {
				time.Sleep(transferTime)
				queue.release(burst[burstLength-1-index], true)
			}
			require.Equal(t, transferTime, queue.baseLatency, "after a burst of %d", burstLength)
		}
	})
}
