package gc

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

func TestGarbageBeyondTheMemoryOfAMarkIsDeferredAndThenCollected(t *testing.T) {
	store, err := segment.Open(segment.Options{FS: vfs.NewMem(), Directory: "/segments", PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	for index := range 100 {
		require.NoError(t, store.Put([]segment.Block{segment.NewBlock(fmt.Append(nil, index))}, 0))
	}
	clusterMap := &clustermap.Map{HistoryID: "history", Table: placement.Table{{}}}
	sweeper := NewSweeper(store, func() *clustermap.Map { return clusterMap }, time.Now)
	sweeper.maxUnmarkedCount = 40
	bounds := store.GetRange(0)
	for index, expectedCount := range []uint64{40, 40, 20} {
		scope := &gcpb.Scope{HistoryId: clusterMap.HistoryID, Epoch: uint64(index + 1)}
		_, err := sweeper.Mark(t.Context(), &gcpb.MarkRequest{Scope: scope, FirstHash: bounds.First[:], LastHash: bounds.Last[:]})
		require.NoError(t, err)
		response, err := sweeper.Sweep(t.Context(), scope)
		require.NoError(t, err)
		require.Equal(t, expectedCount, response.TrashedCopies)
		require.Equal(t, store.Count(0) > 0, response.IsDeferred)
	}
}

func TestRepeatedSliceReportsTheCopiesThatItsFirstExecutionTrashed(t *testing.T) {
	store, err := segment.Open(segment.Options{FS: vfs.NewMem(), Directory: "/segments", PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Put([]segment.Block{segment.NewBlock([]byte("first")), segment.NewBlock([]byte("second"))}, 0))
	clusterMap := &clustermap.Map{HistoryID: "history", Table: placement.Table{{}}}
	sweeper := NewSweeper(store, func() *clustermap.Map { return clusterMap }, time.Now)
	collectPartition := func(jobID string) uint64 {
		scope, bounds := &gcpb.Scope{HistoryId: clusterMap.HistoryID, Epoch: 1, JobId: jobID}, store.GetRange(0)
		_, err := sweeper.Mark(t.Context(), &gcpb.MarkRequest{Scope: scope, FirstHash: bounds.First[:], LastHash: bounds.Last[:]})
		require.NoError(t, err)
		response, err := sweeper.Sweep(t.Context(), scope)
		require.NoError(t, err)
		return response.TrashedCopies
	}
	require.EqualValues(t, 2, collectPartition("first job"))
	require.EqualValues(t, 2, collectPartition("first job"))
	require.Zero(t, collectPartition("second job"), "with a long grace period, several jobs collect one epoch")
}
