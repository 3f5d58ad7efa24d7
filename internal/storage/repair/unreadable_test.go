package repair

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

// recordingCluster counts the reports of one node.
type recordingCluster struct {
	fixedCluster
	reportCount int
}

func (c *recordingCluster) ReportReconciled(placement.PartitionID, uint64) { c.reportCount++ }

func (c *recordingCluster) ReportEmpty(placement.PartitionID, uint64) { c.reportCount++ }

type testHolder struct {
	*Replica
	disk    *segmenttest.Disk
	cluster *recordingCluster
}

// startUnreadableHolder returns three empty members and the former member "former". That has
// three blocks, of which it cannot read the first.
func startUnreadableHolder(t *testing.T) (map[string]testHolder, *placement.Partition, []segment.Block) {
	entry := &placement.Partition{Members: []string{"a", "b", "c"}, FormerMembers: []string{"former"}}
	clusterMap := &clustermap.Map{Table: placement.Table{entry}, Nodes: map[string]*clustermap.Node{}}
	holders := map[string]testHolder{}
	trackNothing := func(placement.PartitionID) func() { return func() {} }
	for _, nodeID := range entry.Holders() {
		disk, cluster := segmenttest.NewDisk(), &recordingCluster{fixedCluster: fixedCluster{clusterMap: clusterMap}}
		store, err := segment.Open(segment.Options{FS: disk, Directory: segmenttest.Directory, PartitionCount: 1, SegmentSize: 1})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		clusterMap.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID}}
		holders[nodeID] = testHolder{disk: disk, cluster: cluster, Replica: NewReplica(Config{
			NodeID: nodeID, Store: store, Cluster: cluster, Throttle: singleBlockThrottle{}, TrackRepair: trackNothing, TrackHandOff: trackNothing,
			GetPeer:         func(nodeID string) Peer { return holders[nodeID] },
			WaitForVersion:  func(context.Context, placement.PartitionID, uint64) error { return nil },
			GetCondemnation: func(placement.PartitionID) func(segment.Info) bool { return nil },
		})}
	}
	former := holders["former"]
	var blocks []segment.Block
	for index := range 3 {
		blocks = append(blocks, segment.NewBlock(fmt.Append(nil, index)))
		require.NoError(t, former.config.Store.Put(blocks[index:], 0))
	}
	former.disk.UnreadablePath.Store(new(segmenttest.Directory + "/0000000001.seg"))
	_, err := former.config.Store.Read(blocks[0].Hash)
	require.ErrorIs(t, err, syscall.EIO)
	return holders, entry, blocks
}

func TestReconciliationCopiesTheRestAndWaitsForAnUnreadableLastCopy(t *testing.T) {
	holders, _, _ := startUnreadableHolder(t)
	member := holders["a"]
	require.Error(t, member.reconcile(t.Context(), 0, unlimitedBytes))
	require.Equal(t, 2, member.config.Store.Count(0))
	require.Zero(t, member.cluster.reportCount)

	holders["former"].disk.UnreadablePath.Store(nil)
	require.NoError(t, member.reconcile(t.Context(), 0, unlimitedBytes))
	require.Equal(t, 3, member.config.Store.Count(0))
	require.Equal(t, 1, member.cluster.reportCount)
}

func TestUnreadableCopyBlocksADrainUntilTheMembersHoldIt(t *testing.T) {
	holders, entry, blocks := startUnreadableHolder(t)
	former := holders["former"]
	entry.Reconciled = entry.Members
	require.NoError(t, former.handOff(t.Context(), 0))
	require.Zero(t, former.cluster.reportCount)

	for _, nodeID := range entry.Members {
		require.NoError(t, holders[nodeID].config.Store.Put(blocks[:1], 0))
	}
	require.NoError(t, former.handOff(t.Context(), 0))
	require.Equal(t, 1, former.cluster.reportCount)
}
