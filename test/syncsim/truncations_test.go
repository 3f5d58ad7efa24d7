package syncsim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveInPlaceThatRestoresARemovedLineConflicts(t *testing.T) {
	type variant struct {
		addedData     string
		conflictCount int
	}
	middle := strings.Repeat("another line\n", 400)
	for _, isRestarted := range []bool{false, true} {
		runVariants(t, snapshot{"cut.edl": "1\n\n2\n" + middle + "3\n"}, map[string]variant{
			"line added":        {"\n2\n" + middle + "3\n4\n", 1},
			"first line edited": {"\nben\n" + middle + "3\n", 1},
			"last line edited":  {"\n2\n" + middle + "ben\n", 1},
			"append":            {"\n4\n", 0},
			"similar lines":     {"\n22\n13\n", 0},
			"blank line":        {"\n", 0},
		}, func(t *testing.T, w *world, ana, ben *device, current variant) {
			ben.loadFile("cut.edl")
			ana.editFile("cut.edl", "1\n")
			if w.requireConvergence(); isRestarted {
				ben.unreadPath = "cut.edl"
				ben.restartClient()
				w.requireConvergence()
			}
			ben.writeFile("cut.edl", "1\n"+current.addedData)
			ben.loadFile("cut.edl") // It does not make the revision the base.
			requireContent(t, w.requireConvergence(), "1\n"+current.addedData)
			require.Len(t, w.listConflicts(), current.conflictCount)
		})
	}
}

func TestDelimitersOfRecordsAreNoRestoredLines(t *testing.T) {
	formatRecord := func(name string) string { return "BEGIN\n  " + name + "\nEND\n" }
	files := snapshot{"crew": formatRecord("kept") + formatRecord("removed")}
	runVariants(t, files, map[string]string{"append": "new", "stale save": "removed"}, func(t *testing.T, w *world, ana, ben *device, name string) {
		ben.loadFile("crew")
		ana.editFile("crew", formatRecord("kept"))
		w.requireConvergence()
		ben.writeFile("crew", formatRecord("kept")+formatRecord(name))
		w.requireConvergence()
		require.Equal(t, name == "removed", len(w.listConflicts()) > 0)
	})
}
