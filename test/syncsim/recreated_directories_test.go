package syncsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// X180: a new directory took the node of the one that had moved from its location into another new directory.
func TestMovedDirectoriesKeepTheirEntriesWhenTheirNamesAreReused(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			expected := snapshot{"b": directoryMarker, "b/1": "b1", "b/c": directoryMarker, "b/c/2": "c2", "d": directoryMarker, "d/3": "d3"}
			w, _ := newSimulatedWorld(t, 2)
			ana, ben := w.devices[0], w.devices[1]
			ana.writeFiles(expected)
			ana.startClient()
			ben.listsOnDemand, ben.isOnDemand = true, true
			ben.startClient()
			if w.runUntilSynced(); seed%2 == 0 {
				ben.openDirectories("b", "b/c", "d")
			}
			random, movable := rand.New(rand.NewPCG(seed, 0)), []string{"b", "d"}
			for step := range 1 + random.IntN(3) {
				source := movable[random.IntN(len(movable))]
				parent, temporary := fmt.Sprint([]string{"a", "z"}[random.IntN(2)], step), "temporary"
				ben.moveEntry(source, temporary)
				require.NoError(t, ben.disk.MakeDirectory(source))
				if random.IntN(2) == 0 {
					parent = path.Join(source, parent)
				}
				require.NoError(t, ben.disk.MakeDirectory(parent))
				ben.moveEntry(temporary, parent+"/old")
				previous := maps.Clone(expected)
				maps.DeleteFunc(expected, func(entryPath, _ string) bool { return strings.HasPrefix(entryPath, source+"/") })
				for _, entryPath := range slices.Sorted(maps.Keys(previous)) {
					if remainder, isMoved := strings.CutPrefix(entryPath, source+"/"); isMoved {
						expected[parent+"/old/"+remainder] = previous[entryPath]
					}
				}
				expected[parent], expected[parent+"/old"] = directoryMarker, directoryMarker
			}
			w.runUntilSynced()
			require.Equal(t, expected, w.readServer())
			require.Empty(t, w.listConflictsAndMarks())
		})
	}
}
