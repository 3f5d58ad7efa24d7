package upgrade

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRestoreKeepsTheVersionOfTheBackupUnlessTheNodesWereFinalized(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{ClusterVersion: api.BaseClusterVersion, StorageNodeCount: 3, PartitionCount: 16})
	runCLI := func(arguments ...string) {
		result := cluster.RunCLI(cluster.AdminToken, arguments...)
		require.Zero(t, result.ExitCode, "%v: %s", arguments, result.Stderr)
	}
	backupPath := filepath.Join(t.TempDir(), "backup")
	restoreBackup := func() {
		metadataNodes, otherNodes := cluster.ListNodes(node.RoleMetadata), slices.Concat(cluster.ListNodes(node.RoleStorage), cluster.ListNodes(node.RoleGateway))
		require.NoError(t, localcluster.ForEachNode(cluster.Nodes, (*localcluster.Node).Kill))
		var seeds []string
		for _, member := range metadataNodes {
			require.NoError(t, member.Wipe())
			require.NoError(t, member.Start())
			seeds = append(seeds, member.Address)
		}
		runCLI("cluster", "restore", filepath.Join(cluster.Directory, "credentials"), backupPath, "--seeds", strings.Join(seeds, ","))
		cluster.StartNodes(otherNodes...)
		cluster.WaitUntilHealthy()
	}
	waitForVersion := func(expected uint32) {
		testcluster.WaitUntil(t, "the cluster has the expected version", func() bool {
			status, err := cluster.Admin.GetCluster(t.Context())
			return err == nil && status.Version.Current == expected && status.Version.Target == expected
		})
	}
	cluster.WaitUntilHealthy()
	runCLI("cluster", "backup", backupPath)
	restoreBackup()
	waitForVersion(api.BaseClusterVersion)

	runCLI("cluster", "finalize")
	restoreBackup()
	waitForVersion(api.LatestClusterVersion)
}
