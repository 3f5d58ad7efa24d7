package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// runVariants runs each variant on two devices that have synced files.
func runVariants[Variant any](t *testing.T, files snapshot, variants map[string]Variant, run func(t *testing.T, w *world, ana, ben *device, variant Variant)) {
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(files)
			run(t, w, ana, ben, variant)
		})
	}
}

func (d *device) restartClient() {
	d.stopClient()
	d.startClient()
}

func (d *device) writeWithoutFsync(filePath, data string) {
	file, err := d.disk.OpenWritable(filePath)
	require.NoError(d.world.t, err)
	_, err = file.WriteAt([]byte(data), 0)
	require.NoError(d.world.t, err)
}

func TestPowerLossUndoesNoAcknowledgedChange(t *testing.T) {
	runVariants(t, snapshot{"d/cut": "r1"}, map[string]func(ben *device){
		"new file":   func(ben *device) { ben.writeWithoutFsync("d/new", "r1") },
		"in place":   func(ben *device) { ben.writeWithoutFsync("d/cut", "r2, longer") },
		"same bytes": func(ben *device) { ben.removeEntry("d/cut"); ben.writeWithoutFsync("d/cut", "r1") },
		"move":       func(ben *device) { ben.moveEntry("d", "e") },
		"deletion":   func(ben *device) { ben.removeEntry("d/cut") },
	}, func(t *testing.T, w *world, _, ben *device, change func(*device)) {
		change(ben)
		expected, seq := w.requireConvergence(), w.getSeq()
		ben.crashClient()
		ben.disk.CutPower(10)
		ben.restartClient()
		require.Equal(t, expected, w.requireConvergence())
		require.Equal(t, seq, w.getSeq())
	})
}

func TestWriteThatLostItsTimestampIsFoundAfterACrash(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"catalog": "r1"})
	ben.crashClient()
	require.NoError(t, ben.disk.AlterData("catalog", []byte("r2")))
	ben.restartClient()
	ben.restartClient() // A clean stop before the verification does not cancel it.
	require.Equal(t, snapshot{"catalog": "r1", formatCopyName("catalog", "ben", ""): "r2"}, w.requireConvergence())
}

func TestCleanRestartReadsNoFile(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"catalog": "r1"})
	ben.runOnceBefore("open", "catalog", func() { t.Error("the client opened the file") })
	ben.restartClient()
	w.requireConvergence()
}

func TestBytesThatChangedWithoutAWriteAreNeitherDestroyedNorAnEdit(t *testing.T) {
	type variant struct {
		change   func(ana, ben *device)
		expected snapshot
	}
	copyName := formatCopyName("cut", "ben", "")
	runVariants(t, snapshot{"cut": "r1"}, map[string]variant{
		"remote edit":     {func(ana, _ *device) { ana.writeFile("cut", "r2") }, snapshot{"cut": "r2", copyName: "xx"}},
		"remote deletion": {func(ana, _ *device) { ana.removeEntry("cut") }, snapshot{"cut": "xx"}},
		"remote touch":    {func(ana, _ *device) { require.NoError(t, ana.disk.SetModifiedTime("cut", 1)) }, snapshot{"cut": "r1", copyName: "xx"}},
		"remote move":     {func(ana, _ *device) { ana.moveEntry("cut", "final") }, snapshot{"final": "r1", formatCopyName("final", "ben", ""): "xx"}},
		"local move":      {func(_, ben *device) { ben.moveEntry("cut", "final") }, snapshot{"cut": "r1", formatCopyName("final", "ben", ""): "xx"}},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ben.stopClient()
		require.NoError(t, ben.disk.AlterData("cut", []byte("xx")))
		ben.startClient()
		w.runUntilSynced()
		current.change(ana, ben)
		require.Equal(t, current.expected, w.requireConvergence())
		require.Len(t, w.listConflicts(), 1)
	})
}

func TestEditInTheSecondOfATransferIsUploaded(t *testing.T) {
	runVariants(t, nil, map[string]func(w *world, ana, ben *device){
		"download": func(_ *world, ana, _ *device) { ana.writeFile("take", "r1") },
		"upload": func(w *world, _, ben *device) {
			ben.writeFile("take", "r1")
			require.NoError(t, ben.disk.SetUsage("take", localfs.OpenForWriting))
			w.runFor(150 * time.Millisecond)
			require.NoError(t, ben.disk.SetUsage("take", localfs.Unused))
		},
	}, func(t *testing.T, w *world, ana, ben *device, save func(*world, *device, *device)) {
		ben.disk.HasWholeSeconds, w.now = true, w.now.Truncate(time.Second).Add(time.Second)
		startTime := w.now.UnixNano()
		if save(w, ana, ben); ana.readFile("take") != "" {
			require.NoError(t, ana.disk.SetModifiedTime("take", startTime))
		}
		w.runFor(700 * time.Millisecond)
		require.Equal(t, "r1", ben.readFile("take"))
		ben.editFile("take", "r2")
		require.Equal(t, snapshot{"take": "r2"}, w.requireConvergence())
	})
}

func TestRemoteDeletionOfADirectoryKeepsItsResourceForks(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"job/fonts/Bold": "r1", "stills/a": "r1"})
	ben.writeFiles(snapshot{"job/fonts/._Bold": "fork", "stills/.DS_Store": "view"})
	ana.removeEntry("job")
	ana.removeEntry("stills")
	w.runFor(10 * time.Second)
	require.Equal(t, snapshot{"job": directoryMarker, "job/fonts": directoryMarker, "job/fonts/._Bold": "fork"}, ben.takeSnapshot("."))
	ana.writeFile("job/fonts/Bold", "r2")
	w.runUntilSynced()
	require.Equal(t, "r2", ben.readFile("job/fonts/Bold"))
	require.Equal(t, "fork", ben.readFile("job/fonts/._Bold"))
}
