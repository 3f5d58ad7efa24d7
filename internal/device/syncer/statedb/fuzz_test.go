package statedb

import (
	"encoding/json"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func FuzzPendingCommitHasOneEffectPerOperation(f *testing.F) {
	database, err := Open(vfs.NewMem(), "", slog.New(slog.DiscardHandler))
	require.NoError(f, err)
	defer database.Close()
	node := addEditedFile(tree.New())
	f.Add(appendEntry(appendIntegers(nil, uint64(node.ID), uint64(node.Kind)), node.Local), uint8(0))
	f.Fuzz(func(t *testing.T, effects []byte, lastIndex uint8) {
		operations := make([]api.Operation, int(lastIndex)+1)
		encoded, err := json.Marshal(storedCommit{Operations: operations, Effects: effects})
		require.NoError(t, err)
		require.NoError(t, database.store.Set([]byte{commitPrefix}, encoded, pebble.NoSync))
		state := &State{Trees: tree.New(), Metadata: Metadata{NodeIDLimit: 1 << 10}}
		if err := database.loadCommit(state); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Len(t, state.Commit.Effects, len(operations))
		}
	})
}
