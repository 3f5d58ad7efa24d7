package backup_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestSupersededPurgeAndQuotaHoldThroughASplitAndARestore(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	f.requireExitCode(0, f.AdminToken, "cluster", "set", "purge.enabled=true")
	var revision api.Seq
	saveVersion := func(content string) error {
		result, err := f.alice.WriteFile(ctx, f.namespace, "file", revision, []byte(content))
		revision = max(revision, result.Revision)
		return err
	}
	requireTotalBytes := func(expected int64) {
		usage, err := f.Admin.MeasureUsage(ctx, f.namespace)
		require.NoError(t, err)
		summary, err := f.Admin.GetNamespaceSummary(ctx, f.namespace)
		require.NoError(t, err)
		require.Equal(t, [2]int64{expected, expected}, [2]int64{usage.TotalBytes, *summary.StoredBytes})
	}
	require.NoError(t, saveVersion("1"))
	f.requireExitCode(0, f.AdminToken, "namespace", "quota", f.namespace.String(), "7")
	require.NoError(t, saveVersion("22"))
	f.requireExitCode(0, f.AdminToken, "cluster", "split", f.namespace.String())
	requireTotalBytes(3)
	require.Contains(t, f.RunCLI(f.AdminToken, "namespace", "list", "--all", "--member", "alice").Stdout, "3 B of 7 B")
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)

	require.NoError(t, saveVersion("4444"))
	require.Equal(t, api.CodeQuotaExceeded, api.GetCode(saveVersion("5")))
	require.NoError(t, f.Admin.PurgeSuperseded(ctx, f.namespace, client.SupersededPurge{}, func(api.FileInfo) {}))
	requireTotalBytes(4)

	f.emptyMetadataNodes()
	f.restoreCluster()
	_, err := f.alice.ReadFile(ctx, f.namespace, "file", 1)
	require.Equal(t, api.CodePurged, api.GetCode(err))
	content, err := f.alice.ReadFile(ctx, f.namespace, "file", 0)
	require.NoError(t, err)
	require.Equal(t, "22", string(content), "the restore has lost the version that superseded it")
	requireTotalBytes(2)
}

func TestSupersededPurgeIsRepeatedOnceAnEarlierBackupIsFinalized(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{ClusterVersion: 3, GatewayCount: 1, Settings: map[string]string{"purge.enabled": "true"}}), t.Context()
	gateways, storageNodes := f.ListNodes(node.RoleGateway), f.ListNodes(node.RoleStorage)
	require.NoError(t, f.writeRevision(1))
	require.NoError(t, f.writeRevision(2))
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	_, err := f.Admin.FinalizeUpgrade(ctx)
	require.NoError(t, err)
	require.NoError(t, f.Admin.PurgeSuperseded(ctx, f.namespace, client.SupersededPurge{}, func(api.FileInfo) {}))
	require.NoError(t, localcluster.ForEachNode(slices.Concat(gateways, storageNodes), (*localcluster.Node).Kill))
	f.emptyMetadataNodes()
	f.runRestore(0, f.backupPath)

	// The finalization is not repeated while a node is down. The cluster serves meanwhile, and a restarted gateway remembers the purge.
	requireCurrentContent := func() {
		content, err := f.alice.ReadFile(ctx, f.namespace, "file", 0)
		require.NoError(t, err)
		require.Equal(t, generateRevision(2), content)
	}
	f.StartNodes(slices.Concat(gateways, storageNodes[1:])...)
	requireCurrentContent()
	require.NoError(t, gateways[0].Kill())
	f.StartNodes(gateways...)
	requireCurrentContent()

	f.StartNodes(storageNodes[0])
	testcluster.WaitUntil(t, "revision 1 is purged again", func() bool {
		_, err := f.alice.ReadFile(ctx, f.namespace, "file", 1)
		return api.GetCode(err) == api.CodePurged
	})
	requireCurrentContent()
}

func TestSupersededPurgeOfAVersionInAReopenedConflictIsRepeatedAtVersion5(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{ClusterVersion: 4, StorageNodeCount: 3, GatewayCount: 1, Settings: map[string]string{"purge.enabled": "true"}}), t.Context()
	require.NoError(t, f.writeRevision(1))
	require.NoError(t, f.writeRevision(2))
	original, err := f.alice.Stat(ctx, f.namespace, client.Query{Path: "file"})
	require.NoError(t, err)
	conflict, err := f.alice.Apply(ctx, f.namespace, api.Operation{Op: api.OpPut, Path: "file (conflict)", ConflictOf: original.FileID})
	require.NoError(t, err)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	_, err = f.Admin.FinalizeUpgrade(ctx)
	require.NoError(t, err)
	_, err = f.alice.Apply(ctx, f.namespace, api.Operation{Op: api.OpDelete, FileID: conflict.Files[0].FileID, BaseRevision: conflict.Files[0].Revision})
	require.NoError(t, err)
	require.NoError(t, f.Admin.PurgeSuperseded(ctx, f.namespace, client.SupersededPurge{}, func(api.FileInfo) {}))
	isPurged := func() bool {
		_, err := f.alice.ReadFile(ctx, f.namespace, "file", 1)
		return api.GetCode(err) == api.CodePurged
	}
	require.True(t, isPurged())
	gateways, storageNodes := f.ListNodes(node.RoleGateway), f.ListNodes(node.RoleStorage)
	require.NoError(t, localcluster.ForEachNode(slices.Concat(gateways, storageNodes), (*localcluster.Node).Kill))
	f.emptyMetadataNodes()
	f.runRestore(0, f.backupPath)

	// The absent storage node delays the finalization until the gateway has repeated the purge at version 4.
	f.StartNodes(slices.Concat(gateways, storageNodes[1:])...)
	_, err = f.alice.Stat(ctx, f.namespace, client.Query{Path: "file"})
	require.NoError(t, err)
	f.StartNodes(storageNodes[0])
	testcluster.WaitUntil(t, "revision 1 is purged again", isPurged)
}

func TestBackupStartsAgainIfItsCurrentVersionsAreSupersededAndPurged(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, eagerGCOptions), t.Context()
	host := newBackupHost(t, t.TempDir(), nil)
	current := f.requireRevision("file", 0, 1, 100_000)
	summary, err := f.runDelayedBackup(host.location, func() error {
		current = f.requireRevision("file", current.revision, 2, 100_000)
		err := f.Admin.PurgeSuperseded(ctx, f.namespace, client.SupersededPurge{}, func(api.FileInfo) {})
		for cycle := 0; err == nil && cycle < 2; cycle++ {
			_, err = f.Admin.RunGC(ctx, api.GCRequest{})
		}
		return err
	})
	require.NoError(t, err)
	directory := t.TempDir()
	host.requireExitCode(0, "backup", "extract", host.location, "project", directory)
	requireExtracted(t, directory, current)
	require.Zero(t, summary.PurgedBlockCount)
}
