package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestSavesContinueAfterRestartsWithoutTheControlGroup(t *testing.T) {
	t.Parallel()
	const accountLeaseDuration = 4 * time.Second
	cluster := testcluster.Start(t, localcluster.Options{PartitionCount: 32, MetadataNodeCount: 6, VoterCount: 3, ShardCount: 4, StorageNodeCount: 3})
	cluster.WaitUntilHealthy()
	status, err := cluster.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	var lostIDs []string
	shardIndex := slices.IndexFunc(status.Groups[1:], func(shard api.Group) bool {
		lostIDs = slices.DeleteFunc(slices.Clone(status.Groups[0].Voters), func(nodeID string) bool { return slices.Contains(shard.Voters, nodeID) })
		return len(lostIDs) >= 2
	})
	require.GreaterOrEqual(t, shardIndex, 0, "groups: %v", status.Groups)
	f := &fixture{Cluster: cluster, t: t}
	namespace, err := cluster.Admin.ResolveNamespace(t.Context(), cluster.CreateNamespaceInShard(cluster.Admin, "films", shardIndex))
	require.NoError(t, err)
	f.namespace = namespace.ID
	storage, lost := cluster.ListNodes(node.RoleStorage)[0], []*localcluster.Node{cluster.FindNode(lostIDs[0]), cluster.FindNode(lostIDs[1])}
	testcluster.WaitUntil(t, "the storage node has a map floor", func() bool {
		_, err := os.Stat(filepath.Join(storage.DataDirectory, "map-floor.json"))
		return err == nil
	})
	require.NoError(t, f.saveNextFile())
	require.NoError(t, localcluster.ForEachNode(lost, (*localcluster.Node).Kill))

	require.NoError(t, storage.Kill())
	cluster.StartNodes(storage)
	require.Contains(t, storage.ReadLogTail(100), "serving with a cached map")
	survivors := slices.DeleteFunc(cluster.ListNodes(node.RoleMetadata), func(member *localcluster.Node) bool { return slices.Contains(lost, member) })
	require.NoError(t, localcluster.ForEachNode(survivors, (*localcluster.Node).Stop))
	leaseEndTime := time.Now().Add(accountLeaseDuration)
	require.NoError(t, localcluster.ForEachNode(survivors, (*localcluster.Node).Start))
	testcluster.WaitUntil(t, "a save starts after the gateway's earlier lease", func() bool {
		hasLeaseEnded := time.Now().After(leaseEndTime)
		require.NoError(t, f.saveNextFile())
		return hasLeaseEnded
	})

	cluster.StartNodes(lost...)
	cluster.WaitUntilHealthy()
	f.verifyFiles()
	f.runCommand("fsck")
}
