package mapedit_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// runWithUncheckedHolder calls test while partition 0 is suspect and unreconciled, and one of its members or standbys is down.
func runWithUncheckedHolder(t *testing.T, test func(t *testing.T, h *controltest.Harness, restartHolder func())) {
	for name, holderIndex := range map[string]int{"member": 0, "standby": placement.MemberCount} {
		t.Run(name, func(t *testing.T) {
			controltest.RunCluster(t, 6, 6, func(t *testing.T, h *controltest.Harness) {
				h.ReconcilePartitions()
				holderIDs, indexByID := h.GetMap().Table[0].Holders(), map[string]int{}
				for index, storage := range h.Storage {
					indexByID[storage.Runtime.NodeID] = index
				}
				stoppedIndex := indexByID[holderIDs[holderIndex]]
				h.Storage[stoppedIndex].Stop()
				h.RestartStorage(indexByID[holderIDs[1]], 0)
				h.RequireStateAfter(6*time.Second, placement.Down, holderIDs[holderIndex])
				require.NoError(t, h.Gateway.ReportSuspects(t.Context(), []placement.PartitionID{0}))
				test(t, h, func() {
					h.RestartStorage(stoppedIndex, 0)
					h.RequireStateAfter(6*time.Second, placement.Up, holderIDs[holderIndex])
				})
			})
		})
	}
}

func TestPartitionIsSuspectAgainWhenAHolderThatMissedItsCheckReturns(t *testing.T) {
	runWithUncheckedHolder(t, func(t *testing.T, h *controltest.Harness, restartHolder func()) {
		h.FinishChecks()
		require.Empty(t, h.GetMap().Losses.Suspects, "the removal of a destroyed holder must need no force")
		restartHolder()
		require.Len(t, h.GetMap().Losses.Suspects, 1)
		h.FinishChecks()
		restartHolder()
		require.Empty(t, h.GetMap().Losses.Suspects, "the second check covered every holder")
	})
}

func TestCheckThatBeganBeforeAHolderReturnedEndsNoSuspicion(t *testing.T) {
	runWithUncheckedHolder(t, func(t *testing.T, h *controltest.Harness, restartHolder func()) {
		checkedVersion := h.GetMap().Version
		restartHolder()
		require.NoError(t, h.Gateway.ReportLosses(t.Context(), nil, []placement.PartitionID{0}, checkedVersion))
		require.Len(t, h.GetMap().Losses.Suspects, 1)
	})
}
