package resharding_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// One voter of the control group and one of the parent return with disks from before the split, while voters of the child keep running.
func TestForcedRecoveryNamesAHealthyChildBeforeItDiscardsIt(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3, MetadataNodeCount: 7, VoterCount: 3, PartitionCount: 8}), t.Context()
	alice := c.CreateDevice("alice", "laptop")
	namespace := c.CreateNamespace(alice.Client, "project")
	c.WaitUntilHealthy()
	status, err := c.Admin.GetCluster(ctx)
	require.NoError(t, err)
	var voters []*localcluster.Node
	for _, nodeID := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(status.Groups[0].Voters, status.Groups[1].Voters)))) {
		voters = append(voters, c.FindNode(nodeID))
	}
	imageDirectories := map[*localcluster.Node]string{}
	for _, group := range status.Groups {
		survivor := c.FindNode(group.Voters[0])
		imageDirectories[survivor] = t.TempDir()
		require.NoError(t, survivor.Stop())
		require.NoError(t, os.CopyFS(imageDirectories[survivor], os.DirFS(survivor.DataDirectory)))
		c.StartNodes(survivor)
		c.WaitUntilHealthy()
	}
	_, err = c.Admin.SplitShard(ctx, namespace)
	require.NoError(t, err)
	_, err = alice.WriteFile(ctx, namespace, "file", 0, generateContent(namespace, 1))
	require.NoError(t, err)
	c.WaitUntilHealthy()

	require.NoError(t, localcluster.ForEachNode(voters, (*localcluster.Node).Kill))
	for survivor, imageDirectory := range imageDirectories {
		require.NoError(t, survivor.Wipe())
		require.NoError(t, os.CopyFS(survivor.DataDirectory, os.DirFS(imageDirectory)))
		require.NoError(t, survivor.Start())
	}
	testcluster.WaitUntil(t, "the forced recovery names the child", func() bool {
		result := c.RunCLI(c.AdminToken, "cluster", "force-recover", "--yes")
		require.NotZero(t, result.ExitCode, result.Stdout)
		return strings.Contains(result.Stderr, "groups [2] are on reachable nodes")
	})
	testcluster.WaitUntil(t, "the forced recovery succeeds", func() bool {
		return c.RunCLI(c.AdminToken, "cluster", "force-recover", "--yes", "--discard-splits").ExitCode == 0
	})
	_, err = alice.WriteFile(ctx, namespace, "later", 0, generateContent(namespace, 2))
	require.NoError(t, err)
}
