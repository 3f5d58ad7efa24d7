package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// restoreWithoutLineage leaves the disks as a restore of format version 1 does.
func restoreWithoutLineage(t *testing.T, cluster *testcluster.Cluster, content string) {
	voters := cluster.ListNodes(node.RoleMetadata)
	require.NoError(t, localcluster.ForEachNode(cluster.Nodes, (*localcluster.Node).Kill))
	var nodes []server.BootstrapNode
	for _, voter := range voters {
		require.NoError(t, voter.Wipe())
		require.NoError(t, voter.Start())
		nodes = append(nodes, server.BootstrapNode{ID: voter.ID, Address: voter.Address, Domain: voter.Domain})
	}
	pool, err := cluster.NewPool()
	require.NoError(t, err)
	defer pool.Close()
	summary, err := backup.ReadFile(strings.NewReader(content), func(*backup.Chunk) error { return nil })
	require.NoError(t, err)
	_, err = server.RestoreInLineage(t.Context(), pool, summary.ClusterID, nodes, strings.NewReader(content), func(multiraft.Lineage) multiraft.Lineage { return 0 })
	require.NoError(t, err)
	for _, voter := range voters {
		testcluster.WaitUntil(t, voter.ID+" has applied the map", func() bool {
			var host controlpb.HostStatus
			return pool.Call(t.Context(), voter.Address, control.MethodGetHostStatus, &controlpb.Empty{}, &host) == nil && host.MapVersion > 0
		})
	}
}

// restartCluster acts as an upgrade. The first node then has its state in its database, and the others only in their logs.
func restartCluster(t *testing.T, cluster *testcluster.Cluster) {
	voters := cluster.ListNodes(node.RoleMetadata)
	require.NoError(t, voters[0].Stop())
	require.NoError(t, localcluster.ForEachNode(voters, (*localcluster.Node).Kill))
	cluster.StartNodes(cluster.Nodes...)
	cluster.WaitUntilHealthy()
}

func TestUpgradeSeparatesTwoRestoresOfOneBackup(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3})
	namespace, backupPath := cluster.CreateNamespace(cluster.Admin, "project"), filepath.Join(t.TempDir(), "metadata.backup")
	require.Zero(t, cluster.RunCLI(cluster.AdminToken, "cluster", "backup", backupPath).ExitCode)
	content, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	restoreWithoutLineage(t, cluster, string(content))
	restartCluster(t, cluster)
	returning := cluster.ListNodes(node.RoleMetadata)[0]
	require.NoError(t, returning.Stop())
	require.NoError(t, os.Rename(returning.DataDirectory, returning.DataDirectory+".old"))
	restoreWithoutLineage(t, cluster, string(content))
	restartCluster(t, cluster)
	_, err = cluster.Admin.WriteFile(t.Context(), namespace, "acknowledged", 0, []byte("content"))
	require.NoError(t, err)

	require.NoError(t, returning.Kill())
	require.NoError(t, os.RemoveAll(returning.DataDirectory))
	require.NoError(t, os.Rename(returning.DataDirectory+".old", returning.DataDirectory))
	require.NoError(t, returning.Start())
	testcluster.WaitUntil(t, "an alarm names the node", func() bool {
		status, err := cluster.Admin.GetCluster(t.Context())
		return err == nil && slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool {
			return strings.Contains(alarm.Message, returning.ID+" holds the data of another")
		})
	})

	// The empty node receives the derived lineage with its snapshots.
	require.NoError(t, returning.Kill())
	require.NoError(t, returning.Wipe())
	cluster.StartNodes(returning)
	cluster.WaitUntilHealthy()
	_, err = cluster.Admin.ReadFile(t.Context(), namespace, "acknowledged", 0)
	require.NoError(t, err)
}

func TestNodesThatMissedAForcedRecoveryRejoinAfterTheUpgrade(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3})
	backupPath, voters := filepath.Join(t.TempDir(), "metadata.backup"), cluster.ListNodes(node.RoleMetadata)
	require.Zero(t, cluster.RunCLI(cluster.AdminToken, "cluster", "backup", backupPath).ExitCode)
	content, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	restoreWithoutLineage(t, cluster, string(content))
	require.NoError(t, localcluster.ForEachNode(voters[1:], (*localcluster.Node).Kill))
	testcluster.WaitUntil(t, "force-recover recovers the groups", func() bool {
		return strings.Contains(cluster.RunCLI("", "cluster", "force-recover", "--yes", "--assume-stopped",
			"--seeds", voters[0].Address, "--credentials", filepath.Join(cluster.Directory, "credentials")).Stdout, "Recovered groups")
	})
	restartCluster(t, cluster)
	for _, absent := range voters[1:] {
		databases, err := filepath.Glob(filepath.Join(absent.DataDirectory, "displaced-*", "state"))
		require.NoError(t, err)
		require.Len(t, databases, 1)
	}
}
