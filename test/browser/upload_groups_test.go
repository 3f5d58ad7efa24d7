//go:build browser

package browser

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUploadsAfterADownload(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	t.Run("a log follows its database into a conflict", f.testLosingDatabaseKeepsItsLog)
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
	logPath := p.writeLocalFile("shots.db-wal", "by alice", time.Now())
	p.pickFiles(logPath, p.writeLocalFile("shots.db", "first", time.Now()))
	p.waitForText("Saved as a conflict copy")
	conflicts, err := p.bob.ListConflicts(t.Context(), p.namespace)
	require.NoError(t, err)
	require.Len(t, conflicts, 1)
	require.Equal(t, "by alice", p.readRemoteFile(conflicts[0].Copy.Path+"-wal"))
	p.pickFiles(logPath)
	p.waitForText("Upload both files together")
	_, err = p.bob.Stat(t.Context(), p.namespace, client.Query{Path: "shots.db-wal"})
	require.Error(t, err)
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
}
