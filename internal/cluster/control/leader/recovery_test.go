package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForcedRecoveryChangesTheHistoryIDWithoutARequest(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		before := h.gateway.Map()
		h.mutex.Lock()
		h.recoveryEpoch = 1
		h.mutex.Unlock()
		h.electLeader(metadataIDs[1])
		time.Sleep(5 * time.Second)
		after := h.gateway.Map()
		require.NotEqual(t, before.HistoryID, after.HistoryID)
		require.True(t, after.GCSuspended)

		h.electLeader(metadataIDs[2])
		time.Sleep(5 * time.Second)
		require.Equal(t, after.HistoryID, h.gateway.Map().HistoryID, "an ordinary election keeps the history ID")
	})
}
