package syncsim

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

func TestNewFileAfterAnUnrecordedRemovalDoesNotReplaceTheMovedFile(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"archived"}
	ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
	ben.runOnceBefore("fsync", ".", ben.crashClient)
	ana.moveEntry("cut", "archived")
	w.runFor(5 * time.Second)
	require.Nil(t, ben.engine)
	require.Empty(t, ben.takeSnapshot("."))
	ben.writeFile("cut", "unrelated")
	ben.startClient()
	w.runUntilSynced()
	require.Equal(t, "r1", w.readServer()["archived"])
	requireContent(t, w.readServer(), "unrelated")
}

func TestUnrecordedDownloadThatCannotBeHashedAtStartUndoesNoDeletion(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
	require.NoError(t, ben.disk.SetUsage("cut", localfs.OpenForReading))
	ana.writeFile("cut", "r2")
	superseded, err := ana.disk.Stat("cut")
	require.NoError(t, err)
	w.runFor(time.Second)
	ana.writeFile("cut", "r3")
	w.runFor(time.Second)
	ben.stopClient()
	ben.restoreFiles(snapshot{"cut": "r2"}, time.Unix(0, superseded.ModifiedTime)) // As the installation of a superseded download does.
	ana.removeEntry("cut")
	w.runFor(5 * time.Second)
	ben.intercept = func(operation, entryPath string) error {
		if operation == "open" && entryPath == "cut" {
			return syscall.EIO
		}
		return nil
	}
	ben.startClient()
	w.runFor(time.Second)
	ben.intercept = nil
	require.Empty(t, w.requireConvergence())
}
