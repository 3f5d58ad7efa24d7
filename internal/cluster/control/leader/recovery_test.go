package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
)

func TestForcedRecoveryChangesTheHistoryIDWithoutARequest(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		before := h.Gateway.Map()
		h.SetRecoveryEpoch(1)
		h.ElectLeader(controltest.MetadataIDs[1])
		time.Sleep(5 * time.Second)
		after := h.Gateway.Map()
		require.NotEqual(t, before.HistoryID, after.HistoryID)
		require.True(t, after.GCSuspended)

		h.ElectLeader(controltest.MetadataIDs[2])
		time.Sleep(5 * time.Second)
		require.Equal(t, after.HistoryID, h.Gateway.Map().HistoryID, "an ordinary election keeps the history ID")
	})
}
