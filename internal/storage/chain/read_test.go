package chain

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestReadSurvivesLossOfAnyTwoCopies(t *testing.T) {
	for index := range 3 {
		runWithCluster(t, func(_ *testing.T, cluster *testCluster) {
			blocks := cluster.writeBlocks(10, 100)
			cluster.nodes[testNodeIDs[index]].kill()
			cluster.setPaused(testNodeIDs[(index+1)%3], true)
			cluster.requireReadable(blocks)
		})
	}
}

func TestNotFoundRequiresAnAnswerFromEveryHolder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		absent := cluster.makeBlocks(1, 100)[0].Ref()
		_, err := cluster.client.Read(t.Context(), absent)
		require.ErrorIs(t, err, ErrNotFound)
		cluster.nodes["d"].kill()
		_, err = cluster.client.Read(t.Context(), absent)
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestCopyWithValidChecksumButWrongHashIsQuarantined(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		blocks := cluster.makeBlocks(2, 100)
		blocks[1].Hash = blocks[0].Hash
		for _, id := range testNodeIDs[:3] {
			require.NoError(t, cluster.nodes[id].store.Put(blocks[1:], 1))
		}
		require.NoError(t, cluster.nodes["d"].store.Put(blocks[:1], 1))
		cluster.requireReadable(blocks[:1])
		synctest.Wait()
		for _, id := range testNodeIDs[:3] {
			require.Zero(t, cluster.nodes[id].store.Count(0))
		}
	})
}

func TestReadRestoresFromTrashAndIsCounted(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		blocks, holder := cluster.makeBlocks(1, 100), cluster.nodes["a"]
		require.NoError(t, holder.store.Put(blocks, 0))
		require.Equal(t, 1, holder.store.Trash([]block.Hash{blocks[0].Hash}, 1, time.Now()))
		cluster.requireReadable(blocks)
		require.Equal(t, 1, holder.store.Count(0))
		require.EqualValues(t, 1, holder.service.CountTrashReads())
	})
}
