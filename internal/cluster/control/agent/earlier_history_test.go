package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderOfAnEarlierHistoryConfirmsNoCache(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		client := h.storage[0]
		client.applyMutex.Lock()
		later := *client.Map()
		later.HistoryID, later.Version = "later", later.Version+newHistoryVersionGap
		client.current.Store(&later)
		client.applyMutex.Unlock()

		_, err := client.Refresh(t.Context())
		require.ErrorContains(t, err, "no leader of group 0")
		require.GreaterOrEqual(t, client.GetCacheAge(), refreshTimeout)
	})
}
