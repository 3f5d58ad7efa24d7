package control

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestSilentNodeGoesDownThenOutAndReturns(t *testing.T) {
	runCluster(t, 10, 5, func(t *testing.T, h *harness) {
		require.NoError(t, h.gateway.UpdateSettings(t.Context(), map[string]string{OutDelay.Key: "30s"}))
		before := h.getMap()
		h.storage[0].stop()
		h.requireStateAfter(2*time.Second, placement.Up, "storage-0")
		h.requireStateAfter(3*time.Second, placement.Down, "storage-0")
		h.requireStateAfter(25*time.Second, placement.Down, "storage-0")
		h.requireStateAfter(6*time.Second, placement.Out, "storage-0")
		for index, partition := range h.getMap().Table {
			require.Equal(t, before.Table[index].IsHolder("storage-0"), partition.IsFormerMember("storage-0"))
		}
		h.startProcess(h.storage[0].runtime)
		h.requireStateAfter(time.Second, placement.Up, "storage-0")
		require.True(t, slices.ContainsFunc(h.getMap().Table, func(partition *placement.Partition) bool { return partition.IsMember("storage-0") }))
	})
}

func TestLeaderChangesAndLostQuorumMarkNoNodeDown(t *testing.T) {
	runCluster(t, 10, 5, func(t *testing.T, h *harness) {
		before := h.getMap()
		for round := range 6 {
			h.electLeader("")
			time.Sleep(time.Duration(round) * 2 * time.Second)
			h.electLeader(metadataIDs[round%len(metadataIDs)])
			time.Sleep(5 * time.Second)
		}
		require.Equal(t, before, h.getMap())
	})
}

func TestPartitionWithOneLiveMemberDoesNotWaitForOutDelay(t *testing.T) {
	runCluster(t, 5, 5, func(_ *testing.T, h *harness) {
		h.storage[0].stop()
		h.storage[1].stop()
		h.requireStateAfter(7*time.Second, placement.Out, "storage-0", "storage-1")
	})
}

func TestMassFailureSuspendsReplacementAndKeepsPartitionsWritable(t *testing.T) {
	runCluster(t, 15, 5, func(t *testing.T, h *harness) {
		require.NoError(t, h.gateway.UpdateSettings(t.Context(), map[string]string{OutDelay.Key: "0s"}))
		var stoppedIDs []string
		for index, storage := range h.storage {
			if index%5 < 2 {
				storage.stop()
				stoppedIDs = append(stoppedIDs, storage.runtime.NodeID)
			}
		}
		h.requireStateAfter(30*time.Second, placement.Down, stoppedIDs...)
		require.True(t, h.getMap().HasMassFailure())
		require.Zero(t, (&Survey{Map: h.getMap()}).countPartitions().Unwritable)

		require.NoError(t, h.gateway.UpdateSettings(t.Context(), map[string]string{SuspendOnMassFailure.Key: "false"}))
		h.requireStateAfter(time.Second, placement.Out, stoppedIDs...)
	})
}

func TestFullNodeGetsSubstitutesAndIsReconciledAfterwards(t *testing.T) {
	runCluster(t, 10, 5, func(t *testing.T, h *harness) {
		var isFull atomic.Bool
		isFull.Store(true)
		for _, storage := range h.storage[:2] {
			storage.AddStatsSource(func(stats *NodeStats) { stats.IsFull = isFull.Load() })
		}
		time.Sleep(2 * time.Second)
		h.reconcilePartitions()
		require.True(t, h.gateway.Map().Nodes["storage-0"].IsFull)
		require.Zero(t, (&Survey{Map: h.getMap()}).countPartitions().Unwritable)

		isFull.Store(false)
		time.Sleep(2 * time.Second)
		for _, partition := range h.getMap().Table {
			require.False(t, partition.IsMember("storage-0") && partition.IsReconciled())
		}
	})
}

func TestFailuresThatBlockWritesDoNotWaitForDownDelay(t *testing.T) {
	for hasElection, delay := range map[bool]time.Duration{false: 600 * time.Millisecond, true: 2100 * time.Millisecond} {
		runCluster(t, 15, 5, func(t *testing.T, h *harness) {
			time.Sleep(heartbeatHoldTime / 2)
			// The table depends on the order of registration, so three fixed nodes may block no partition.
			members := h.getMap().Table[0].Members
			for _, storage := range h.storage {
				if slices.Contains(members, storage.runtime.NodeID) {
					storage.stop()
				}
			}
			if hasElection {
				h.electLeader(metadataIDs[1])
			}
			h.requireStateAfter(delay, placement.Down, members...)
			require.Zero(t, (&Survey{Map: h.getMap()}).countPartitions().Unwritable)
			h.requireStateAfter(4*time.Second-delay, placement.Down, members...)
		})
	}
}

func TestTwoFailuresNeedNoNewTable(t *testing.T) {
	runCluster(t, 10, 5, func(t *testing.T, h *harness) {
		before := h.getMap()
		h.storage[0].stop()
		h.storage[1].stop()
		time.Sleep(2500 * time.Millisecond)
		require.Same(t, before, h.getMap())
	})
}

func TestRefreshUsesAFollowerWhileTheLeaderIsUnreachable(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, h *harness) {
		h.network.SetBlocked("storage-0", metadataIDs[0], true)
		h.network.SetBlocked(metadataIDs[0], "storage-0", true)
		expected, err := h.gateway.AdvanceGCEpoch(t.Context(), h.gateway.Map().GCEpoch)
		require.NoError(t, err)
		refreshed, err := h.storage[0].Refresh(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, refreshed.GCEpoch)
	})
}
