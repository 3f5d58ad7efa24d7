package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestPinCopiesUnderReplicatedBlocksFromAnyHolder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.assignPartition(placement.Partition{Members: testNodeIDs[:3], Standbys: testNodeIDs[3:4], FormerMembers: testNodeIDs[4:]})
		blocks := cluster.makeBlocks(maxCopyBatchBlocks+50, 100)
		for index := range blocks {
			require.NoError(t, cluster.nodes[testNodeIDs[index%len(testNodeIDs)]].store.Put(blocks[index:index+1], 1))
		}
		require.Equal(t, PinResult{Epoch: 1}, cluster.pinBlocks(blocks, PinFromMemory))
		cluster.requireDurable(blocks)
	})
}

func TestPinReportsAbsentBlocksAndWrongSizesWhileNodeIsDown(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		refs := listRefs(append(cluster.writeBlocks(2, 100), cluster.makeBlocks(1, 100)...))
		refs[1].Size++
		cluster.nodes["b"].kill()
		cluster.changeMap(func(changed *clustermap.Map) { changed.Nodes["b"].State = placement.Down })
		cluster.refreshClient()
		result, err := cluster.client.Pin(t.Context(), refs, PinFromMemory)
		require.NoError(t, err)
		require.Equal(t, []block.Hash{refs[1].Hash, refs[2].Hash}, result.Missing)
		require.True(t, cluster.nodes["d"].store.Pin(refs[0], 1))
	})
}

func TestVerifiedPinDoesNotCountCorruptCopies(t *testing.T) {
	for corruptCount := 1; corruptCount <= 3; corruptCount++ {
		runWithCluster(t, func(t *testing.T, cluster *testCluster) {
			blocks := cluster.writeBlocks(1, 100)
			for _, id := range testNodeIDs[:corruptCount] {
				cluster.corruptLastByte(id)
			}
			isRecoverable := corruptCount < 3
			require.Equal(t, isRecoverable, len(cluster.pinBlocks(blocks, PinVerified).Missing) == 0)
			for _, id := range testNodeIDs[:3] {
				require.Equal(t, isRecoverable, cluster.nodes[id].store.PinVerified(blocks[0].Ref(), 1))
			}
		})
	}
}

func TestPinOfNoBlocksHasNoEpoch(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.Equal(t, PinResult{Epoch: NoEpoch}, cluster.pinBlocks(nil, PinVerified))
	})
}

func TestPinMembersCountsNeitherStandbysNorOtherVersions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		blocks, partition := cluster.writeBlocks(1, 100), cluster.clusterMap.Load().Table[0]
		cluster.nodes["b"].disk.IsSyncFailing.Store(true)
		blocks = append(blocks, cluster.writeBlocks(1, 100)...)
		result, err := cluster.client.PinMembers(t.Context(), partition, listRefs(blocks))
		require.NoError(t, err)
		require.Equal(t, PinResult{Epoch: 1, Missing: []block.Hash{blocks[1].Hash}}, result)

		cluster.assignPartition(*partition)
		require.NoError(t, cluster.nodes["c"].service.guard.WaitForVersion(t.Context(), 0, 2))
		_, err = cluster.client.PinMembers(t.Context(), partition, listRefs(blocks))
		require.ErrorIs(t, err, ErrUnavailable)
	})
}
