package e2e

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// historyFixture is a namespace of its own in a shared cluster.
type historyFixture struct{ *fixture }

func TestHistoryCommands(t *testing.T) {
	cluster := startFixture(t, localcluster.Options{}).Cluster
	for name, test := range map[string]func(historyFixture){
		"a revision follows a file to a reused name":      historyFixture.testRevisionAfterNameReuse,
		"a revision follows a renamed directory":          historyFixture.testRevisionAfterDirectoryRename,
		"a renamed database gets the log that it had":     historyFixture.testRevisionOfRenamedDatabase,
		"a fragment does not replace its package":         historyFixture.testKeepCopyOfPackageFragment,
		"a listed time selects its revision":              historyFixture.testListedTime,
		"an interrupted undeletion is completed":          historyFixture.testInterruptedUndeletion,
		"a directory is undeleted after one of its files": historyFixture.testUndeletionAfterOneFile,
		"earlier deletions stay and are reported":         historyFixture.testUndeletionOfParts,
		"conflicts outlast an undeletion and a move":      historyFixture.testConflictsAreKept,
		"the case of a name is restored":                  historyFixture.testCaseOnlyRename,
		"a kept copy takes a deleted original's name":     historyFixture.testKeepCopyOfDeletedOriginal,
	} {
		namespace := cluster.CreateNamespace(cluster.Admin, "history")
		t.Run(name, func(t *testing.T) { test(historyFixture{&fixture{Cluster: cluster, t: t, namespace: namespace}}) })
	}
}

func (f historyFixture) formatRemote(path string) string { return f.namespace.String() + ":" + path }

// findFile returns the zero value if path does not exist.
func (f historyFixture) findFile(path string) api.FileInfo {
	file, err := f.Admin.Stat(f.t.Context(), f.namespace, client.Query{Path: path})
	if api.GetCode(err) != api.CodeNotFound {
		require.NoError(f.t, err)
	}
	return file
}

func (f historyFixture) writeText(path, text string) (revision string) {
	result, err := f.Admin.WriteFile(f.t.Context(), f.namespace, path, f.findFile(path).Revision, []byte(text))
	require.NoError(f.t, err)
	return fmt.Sprint(result.Revision)
}

func (f historyFixture) requireText(path, expected string) {
	f.t.Helper()
	content, err := f.Admin.ReadFile(f.t.Context(), f.namespace, path, 0)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(content))
}

func (f historyFixture) requirePaths(expected ...string) {
	f.t.Helper()
	require.ElementsMatch(f.t, expected, slices.Collect(maps.Keys(f.readTree(f.namespace))))
}

func (f historyFixture) moveEntry(path, destination string, conflictOf api.FileID) {
	file := f.findFile(path)
	_, err := f.Admin.Apply(f.t.Context(), f.namespace,
		api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: destination, ConflictOf: conflictOf})
	require.NoError(f.t, err)
}

// deleteEntries makes one commit for each path.
func (f historyFixture) deleteEntries(device *client.Client, paths ...string) {
	for _, path := range paths {
		_, err := device.Apply(f.t.Context(), f.namespace, api.NewDeleteOperation(f.findFile(path), f.getSeq()))
		require.NoError(f.t, err)
	}
}

func (f historyFixture) testRevisionAfterNameReuse() {
	otherRevision, revision := f.writeText("final", "another film"), f.writeText("draft", "first cut")
	f.writeText("draft", "second cut")
	f.moveEntry("final", "old", 0)
	f.moveEntry("draft", "final", 0)
	require.Equal(f.t, "first cut", f.runAsAdmin(0, "get", f.formatRemote("final"), "-", "--revision", revision))
	require.Equal(f.t, "another film", f.runAsAdmin(0, "get", f.formatRemote("final"), "-", "--revision", otherRevision))
	f.runAsAdmin(0, "cp", f.formatRemote("final"), f.formatRemote("copies/"), "--revision", revision)
	f.requireText("copies/final", "first cut")
	f.runAsAdmin(0, "restore", f.formatRemote("final"), "--revision", revision)
	f.requireText("final", "first cut")
	f.deleteEntries(f.Admin, "final")
	f.runAsAdmin(0, "restore", f.formatRemote("final"), "--revision", revision)
	f.requireText("final", "first cut")
	f.requirePaths("copies", "copies/final", "final", "old")
}

