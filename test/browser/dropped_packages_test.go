//go:build browser

package browser

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
	p.waitForText("Saved")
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
