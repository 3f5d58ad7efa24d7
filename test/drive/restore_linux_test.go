package drive

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// restoreCluster follows docs/operators/backup.md, from empty metadata nodes.
func restoreCluster(t *testing.T, cluster *testcluster.Cluster, backupPath string) {
	metadataNodes, otherNodes := cluster.ListNodes(node.RoleMetadata), slices.Concat(cluster.ListNodes(node.RoleStorage), cluster.ListNodes(node.RoleGateway))
	require.NoError(t, localcluster.ForEachNode(otherNodes, (*localcluster.Node).Kill))
	for _, action := range []func(*localcluster.Node) error{(*localcluster.Node).Kill, (*localcluster.Node).Wipe, (*localcluster.Node).Start} {
		require.NoError(t, localcluster.ForEachNode(metadataNodes, action))
	}
	var seeds []string
	for _, member := range metadataNodes {
		seeds = append(seeds, member.Address)
	}
	result := cluster.RunCLI("", "cluster", "restore", filepath.Join(cluster.Directory, "credentials"), backupPath, "--seeds", strings.Join(seeds, ","))
	require.Zero(t, result.ExitCode, result.Stderr)
	cluster.StartNodes(otherNodes...)
	cluster.WaitUntilHealthy()
}

// TestRestoredCluster has the triggers D11, an unsent edit of a revision that the restore drops, and D13, a stale save after it.
func TestRestoredCluster(t *testing.T) {
	t.Parallel()
	cluster, backupPath := startCluster(t), filepath.Join(t.TempDir(), "backup")
	ana, ben := createDevices(t, cluster, "restore")
	ben.saveRemoteFile("edited", "backed up")
	ben.saveRemoteFile("document", baseVersion)
	ben.saveRemoteFile("unlisted/file", "unlisted")
	ana.startDrive()
	ana.readFile("document")
	ben.saveRemoteFile("document", benVersion)
	result := cluster.RunCLI(cluster.AdminToken, "cluster", "backup", backupPath)
	require.Zero(t, result.ExitCode, result.Stderr)

	dropped := generateText(4, 2<<20)
	ben.saveRemoteFile("edited", dropped)
	ana.waitUntilSynced()
	ana.runShell(": <> edited")
	ana.disconnect()
	ana.runShell("printf end >> edited")
	restoreCluster(t, cluster, backupPath)
	ana.link.setConnected(true)
	ana.waitUntilSynced()
	require.True(t, dropped+"end" == ana.readFile("edited"))

	ana.writeFile("document", anaVersion)
	ana.waitUntilSynced()
	ben.requireVisibleVersions(dropped+"end", anaVersion, benVersion, "unlisted")
	require.Equal(t, "unlisted", ana.readFile("unlisted/file"))
}
