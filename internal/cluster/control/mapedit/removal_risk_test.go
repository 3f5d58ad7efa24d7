package control

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestRemovalWaitsUntilRepairHasCopiedTheOnlySurvivor(t *testing.T) {
	runCluster(t, 6, 6, func(t *testing.T, h *harness) {
		h.reconcilePartitions()
		stoppedIDs := h.getMap().Table[0].Members[:2]
		for _, storage := range h.storage {
			if slices.Contains(stoppedIDs, storage.runtime.NodeID) {
				storage.stop()
			}
		}
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, h.gateway.RemoveNode(t.Context(), stoppedIDs[0], false), "last copy")
		h.reconcilePartitions()
		require.NoError(t, h.gateway.RemoveNode(t.Context(), stoppedIDs[0], false))
	})
}

func TestNodeWithUnlistedBlocksIsNotRemovedWhileBlocksAreLostOrUnchecked(t *testing.T) {
	for name, reportLoss := range map[string]func(*harness) error{
		"lost": func(h *harness) error {
			return h.gateway.ReportLosses(h.t.Context(), &clustermap.LossSummary{BlockCount: 1}, nil, 0)
		},
		"unchecked": func(h *harness) error { return h.gateway.ReportSuspects(h.t.Context(), []placement.PartitionID{0}) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, 5, func(t *testing.T, h *harness) {
				var blockCount atomic.Uint64
				blockCount.Store(1)
				for index, nodeID := range []string{"storage-0", "storage-1"} {
					h.restartWithDisk(index, 0, func(stats *NodeStats) { stats.BlockCount = blockCount.Load() })
					require.NoError(t, h.gateway.SetDraining(t.Context(), nodeID, true))
				}
				h.reconcilePartitions()
				require.NoError(t, reportLoss(h))
				h.storage[1].stop()
				h.requireStateAfter(6*time.Second, placement.Down, "storage-1")
				require.ErrorContains(t, h.gateway.RemoveNode(t.Context(), "storage-0", false), "last copy")
				blockCount.Store(0)
				time.Sleep(2 * time.Second)
				require.NoError(t, h.gateway.RemoveNode(t.Context(), "storage-0", false))
				require.ErrorContains(t, h.gateway.RemoveNode(t.Context(), "storage-1", false), "last copy")
				require.NoError(t, h.gateway.RemoveNode(t.Context(), "storage-1", true))
			})
		})
	}
}
