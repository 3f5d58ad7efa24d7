package clusterstatus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestClusterIsUnhealthyAsSoonAsMemberDisconnects(t *testing.T) {
	controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
		time.Sleep(control.HeartbeatHoldTime / 2)
		require.True(t, h.NewSurvey().DescribeCluster().Healthy)
		h.Storage[0].Stop()
		h.RequireStateAfter(time.Millisecond, placement.Up, "storage-0")
		cluster := h.NewSurvey().DescribeCluster()
		require.False(t, cluster.Healthy)
		require.Positive(t, cluster.Partitions.Degraded)
	})
}

func TestStatusNamesMissingVoters(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		survey := h.NewSurvey()
		survey.Hosts = survey.Hosts[:2]
		require.False(t, survey.DescribeCluster().Healthy)
		require.Equal(t, []string{"metadata-2"}, survey.DescribeCluster().Groups[0].WaitingFor)
		survey.Hosts = survey.Hosts[1:]
		expected := api.Alarm{Kind: api.AlarmNoQuorum, Message: "groups [0] have no leader and wait for metadata-0, metadata-2"}
		require.Equal(t, []api.Alarm{expected}, survey.DescribeCluster().Alarms)
	})
}

func TestRemainingRepairTimeFollowsMeasuredRate(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		startTime := time.Now()
		h.Storage[0].AddStatsSource(func(stats *control.NodeStats) {
			stats.RepairedBytes = uint64(time.Since(startTime).Milliseconds())
			stats.RepairPendingBytes = 100_000 - stats.RepairedBytes
		})
		time.Sleep(20 * time.Second)
		require.InEpsilon(t, 80, h.NewSurvey().DescribeCluster().Repair.RemainingSeconds, 0.15)
	})
}
