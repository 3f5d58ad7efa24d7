package syncsim

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRepeatedImportKeepsCollidingNames(t *testing.T) {
	w, _ := newSimulatedWorld(t, 1)
	card := w.devices[0]
	card.options.KeepsLocalNames, card.options.RemovalDelay = true, 0
	card.writeFiles(snapshot{"Audio/take": "r1", "audio/take": "r2"})
	expected := card.takeSnapshot(".")
	card.startClient()
	w.runUntilSynced()
	seq := w.getSeq()
	card.stopClient()
	card.stateFS = vfs.NewCrashableMem()
	card.startClient()
	w.runUntilSynced()
	require.Equal(t, expected, card.takeSnapshot("."))
	require.Equal(t, seq, w.getSeq())
}
