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

func TestOnlyALongWaitingWatchHandshakeIsUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var listener Listener
		go listener.handshakes.acquire(false)
		time.Sleep(urgentWatchWait)
		go listener.handshakes.acquire(true)
		time.Sleep(urgentWatchWait / 2)
		require.False(t, listener.HasUrgentWatchHandshake())
		time.Sleep(urgentWatchWait / 2)
		require.True(t, listener.HasUrgentWatchHandshake())
		listener.handshakes.release()
		require.False(t, listener.HasUrgentWatchHandshake())
		listener.handshakes.release()
	})
}
