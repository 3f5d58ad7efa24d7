//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUndeletionMixesNoVersions(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	p := f.openProject(t, "Versions")
	p.writeRemoteFile("job/song.logicx/old", 0, "")
	p.deleteRemoteEntry("job/song.logicx")
	var revision api.Seq
	for _, name := range []string{"a.txt", "closed.db-wal", "closed.db", "open.db", "open.db-wal", "song.logicx/new"} {
		revision = p.writeRemoteFile("job/"+name, 0, name)
	}
	p.deleteRemoteEntry("job/closed.db-wal")
	p.deleteRemoteEntry("job")
	p.writeRemoteFile("job/open.db", 0, "another database")
	p.applyOperations(p.bob, api.Operation{Op: api.OpRestore, Path: "job/a.txt", SourceRevision: revision})
	p.moveRemoteFile(p.bob, "job/a.txt", "a.txt", 0)
	p.openTab("deleted")
	p.activateControl("Restore job")
	p.waitForText("Another entry is now called job")
	require.Equal(t, []string{"job/open.db"}, p.listRemotePaths("job"))

	// Only the command line merges into a directory with other files.
	result := f.RunCLI(f.bob.Token, "restore", "Versions:job")
	require.Equal(t, 3, result.ExitCode, result.Stderr)
	require.Equal(t, []string{"job/closed.db", "job/open.db", "job/song.logicx"}, p.listRemotePaths("job"))
	require.Equal(t, []string{"job/song.logicx/new"}, p.listRemotePaths("job/song.logicx"))
}
