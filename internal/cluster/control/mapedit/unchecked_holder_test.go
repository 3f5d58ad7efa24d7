package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// runWithUncheckedHolder calls test while partition 0 is suspect and unreconciled, and one of its members or standbys is down.
func runWithUncheckedHolder(t *testing.T, test func(t *testing.T, h *harness, restartHolder func())) {
	for name, holderIndex := range map[string]int{"member": 0, "standby": placement.MemberCount} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, 6, func(t *testing.T, h *harness) {
				h.reconcilePartitions()
				holderIDs, indexByID := h.getMap().Table[0].Holders(), map[string]int{}
				for index, storage := range h.storage {
					indexByID[storage.runtime.NodeID] = index
				}
				stoppedIndex := indexByID[holderIDs[holderIndex]]
				h.storage[stoppedIndex].stop()
				h.restartStorage(indexByID[holderIDs[1]], 0)
				h.requireStateAfter(6*time.Second, placement.Down, holderIDs[holderIndex])
				require.NoError(t, h.gateway.ReportSuspects(t.Context(), []placement.PartitionID{0}))
				test(t, h, func() {
					h.restartStorage(stoppedIndex, 0)
					h.requireStateAfter(6*time.Second, placement.Up, holderIDs[holderIndex])
				})
			})
		})
	}
}

func TestPartitionIsSuspectAgainWhenAHolderThatMissedItsCheckReturns(t *testing.T) {
	runWithUncheckedHolder(t, func(t *testing.T, h *harness, restartHolder func()) {
		h.finishChecks()
		require.Empty(t, h.getMap().Losses.Suspects, "the removal of a destroyed holder must need no force")
		restartHolder()
		require.Len(t, h.getMap().Losses.Suspects, 1)
		h.finishChecks()
		restartHolder()
		require.Empty(t, h.getMap().Losses.Suspects, "the second check covered every holder")
	})
}

func TestCheckThatBeganBeforeAHolderReturnedEndsNoSuspicion(t *testing.T) {
	runWithUncheckedHolder(t, func(t *testing.T, h *harness, restartHolder func()) {
		checkedVersion := h.getMap().Version
		restartHolder()
		require.NoError(t, h.gateway.ReportLosses(t.Context(), nil, []placement.PartitionID{0}, checkedVersion))
		require.Len(t, h.getMap().Losses.Suspects, 1)
	})
}
