package resharding_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestSplitsSurviveAForcedRecoveryAndContinue(t *testing.T) {
	c, ctx := testcluster.Start(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3, MetadataNodeCount: 5, PartitionCount: 8}), t.Context()
	alice := c.CreateDevice("alice", "laptop")
	namespaces := []api.NamespaceID{c.CreateNamespace(alice.Client, "first"), c.CreateNamespace(alice.Client, "second")}
	for _, namespace := range namespaces {
		_, err := alice.WriteFile(ctx, namespace, "file", 0, generateContent(namespace, 1))
		require.NoError(t, err)
	}
	_, err := c.Admin.SplitShard(ctx, namespaces[0])
	require.NoError(t, err)
	c.WaitUntilHealthy()

	lost := c.ListNodes(node.RoleMetadata)[:3]
	require.NoError(t, localcluster.ForEachNode(lost, (*localcluster.Node).Kill))
	testcluster.WaitUntil(t, "no group has a leader", func() bool {
		status, err := c.Admin.GetCluster(ctx)
		return err == nil && status.Groups[0].Leader+status.Groups[1].Leader+status.Groups[2].Leader == ""
	})
	result := c.RunCLI(c.AdminToken, "cluster", "force-recover", "--yes")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NoError(t, localcluster.ForEachNode(lost, (*localcluster.Node).Wipe))
	c.StartNodes(lost...)

	for index, namespace := range namespaces {
		split, err := c.Admin.SplitShard(ctx, namespace)
		require.NoError(t, err)
		require.Equal(t, 2+index, split.Group)
		content, err := alice.ReadFile(ctx, namespace, "file", 1)
		require.NoError(t, err)
		require.Equal(t, generateContent(namespace, 1), content)
	}
	c.WaitUntilHealthy()
}
