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
	// prepareProject deletes a directory, and then calls writeDatabase to put another database at one of its paths.
	prepareProject := func(name string, writeDatabase func(p project, revision api.Seq)) project {
		p := f.openProject(t, name)
		p.writeRemoteFile("job/song.logicx/old", 0, "")
		p.deleteRemoteEntry("job/song.logicx")
		var revision api.Seq
		for _, name := range []string{"a.txt", "closed.db-wal", "closed.db", "open.db", "open.db-wal", "song.logicx/new"} {
			revision = p.writeRemoteFile("job/"+name, 0, name)
		}
		p.deleteRemoteEntry("job/closed.db-wal")
		p.deleteRemoteEntry("job")
		writeDatabase(p, revision)
		p.applyOperations(p.bob, api.Operation{Op: api.OpRestore, Path: "job/a.txt", SourceRevision: revision})
		p.moveRemoteFile(p.bob, "job/a.txt", "a.txt", 0)
		p.openTab("deleted")
		p.activateControl("Restore job")
		return p
	}
	requireNoMixture := func(p project) {
		require.Equal(t, []string{"job/closed.db", "job/open.db", "job/song.logicx"}, p.listRemotePaths("job"))
		require.Equal(t, []string{"job/song.logicx/new"}, p.listRemotePaths("job/song.logicx"))
	}

	// The browser merges into a directory whose files all come from the deleted one.
	p := prepareProject("Edited", func(p project, revision api.Seq) {
		restored, err := p.bob.Apply(t.Context(), p.namespace, api.Operation{Op: api.OpRestore, Path: "job/open.db", SourceRevision: revision})
		require.NoError(t, err)
		p.writeRemoteFile("job/open.db", restored.Seq, "another database")
	})
	p.waitForText("Restored job, except")
	requireNoMixture(p)

	// Only the command line merges into a directory with other files.
	p = prepareProject("Versions", func(p project, _ api.Seq) { p.writeRemoteFile("job/open.db", 0, "another database") })
	p.waitForText("Another entry is now called job")
	require.Equal(t, []string{"job/open.db"}, p.listRemotePaths("job"))
	result := f.RunCLI(f.bob.Token, "restore", "Versions:job")
	require.Equal(t, 3, result.ExitCode, result.Stderr)
	requireNoMixture(p)
}