func (f historyFixture) testRevisionAfterDirectoryRename() {
	f.writeText("job/audio/mix", "mix")
	revision, mixID := f.writeText("job/cut", "first cut"), f.findFile("job/audio/mix").FileID
	f.moveEntry("job", "renamed", 0)
	f.writeText("renamed/added", "added")
	f.deleteEntries(f.Admin, "renamed/audio")
	for _, path := range []string{"renamed/cut", "renamed"} {
		f.writeText("renamed/cut", "second cut")
		f.runAsAdmin(0, "restore", f.formatRemote(path), "--revision", revision)
		f.requireText("renamed/cut", "first cut")
	}
	f.requirePaths("renamed", "renamed/cut", "renamed/audio", "renamed/audio/mix")
	require.Equal(f.t, mixID, f.findFile("renamed/audio/mix").FileID)
	f.runAsAdmin(1, "get", f.formatRemote("job/cut"), "-", "--revision", f.writeText("unrelated", ""))
}

func (f historyFixture) testRevisionOfRenamedDatabase() {
	f.writeText("old.db-wal", "first log")
	revision := f.writeText("old.db", "SQLite format 3\x00first")
	f.moveEntry("old.db", "new.db", 0)
	f.writeText("new.db", "second")
	f.writeText("new.db-journal", "second log")
	f.runAsAdmin(0, "restore", f.formatRemote("new.db"), "--revision", revision)
	f.requirePaths("new.db", "new.db-wal", "old.db-wal")
	f.requireText("new.db-wal", "first log")
}

func (f historyFixture) testListedTime() {
	f.writeText("cut", "approved")
	for _, layout := range []string{time.DateTime, time.RFC3339, time.RFC3339Nano} {
		require.Contains(f.t, f.runAsAdmin(0, "restore", f.formatRemote("cut"), "--time", f.findFile("cut").Time.Local().Format(layout)), "at seq 1 ")
	}
}

func (f historyFixture) testInterruptedUndeletion() {
	f.createSmallFiles("frames/%04d", 1100, 0)
	past := client.Location{Namespace: f.namespace, Path: "frames", Seq: f.getSeq()}
	f.deleteEntries(f.Admin, "frames")
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	_, err := f.Admin.Restore(client.WithTreeProgress(ctx, func(int, int) { cancel() }), past)
	require.ErrorIs(f.t, err, context.Canceled)
	f.writeText("frames/0000", "edited")
	f.writeText("frames/added", "added")
	f.moveEntry("frames/0001", "moved", 0)
	f.deleteEntries(f.Admin, "frames/0002")

	f.runAsAdmin(0, "restore", f.formatRemote("frames/1099"))
	require.Contains(f.t, f.runAsAdmin(0, "restore", f.formatRemote("frames")), "0 reverted, 76 undeleted, 0 deleted")
	f.requireText("frames/0000", "edited")
	f.requireText("frames/1098", "frames/1098")
	require.Contains(f.t, f.runAsAdmin(2, "restore", f.formatRemote("frames")), "is not deleted")
}

func (f historyFixture) testUndeletionAfterOneFile() {
	f.createSmallFiles("job/%d", 3, 0)
	f.deleteEntries(f.Admin, "job")
	for _, path := range []string{"job/0", "job/1", "job"} {
		f.runAsAdmin(0, "restore", f.formatRemote(path))
	}
	f.requirePaths("job", "job/0", "job/1", "job/2")
}

func (f historyFixture) testUndeletionOfParts() {
	bob := f.CreateDevice("bob", "laptop")
	require.NoError(f.t, f.Admin.SetMember(f.t.Context(), f.namespace, "bob", api.RoleEditor))
	for _, path := range []string{"job/a", "job/b", "job/obsolete", "job/audio/c", "job/audio/d", "unrelated"} {
		f.writeText(path, path)
	}
	f.deleteEntries(f.Admin, "job/a", "unrelated", "job/audio/c")
	f.deleteEntries(bob.Client, "job/obsolete")
	_, err := bob.WriteFile(f.t.Context(), f.namespace, "job/b", f.findFile("job/b").Revision, []byte("edited"))
	require.NoError(f.t, err)
	f.deleteEntries(f.Admin, "job/audio", "job")
	require.Contains(f.t, f.runAsAdmin(0, "restore", f.formatRemote("job")), "earlier are left out: 3.")
	f.requirePaths("job", "job/b")
	for _, path := range []string{"job/a", "job/audio", "job/audio/c"} {
		f.runAsAdmin(0, "restore", f.formatRemote(path))
	}
	f.requirePaths("job", "job/a", "job/b", "job/audio", "job/audio/c", "job/audio/d")
	f.requireText("job/b", "edited")
}

