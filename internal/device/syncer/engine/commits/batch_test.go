package commits

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func addPut(batch *Batch, node *tree.Node, refCount int) error {
	return batch.AddOperation(planner.Upload, node, api.Operation{Op: api.OpPut, Blocks: make([]api.BlockClaim, refCount)}, &tree.Entry{})
}

func TestBatchPostponesAnOperationBeyondTheServerLimits(t *testing.T) {
	var batch Batch
	first, second := &tree.Node{}, &tree.Node{}
	require.NoError(t, addPut(&batch, first, api.MaxRefsPerCommit))
	require.ErrorIs(t, addPut(&batch, second, 1), workqueue.ErrPostponed)
	require.True(t, batch.IsBatched(first))
	require.False(t, batch.IsBatched(second))
	require.Len(t, batch.ListOperations(), 1)
}

func TestBatchTakesAllOfAnotherOrNothing(t *testing.T) {
	var batch, large, small Batch
	largeMember, smallMember := &tree.Node{}, &tree.Node{}
	require.NoError(t, errors.Join(addPut(&batch, &tree.Node{}, 1), addPut(&large, largeMember, api.MaxRefsPerCommit), addPut(&small, smallMember, 1)))
	require.False(t, batch.AppendBatch(&large))
	require.False(t, batch.IsBatched(largeMember))
	require.True(t, batch.AppendBatch(&small))
	require.True(t, batch.IsBatched(smallMember))
	require.Len(t, batch.ListOperations(), 2)
}

func TestCollectedOperationsAreNotInThePendingCommit(t *testing.T) {
	queue := Queue{State: &statedb.State{}}
	batched, member := &tree.Node{}, &tree.Node{}
	require.NoError(t, addPut(&queue.Batch, batched, 1))
	collected := queue.CollectBatch(func() {
		require.True(t, queue.IsSuspended(batched))
		require.NoError(t, addPut(&queue.Batch, member, 1))
	})
	require.True(t, collected.IsBatched(member))
	require.False(t, collected.IsBatched(batched))

	require.True(t, queue.SealBatch())
	require.NotEmpty(t, queue.State.Commit.IdempotencyKey)
	require.Len(t, queue.State.Commit.Effects, 1)
	require.Same(t, batched, queue.State.Commit.Effects[0].Node)
	require.True(t, queue.IsEmpty())
}
