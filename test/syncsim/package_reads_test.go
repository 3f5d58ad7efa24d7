package syncsim

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// editInstalledPackage makes ben's package lose a conflict. He loads and edits the winning version before the
// disk operation with operationIndex, counted from the installation. It returns false if there is no such operation.
func editInstalledPackage(t *testing.T, operationIndex int) (hasEdited bool) {
	const memberPath = "p.rtfd/a"
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{memberPath: "r1", "p.rtfd/b": "b", "poster.psd": "p1"})
	ben.loadFile("poster.psd")
	ana.editFile("poster.psd", "p2")
	w.requireConvergence()
	remainingCount := operationIndex
	ben.intercept = func(operation, _ string) error {
		if operation == "setattr" || hasEdited || ben.readFile(memberPath) != "ana" {
			return nil
		}
		// The client stats this pinned file for each write event, also while it records the package.
		ben.writeFile("poster.psd", "p2")
		if hasEdited = remainingCount == 0; hasEdited {
			directory, err := ben.disk.Stat("p.rtfd")
			require.NoError(t, err)
			_, isWatched := ben.accesses.watchedIdentities.Load(directory.Identity)
			require.True(t, isWatched, "the installed package has no watch at operation %d", operationIndex)
			ben.editFile(memberPath, "ben after ana")
		}
		remainingCount--
		return nil
	}
	w.editOffline(func() {
		ana.editFile(memberPath, "ana")
		ben.editFile(memberPath, "ben")
	}, ana, ben)
	if contents := slices.Collect(maps.Values(w.requireConvergence())); hasEdited {
		require.Subset(t, contents, []string{"ben", "ben after ana"}, "edit at operation %d", operationIndex)
	}
	return hasEdited
}

func TestEditOfAJustInstalledPackageKeepsTheEarlierConflictCopy(t *testing.T) {
	for operationIndex := range 20 {
		require.True(t, editInstalledPackage(t, operationIndex))
	}
}