func (f historyFixture) createConflict(originalPath, copyPath string) {
	f.writeText(originalPath, "original")
	f.writeText(copyPath, "copy")
	f.moveEntry(copyPath, copyPath, f.findFile(originalPath).FileID)
}

func (f historyFixture) testConflictsAreKept() {
	requireConflict := func(namespace api.NamespaceID) {
		conflicts, err := f.Admin.ListConflicts(f.t.Context(), namespace)
		require.NoError(f.t, err)
		require.Len(f.t, conflicts, 1)
		require.Equal(f.t, []string{"job/cut", "job/copy"}, []string{conflicts[0].Original.Path, conflicts[0].Copy.Path})
	}
	f.createConflict("job/cut", "job/copy")
	f.deleteEntries(f.Admin, "job")
	f.runAsAdmin(0, "restore", f.formatRemote("job"))
	requireConflict(f.namespace)
	archive := f.CreateNamespace(f.Admin, "archive")
	f.runAsAdmin(0, "mv", f.formatRemote("job"), "archive:")
	requireConflict(archive)
}

func (f historyFixture) testCaseOnlyRename() {
	revision := f.writeText("site/Art/Logo.png", "first")
	f.writeText("site/Art/Logo.png", "second")
	f.moveEntry("site/Art/Logo.png", "site/Art/logo.png", 0)
	f.moveEntry("site/Art", "site/art", 0)
	f.runAsAdmin(0, "restore", f.formatRemote("site"), "--revision", revision)
	f.requirePaths("site", "site/Art", "site/Art/Logo.png")
	f.requireText("site/Art/Logo.png", "first")
}

func (f historyFixture) testKeepCopyOfDeletedOriginal() {
	f.createConflict("job/cut", "job/copy")
	f.writeText("job/copy-wal", "log")
	f.deleteEntries(f.Admin, "job/cut")
	f.moveEntry("job", "renamed", 0)
	f.writeText("renamed/cut", "another file")
	require.Contains(f.t, f.runAsAdmin(3, "resolve", f.formatRemote("renamed/copy"), "--keep", "copy"), "already exists")
	f.deleteEntries(f.Admin, "renamed/cut")
	f.runAsAdmin(0, "resolve", f.formatRemote("renamed/copy"), "--keep", "copy")
	f.requirePaths("renamed", "renamed/cut", "renamed/cut-wal")
	f.requireText("renamed/cut", "copy")
}

func (f historyFixture) testKeepCopyOfPackageFragment() {
	keepCopy := func(expectedExitCode int, copyPath string, memberPaths ...string) string {
		for _, memberPath := range memberPaths {
			f.writeText(copyPath+"/"+memberPath, copyPath)
		}
		f.moveEntry(copyPath, copyPath, f.findFile("final.key").FileID)
		return f.runAsAdmin(expectedExitCode, "resolve", f.formatRemote(copyPath), "--keep", "copy")
	}
	f.writeText("final.key/index", "original")
	f.writeText("final.key/data/slides", "original")
	require.Contains(f.t, keepCopy(1, "deck.key", "index", "data/other"), `lacks "data/slides"`)
	f.requireText("final.key/data/slides", "original")
	f.requireText("deck.key/index", "deck.key")

	keepCopy(0, "deck.key", "data/slides")
	f.requireText("final.key/data/slides", "deck.key")

	keepCopy(0, "final (conflict ana laptop 2027-01-08).key", "index")
	f.requirePaths("final.key", "final.key/index")

	keepCopy(1, "draft.key", "new-index")
	f.runAsAdmin(0, "rm", "-r", f.formatRemote("final.key"))
	f.runAsAdmin(0, "resolve", f.formatRemote("draft.key"), "--keep", "copy")
	f.requirePaths("final.key", "final.key/new-index")
}
