package httpstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeGateServesWatchesThenOldestThenNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &handshakeGate{freeSlots: 1}
		require.True(t, gate.acquire(false))
		isGranted := make([]bool, 4)
		for index := range isGranted {
			go func() { isGranted[index] = gate.acquire(index == 3) }()
			synctest.Wait()
		}
		gate.release()
		gate.release()
		time.Sleep(2 * maxOrderedWait)
		gate.release()
		time.Sleep(handshakeQueueTimeout)
		synctest.Wait()
		require.Equal(t, []bool{true, false, true, true}, isGranted)
		gate.release()
		require.Equal(t, 1, gate.freeSlots)
	})
}
