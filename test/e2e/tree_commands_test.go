package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// createSmallFiles creates fileCount files with distinct contents. pathFormat takes the index.
func (f *fixture) createSmallFiles(pathFormat string, fileCount int, conflictOf api.FileID) {
	for start := 0; start < fileCount; start += 1000 {
		var commit client.Commit
		for index := start; index < min(start+1000, fileCount); index++ {
			path := fmt.Sprintf(pathFormat, index)
			content := block.New([]byte(path))
			commit.Blocks = append(commit.Blocks, content)
			commit.Operations = append(commit.Operations, api.Operation{Op: api.OpPut, Path: path, Blocks: []api.BlockClaim{{Ref: content.Ref}}, ConflictOf: conflictOf})
		}
		_, err := f.Admin.Commit(f.t.Context(), f.namespace, commit)
		require.NoError(f.t, err)
	}
}

func TestEmptyPathNeedsTheWholeNamespaceFlag(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.CreateNamespace(f.Admin, "public")
	f.saveFile("first", 0, 5)
	f.saveFile("second", 0, 5)
	commands := [][]string{
		{"link", "create", "project:"}, {"link", "create", "project:/"}, {"cp", "project:", "public:"}, {"restore", "project", "--revision", "1"},
	}
	for _, arguments := range commands {
		require.Contains(t, f.runAsAdmin(2, arguments...), "--whole-namespace")
	}
	links, err := f.Admin.ListShareLinks(t.Context(), f.namespace)
	require.NoError(t, err)
	require.Empty(t, links)
	require.EqualValues(t, 2, f.getSeq())
	for _, arguments := range commands {
		f.runAsAdmin(0, append(arguments, "--whole-namespace")...)
	}
	require.Len(t, f.readTree(f.namespace), 1)
	f.runAsAdmin(2, "restore", "project:second", "--time", "")
	f.runAsAdmin(2, "restore", "project:second", "--revision", "0")
}

func TestNumericFlagsAreDecimalAndLogHonoursItsLimit(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for revision := range api.Seq(12) {
		_, err := f.Admin.WriteFile(t.Context(), f.namespace, "cut", revision, fmt.Append(nil, revision+1))
		require.NoError(t, err)
	}
	assert.Equal(t, "10", f.runAsAdmin(0, "get", "project:cut", "-", "--revision", "010"))
	var revisions []api.FileInfo
	require.NoError(t, json.Unmarshal([]byte(f.runAsAdmin(0, "log", "project:cut", "--limit", "5", "--json")), &revisions))
	require.Len(t, revisions, 5)
	require.EqualValues(t, 12, revisions[0].Revision)
	f.runAsAdmin(2, "get", "project:cut", "-", "--revision", "0x2")
}

func TestRestoreWithALockedFileChangesNothing(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.saveFile("job/cut", 0, 5)
	expected := f.readTree(f.namespace)
	f.saveFile("job/cut", 1, 6)
	f.createSmallFiles("job/added-%d", 1100, 0)
	bob := f.CreateDevice("bob", "laptop")
	f.runAsAdmin(0, "share", "project", "bob")
	f.runAs(bob.Token, 0, "lock", "project:job/cut")
	seq := f.getSeq()

	require.Contains(t, f.runAsAdmin(1, "restore", "project:job", "--revision", "1"), `"job/cut" is locked by user "bob"`)
	require.Equal(t, seq, f.getSeq())
	preview := f.runAsAdmin(1, "restore", "project:job", "--revision", "1", "--dry-run")
	require.Contains(t, preview, "1 reverted, 0 undeleted, 1100 deleted")
	require.Regexp(t, `locked +by bob +job/cut`, preview)
	f.runAs(bob.Token, 0, "restore", "project:job", "--revision", "1", "--dry-run")
	require.Equal(t, seq, f.getSeq())
	f.runAs(bob.Token, 0, "restore", "project:job", "--revision", "1")
	require.Equal(t, expected, f.readTree(f.namespace))
}

func TestInterruptedMoveBetweenNamespacesResumes(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	archive := f.CreateNamespace(f.Admin, "archive")
	f.saveFile("big/a/large", 0, 3<<20)
	f.saveFile("big/a/medium", 0, 300_000)
	f.saveFile("big/a/empty", 0, 0)
	f.createSmallFiles("big/b/%04d", 3100, 0)
	move := f.NewCommand(f.AdminToken, "mv", "project:big", "archive:big")
	require.NoError(t, move.Start())
	testcluster.WaitUntil(t, "the destination has two commits", func() bool {
		namespace, err := f.Admin.GetNamespace(t.Context(), archive)
		return err == nil && namespace.Seq >= 2
	})
	// This edit also keeps the command from deleting the source, if it finishes the copy before it is killed.
	_, err := f.Admin.WriteFile(t.Context(), f.namespace, "big/a/medium", 2, []byte("edited"))
	require.NoError(t, err)
	_ = move.Process.Kill() // The command may have failed already.
	require.Error(t, move.Wait())
	f.runAsAdmin(0, "mv", "project:big/b/0000", "project:big/renamed")

	expected := f.readWholeTree(f.namespace)
	f.runAsAdmin(0, "mv", "project:big", "archive:big")
	require.True(t, slices.Equal(expected, f.readWholeTree(archive)), "the destination differs from the source")
	require.Empty(t, f.readTree(f.namespace))
	require.Equal(t, "big/b/3099", f.runAsAdmin(0, "get", "archive:big/b/3099", "-"))
}

// readWholeTree returns the path and content ID of each entry, in the order of the listing.
func (f *fixture) readWholeTree(namespace api.NamespaceID) (entries []string) {
	for file, err := range f.Admin.List(f.t.Context(), namespace, client.Tree, client.Query{}) {
		require.NoError(f.t, err)
		entries = append(entries, strings.Join([]string{file.Path, file.ContentID.String()}, " "))
	}
	return entries
}
