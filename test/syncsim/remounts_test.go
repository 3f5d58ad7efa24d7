package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestWriteThatLostItsTimestampIsFoundAfterARemount(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].disk.RemountVolume()
	_, ben := w.startWithFiles(snapshot{"catalog": "r1", "intact": "r1"})
	ben.stopClient()
	require.NoError(t, ben.disk.AlterData("catalog", []byte("r2")))
	ben.disk.RemountVolume()
	ben.startClient()
	ben.runStep()
	ben.restartClient() // A clean stop before the verification does not cancel it.
	require.Equal(t, snapshot{"catalog": "r1", "intact": "r1", formatCopyName("catalog", "ben", ""): "r2"}, w.requireConvergence())
	require.Len(t, w.readHistory("intact"), 1)

	ben.runOnceBefore("open", "intact", func() { t.Error("the client opened the file without a remount") })
	ben.restartClient()
	w.requireConvergence()
}

func TestChangesOvertakeTheVerificationOfAVolume(t *testing.T) {
	w, _ := newSimulatedWorld(t, 1)
	ana := w.devices[0]
	ana.writeFiles(generateFiles("archive", 1500))
	ana.startClient()
	w.runUntilSynced()
	ana.stopClient()
	ana.disk.RemountVolume()
	ana.writeFile("job/cut", "r1")
	w.runFor(10 * roundDuration)
	ana.startClient()
	for seq := w.getSeq(); w.getSeq() == seq; {
		w.runFor(roundDuration)
	}
	report := ana.engine.BuildReport()
	require.Equal(t, status.Pending, report.State)
	require.Greater(t, report.PendingCount, 500, "files that remain to be verified at the first commit")
	w.runUntilSynced()
}
