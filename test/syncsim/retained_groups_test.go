package syncsim

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
)

const lateDatabaseName = "catalog (conflict ben laptop 2027-01-08).db"

// groupChanges are a colleague's changes to the database at databasePath and its log.
var groupChanges = map[string]func(ana *device, databasePath string){
	"both files": func(ana *device, databasePath string) {
		ana.writeFiles(snapshot{databasePath: "db2", databasePath + "-wal": "log2"})
	},
	"only the database": func(ana *device, databasePath string) { ana.editFile(databasePath, "db2") },
	"only the log":      func(ana *device, databasePath string) { ana.editFile(databasePath+"-wal", "log2") },
	"checkpoint": func(ana *device, databasePath string) {
		ana.editFile(databasePath, "db2")
		ana.removeEntry(databasePath + "-wal")
	},
	"deletion of the directory": func(ana *device, databasePath string) { ana.removeEntry(path.Dir(databasePath)) },
}

func TestLateWriteToAGroupReturnsTheWholeGroup(t *testing.T) {
	for _, databasePath := range []string{"job/old/catalog.db", "job/Photos.photoslibrary/catalog.db"} {
		files := snapshot{databasePath: "db1", databasePath + "-wal": "log1", "job/notes": "notes"}
		for _, suffix := range []string{"", "-wal"} {
			runVariants(t, files, groupChanges, func(t *testing.T, w *world, ana, ben *device, change func(*device, string)) {
				descriptor := ben.openHidden(databasePath + suffix) // The other file is known to be closed.
				change(ana, databasePath)
				expected := w.requireConvergence()
				require.Equal(t, 2, ben.countRetainedFiles())
				ben.editWhileStopped(func() { descriptor.Rewrite([]byte("late"), false) })
				copyPath := "job/" + lateDatabaseName
				if expected["job/old/catalog.db"] != "" {
					copyPath = "job/old/" + lateDatabaseName
				}
				expected[copyPath], expected[copyPath+"-wal"] = "db1", "log1"
				expected[copyPath+suffix] = "late"
				require.Equal(t, expected, w.requireConvergence())
				require.Len(t, w.listConflicts(), 1)
				require.Equal(t, copyPath, w.listConflicts()[0].Copy.Path)
				require.Zero(t, ben.countRetainedFiles())
			})
		}
	}
}

func TestGroupIsReleasedWhenAllItsFilesAreClosed(t *testing.T) {
	runVariants(t, snapshot{"job/catalog.db": "db1", "job/catalog.db-wal": "log1"}, groupChanges, func(t *testing.T, w *world, ana, ben *device, change func(*device, string)) {
		descriptor := ben.openHidden("job/catalog.db-wal")
		change(ana, "job/catalog.db")
		expected := w.requireConvergence()
		descriptor.Close()
		w.runFor(2 * time.Second)
		require.Zero(t, ben.countRetainedFiles())
		require.Equal(t, expected, w.requireConvergence())
		require.Empty(t, w.listConflicts())
	})
}

func TestLogWithALongNameReturnsWithItsDatabase(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	name := strings.Repeat("n", 200)
	ana, ben := w.startWithFiles(snapshot{name: "db1", name + "-wal": "log1"})
	descriptor := ben.openHidden(name + "-wal")
	groupChanges["both files"](ana, name)
	w.requireConvergence()
	descriptor.Rewrite([]byte("late"), false)
	w.runFor(2 * time.Second)
	requireLogWithDatabase(t, w.requireConvergence(), descriptor)
}

// requireLogWithDatabase checks that the file of descriptor is a synced log beside a conflict copy of its database.
func requireLogWithDatabase(t *testing.T, files snapshot, descriptor memfs.Descriptor) {
	t.Helper()
	require.Len(t, descriptor.ListPaths(), 1)
	databasePath, isLog := strings.CutSuffix(descriptor.ListPaths()[0], "-wal")
	require.True(t, isLog && names.RemoveConflictLabels(databasePath) != databasePath, "databasePath %q", databasePath)
	require.Equal(t, [2]string{"db1", "late"}, [2]string{files[databasePath], files[databasePath+"-wal"]}, "files %v", files)
}

func TestLateLogKeepsItsDatabaseAfterACrashAtEveryRename(t *testing.T) {
	for name, change := range groupChanges {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
				w, _ := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(snapshot{"job/catalog.db": "db1", "job/catalog.db-wal": "log1"})
				descriptor, operationCount, isWritten := ben.openHidden("job/catalog.db-wal"), 0, false
				hasCrashed = false
				ben.intercept = func(operation, _ string) error {
					if operation == "rename" || operation == "exchange" || operation == "unlink" { // The two downloads run their operations concurrently.
						if operationCount++; operationCount == crashIndex+1 {
							hasCrashed = true
							ben.crashClient()
						}
					}
					return nil
				}
				change(ana, "job/catalog.db")
				for range 3 {
					if w.runFor(5 * time.Second); !isWritten && !isVisible(descriptor) {
						descriptor.Rewrite([]byte("late"), false)
						isWritten = true
					}
					if ben.engine == nil {
						ben.startClient()
					}
				}
				w.traceEvent("crashIndex %d", crashIndex)
				requireLogWithDatabase(t, w.requireConvergence(), descriptor)
			}
		})
	}
}

func TestLogWhoseDatabaseIsGoneReturnsUnderAnotherSuffix(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"catalog.db": "db1", "catalog.db-wal": "log1"})
	database, log := ben.openHidden("catalog.db"), ben.openHidden("catalog.db-wal")
	groupChanges["both files"](ana, "catalog.db")
	expected := w.requireConvergence()
	require.NoError(t, ben.disk.RemoveFile(database.ListPaths()[0]))
	log.Rewrite([]byte("late"), false)
	w.runFor(2 * time.Second)
	expected["catalog.db-wal (conflict ben laptop 2027-01-08).orphaned"] = "late"
	require.Equal(t, expected, w.requireConvergence())
	require.Len(t, w.listConflicts(), 1)
	require.Equal(t, w.listConflicts()[0].Copy.FileID, w.listConflicts()[0].Copy.ConflictOf)
}
