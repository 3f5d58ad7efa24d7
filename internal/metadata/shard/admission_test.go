package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const smallSaveCost = 9

// fillNamespace pushes commands until the queue refuses one, and returns their number.
func fillNamespace(t *testing.T, queue *admissionQueue, namespace uint64, command pendingCommand) int {
	for count := range maxShardQueueCost {
		if err := queue.pushCommand(namespace, command); err != nil {
			require.Equal(t, rpc.Overloaded, rpc.GetCode(err))
			return count
		}
	}
	require.FailNow(t, "the queue is unbounded")
	return 0
}

func TestBacklogOfOneNamespaceDoesNotDelayAnother(t *testing.T) {
	for _, backlogCost := range []int{smallSaveCost, block.PageLength} {
		queue := newAdmissionQueue()
		fillNamespace(t, queue, 1, pendingCommand{cost: backlogCost})
		require.NoError(t, queue.pushCommand(2, pendingCommand{cost: smallSaveCost, encoded: []byte("save")}))
		require.True(t, slices.ContainsFunc(queue.popBatch(), func(command pendingCommand) bool { return command.encoded != nil }))
	}
}

func TestBacklogsLeaveCapacityForIdleNamespaces(t *testing.T) {
	queue := newAdmissionQueue()
	for namespace := range uint64(100) {
		require.Positive(t, fillNamespace(t, queue, namespace, pendingCommand{cost: smallSaveCost}))
	}
}

func TestEveryCommandLeavesInBatchThatFitsRaftEntry(t *testing.T) {
	queue, remainingCount := newAdmissionQueue(), 0
	for namespace, size := range []int{1, maxBatchBytes, 100_000, maxBatchBytes - 1} {
		remainingCount += fillNamespace(t, queue, uint64(namespace), pendingCommand{encoded: make([]byte, size)})
	}
	for !queue.isEmpty() {
		batch := convertAll(queue.popBatch(), func(command pendingCommand) []byte { return command.encoded })
		require.NotEmpty(t, batch)
		require.LessOrEqual(t, len(journal.EncodeBatch(journal.FormatVersion, 1, 1, batch)), multiraft.MaxCommandBytes)
		remainingCount -= len(batch)
	}
	require.Zero(t, remainingCount)
	require.Zero(t, queue.commands.GetTotalCost())
}
