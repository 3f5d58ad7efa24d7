package resharding_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestSplitAfterAForcedRecoveryAvoidsTheGroupOfReturningNodes(t *testing.T) {
	c, ctx := testcluster.Start(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3, MetadataNodeCount: 3, PartitionCount: 8}), t.Context()
	alice := c.CreateDevice("alice", "laptop")
	namespace := c.CreateNamespace(alice.Client, "project")
	_, err := alice.WriteFile(ctx, namespace, "file", 0, generateContent(namespace, 1))
	require.NoError(t, err)
	voters := c.ListNodes(node.RoleMetadata)
	survivor, imageDirectory := voters[0], t.TempDir()
	c.WaitUntilHealthy()
	require.NoError(t, survivor.Stop())
	require.NoError(t, os.CopyFS(imageDirectory, os.DirFS(survivor.DataDirectory)))
	c.StartNodes(survivor)
	c.WaitUntilHealthy()
	_, err = c.Admin.SplitShard(ctx, namespace)
	require.NoError(t, err)

	require.NoError(t, localcluster.ForEachNode(voters, (*localcluster.Node).Kill))
	require.NoError(t, survivor.Wipe())
	require.NoError(t, os.CopyFS(survivor.DataDirectory, os.DirFS(imageDirectory)))
	require.NoError(t, survivor.Start())
	testcluster.WaitUntil(t, "the forced recovery succeeds", func() bool { return c.RunCLI(c.AdminToken, "cluster", "force-recover", "--yes").ExitCode == 0 })
	_, err = alice.WriteFile(ctx, namespace, "later", 0, generateContent(namespace, 2))
	require.NoError(t, err)

	c.StartNodes(voters[1:]...)
	testcluster.WaitUntil(t, "the lost child is unused", func() bool {
		status, err := c.Admin.GetCluster(ctx)
		return err == nil && len(status.Groups) == 3 && status.Groups[2].IsUnused
	})
	c.WaitUntilHealthy()
	split, err := c.Admin.SplitShard(ctx, namespace)
	require.NoError(t, err)
	require.Equal(t, 3, split.Group)
	content, err := alice.ReadFile(ctx, namespace, "later", 0)
	require.NoError(t, err)
	require.Equal(t, generateContent(namespace, 2), content)
}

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
