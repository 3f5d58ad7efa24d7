package syncsim

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// startLazyRun commits a tree of depth 4 from the first device. The others list on demand, and each operation is followed by some browsing.
func (r *randomRun) startLazyRun() {
	for _, directoryPath := range []string{"a", "a/a", "a/a/b", "a/b", "a/b/a", "b", "b/a", "b/a/a", "b/b"} {
		r.devices[0].writeFile(directoryPath+"/c.txt", "first in "+directoryPath)
		r.retained["first in "+directoryPath] = true
	}
	r.devices[0].startClient()
	r.runFor(20 * roundDuration)
	for _, current := range r.devices[1:] {
		current.listsOnDemand, current.maxNodeCount = true, pickElement(r, []int{0, 1, 1})
	}
	browseRate := pickElement(r, []float64{0.1, 0.3, 0.9})
	r.userOperation = func(current *device) {
		if r.runUserOperation(current); r.drawChance(browseRate) {
			r.browseDirectory(pickElement(r, r.devices))
		} else if r.drawChance(0.05) {
			r.now = r.now.Add(11 * time.Minute) // Directories become idle, and are unloaded.
		}
	}
}

func (r *randomRun) browseDirectory(current *device) {
	directoryPath := pickElement(r, current.listDirectoryPaths())
	if goal := pickElement(r, []listings.Goal{listings.Listed, listings.ChildInstalled, listings.Installed}); current.engine != nil {
		current.traceEvent("USER list %q", directoryPath)
		current.requestListing(directoryPath, goal)
	}
}

func (d *device) listDirectoryPaths() []string {
	entries := d.takeSnapshot(".")
	return append(slices.DeleteFunc(slices.Sorted(maps.Keys(entries)), func(entryPath string) bool { return entries[entryPath] != directoryMarker }), ".")
}

// listEverything restarts each device as one that stores the whole namespace. A child that a listed directory lacks stays absent.
func (r *randomRun) listEverything() {
	for _, current := range r.devices {
		current.listsOnDemand, current.options.OnlyPaths = false, nil
		current.restartClient()
	}
}

func (r *randomRun) requireRetainedContents(files snapshot) {
	for _, data := range files {
		delete(r.retained, data)
	}
	r.excuseConflictCopyRevisions()
	require.Empty(r.t, r.retained, "contents are lost")
}

// requireListedDirectories checks that the disk of reader is part of expected, and has every child of each directory that it calls listed.
func (r *randomRun) requireListedDirectories(reader *device, expected snapshot) {
	actual := reader.takeSnapshot(".")
	require.Subset(r.t, expected, actual, "disk of %s", reader.name)
	for entryPath := range expected {
		if parent, err := reader.disk.Stat(path.Dir(entryPath)); err == nil && reader.engine.IsListed(parent.Identity) {
			require.Contains(r.t, actual, entryPath, "disk of %s", reader.name)
		}
	}
}

func (r *randomRun) requireCommitsOnlyFrom(writer *device) {
	for _, commit := range r.server.commits {
		require.Equal(r.t, writer.name, commit.scope.User, "a device without a user made a commit")
	}
}

// The users also write into, move and delete directories that are not listed, which a mount would list first.
func TestRandomOperationsInLazilyListedDirectoriesLoseNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices
		r.startLazyRun()
		r.runEvents()
		r.runUntilSynced()
		for _, current := range r.devices[1:] {
			r.requireListedDirectories(current, r.readServer())
		}
		r.listEverything()
		r.requireRetainedContents(r.decideLostDeletions(true)) // A swap and a deletion during a stop look like a restored backup.
	}, 9017) // T213: endless conflict copies of a package that is beneath its own member.
}

func TestRandomOperationsReachTheListedDirectoriesOfReaders(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices[:1]
		r.startLazyRun()
		rootID := r.statFile("a").FileID
		r.devices[2].rootID = rootID
		r.runEvents()
		r.runFor(20 * time.Second)
		root, err := r.observer.Stat(r.t.Context(), r.namespace, client.Query{FileID: rootID})
		if api.GetCode(err) == api.CodeNotFound { // The user has deleted it.
			r.devices[2].stopClient()
			r.devices = r.devices[:2]
		}
		r.runUntilSynced()
		for _, reader := range r.devices[1:] {
			expected := snapshot{}
			for entryPath, data := range r.readServer() {
				if relativePath, isInside := strings.CutPrefix(entryPath, root.Path+"/"); reader.rootID == 0 {
					expected[entryPath] = data
				} else if isInside {
					expected[relativePath] = data
				}
			}
			r.requireListedDirectories(reader, expected)
			for _, entryPath := range slices.Sorted(maps.Keys(expected)) {
				if expected[entryPath] == directoryMarker {
					reader.openDirectories(entryPath)
				}
			}
			require.Equal(r.t, expected, reader.takeSnapshot("."))
		}
		r.requireCommitsOnlyFrom(r.devices[0])
	})
}

func (r *randomRun) selectOnlyPaths() {
	for _, current := range r.devices[1:] {
		current.listsOnDemand, current.options.OnlyPaths = false, pickElement(r, [][]string{{"a"}, {"a/b"}, {"b/a/a/c.txt"}, {"a/a/b", "b/b"}})
	}
}

func TestRandomOperationsReachTheSelectedPathsOfReaders(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices[:1]
		r.startLazyRun()
		r.selectOnlyPaths()
		r.runEvents()
		r.runFor(30 * time.Second)
		for _, reader := range r.devices[1:] {
			rules, expected := ignore.ParseRules(nil, reader.options.ExcludedPaths).WithOnlyPaths(reader.options.OnlyPaths), r.readServer()
			maps.DeleteFunc(expected, func(entryPath, data string) bool { return rules.IsIgnored(entryPath, data == directoryMarker) })
			require.Subset(r.t, reader.takeSnapshot("."), expected, "disk of %s: %+v", reader.name, reader.engine.BuildReport())
		}
		r.requireCommitsOnlyFrom(r.devices[0])
	})
}

func TestRandomOperationsWithSelectedPathsLoseNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices
		r.startLazyRun()
		r.selectOnlyPaths()
		r.runEvents()
		r.runFor(20 * time.Second)
		r.listEverything()
		r.removeRestrictions()
		r.requireRetainedContents(r.decideLostDeletions(true)) // A swap and a deletion during a stop look like a restored backup.
	})
}

func TestRandomServerRestoreWithLazilyListedDirectoriesLosesNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers, r.server.hasNoForkRecords = r.devices, r.drawChance(0.3)
		r.startLazyRun()
		r.runEvents()
		r.excuseConflictCopyRevisions()
		excuseStubs := r.retainStoredContents()
		commitCount := r.random.IntN(len(r.server.commits) + 1)
		r.traceEvent("RESTORE %d of %d commits", commitCount, len(r.server.commits))
		r.restoreServer(r.server, commitCount)
		r.runEvents()
		r.runFor(10 * time.Second)
		r.listEverything()
		files := r.decideLostDeletions(r.drawChance(0.5))
		excuseStubs()
		r.requireRetainedContents(files)
	}, 8100040)
}
