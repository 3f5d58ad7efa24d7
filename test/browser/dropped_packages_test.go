//go:build browser

package browser

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// dropPackage drops a directory called talk.key with one file.
func (p project) dropPackage(memberPath, content string) {
	packagePath := filepath.Join(p.t.TempDir(), "talk.key")
	filePath := filepath.Join(packagePath, memberPath)
	require.NoError(p.t, os.MkdirAll(filepath.Dir(filePath), 0o700))
	require.NoError(p.t, os.WriteFile(filePath, []byte(content), 0o600))
	p.dropPath(packagePath)
}

func TestDroppedPackageIsNotMergedIntoAnotherVersion(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Talks")
	p.waitForText("This folder is empty")
	p.dropPackage("index-1", "first")
	p.waitForText("2 saved") // The file, and then the package.
	p.activateControl("Clear finished")

	p.dropPackage("index-2", "skipped")
	p.activateControl("Skip")
	p.waitForText("Skipped")
	require.Equal(t, []string{"talk.key"}, p.listRemotePaths(""))

	p.dropPackage("data/index-3", "third")
	p.activateControl("Keep both")
	p.waitForText("Saved as a conflict copy")
	p.waitUntil("[...document.querySelectorAll('.badge')].some((badge) => badge.textContent === 'Saved')")
	require.Equal(t, []string{"talk.key/index-1"}, p.listRemotePaths("talk.key"))
	conflicts, err := p.bob.ListConflicts(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Len(t, conflicts, 1)
	require.Equal(t, "talk.key", conflicts[0].Original.Path)
	require.Equal(t, "third", p.readRemoteFile(conflicts[0].Copy.Path+"/data/index-3"))
}

func TestInterruptedPackageUploadIsNoVersion(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Talks")
	p.writeRemoteFile("talk.key/index", 0, "original")
	p.waitForText("talk.key")
	packagePath := filepath.Dir(p.writeLocalFile("talk.key/index", "copy", time.Now()))
	for _, name := range []string{"1", "2", "3", "4"} { // More than MAX_CONCURRENT_UPLOADS.
		require.NoError(t, os.WriteFile(filepath.Join(packagePath, name), []byte(name), 0o600))
	}
	requireConflictCount := func(expectedCount int) {
		conflicts, err := p.bob.ListConflicts(t.Context(), p.namespace)
		require.NoError(t, err)
		require.Len(t, conflicts, expectedCount)
	}
	p.holdResponses()
	p.dropPath(packagePath)
	p.activateControl("Keep both")
	p.waitUntil("responseCount === 3")
	requireConflictCount(0)

	evaluateScript[bool](p.page, "[...document.querySelectorAll('button')].filter((button) => button.textContent === 'Cancel').forEach((button) => button.click()), releaseResponses()")
	p.waitForText("is incomplete")
	requireConflictCount(0)

	p.dropPath(packagePath)
	p.activateControl("Keep both")
	p.waitForText("Saved as a conflict copy")
	requireConflictCount(1)
}

func TestPackageWhoseNameIsTakenDuringItsUploadBecomesAConflictCopy(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Talks")
	p.waitForText("This folder is empty")
	p.holdResponses()
	p.dropPackage("nested.app/index", "alice")
	p.waitUntil("responseCount === 1")
	p.writeRemoteFile("talk.key/index", 0, "bob")
	evaluateScript[bool](p.page, "releaseResponses()")
	p.waitForText("Saved as a conflict copy")
	require.Equal(t, []string{"talk.key/index"}, p.listRemotePaths("talk.key"))
	conflicts, err := p.bob.ListConflicts(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Len(t, conflicts, 1)
	require.Equal(t, "alice", p.readRemoteFile(conflicts[0].Copy.Path+"/nested.app/index"))
}

func TestFragmentDoesNotReplaceItsPackage(t *testing.T) {
	p := startFixture(t, localcluster.Options{}).openProject(t, "Talks")
	p.writeRemoteFile("final.key/index", 0, "original")
	p.writeRemoteFile("final.key/data/slides", 0, "original")
	p.writeRemoteFile("deck.key/index", 0, "copy")
	original, err := p.bob.Stat(t.Context(), p.namespace, client.Query{Path: "final.key"})
	require.NoError(t, err)
	p.moveRemoteFile(p.bob, "deck.key", "deck.key", original.FileID)
	p.openTab("conflicts")
	p.activateControl("Keep copy")
	p.waitForText("lacks data/slides")

	p.writeRemoteFile("deck.key/data/slides", 0, "copy")
	p.activateControl("Keep copy")
	p.waitForText("Delete final.key?")
	p.activateControl("Delete")
	p.waitForText("No unresolved conflicts")
	require.Equal(t, "copy", p.readRemoteFile("final.key/data/slides"))
}
