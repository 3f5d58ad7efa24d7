package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRemovalOfAVoterOfALeaderlessShardIsRefused(t *testing.T) {
	f := startFixture(t, localcluster.Options{GatewayCount: 1, StorageNodeCount: 3, MetadataNodeCount: 6, VoterCount: 3, ShardCount: 1, DomainCount: 3})
	groups := runJSONCommand[api.Cluster](f, "cluster", "status").Groups
	var voters []*localcluster.Node
	for index, nodeID := range groups[1].Voters {
		require.NotContains(t, groups[0].Voters, nodeID)
		voters = append(voters, f.FindNode(nodeID))
		require.NoError(t, voters[index].Kill())
		if index == 0 {
			continue // The shard still has a quorum.
		}
		testcluster.WaitUntil(t, "the shard has no leader, and "+nodeID+" is down", func() bool {
			status, err := f.Admin.GetCluster(t.Context())
			return err == nil && status.Groups[1].Leader == "" &&
				slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.ID == nodeID && node.State != "up" })
		})
		require.ErrorContains(t, f.Admin.RemoveNode(t.Context(), nodeID, false), "groups [1] have no leader")
	}
	f.StartNodes(voters...)
	f.WaitUntilHealthy()
	require.NoError(t, f.saveNextFile())
}
