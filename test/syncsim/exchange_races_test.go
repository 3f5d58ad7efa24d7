package syncsim

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSavesAroundTheExchangeOfAConflictReplaceNoRevision(t *testing.T) {
	for operationIndex := range 12 {
		w, _ := newSimulatedWorld(t, 2)
		ana, ben := w.startWithFiles(snapshot{"poster": "r1"})
		ben.loadFile("poster")
		ana.editFile("poster", "ana")
		w.requireConvergence()
		ben.writeFile("poster", "first")
		ben.runOnceBefore("exchange", "poster", func() {
			ben.writeFile("poster", "second")
			remainingCount := operationIndex
			ben.intercept = func(string, string) error {
				if remainingCount--; remainingCount < 0 {
					ben.intercept = nil
					saveThroughTemporaryFile(ben, "poster", "third")
					ben.loadFile("poster")
				}
				return nil
			}
		})
		files := w.requireConvergence()
		require.Contains(t, slices.AppendSeq(w.readSupersededData(), maps.Values(files)), "ana")
		requireContent(t, files, "third")
	}
}
