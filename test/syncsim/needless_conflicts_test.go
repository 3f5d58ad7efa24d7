package syncsim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/ignore"
)

func TestSaveOfTheRulesLeavesAnIgnoredEditAlone(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"config.env": "r1"})
	ben.writeFiles(snapshot{ignore.FileName: "*.env\n", "config.env": "local"})
	w.runUntilSynced()
	ben.removeEntry(ignore.FileName)
	w.runFor(2 * time.Second)
	ben.writeFile(ignore.FileName, "*.env\n*.bak\n")
	w.runUntilSynced()
	require.Equal(t, snapshot{ignore.FileName: "*.env\n*.bak\n", "config.env": "local"}, ben.takeSnapshot("."))
}

func TestNewerDeliveryWithNewInodesIsNoBackup(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(nil)
	files := snapshot{"a": "r1", "b": "r1", "c": "r1"}
	ana.restoreFiles(files, w.now.Add(-24*time.Hour))
	w.requireConvergence()
	ana.stopClient()
	maps.Copy(files, snapshot{"a": "r2", "new": "r1"})
	ana.restoreFiles(files, w.now.Add(-time.Hour))
	ana.startClient()
	require.Equal(t, files, w.requireConvergence())
}

func TestIndexOfAShapefileNeedsNoRead(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.startWithFiles(snapshot{"sites.shp": "r1", "sites.shx": "r1"})
	for turn := range 3 {
		w.devices[turn%2].editFile("sites.shp", fmt.Sprint("turn ", turn))
		w.devices[turn%2].writeFile("sites.shx", fmt.Sprint("turn ", turn))
		require.Len(t, w.requireConvergence(), 2)
	}
}

func TestLockFileOfASiblingMakesNoSaveStale(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"01_scene.docx": "r1"})
	ben.writeFile("~$_scene.docx", "ben")
	ana.writeFile("02_scene.docx", "r1")
	w.runUntilSynced()
	ben.editFile("02_scene.docx", "r2")
	w.runUntilSynced()
	require.Equal(t, snapshot{"01_scene.docx": "r1", "02_scene.docx": "r2"}, w.readServer())
}
