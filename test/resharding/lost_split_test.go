package resharding_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// One voter of the control group and one of the parent return with disks from before the split, while a voter of the child keeps running.
func TestForcedRecoveryAdoptsAChildWhoseSplitTheSurvivorsLack(t *testing.T) {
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
	pool, err := c.NewPool()
	require.NoError(t, err)
	defer pool.Close()
	testcluster.WaitUntil(t, "a voter that will survive has applied the commits of the child", func() bool {
		survey := clusterstatus.RunSurvey(ctx, pool, []string{voters[0].Address})
		_, leader := survey.FindLeader(2)
		return leader != nil && slices.ContainsFunc(survey.Hosts, func(host *controlpb.HostStatus) bool {
			replica := clusterstatus.FindReplica(host, 2)
			return !slices.Contains(voters, c.FindNode(host.NodeId)) && replica.GetIsVoting() && replica.AppliedIndex >= leader.AppliedIndex
		})
	})

	require.NoError(t, localcluster.ForEachNode(voters, (*localcluster.Node).Kill))
	for survivor, imageDirectory := range imageDirectories {
		require.NoError(t, survivor.Wipe())
		require.NoError(t, os.CopyFS(survivor.DataDirectory, os.DirFS(imageDirectory)))
		require.NoError(t, survivor.Start())
	}
	testcluster.WaitUntil(t, "the forced recovery succeeds", func() bool { return c.RunCLI(c.AdminToken, "cluster", "force-recover", "--yes").ExitCode == 0 })
	content, err := alice.ReadFile(ctx, namespace, "file", 0)
	require.NoError(t, err)
	require.Equal(t, generateContent(namespace, 1), content)
	_, err = alice.WriteFile(ctx, namespace, "later", 0, generateContent(namespace, 2))
	require.NoError(t, err)
}

// Every node restarts, so only the storage nodes' files show that a group is missing from the survivor's map.
func TestForcedRecoveryReservesTheIDOfALostGroup(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3, MetadataNodeCount: 3, PartitionCount: 8}), t.Context()
	namespace := c.CreateNamespace(c.Admin, "project")
	survivor, imageDirectory := c.ListNodes(node.RoleMetadata)[0], t.TempDir()
	c.WaitUntilHealthy()
	require.NoError(t, survivor.Stop())
	require.NoError(t, os.CopyFS(imageDirectory, os.DirFS(survivor.DataDirectory)))
	c.StartNodes(survivor)
	c.WaitUntilHealthy()
	_, err := c.Admin.SplitShard(ctx, namespace)
	require.NoError(t, err)
	testcluster.WaitUntil(t, "a storage node has stored the shard count", func() bool {
		floor, _ := os.ReadFile(filepath.Join(c.ListNodes(node.RoleStorage)[0].DataDirectory, "map-floor.json"))
		return regexp.MustCompile(`"shard_count": ?2`).Match(floor)
	})

	require.NoError(t, localcluster.ForEachNode(c.Nodes, (*localcluster.Node).Kill))
	require.NoError(t, survivor.Wipe())
	require.NoError(t, os.CopyFS(survivor.DataDirectory, os.DirFS(imageDirectory)))
	require.NoError(t, localcluster.ForEachNode(slices.Concat(c.ListNodes(node.RoleStorage), c.ListNodes(node.RoleGateway), []*localcluster.Node{survivor}), (*localcluster.Node).Start))
	pool, err := c.NewPool()
	require.NoError(t, err)
	defer pool.Close()
	testcluster.WaitUntil(t, "that storage node answers", func() bool {
		return pool.Call(ctx, c.ListNodes(node.RoleStorage)[0].Address, control.MethodReadWitnessReport, &controlpb.WitnessRequest{}, &controlpb.WitnessReport{}) == nil
	})
	testcluster.WaitUntil(t, "the forced recovery succeeds", func() bool {
		return c.RunCLI(c.AdminToken, "cluster", "force-recover", "--yes", "--assume-stopped", "--seeds", survivor.Address, "--credentials", filepath.Dir(c.CAFile)).ExitCode == 0
	})
	testcluster.WaitUntil(t, "the lost child is unused", func() bool {
		status, err := c.Admin.GetCluster(ctx)
		return err == nil && len(status.Groups) == 3 && status.Groups[2].IsUnused
	})
}
