package leader_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestSilentNodeGoesDownThenOutAndReturns(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(t *testing.T, h *controltest.Harness) {
		require.NoError(t, h.Gateway.Admin.UpdateSettings(t.Context(), map[string]string{control.OutDelay.Key: "30s"}))
		before := h.GetMap()
		h.Storage[0].Stop()
		h.RequireStateAfter(2*time.Second, placement.Up, "storage-0")
		h.RequireStateAfter(3*time.Second, placement.Down, "storage-0")
		h.RequireStateAfter(25*time.Second, placement.Down, "storage-0")
		h.RequireStateAfter(6*time.Second, placement.Out, "storage-0")
		for index, partition := range h.GetMap().Table {
			require.Equal(t, before.Table[index].IsHolder("storage-0"), partition.IsFormerMember("storage-0"))
		}
		h.StartProcess(h.Storage[0].Runtime)
		h.RequireStateAfter(time.Second, placement.Up, "storage-0")
		require.True(t, slices.ContainsFunc(h.GetMap().Table, func(partition *placement.Partition) bool { return partition.IsMember("storage-0") }))
	})
}

func TestLeaderChangesAndLostQuorumMarkNoNodeDown(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(t *testing.T, h *controltest.Harness) {
		before := h.GetMap()
		for round := range 6 {
			h.ElectLeader("")
			time.Sleep(time.Duration(round) * 2 * time.Second)
			h.ElectLeader(controltest.MetadataIDs[round%len(controltest.MetadataIDs)])
			time.Sleep(5 * time.Second)
		}
		require.Equal(t, before, h.GetMap())
	})
}

func TestPartitionWithOneLiveMemberDoesNotWaitForOutDelay(t *testing.T) {
	controltest.RunCluster(t, 5, 5, func(_ *testing.T, h *controltest.Harness) {
		h.Storage[0].Stop()
		h.Storage[1].Stop()
		h.RequireStateAfter(7*time.Second, placement.Out, "storage-0", "storage-1")
	})
}

func TestMassFailureSuspendsReplacementAndKeepsPartitionsWritable(t *testing.T) {
	controltest.RunCluster(t, 15, 5, func(t *testing.T, h *controltest.Harness) {
		require.NoError(t, h.Gateway.Admin.UpdateSettings(t.Context(), map[string]string{control.OutDelay.Key: "0s"}))
		var stoppedIDs []string
		for index, storage := range h.Storage {
			if index%5 < 2 {
				storage.Stop()
				stoppedIDs = append(stoppedIDs, storage.Runtime.NodeID)
			}
		}
		h.RequireStateAfter(30*time.Second, placement.Down, stoppedIDs...)
		require.True(t, h.GetMap().HasMassFailure())
		require.Zero(t, (&clusterstatus.Survey{Map: h.GetMap()}).DescribeCluster().Partitions.Unwritable)

		require.NoError(t, h.Gateway.Admin.UpdateSettings(t.Context(), map[string]string{control.SuspendOnMassFailure.Key: "false"}))
		h.RequireStateAfter(time.Second, placement.Out, stoppedIDs...)
	})
}

func TestFullNodeGetsSubstitutesAndIsReconciledAfterwards(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(t *testing.T, h *controltest.Harness) {
		var isFull atomic.Bool
		isFull.Store(true)
		for _, storage := range h.Storage[:2] {
			storage.AddStatsSource(func(stats *control.NodeStats) { stats.IsFull = isFull.Load() })
		}
		time.Sleep(2 * time.Second)
		h.ReconcilePartitions()
		require.True(t, h.Gateway.Map().Nodes["storage-0"].IsFull)
		require.Zero(t, (&clusterstatus.Survey{Map: h.GetMap()}).DescribeCluster().Partitions.Unwritable)

		isFull.Store(false)
		time.Sleep(2 * time.Second)
		for _, partition := range h.GetMap().Table {
			require.False(t, partition.IsMember("storage-0") && partition.IsReconciled())
		}
	})
}

func TestFailuresThatBlockWritesDoNotWaitForDownDelay(t *testing.T) {
	for hasElection, delay := range map[bool]time.Duration{false: 600 * time.Millisecond, true: 2100 * time.Millisecond} {
		controltest.RunCluster(t, 15, 5, func(t *testing.T, h *controltest.Harness) {
			time.Sleep(control.HeartbeatHoldTime / 2)
			// The table depends on the order of registration, so three fixed nodes may block no partition.
			members := h.GetMap().Table[0].Members
			for _, storage := range h.Storage {
				if slices.Contains(members, storage.Runtime.NodeID) {
					storage.Stop()
				}
			}
			if hasElection {
				h.ElectLeader(controltest.MetadataIDs[1])
			}
			h.RequireStateAfter(delay, placement.Down, members...)
			require.Zero(t, (&clusterstatus.Survey{Map: h.GetMap()}).DescribeCluster().Partitions.Unwritable)
			h.RequireStateAfter(4*time.Second-delay, placement.Down, members...)
		})
	}
}

func TestTwoFailuresNeedNoNewTable(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(t *testing.T, h *controltest.Harness) {
		before := h.GetMap()
		h.Storage[0].Stop()
		h.Storage[1].Stop()
		time.Sleep(2500 * time.Millisecond)
		require.Same(t, before, h.GetMap())
	})
}
