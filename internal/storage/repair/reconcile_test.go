package repair

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// countingThrottle admits everything, and sums what it is charged.
type countingThrottle struct{ byteCount atomic.Int64 }

func (c *countingThrottle) Acquire(_ context.Context, _ throttle.Class, byteCount int) error {
	c.byteCount.Add(int64(byteCount))
	return nil
}

func (*countingThrottle) BatchBytes() int { return throttle.MaxBatchBytes }

type fixedCluster struct {
	Cluster
	clusterMap *clustermap.Map
}

func (c fixedCluster) Map() *clustermap.Map { return c.clusterMap }

// mergeAndMeasure gives each node the blocks [0, count) and has the first merge the others.
// The last node is a standby, which also has one block of its own.
func mergeAndMeasure(t *testing.T, blockCounts ...int) (copiedCount, listedCount int) {
	entry := &placement.Partition{Members: []string{"0", "1", "2"}, Standbys: []string{"3"}}
	clusterMap := &clustermap.Map{Table: placement.Table{entry}, Nodes: map[string]*clustermap.Node{}}
	replicas, charges := map[string]*Replica{}, &countingThrottle{}
	for index, nodeID := range entry.Holders() {
		replica := newTestReplica(t, func(nodeID string) Peer { return replicas[nodeID] })
		config := &replica.config
		config.NodeID, config.Cluster, config.Throttle, config.WindowLength = nodeID, fixedCluster{clusterMap: clusterMap}, charges, 300
		config.WaitForVersion = func(context.Context, placement.PartitionID, uint64) error { return nil }
		config.GetCondemnation = func(placement.PartitionID) func(segment.Info) bool { return nil }
		config.TrackRepair = func(placement.PartitionID) func() { return func() {} }
		var blocks []segment.Block
		for number := range blockCounts[index] {
			blocks = append(blocks, segment.NewBlock(fmt.Append(nil, number)))
		}
		if slices.Contains(entry.Standbys, nodeID) {
			blocks = append(blocks, segment.NewBlock([]byte("only on the standby")))
		}
		require.NoError(t, config.Store.Put(blocks, 1))
		replicas[nodeID], clusterMap.Nodes[nodeID] = replica, &clustermap.Node{Node: placement.Node{ID: nodeID, State: placement.Up}}
	}
	copied, err := replicas["0"].mergeHolders(t.Context(), entry, unlimitedBytes)
	require.NoError(t, err)
	// The source and the target are both charged for a copy.
	return int(copied.BlockCount), (int(charges.byteCount.Load()) - 2*int(copied.BlockCount)*MinBlockCost) / listedBlockCost
}

func TestMergeListsOnlyWhatItMustAndIsChargedForIt(t *testing.T) {
	copiedCount, listedCount := mergeAndMeasure(t, 1000, 1000, 1000, 9)
	require.Equal(t, 1, copiedCount)
	require.Equal(t, 2*10, listedCount, "a complete member lists only the standby")

	copiedCount, listedCount = mergeAndMeasure(t, 0, 1000, 1000, 3)
	require.Equal(t, 1001, copiedCount)
	require.InDelta(t, 2*1000, listedCount, 500, "a new member lists two equal sources once")

	copiedCount, listedCount = mergeAndMeasure(t, 0, 1000, 900, 3)
	require.Equal(t, 1001, copiedCount)
	require.Greater(t, listedCount, 2*1900, "a pass for the last copies goes first")
}
