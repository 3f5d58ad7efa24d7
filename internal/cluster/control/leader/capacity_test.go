package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const terabyte = 1_000_000_000_000

func describeCluster(h *controltest.Harness) api.Cluster {
	survey, reports := h.NewSurvey(), h.ListNodeReports()
	survey.MapError, survey.GrowthBytesPerSecond = reports.MapError, reports.GrowthBytesPerSecond
	return survey.DescribeCluster()
}

func TestUpgradeKeepsWeightsAndNewNodesAreWeightedByTheirDisks(t *testing.T) {
	controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
		before := h.GetMap()
		for index, size := range []uint64{4, 8, 8, 8, 20} {
			h.RestartWithDisk(index, size*terabyte, func(stats *control.NodeStats) { stats.CapacityBytes = size * terabyte })
		}
		h.ReconcilePartitions()
		for index, partition := range h.GetMap().Table {
			require.Equal(t, before.Table[index].Members, partition.Members)
			require.False(t, partition.IsMoving())
		}
		require.EqualValues(t, 1, h.GetMap().Nodes["storage-4"].Weight)

		for index, added := range []struct{ flag, expected float64 }{{0, 3}, {7, 7}} {
			runtime := h.NewRuntime(node.RoleStorage, fmt.Sprint("added-", index), "rack-0")
			runtime.Weight, runtime.DiskBytes = added.flag, 24*terabyte
			require.NoError(t, h.StartProcess(runtime).WaitReady(t.Context()))
			require.Equal(t, added.expected, h.GetMap().Nodes[runtime.NodeID].Weight)
		}
		h.RestartWithDisk(1, 16*terabyte)
		require.EqualValues(t, 2, h.GetMap().Nodes["storage-1"].Weight, "a replaced disk")
	})
}

func TestStatusEstimatesTheTimeUntilSavesAreRefused(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		startTime := time.Now()
		for index, capacityBytes := range []uint64{100_000, 900_000, 900_000} {
			h.RestartWithDisk(index, capacityBytes, func(stats *control.NodeStats) {
				stats.CapacityBytes, stats.UsedBytes = capacityBytes, uint64(time.Since(startTime).Milliseconds())
				stats.AssignedBytes = stats.UsedBytes
			})
		}
		time.Sleep(60 * time.Second)
		cluster := describeCluster(h)
		require.InEpsilon(t, 40, cluster.Capacity.SecondsUntilFull, 0.1, "the smallest domain holds one copy of every block")
		require.Equal(t, "storage-0", cluster.Capacity.FullestNode)
		require.Empty(t, cluster.Alarms)
		time.Sleep(35 * time.Second)
		require.Equal(t, api.AlarmNearlyFull, describeCluster(h).Alarms[0].Kind)
	})
}

func TestFailureIsCommittedAndAnAlarmRaisedWhileTheTableCannotChange(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(t *testing.T, h *controltest.Harness) {
		h.SetMaxCommandBytes(500)
		h.Storage[0].Stop()
		h.RequireStateAfter(6*time.Second, placement.Down, "storage-0")
		require.Equal(t, api.AlarmMapChangeFailed, describeCluster(h).Alarms[0].Kind)
		version := h.GetMap().Version
		h.SetMaxCommandBytes(4 << 20)
		time.Sleep(time.Second)
		require.Greater(t, h.GetMap().Version, version)
		require.Empty(t, describeCluster(h).Alarms)
	})
}
