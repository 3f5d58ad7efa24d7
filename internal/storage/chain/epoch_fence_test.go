package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

func TestRequestsFromBeforeAMarkAreRefusedAndRetriedAtItsEpoch(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		advanceEpoch := func(shouldMark bool) (epoch uint64) {
			c.changeMap(func(next *clustermap.Map) { next.GCEpoch++; epoch = next.GCEpoch })
			for _, member := range c.nodes {
				_, err := member.clusterMap.Refresh(t.Context())
				require.NoError(t, err)
				if shouldMark {
					require.NoError(t, member.service.Fence.Raise(t.Context(), epoch))
				}
			}
			return epoch
		}
		getStamp := func(written Block) uint64 {
			info, isFound := c.nodes["a"].store.Lookup(written.Hash)
			require.True(t, isFound)
			return info.Stamp
		}

		epoch := advanceEpoch(false)
		blocks := c.writeBlocks(1, 100)
		require.Equal(t, epoch-1, getStamp(blocks[0]), "a late write keeps the epoch of its sender")

		epoch = advanceEpoch(true)
		require.Equal(t, epoch, c.pinBlocks(blocks, PinFromMemory).Epoch)
		epoch = advanceEpoch(true)
		require.Equal(t, epoch, getStamp(c.writeBlocks(1, 100)[0]))
	})
}
