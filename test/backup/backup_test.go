// Package backup_test backs up and restores the metadata of a multi-process cluster.
package backup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

type fixture struct {
	*testcluster.Cluster
	t          *testing.T
	backupPath string
	alice      testcluster.Device
	namespace  api.NamespaceID
}

func newFixture(t *testing.T) *fixture { return newFixtureWithOptions(t, localcluster.Options{}) }

func newFixtureWithOptions(t *testing.T, options localcluster.Options) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, options), t: t, backupPath: filepath.Join(t.TempDir(), "metadata.backup")}
	f.alice = f.CreateDevice("alice", "laptop")
	f.namespace = f.CreateNamespace(f.alice.Client, "project")
	return f
}

// requireExitCode runs a CLI command and returns its standard error.
func (f *fixture) requireExitCode(expected int, token string, arguments ...string) string {
	f.t.Helper()
	result := f.RunCLI(token, arguments...)
	require.Equal(f.t, expected, result.ExitCode, result.Stderr)
	return result.Stderr
}

func (f *fixture) runRestore(expectedExitCode int, path string) string {
	f.t.Helper()
	var seeds []string
	for _, member := range f.ListNodes(node.RoleMetadata) {
		seeds = append(seeds, member.Address)
	}
	return f.requireExitCode(expectedExitCode, "", "cluster", "restore", filepath.Join(f.Directory, "credentials"), path, "--seeds", strings.Join(seeds, ","))
}

// emptyMetadataNodes replaces every metadata disk by an empty one.
func (f *fixture) emptyMetadataNodes() {
	for _, action := range []func(*localcluster.Node) error{(*localcluster.Node).Kill, (*localcluster.Node).Wipe, (*localcluster.Node).Start} {
		require.NoError(f.t, localcluster.ForEachNode(f.ListNodes(node.RoleMetadata), action))
	}
}

// restoreCluster follows the procedure in docs/operators/backup.md, from empty metadata nodes.
func (f *fixture) restoreCluster() {
	otherNodes := slices.Concat(f.ListNodes(node.RoleStorage), f.ListNodes(node.RoleGateway))
	require.NoError(f.t, localcluster.ForEachNode(otherNodes, (*localcluster.Node).Kill))
	require.Regexp(f.t, `(?s)revoked access may work again.* after 20.*revoked devices.*removed members`, f.runRestore(0, f.backupPath))
	f.StartNodes(otherNodes...)
	f.WaitUntilHealthy()
}

// generateRevision returns a distinct content for each revision, the first of which needs a page.
func generateRevision(revision api.Seq) []byte {
	if revision == 1 {
		return testcluster.GenerateContent(1, 4<<20)
	}
	return testcluster.GenerateContent(int(revision), 1000)
}

func (f *fixture) writeRevision(revision api.Seq) error {
	_, err := f.alice.WriteFile(f.t.Context(), f.namespace, "file", revision-1, generateRevision(revision))
	return err
}

