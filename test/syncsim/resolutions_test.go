package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResolutionByAColleagueLeavesASaveStale(t *testing.T) {
	type variant struct {
		resolve  func(w *world, ana, ben *device)
		expected string
	}
	copyName := formatCopyName("poster", "ben", "")
	runVariants(t, snapshot{"poster": "r1"}, map[string]variant{
		"colleague keeps the original": {func(_ *world, ana, _ *device) { ana.removeEntry(copyName) }, "ana"},
		"colleague keeps the copy":     {func(_ *world, ana, _ *device) { ana.moveEntry(copyName, "poster") }, "ben 2"},
		"colleague keeps an edited copy": {func(w *world, ana, _ *device) {
			ana.editFile(copyName, "merged")
			w.requireConvergence()
			ana.moveEntry(copyName, "poster")
		}, "merged"},
		"author keeps the original": {func(_ *world, _, ben *device) { ben.removeEntry(copyName) }, "ben 2"},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ben.loadFile("poster")
		ana.editFile("poster", "ana")
		w.requireConvergence()
		ben.writeFile("poster", "ben 1")
		require.Equal(t, "ben 1", w.requireConvergence()[copyName])
		current.resolve(w, ana, ben)
		w.requireConvergence()
		ben.writeFile("poster", "ben 2")
		files := w.requireConvergence()
		require.Equal(t, current.expected, files["poster"])
		requireContent(t, files, "ben 2")
		w.requireTurnsWithoutConflict("poster")
	})
}
