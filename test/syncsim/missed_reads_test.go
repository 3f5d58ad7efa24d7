package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadThatOnlyTheAccessTimeShowsGivesABase(t *testing.T) {
	variants := map[string]string{"file": "poster", "package": "song.logicx/data"}
	runVariants(t, snapshot{"poster": "r1", "song.logicx/data": "r1"}, variants, func(t *testing.T, w *world, ana, ben *device, filePath string) {
		ben.accesses.readPath = filePath
		ana.editFile(filePath, "ana")
		w.requireConvergence()
		ben.accesses.readPath = ""
		ben.writeFile(filePath, "ben")
		require.Equal(t, "ana", w.requireConvergence()[filePath])
		require.Len(t, w.listConflicts(), 1)
	})
}
