package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
)

func TestLeaderOfAnEarlierHistoryConfirmsNoCache(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		client := h.Storage[0]
		client.ModifyMap(func(later *clustermap.Map) {
			later.HistoryID, later.Version = "later", later.Version+1<<clustermap.HistoryNumberShift
		})

		_, err := client.Refresh(t.Context())
		require.ErrorContains(t, err, "no leader of group 0")
		require.GreaterOrEqual(t, client.GetCacheAge(), agent.RefreshTimeout)
	})
}
