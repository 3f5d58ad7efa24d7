package mapedit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestNewHistorySuspendsGCAndExceedsLostVersions(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		before := h.GetMap()
		historyID, err := h.Storage[0].Admin.StartNewHistory(t.Context(), nil, nil)
		require.NoError(t, err)
		after := h.Gateway.Map()
		require.Equal(t, historyID, after.HistoryID)
		require.NotEqual(t, before.HistoryID, historyID)
		require.GreaterOrEqual(t, after.GCEpoch, before.GCEpoch+mapedit.NewHistoryEpochGap)
		require.Greater(t, after.Table[0].Version, before.Version+mapedit.NewHistoryVersionGap)
		_, err = h.Gateway.Accounts.Authenticate(t.Context(), controltest.AdministratorToken)
		require.NoError(t, err)

		_, err = h.Gateway.AdvanceGCEpoch(t.Context(), h.Gateway.Map().GCEpoch)
		controltest.RequireCode(t, rpc.FailedPrecondition, err)
		require.NoError(t, h.Gateway.Admin.UpdateSettings(t.Context(), map[string]string{clustermap.GCSuspended.Key: "false"}))
		_, err = h.Gateway.AdvanceGCEpoch(t.Context(), h.Gateway.Map().GCEpoch)
		require.NoError(t, err)
	})
}
