package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCherokeeNamesThatDifferByCaseBothSync(t *testing.T) {
	for secondIndex := range 2 {
		w, _ := newSimulatedWorld(t, 2)
		ana, _ := w.startWithFiles(snapshot{"notes": "r1"})
		ana.writeFiles(snapshot{"ᏣᎳᎩ.txt": "first file", "ᏣᎳᎩ/a": "first child"})
		w.devices[secondIndex].writeFiles(snapshot{"Ꮳꮃꭹ.txt": "second file", "ꮳꮃꭹ/b": "second child"})
		files := w.requireConvergence()
		for _, content := range []string{"first file", "first child", "second file", "second child"} {
			requireContent(t, files, content)
		}
		require.NotEmpty(t, w.listConflicts())
		ana.moveEntry("notes", "ꮳꮃꭹ.txt")
		requireContent(t, w.requireConvergence(), "r1")
	}
}
