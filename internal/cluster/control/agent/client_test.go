package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
)

func TestRefreshUsesAFollowerWhileTheLeaderIsUnreachable(t *testing.T) {
	controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
		h.Network.SetBlocked("storage-0", controltest.MetadataIDs[0], true)
		h.Network.SetBlocked(controltest.MetadataIDs[0], "storage-0", true)
		expected, err := h.Gateway.AdvanceGCEpoch(t.Context(), h.Gateway.Map().GCEpoch)
		require.NoError(t, err)
		refreshed, err := h.Storage[0].Refresh(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, refreshed.GCEpoch)
	})
}

func TestRestartStampsPartitionsAndIgnoresOldProcess(t *testing.T) {
	controltest.RunCluster(t, 6, 5, func(t *testing.T, h *controltest.Harness) {
		epoch, err := h.Gateway.AdvanceGCEpoch(t.Context(), h.Gateway.Map().GCEpoch)
		require.NoError(t, err)
		require.EqualValues(t, 2, epoch)
		old := h.Storage[0]
		old.Stop()
		restarted := h.StartProcess(old.Runtime)
		require.NoError(t, restarted.WaitReady(t.Context()))
		for _, partition := range restarted.Map().Table {
			isHolder := partition.IsHolder("storage-0")
			require.Equal(t, isHolder, partition.StampEpoch == epoch)
			require.Equal(t, isHolder, !partition.IsReconciled())
			old.ReportReconciled(partition.ID, partition.Version)
		}
		old.SendReports(t.Context())
		require.Equal(t, restarted.Map().Version, h.GetMap().Version)
	})
}
