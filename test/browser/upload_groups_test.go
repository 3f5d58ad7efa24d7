//go:build browser

package browser

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUploadsAfterADownload(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	t.Run("a log follows its database into a conflict", f.testLosingDatabaseKeepsItsLog)
	t.Run("an unseen log is not replaced", f.testUnseenLog)
	t.Run("a leftover companion conflicts with the whole group", f.testConflictWithALeftoverCompanion)
	t.Run("a shapefile is saved or skipped whole", f.testShapefileIsOneCommit)
	t.Run("an own later save hides no edit", f.testEditBeforeOwnSave)
}

func (p project) downloadFile(name string) {
	p.activateControl(name)
	p.activateControl("Download")
	p.readDownload(name)
	p.closeDialog()
}

func (f fixture) testLosingDatabaseKeepsItsLog(t *testing.T) {
	p := f.openProject(t, "Losing database")
	revision := p.writeRemoteFile("shots.db", 0, "first")
	p.downloadFile("shots.db")
	p.writeRemoteFile("shots.db", revision, "by bob")
	const logContent = "\x37\x7f\x06\x82 by alice"
	logPath := p.writeLocalFile("shots.db-wal", logContent, time.Now())
	p.pickFiles(logPath, p.writeLocalFile("shots.db", "first", time.Now()))
	p.waitForText("Saved as a conflict copy")
	conflicts, err := p.bob.ListConflicts(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Len(t, conflicts, 1)
	require.Equal(t, logContent, p.readRemoteFile(conflicts[0].Copy.Path+"-wal"))
	p.pickFiles(logPath)
	p.waitForText("Upload both files together")
	_, err = p.bob.Stat(t.Context(), p.namespace, client.Query{Path: "shots.db-wal"})
	require.Error(t, err)
	p.pickFiles(p.writeLocalFile("shots.db-journal", "a diary", time.Now()))
	p.waitUntil("/1 saved|2 failed/.test(document.body.innerText)")
	require.Equal(t, "a diary", p.readRemoteFile("shots.db-journal"))
}

func (f fixture) testConflictWithALeftoverCompanion(t *testing.T) {
	p := f.openProject(t, "Leftover table")
	p.writeRemoteFile("ROADS.DBF", 0, "old table")
	_, err := p.bob.Apply(t.Context(), p.namespace, api.Operation{Op: api.OpDelete, Path: "ROADS.SHP", BaseRevision: p.writeRemoteFile("ROADS.SHP", 0, "old")})
	require.NoError(t, err)
	p.pickFiles(p.writeLocalFile("ROADS.DBF", "table", time.Now()), p.writeLocalFile("ROADS.SHP", "geometry", time.Now()))
	p.activateControl("Keep both")
	p.waitForText("Saved as a conflict copy")
	conflicts, err := p.bob.ListConflicts(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Equal(t, "geometry", p.readRemoteFile(conflicts[0].Copy.Path))
	require.Zero(t, f.RunCLI(f.alice.Token, "resolve", p.namespace.String()+":"+conflicts[0].Copy.Path, "--keep", "copy").ExitCode)
	require.Equal(t, "geometry", p.readRemoteFile("ROADS.SHP"))
	require.Equal(t, "table", p.readRemoteFile("ROADS.DBF"))
}

func (f fixture) testShapefileIsOneCommit(t *testing.T) {
	p := f.openProject(t, "Shapefile")
	pickFiles := func(content string, names ...string) {
		var localPaths []string
		for _, name := range names {
			localPaths = append(localPaths, p.writeLocalFile(name, content, time.Now()))
		}
		p.pickFiles(localPaths...)
	}
	requireSeq := func(expected int) {
		namespace, err := p.bob.GetNamespace(t.Context(), p.namespace)
		require.NoError(t, err)
		require.EqualValues(t, expected, namespace.Seq)
		p.activateControl("Clear finished")
	}
	pickFiles("", "parcels.dbf", "parcels.shp")
	p.waitForText("parcels.shp, parcels.dbf")
	p.waitForText("1 saved")
	requireSeq(1)
	pickFiles("second", "parcels.shx", "parcels.shp")
	p.activateControl("Skip")
	p.waitForText("Skipped")
	requireSeq(1)
	pickFiles("third", "parcels.shx", "parcels.shp")
	p.activateControl("Replace")
	p.waitForText("1 saved")
	requireSeq(2)
	require.Equal(t, "third", p.readRemoteFile("parcels.shx"))
}

func (f fixture) testEditBeforeOwnSave(t *testing.T) {
	p := f.openProject(t, "Hidden edit")
	revision := p.writeRemoteFile("cut.txt", 0, "draft")
	p.downloadFile("cut.txt")
	revision = p.writeRemoteFile("cut.txt", revision, "by bob")
	_, err := f.alice.WriteFile(t.Context(), p.namespace, "cut.txt", revision, []byte("by bob and alice"))
	require.NoError(t, err)
	p.dropFile("cut.txt", "draft by alice")
	p.waitForText("Saved as a conflict copy")
	require.Equal(t, "by bob and alice", p.readRemoteFile("cut.txt"))

	p.activateControl("Clear finished")
	require.Zero(t, f.RunCLI(f.alice.Token, "resolve", p.namespace.String()+":cut.txt", "--keep", "copy").ExitCode)
	p.dropFile("cut.txt", "next draft by alice")
	p.waitUntil("/Saved as a conflict copy|already exists/.test(document.body.innerText)")
	require.True(t, evaluateScript[bool](p.page, "document.body.innerText.includes('already exists')"), "the kept copy is the base of the next upload")
}

func (f fixture) testUnseenLog(t *testing.T) {
	p := f.openProject(t, "Unseen log")
	p.writeRemoteFile("shots.db", 0, "first")
	p.downloadFile("shots.db")
	p.writeRemoteFile("shots.db-wal", 0, "by bob")
	p.pickFiles(p.writeLocalFile("shots.db", "first", time.Now()), p.writeLocalFile("shots.db-wal", "by alice", time.Now()))
	p.waitUntil("/Saved as a conflict copy|already exists/.test(document.body.innerText)")
	conflicts, err := p.bob.ListConflicts(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Len(t, conflicts, 1)
	require.Equal(t, "by bob", p.readRemoteFile("shots.db-wal"))
}
