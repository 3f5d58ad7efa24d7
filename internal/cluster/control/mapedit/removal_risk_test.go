package mapedit_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestRemovalWaitsUntilRepairHasCopiedTheOnlySurvivor(t *testing.T) {
	controltest.RunCluster(t, 6, 6, func(t *testing.T, h *controltest.Harness) {
		h.ReconcilePartitions()
		stoppedIDs := h.GetMap().Table[0].Members[:2]
		for _, storage := range h.Storage {
			if slices.Contains(stoppedIDs, storage.Runtime.NodeID) {
				storage.Stop()
			}
		}
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, h.Gateway.Admin.RemoveNode(t.Context(), stoppedIDs[0], false), "last copy")
		h.ReconcilePartitions()
		require.NoError(t, h.Gateway.Admin.RemoveNode(t.Context(), stoppedIDs[0], false))
	})
}

func TestNodeWithUnlistedBlocksIsNotRemovedWhileBlocksAreLostOrUnchecked(t *testing.T) {
	for name, reportLoss := range map[string]func(*controltest.Harness) error{
		"lost": func(h *controltest.Harness) error {
			return h.Gateway.ReportLosses(h.T.Context(), &clustermap.LossSummary{BlockCount: 1}, nil, 0)
		},
		"unchecked": func(h *controltest.Harness) error {
			return h.Gateway.ReportSuspects(h.T.Context(), []placement.PartitionID{0})
		},
	} {
		t.Run(name, func(t *testing.T) {
			controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
				var blockCount atomic.Uint64
				blockCount.Store(1)
				for index, nodeID := range []string{"storage-0", "storage-1"} {
					h.RestartWithDisk(index, 0, func(stats *control.NodeStats) { stats.BlockCount = blockCount.Load() })
					require.NoError(t, h.Gateway.Admin.SetDraining(t.Context(), nodeID, true))
				}
				h.ReconcilePartitions()
				require.NoError(t, reportLoss(h))
				h.Storage[1].Stop()
				h.RequireStateAfter(6*time.Second, placement.Down, "storage-1")
				require.ErrorContains(t, h.Gateway.Admin.RemoveNode(t.Context(), "storage-0", false), "last copy")
				blockCount.Store(0)
				time.Sleep(2 * time.Second)
				require.NoError(t, h.Gateway.Admin.RemoveNode(t.Context(), "storage-0", false))
				require.ErrorContains(t, h.Gateway.Admin.RemoveNode(t.Context(), "storage-1", false), "last copy")
				require.NoError(t, h.Gateway.Admin.RemoveNode(t.Context(), "storage-1", true))
			})
		})
	}
}
