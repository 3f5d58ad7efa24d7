package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// largeTreeFileCount exceeds the changes that a restore holds in memory.
const largeTreeFileCount = 17_000

type largeTree struct {
	testing.TB
	*testcluster.Cluster
	namespace api.NamespaceID
	pastSeq   api.Seq
}

// newLargeTree creates empty files beneath "job/frames".
func newLargeTree(t testing.TB, options localcluster.Options, fileCount int) *largeTree {
	tree := &largeTree{TB: t, Cluster: testcluster.Start(t, options)}
	tree.namespace = tree.CreateNamespace(tree.Admin, "films")
	for firstIndex := 0; firstIndex < fileCount; firstIndex += 1000 {
		operations := make([]api.Operation, 1000)
		for index := range operations {
			operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprintf("job/frames/shot-%04d/frame-%03d.exr", firstIndex/1000, index)}
		}
		tree.pastSeq = tree.commitOperations(operations...)
	}
	return tree
}

func (l *largeTree) commitOperations(operations ...api.Operation) api.Seq {
	result, err := l.Admin.Commit(l.Context(), l.namespace, client.Commit{Operations: operations})
	require.NoError(l, err)
	return result.Seq
}

func (l *largeTree) statPath(path string) api.FileInfo {
	file, err := l.Admin.Stat(l.Context(), l.namespace, client.Query{Path: path})
	require.NoError(l, err)
	return file
}

func (l *largeTree) deleteEntry(path string) {
	namespace, err := l.Admin.GetNamespace(l.Context(), l.namespace)
	require.NoError(l, err)
	l.commitOperations(api.NewDeleteOperation(l.statPath(path), namespace.Seq))
}

func (l *largeTree) writeText(path string, baseRevision api.Seq, text string) api.Seq {
	result, err := l.Admin.WriteFile(l.Context(), l.namespace, path, baseRevision, []byte(text))
	require.NoError(l, err)
	return result.Revision
}

func (l *largeTree) listEntries(seq api.Seq) (entries []string) {
	for file, err := range l.Admin.List(l.Context(), l.namespace, client.Tree, client.Query{Seq: seq, Limit: api.MaxListLimit}) {
		require.NoError(l, err)
		entries = append(entries, fmt.Sprint(file.Path, file.FileID, file.ContentID))
	}
	return entries
}

func TestLargeRestoresCommitWhileTheyList(t *testing.T) {
	tree, ctx := newLargeTree(t, localcluster.Options{StorageNodeCount: 3, Settings: map[string]string{"purge.enabled": "true"}}, largeTreeFileCount), t.Context()
	bob := tree.CreateDevice("bob", "laptop")
	require.NoError(t, tree.Admin.SetMember(ctx, tree.namespace, "bob", api.RoleEditor))
	tree.writeText("job/cut", 0, "cut")
	tree.writeText("job/unchanged", 0, "unchanged")
	tree.pastSeq = tree.writeText("job/notes", 0, "notes")
	expected := tree.listEntries(tree.pastSeq)
	requireRestored := func() { require.True(t, slices.Equal(expected, tree.listEntries(0)), "paths, file IDs and contents") }

	tree.deleteEntry("job")
	job, err := tree.Admin.NewUndeleteJob(ctx, tree.namespace, "job")
	require.NoError(t, err)
	interruptedContext, interrupt := context.WithCancel(ctx)
	result, err := job.Run(client.WithTreeProgress(interruptedContext, func(int, int) { interrupt() }))
	require.ErrorIs(t, err, context.Canceled)
	require.Len(t, tree.listEntries(0), result.OperationCount)
	output := tree.RunCLI(tree.AdminToken, "restore", "films:job")
	require.Contains(t, output.Stdout, fmt.Sprintf("0 reverted, %d undeleted, 0 deleted", len(expected)-result.OperationCount), output.Stderr)
	requireRestored()

	// The moved file precedes the many undeletions, and its new path follows them.
	tree.commitOperations(api.Operation{Op: api.OpMove, Path: "job/cut", BaseRevision: tree.statPath("job/cut").Revision, Destination: "job/renamed"})
	tree.deleteEntry("job/frames")
	damagedSeq := tree.writeText("job/notes", tree.statPath("job/notes").Revision, "damaged")
	for _, path := range []string{"job/notes", "job/unchanged"} {
		_, err = bob.Lock(ctx, tree.namespace, path)
		require.NoError(t, err)
	}
	past := client.Location{Namespace: tree.namespace, Path: "job", Seq: tree.pastSeq}
	_, err = tree.Admin.Restore(ctx, past)
	require.Equal(t, api.CodeLocked, api.GetCode(err))
	require.True(t, slices.Equal(tree.listEntries(damagedSeq), tree.listEntries(0)), "a lock prevents every change")
	require.Zero(t, tree.RunCLI(bob.Token, "unlock", "films:job/notes").ExitCode)
	output = tree.RunCLI(tree.AdminToken, "restore", "films:job", "--revision", fmt.Sprint(tree.pastSeq))
	require.Contains(t, output.Stdout, fmt.Sprintf("1 reverted, %d undeleted, 1 deleted", len(expected)-3), output.Stderr)
	requireRestored()

	// A purged version prevents every change, of a streamed restore and of a buffered one.
	packageSeq := tree.writeText("edit.fcpbundle/index", 0, "first")
	tree.writeText("edit.fcpbundle/index", packageSeq, "second")
	tree.writeText("edit.fcpbundle/media", 0, "belongs to the second version")
	tree.deleteEntry("job/frames")
	lastSeq := tree.writeText("job/notes", tree.statPath("job/notes").Revision, "later")
	require.NoError(t, tree.Admin.PurgeSuperseded(ctx, tree.namespace, client.SupersededPurge{}, func(api.FileInfo) {}))
	for _, past := range []client.Location{past, {Namespace: tree.namespace, Path: "edit.fcpbundle", Seq: packageSeq}} {
		_, err = tree.Admin.Restore(ctx, past)
		require.Equal(t, api.CodePurged, api.GetCode(err))
		require.True(t, slices.Equal(tree.listEntries(lastSeq), tree.listEntries(0)), "the restore of %q has changed the tree", past.Path)
	}
	output = tree.RunCLI(tree.AdminToken, "restore", "films:edit.fcpbundle", "--revision", fmt.Sprint(packageSeq), "--dry-run")
	require.Equal(t, 1, output.ExitCode)
	require.Regexp(t, `purged\s+file\s+edit.fcpbundle/index`, output.Stdout)
}
