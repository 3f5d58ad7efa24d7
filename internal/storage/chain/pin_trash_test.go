package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestPinThatCopiesFromTheTrashRaisesNoAlarm(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		blocks, holder := cluster.makeBlocks(1, 100), cluster.nodes["d"]
		require.NoError(t, holder.store.Put(blocks, 0))
		// A cycle trashes the unreferenced block between the answers to a pin and its read.
		require.Equal(t, 1, holder.store.Trash([]block.Hash{blocks[0].Hash}, 1, time.Now()))
		view := cluster.client.getView()
		attempt := newPinAttempt(view, []block.Ref{blocks[0].Ref()}, PinFromMemory, view.locateHolders)
		var result PinResult
		require.NoError(t, cluster.client.copyBlocks(t.Context(), []pendingPin{{attempt, &attempt.pins[0]}}, &result))
		require.Empty(t, result.Missing)
		require.Zero(t, holder.service.CountTrashReads())
	})
}
