package syncsim

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func selectSubtree(files snapshot, rootPath string) snapshot {
	files = maps.Clone(files)
	maps.DeleteFunc(files, func(entryPath, _ string) bool { return !strings.HasPrefix(entryPath, rootPath+"/") })
	return files
}

// requireAtomicSave checks the package at rootPath on the server before each request of writer, and on reader before each of its operations.
func (w *world) requireAtomicSave(writer, reader *device, rootPath string, save func()) {
	versions := []snapshot{selectSubtree(writer.takeSnapshot("."), rootPath)}
	save()
	expected := writer.takeSnapshot(".")
	versions = append(versions, selectSubtree(expected, rootPath))
	writer.intercept = func(operation, _ string) error {
		if operation == "commit" {
			require.Contains(w.t, versions, selectSubtree(w.readServer(), rootPath), "server")
		}
		return nil
	}
	reader.intercept = func(operation, _ string) error {
		if operation != "setattr" { // It is called concurrently.
			require.Contains(w.t, versions, selectSubtree(reader.takeSnapshot("."), rootPath), "disk")
		}
		return nil
	}
	defer func() { writer.intercept, reader.intercept = nil, nil }()
	w.requireConvergence()
	require.Equal(w.t, expected, w.readServer())
	require.Empty(w.t, w.listConflicts())
}

func TestPackageSaveIsAtomic(t *testing.T) {
	files := snapshot{"footage/take": "take", "other.key/index": "other", "other.key/still": "still"}
	maps.Copy(files, deckFiles)
	saves := map[string]func(*device){
		"many files":     func(d *device) { d.writeFiles(generateFiles("deck.key/slides", 9)); d.removeEntry("deck.key/media") },
		"file moves in":  func(d *device) { d.moveEntry("footage/take", "deck.key/take") },
		"tree moves in":  func(d *device) { d.moveEntry("footage", "deck.key/footage") },
		"file moves out": func(d *device) { d.moveEntry("deck.key/settings", "settings") },
		"tree moves out": func(d *device) { d.moveEntry("deck.key/media", "media") },
		"to a package":   func(d *device) { d.moveEntry("deck.key/settings", "other.key/settings") },
		"moved and saved": func(d *device) {
			d.moveEntry("deck.key/settings", "deck.key/options")
			d.writeFile("deck.key/options", "r2")
		},
	}
	for _, operationLimit := range []int{0, 1} {
		runVariants(t, files, saves, func(_ *testing.T, w *world, ana, ben *device, save func(*device)) {
			for _, current := range w.devices {
				current.maxPackageOperationCount = operationLimit
				current.restartClient()
			}
			w.runUntilSynced()
			w.requireAtomicSave(ana, ben, "deck.key", func() { ana.editFile("deck.key/index", "r2"); save(ana) })
			w.requireAtomicSave(ben, ana, "deck.key", func() { ben.editFile("deck.key/index", "r3"); ben.writeFile("deck.key/notes", "r3") })
		})
	}
}

func TestPackageBeyondTheCommitLimitAppearsWhole(t *testing.T) {
	w, _ := newSimulatedWorld(t, 1)
	ana := w.devices[0]
	files := generateFiles("deck.key", api.MaxOperationsPerCommit+1)
	ana.writeFiles(files)
	w.now = w.now.Add(time.Minute)
	ana.intercept = func(operation, _ string) error {
		if operation == "commit" {
			require.Zero(t, len(selectSubtree(w.readServer(), "deck.key")))
		}
		return nil
	}
	ana.startClient()
	require.Equal(t, files, w.requireConvergence())
}

func TestStagedPackagesKeepExcludedMembersAndConflictLinks(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths, w.devices[1].maxPackageOperationCount = []string{"deck.key/media"}, 1
	ana, ben := w.startWithFiles(nil)
	ana.writeFiles(deckFiles)
	w.runUntilSynced()
	w.editOffline(func() { ana.editFile("deck.key/index", "ana"); ben.editFile("deck.key/index", "ben") }, ben)
	w.runUntilSynced()
	ben.editFile("deck.key/index", "r3")
	ben.editFile("deck.key/settings", "r3")
	w.runUntilSynced()
	ben.options.ExcludedPaths = nil
	ben.restartClient()
	copyName := formatCopyName("deck", "ben", ".key")
	require.Subset(t, w.requireConvergence(), snapshot{copyName + "/index": "ben", copyName + "/media/clip": "r1", "deck.key/index": "r3", "deck.key/media/clip": "r1"})
	require.Len(t, w.listConflicts(), 1)
	require.NotEqual(t, api.ChangeDelete, w.listConflicts()[0].Original.Op)
}

func TestStagingDirectoryOfADeletedPackageIsDeleted(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[0].maxPackageOperationCount = 1
	ana, _ := w.startWithFiles(nil)
	ana.writeFiles(deckFiles)
	ana.runOnceBefore("reply", "", func() { ana.removeEntry("deck.key") })
	w.runFor(10 * time.Second)
	require.Empty(t, w.requireConvergence())
	require.Empty(t, w.readServer())
}

// stagePackages makes packages common, and stages most of their saves.
func (r *randomRun) stagePackages() {
	r.names = []string{"a", "b", "p.fcpbundle", "q.fcpbundle"}
	for _, current := range r.devices {
		current.maxPackageOperationCount = r.random.IntN(3)
	}
}

func TestRandomOperationsOnStagedPackagesLoseNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices
		r.stagePackages()
		r.runEvents()
		for _, data := range r.requireConvergence() {
			delete(r.retained, data)
		}
		r.excuseConflictCopyRevisions()
		require.Empty(r.t, r.retained, "contents are lost")
	})
}

func TestRandomOperationsOnStagedPackagesAreReproducedExactly(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices[:1]
		r.stagePackages()
		r.runEvents()
		expected := r.devices[0].takeSnapshot(".")
		r.requireConvergence()
		require.Equal(r.t, expected, r.readServer())
		require.Empty(r.t, r.listConflicts())
		for _, commit := range r.server.commits {
			require.Equal(r.t, r.devices[0].name, commit.scope.User, "a device without a user made a commit")
		}
	})
}

func TestPackageWithAnOverwrittenMemberSyncsAfterAFailedUpload(t *testing.T) {
	for _, operationLimit := range []int{0, 1} {
		w, _ := newSimulatedWorld(t, 2)
		w.devices[0].maxPackageOperationCount = operationLimit
		ana, _ := w.startWithFiles(snapshot{"deck.key/index": "old", "deck.key/index.new": "new", "deck.key/still": "r1"})
		failureCount := 0
		ana.intercept = func(operation, _ string) error {
			if operation == "upload" && failureCount == 0 {
				failureCount++
				return errUnreachable
			}
			return nil
		}
		ana.moveEntry("deck.key/index.new", "deck.key/index")
		index := generateBlocks(1, 300) // A smaller file would be sent with its commit.
		ana.editFile("deck.key/index", index)
		ana.editFile("deck.key/still", "r2")
		require.Equal(t, snapshot{"deck.key/index": index, "deck.key/still": "r2"}, w.requireConvergence())
		require.Equal(t, 1, failureCount)
	}
}
