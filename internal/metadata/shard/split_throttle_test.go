package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestRangeOfASplitWaitsForItsCreditAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const movedNamespace, neighbour = 10, 20
		queue, child := newAdmissionQueue(), &journalpb.ChildRecord{LastId: movedNamespace}
		popNamespaces := func() []uint64 {
			return convertAll(queue.popBatch(), func(command pendingCommand) uint64 { return command.namespace })
		}
		queue.split.addCredit(child, 100, time.Now())
		for range 4 {
			require.NoError(t, queue.pushCommand(movedNamespace, pendingCommand{cost: 250}))
		}
		require.Equal(t, []uint64{movedNamespace}, popNamespaces())

		require.NoError(t, queue.pushCommand(neighbour, pendingCommand{cost: 9}))
		require.NoError(t, queue.pushCommand(gcQueue, pendingCommand{cost: 9}))
		queue.split.addCredit(child, 100, time.Now())
		require.ElementsMatch(t, []uint64{neighbour, gcQueue}, popNamespaces(), "the range is still in debt")
		queue.split.addCredit(child, 100, time.Now())
		require.Equal(t, []uint64{movedNamespace}, popNamespaces())

		time.Sleep(splitCreditLifetime)
		require.Equal(t, []uint64{movedNamespace, movedNamespace}, popNamespaces(), "the driver has stopped")
	})
}
