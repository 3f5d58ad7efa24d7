package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// runWithIntake runs test with the members a, b and c, and the intake nodes c, d and e.
func runWithIntake(t *testing.T, topology Topology, test func(t *testing.T, cluster *testCluster)) {
	runWithTopology(t, topology, func(t *testing.T, cluster *testCluster) {
		cluster.assignPartition(placement.Partition{
			Members: testNodeIDs[:3], Reconciled: testNodeIDs[:3], Standbys: testNodeIDs[3:], Intake: testNodeIDs[2:], IntakeOnlyCount: 2,
		})
		cluster.changeMap(func(changed *clustermap.Map) {
			changed.Nodes["gateway"] = &clustermap.Node{Node: placement.Node{ID: "gateway"}, Role: clustermap.RoleGateway, URL: "https://gateway"}
		})
		cluster.refreshClient()
		test(t, cluster)
	})
}

// listCopyNodes concatenates the IDs of the nodes that hold written.
func (c *testCluster) listCopyNodes(written Block) (nodeIDs string) {
	for _, id := range testNodeIDs {
		if _, isFound := c.nodes[id].store.Lookup(written.Hash); isFound {
			nodeIDs += id
		}
	}
	return nodeIDs
}

func TestOnlySmallBlocksOfABusyClusterGoToIntakeNodes(t *testing.T) {
	runWithIntake(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		require.Equal(t, "abc", cluster.listCopyNodes(cluster.writeBlocks(1, 100)[0]))
		time.Sleep(time.Second)
		require.Equal(t, "cde", cluster.listCopyNodes(cluster.writeBlocks(1, maxIntakeBlockSize)[0]))
		require.Equal(t, "abc", cluster.listCopyNodes(cluster.writeBlocks(1, maxIntakeBlockSize+1)[0]))
		require.Equal(t, "abc", cluster.listCopyNodes(cluster.writeBlocks(40, maxIntakeBlockSize)[0]), "a bulk write")
		time.Sleep(time.Minute)
		require.Equal(t, "abc", cluster.listCopyNodes(cluster.writeBlocks(1, 100)[0]))
	})
}

func TestBlocksOnIntakeNodesAreDurableReadableAndPinnedWithoutCopies(t *testing.T) {
	runWithIntake(t, TopologyIntake, func(t *testing.T, cluster *testCluster) {
		blocks := cluster.writeBlocks(2*maxReadScore, 100)
		cluster.requireDurable(blocks)
		cluster.requireReadable(blocks)
		require.Empty(t, cluster.pinBlocks(blocks, PinVerified).Missing)
		require.Equal(t, "cde", cluster.listCopyNodes(blocks[0]))
		cluster.nodes["c"].kill()
		cluster.nodes["d"].kill()
		cluster.requireReadable(blocks)
	})
}

func TestMemberReplacesAPausedIntakeNode(t *testing.T) {
	runWithIntake(t, TopologyIntake, func(t *testing.T, cluster *testCluster) {
		cluster.setPaused("d", true)
		blocks := cluster.writeBlocks(1, 100)
		require.Equal(t, "ace", cluster.listCopyNodes(blocks[0]))
		cluster.requireDurable(blocks)
		cluster.setPaused("d", false)
	})
}

func TestIntakeTakesNoBlocksThatItCannotWriteBack(t *testing.T) {
	for name, change := range map[string]func(*clustermap.Map){
		"down member": func(changed *clustermap.Map) { changed.Nodes["a"].State = placement.Down },
		"full member": func(changed *clustermap.Map) { changed.Nodes["a"].IsFull = true },
		"repair": func(changed *clustermap.Map) {
			changed.Table = placement.Table{new(*changed.Table[0])}
			changed.Table[0].Reconciled = nil
		},
	} {
		runWithIntake(t, TopologyIntake, func(t *testing.T, cluster *testCluster) {
			cluster.changeMap(change)
			cluster.refreshClient()
			require.Contains(t, cluster.listCopyNodes(cluster.writeBlocks(1, 100)[0]), "bc", name)
		})
	}
}

func TestReadsAskFirstWhereRecentReadsFoundTheirBlocks(t *testing.T) {
	runWithIntake(t, TopologyIntake, func(t *testing.T, cluster *testCluster) {
		cluster.assignPartition(placement.Partition{Members: testNodeIDs[:3], Standbys: testNodeIDs[3:], Intake: testNodeIDs[3:], IntakeOnlyCount: 2})
		cluster.refreshClient()
		oldBlocks, recentBlocks := cluster.writeBlocks(2*maxReadScore, 100), cluster.makeBlocks(2*maxReadScore, 100)
		require.NoError(t, cluster.nodes["d"].store.Put(recentBlocks, 1))
		for _, blocks := range [][]Block{recentBlocks, oldBlocks, recentBlocks} {
			cluster.requireReadable(blocks)
			list := cluster.client.getView().locateHolders(blocks[0].Hash)
			ordered, isRecent := cluster.client.intake.orderHolders(list, blocks[0].Ref(), true), blocks[0].Hash == recentBlocks[0].Hash
			require.Len(t, ordered, len(testNodeIDs))
			require.Equal(t, []bool{isRecent, !isRecent}, []bool{list.partition.IsIntake(ordered[0].ID), list.partition.IsIntake(ordered[1].ID)})
		}
	})
}
