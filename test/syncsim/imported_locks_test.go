package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportUploadsALockFileWhoseNameIsTaken(t *testing.T) {
	for _, document := range []string{"first", "second"} {
		w, _ := newSimulatedWorld(t, 2)
		for index, files := range []snapshot{{"bin.avb": "first", "bin.lck": "first lock"}, {"bin.avb": document, "bin.lck": "second lock"}} {
			card := w.devices[index]
			card.options.KeepsLocalNames, card.options.RemovalDelay, card.isUploadOnly = true, 0, true
			card.writeFiles(files)
			card.startClient()
		}
		w.runUntilSynced()
		for _, content := range []string{"first", document, "first lock", "second lock"} {
			requireContent(t, w.readServer(), content)
		}
		require.NotEmpty(t, w.listConflicts())
	}
}
