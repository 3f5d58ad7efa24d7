package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

func TestFileWithoutACtimeIsReadBeforeItIsDestroyed(t *testing.T) {
	type variant struct{ editedPath, deletedPath string }
	variants := map[string]variant{
		"edit": {"take", ""}, "deletion": {"take", "take"}, "deletion of the parent": {"job/take", "job"},
		"edit of a package": {"Song.logicx/take", ""}, "deletion of a package": {"Song.logicx/take", "Song.logicx"},
		"edit of a group": {"roads.dbf", ""},
	}
	for name, hasHiddenEdit := range map[string]bool{"hidden edit": true, "no edit": false} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, nil, variants, func(t *testing.T, w *world, ana, ben *device, current variant) {
				ben.disk.HasWeakIdentities = true // A written file has its mtime as its ctime.
				ben.writeFiles(snapshot{"take": "r1", "job/take": "r1", "Song.logicx/take": "r1", "Song.logicx/index": "r1", "roads.shp": "r1", "roads.dbf": "r1"})
				w.requireConvergence()
				require.NoError(t, ben.disk.SetUsage(current.editedPath, localfs.OpenForReading))
				if current.deletedPath != "" {
					ana.removeEntry(current.deletedPath)
				} else {
					ana.writeFile(current.editedPath, "r2")
				}
				expected := ana.readFile(current.editedPath)
				w.runFor(20 * time.Second)
				if hasHiddenEdit {
					require.NoError(t, ben.disk.AlterData(current.editedPath, []byte("xx")))
				}
				require.NoError(t, ben.disk.SetUsage(current.editedPath, localfs.Unused))
				if files := w.requireConvergence(); hasHiddenEdit {
					require.Contains(t, slices.Collect(maps.Values(files)), "xx")
				} else {
					require.Equal(t, expected, files[current.editedPath])
					require.Empty(t, w.listConflicts())
				}
			})
		})
	}
}
