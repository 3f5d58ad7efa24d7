package syncsim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func TestDeletionOfADirectoryKeepsUploadedDataWithAnIgnoredName(t *testing.T) {
	for name, current := range map[string]struct {
		size   int
		isKept bool
	}{
		".script.txt.swp": {20, true}, "~$budget.xlsx": {5000, true}, "mix.final-shm": {20, true},
		"~$notes.docx": {162, false}, "catalog.db-shm": {32 << 10, false}, ".DS_Store": {6148, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			_, ben := w.startWithFiles(snapshot{"job/notes": "r1", "source": strings.Repeat("x", current.size)})
			source := w.listFiles(client.History, client.Query{Path: "source"})[0]
			w.commitDirectly(simulated, api.Operation{Op: api.OpCopy, Path: "job/" + name, SourceFileID: source.FileID})
			w.runUntilSynced()
			ben.removeEntry("job")
			w.runUntilSynced()
			require.Equal(t, current.isKept, w.readServer()["job/"+name] != "")
			require.NotContains(t, w.readServer(), "job/notes")
		})
	}
}
