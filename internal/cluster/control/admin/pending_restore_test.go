package admin_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
)

func TestClusterIsUnhealthyUntilItsRestoreHasFinishedAndItsBlocksAreChecked(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		setPendingPoint := func(pointID string) (alarms []api.Alarm) {
			require.NoError(t, h.Gateway.Admin.UpdateSettings(t.Context(), map[string]string{clustermap.PendingRestore.Key: pointID}))
			status := h.NewSurvey().DescribeCluster()
			require.False(t, status.Healthy)
			return status.Alarms
		}
		require.True(t, h.NewSurvey().DescribeCluster().Healthy)
		require.True(t, slices.ContainsFunc(setPendingPoint("1-00000000"), func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmRestorePending }))
		setPendingPoint("")
		require.Len(t, h.GetMap().Losses.Suspects, len(h.GetMap().Table))
	})
}
