package httpstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeGateServesOldestThenNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &handshakeGate{freeSlots: 1}
		require.True(t, gate.acquire())
		isGranted := make([]bool, 4)
		for index := range isGranted {
			go func() { isGranted[index] = gate.acquire() }()
			synctest.Wait()
		}
		gate.release()
		gate.release()
		time.Sleep(2 * maxOrderedWait)
		gate.release()
		time.Sleep(handshakeQueueTimeout)
		synctest.Wait()
		require.Equal(t, []bool{true, true, false, true}, isGranted)
		gate.release()
		require.Equal(t, 1, gate.freeSlots)
	})
}