func TestRestoreKeepsEveryBackedUpRevisionUnderNewHistory(t *testing.T) {
	const acknowledgedCount = 20
	f, ctx := newFixture(t), t.Context()
	for revision := range api.Seq(acknowledgedCount) {
		require.NoError(t, f.writeRevision(revision+1))
	}
	before, err := f.alice.GetNamespace(ctx, f.namespace)
	require.NoError(t, err)
	writeContext, stopWrites := context.WithCancel(ctx)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for revision := before.Seq + 1; err == nil && writeContext.Err() == nil; revision++ {
			err = f.writeRevision(revision)
		}
		return err
	})
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	stopWrites()
	require.NoError(t, writer.Wait())
	// The backup's partition table is now out of date.
	_, err = f.AddNode(ctx, node.RoleStorage, "")
	require.NoError(t, err)
	f.WaitUntilHealthy()
	_, err = f.alice.WriteFile(ctx, f.namespace, "later", 0, []byte("not in the backup"))
	require.NoError(t, err)

	f.emptyMetadataNodes()
	f.restoreCluster()

	testcluster.WaitUntil(t, "fsck finds no damage", func() bool {
		report, err := f.Admin.RunFsck(ctx, api.FsckRequest{})
		return err == nil && !report.Damaged
	})
	after, err := f.alice.GetNamespace(ctx, f.namespace)
	require.NoError(t, err)
	require.GreaterOrEqual(t, after.Seq, before.Seq)
	_, err = f.alice.ReadJournal(ctx, api.Cursor{Namespace: f.namespace, Seq: 1, HistoryID: before.HistoryID}, 1)
	require.Equal(t, api.CodeHistoryMismatch, api.GetCode(err))
	_, err = f.alice.ReadFile(ctx, f.namespace, "later", 0)
	require.Equal(t, api.CodeNotFound, api.GetCode(err))
	require.NoError(t, f.writeRevision(after.Seq+1))

	require.Contains(t, f.requireExitCode(1, f.AdminToken, "gc", "run", "--grace-period", "0s"), "suspended")
	f.requireExitCode(0, f.AdminToken, "gc", "resume")
	f.requireExitCode(0, f.AdminToken, "gc", "run", "--grace-period", "0s")
	require.NoError(t, localcluster.ForEachNode(f.Nodes, (*localcluster.Node).Kill))
	f.StartNodes(f.Nodes...)
	for revision := api.Seq(1); revision <= after.Seq+1; revision++ {
		content, err := f.alice.ReadFile(ctx, f.namespace, "file", revision)
		require.NoError(t, err)
		require.True(t, slices.Equal(generateRevision(revision), content), "revision %d", revision)
	}
}

func TestUnsafeBackupAndRestoreRequestsChangeNothing(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.writeRevision(1))
	require.Contains(t, f.requireExitCode(1, f.alice.Token, "cluster", "backup", f.backupPath), "not an administrator")
	require.NoFileExists(t, f.backupPath)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	f.requireExitCode(0, "", "cluster", "verify-backup", f.backupPath)
	complete, err := os.ReadFile(f.backupPath)
	require.NoError(t, err)
	truncatedPath := f.backupPath + ".truncated"
	require.NoError(t, os.WriteFile(truncatedPath, complete[:len(complete)-1], 0o600))

	require.Contains(t, f.requireExitCode(1, "", "cluster", "verify-backup", truncatedPath), "incomplete")
	require.Contains(t, f.runRestore(1, truncatedPath), "incomplete")
	require.Contains(t, newFixture(t).runRestore(1, f.backupPath), "belongs to cluster")
	require.Contains(t, f.runRestore(1, f.backupPath), "stop all gateways and storage nodes")
	otherNodes := slices.Concat(f.ListNodes(node.RoleStorage), f.ListNodes(node.RoleGateway))
	require.NoError(t, localcluster.ForEachNode(otherNodes, (*localcluster.Node).Kill))
	require.Contains(t, f.runRestore(1, f.backupPath), "empty data directories")

	f.StartNodes(otherNodes...)
	require.NoError(t, f.writeRevision(2))
}

func TestSyncResubmitsFilesThatRestoredHistoryLacks(t *testing.T) {
	f := newFixture(t)
	desktop := f.CreateDevice("alice", "desktop")
	directoryByToken := map[string]string{f.alice.Token: t.TempDir(), desktop.Token: t.TempDir()}
	synchronize := func(token string) {
		f.requireExitCode(0, token, "sync", f.namespace.String(), directoryByToken[token], "--once")
	}
	var names []string
	saveFiles := func(token string, count int) {
		for range count {
			name := fmt.Sprintf("file-%d", len(names))
			names = append(names, name)
			require.NoError(t, os.WriteFile(filepath.Join(directoryByToken[token], name), []byte(name), 0o600))
			synchronize(token)
		}
	}
	saveFiles(f.alice.Token, 1)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	saveFiles(f.alice.Token, 2)

	f.emptyMetadataNodes()
	f.restoreCluster()
	saveFiles(desktop.Token, 3) // The laptop's cursor is now within the new journal.
	synchronize(f.alice.Token)
	synchronize(desktop.Token)

	for _, directory := range directoryByToken {
		for _, name := range names {
			content, err := os.ReadFile(filepath.Join(directory, name))
			require.NoError(t, err)
			require.Equal(t, name, string(content))
		}
	}
}
