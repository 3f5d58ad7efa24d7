package syncsim

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReselectedDocumentUploadsASaveThatDeletedMembers(t *testing.T) {
	database := snapshot{"job/catalog.db": "r1", "job/catalog.db-wal": "log"}
	repository := snapshot{"job/.git/HEAD": "r1", "job/.git/objects/ab/cdef": "object", "job/.git/refs/heads/main": "abcdef"}
	for name, test := range map[string]struct {
		excludedPath          string
		initialFiles, written snapshot
		deletedPaths          []string
	}{
		"checkpoint":                  {"job", database, snapshot{"job/catalog.db": "r1 and log"}, []string{"job/catalog.db-wal"}},
		"checkpoint of excluded file": {"job/catalog.db", database, snapshot{"job/catalog.db": "r1 and log"}, []string{"job/catalog.db-wal"}},
		"git gc": {
			"job", repository, snapshot{"job/.git/HEAD": "r1", "job/.git/objects/pack/pack-1.pack": "pack", "job/.git/packed-refs": "refs"},
			[]string{"job/.git/objects/ab", "job/.git/refs/heads/main"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			_, ben := w.startWithFiles(test.initialFiles)
			ben.setExclusions(test.excludedPath)
			ben.writeFiles(test.written)
			for _, deletedPath := range test.deletedPaths {
				ben.removeEntry(deletedPath)
			}
			w.runFor(time.Minute)
			ben.restartClient()
			w.runUntilSynced()
			ben.setExclusions()
			require.Equal(t, test.written, w.requireConvergence())
			require.Empty(t, w.listConflicts())
		})
	}
}

func TestReselectedDocumentKeepsOtherAbsentMembersOnTheServer(t *testing.T) {
	initialFiles := snapshot{
		"job/catalog.db": "r1", "job/catalog.db-wal": "log", "job/map.shp": "r1", "job/map.dbf": "table",
		"job/Deck.key/Index.zip": "r1", "job/Deck.key/Data/photo": "photo",
		"job/.git/HEAD": "r1", "job/.git/objects/ab/cdef": "object", "job/.git/lfs/objects/ab/video": "video",
	}
	for name, test := range map[string]struct {
		deletedPath string
		written     snapshot
	}{
		"log of an unchanged database": {"job/catalog.db-wal", nil},
		"table of a shapefile":         {"job/map.dbf", snapshot{"job/map.shp": "edited"}},
		"media of a package":           {"job/Deck.key/Data", snapshot{"job/Deck.key/Index.zip": "edited"}},
		"object without a new pack":    {"job/.git/objects/ab", snapshot{"job/.git/HEAD": "edited"}},
		"LFS objects":                  {"job/.git/lfs/objects", snapshot{"job/.git/objects/pack/pack-1.pack": "pack"}},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			_, ben := w.startWithFiles(initialFiles)
			ben.setExclusions("job")
			ben.writeFiles(test.written)
			ben.removeEntry(test.deletedPath)
			ben.setExclusions()
			actualFiles, expectedFiles := w.requireConvergence(), maps.Clone(initialFiles)
			maps.DeleteFunc(expectedFiles, func(filePath, _ string) bool { return test.written[filePath] != "" })
			require.Subset(t, actualFiles, expectedFiles)
		})
	}
}

func TestReselectedCheckpointConflictsWithANewerLog(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"job/catalog.db": "r1", "job/catalog.db-wal": "log"})
	ben.setExclusions("job")
	ben.writeFile("job/catalog.db", "r1 and log")
	ben.removeEntry("job/catalog.db-wal")
	ana.writeFile("job/catalog.db-wal", "log by ana")
	w.runUntilSynced()
	ben.setExclusions()
	require.Subset(t, w.requireConvergence(), snapshot{"job/catalog.db": "r1", "job/catalog.db-wal": "log by ana"})
	require.NotEmpty(t, w.listConflicts())
}
