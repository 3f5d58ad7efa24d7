package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (f *fixture) saveFile(name string) {
	f.t.Helper()
	_, err := f.alice.WriteFile(f.t.Context(), f.namespace, name, 0, []byte(name))
	require.NoError(f.t, err)
}

func (f *fixture) requireFile(name string) {
	f.t.Helper()
	content, err := f.alice.ReadFile(f.t.Context(), f.namespace, name, 0)
	require.NoError(f.t, err)
	require.Equal(f.t, name, string(content))
}

func waitForRefusal(t *testing.T, member *localcluster.Node, reason string) {
	t.Helper()
	testcluster.WaitUntil(t, member.ID+" exits", func() bool { return !member.IsRunning() })
	require.Contains(t, member.ReadLogTail(5), reason)
}

func TestDiskFromBeforeARestoreIsMovedAsideAndItsNodeRejoins(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	f.saveFile("discarded")
	voters := f.ListNodes(node.RoleMetadata)
	returning := voters[0]
	require.NoError(t, returning.Stop())
	require.NoError(t, os.Rename(returning.DataDirectory, returning.DataDirectory+".old"))
	f.emptyMetadataNodes()
	f.restoreCluster()
	f.saveFile("acknowledged")

	// The other voters restart too, so their recovery needs the answers of the returning node.
	require.NoError(t, localcluster.ForEachNode(voters, (*localcluster.Node).Kill))
	require.NoError(t, os.RemoveAll(returning.DataDirectory))
	require.NoError(t, os.Rename(returning.DataDirectory+".old", returning.DataDirectory))
	f.StartNodes(voters...)
	f.WaitUntilHealthy()

	f.requireFile("acknowledged")
	_, err := f.alice.ReadFile(t.Context(), f.namespace, "discarded", 0)
	require.Equal(t, api.CodeNotFound, api.GetCode(err))
	databases, err := filepath.Glob(filepath.Join(returning.DataDirectory, "displaced-*", "state"))
	require.NoError(t, err)
	require.Len(t, databases, 1)
}

func TestStorageNodesWithBlocksRefuseASecondBootstrap(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, localcluster.Options{StorageNodeCount: 3}), t: t, backupPath: filepath.Join(t.TempDir(), "metadata.backup")}
	f.alice = f.CreateDevice("alice", "laptop")
	f.namespace = f.CreateNamespace(f.alice.Client, "project")
	f.saveFile("file")
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	require.NoError(t, localcluster.ForEachNode(f.Nodes, (*localcluster.Node).Kill))
	f.emptyMetadataNodes()
	spec := metadata.BootstrapSpec{AdministratorToken: strings.Repeat("t", 16), ExpectedStorageNodes: 3}
	for _, member := range f.ListNodes(node.RoleMetadata) {
		spec.Nodes = append(spec.Nodes, metadata.BootstrapNode{ID: member.ID, Address: member.Address, Domain: member.Domain})
	}
	pool, err := f.NewPool()
	require.NoError(t, err)
	defer pool.Close()
	require.NoError(t, metadata.Bootstrap(t.Context(), pool, spec))
	for _, member := range f.ListNodes(node.RoleStorage) {
		require.NoError(t, member.Start())
		waitForRefusal(t, member, "holds blocks from an earlier bootstrap")
	}

	f.emptyMetadataNodes()
	f.restoreCluster()
	f.requireFile("file")
}

func TestRestoreKeepsRemovalsAndReusesNoFileID(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	removed, err := f.AddNode(t.Context(), node.RoleGateway, "")
	require.NoError(t, err)
	f.requireExitCode(0, f.AdminToken, "node", "remove", removed.ID)
	require.NoError(t, removed.Kill())
	require.NoError(t, f.ForgetNode(removed))
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	createFileID := func(name string) api.FileID {
		result, err := f.alice.WriteFile(t.Context(), f.namespace, name, 0, []byte(name))
		require.NoError(t, err)
		return result.FileID
	}
	discardedID := createFileID("trailer.mov")
	f.emptyMetadataNodes()
	f.restoreCluster()

	t.Run("removal", func(t *testing.T) {
		require.NoError(t, removed.Start())
		defer func() { require.NoError(t, removed.Kill()) }()
		waitForRefusal(t, removed, "was removed from the cluster")
	})
	t.Run("file ID", func(t *testing.T) { require.Greater(t, createFileID("payroll.xlsx"), discardedID) })
}
