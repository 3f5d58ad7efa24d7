package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// It is the regression test of X145. The client reaches only the nodes that are down, and one that is up.
func TestBulkWritesAvoidUnreachableNodesUntilTheyAnswer(t *testing.T) {
	runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		cluster.changeMap(func(changed *clustermap.Map) {
			changed.Nodes["a"].State, changed.Nodes["d"].State = placement.Down, placement.Down
		})
		cluster.assignTwoStandbys()
		cluster.setPaused("b", true)
		cluster.setPaused("c", true)
		for index := range 8 {
			duration := cluster.writeConcurrently(cluster.makeBlocks(1, bulkBlockSize))
			if index > 0 {
				require.Less(t, duration, minBulkHedgeDelay, "write %d", index)
			}
			time.Sleep(2 * maxLatenessBackoff)
		}
		cluster.setPaused("b", false)
		cluster.setPaused("c", false)
		for range 3 {
			cluster.writeBlocks(1, 100)
			time.Sleep(failureBackoff)
		}
		require.Positive(t, cluster.nodes["b"].store.Count(0))
		require.Positive(t, cluster.nodes["c"].store.Count(0))
	})
}
