package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaleSaveThatKeepsItsMetadataAndIsReadBackIsAConflict(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"theme": "r1"})
	ben.loadFile("theme")
	ana.editFile("theme", "ana")
	w.requireConvergence()
	installed, err := ben.disk.Stat("theme")
	require.NoError(t, err)
	ben.writeFile("theme", "ben")
	ben.accesses.events[0].IsInPlace = true
	ben.changeAttributes(func() error { return ben.disk.SetModifiedTime("theme", installed.ModifiedTime) })
	ben.loadFile("theme")
	w.requireAnnouncedSave("ana", "ben")
	w.requireTurnsWithoutConflict("theme")
}
