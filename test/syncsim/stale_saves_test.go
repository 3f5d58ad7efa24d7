package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

func TestEveryKindOfStaleSaveIsAConflict(t *testing.T) {
	type variant struct {
		path string
		save func(w *world, ben *device)
	}
	writeTemporaryPackage := func(w *world, ben *device) { ben.writeFile("talk.tmp/index", "ben"); w.runFor(time.Second) }
	variants := map[string]variant{
		"table":     {"alone.dbf", func(_ *world, ben *device) { ben.writeFile("alone.dbf", "ben") }},
		"shapefile": {"sites.dbf", func(_ *world, ben *device) { ben.writeFile("sites.dbf", "ben") }},
		"package swap": {"talk.key/index", func(w *world, ben *device) {
			writeTemporaryPackage(w, ben)
			ben.moveEntry("talk.key", "talk.old")
			ben.moveEntry("talk.tmp", "talk.key")
			w.runFor(time.Second)
			ben.removeEntry("talk.old")
		}},
		"renamed member": {"talk.key/index", func(_ *world, ben *device) {
			ben.writeFile("talk.key/index-2", "ben")
			ben.removeEntry("talk.key/index")
		}},
		"late removal of a backup": {"talk.key/index", func(w *world, ben *device) {
			ben.moveEntry("talk.key", "talk~.key")
			ben.writeFile("talk.key/index", "ben")
			w.runFor(8 * time.Second)
			ben.removeEntry("talk~.key")
		}},
		"package replacement": {"talk.key/index", func(w *world, ben *device) { writeTemporaryPackage(w, ben); ben.moveEntry("talk.tmp", "talk.key") }},
		"slow recreation": {"poster", func(w *world, ben *device) {
			ben.removeEntry("poster")
			w.runFor(5 * time.Second)
			ben.writeFile("poster", "ben")
		}},
		"unchanged header first": {"poster", func(w *world, ben *device) {
			require.NoError(w.t, ben.disk.SetUsage("poster", localfs.OpenForUpdate))
			ben.writeWithoutFsync("poster", "a")
			w.runFor(8 * time.Second)
			ben.writeFile("poster", "ben")
			require.NoError(w.t, ben.disk.SetUsage("poster", localfs.Unused))
		}},
	}
	files := snapshot{"alone.dbf": "r1", "sites.dbf": "r1", "sites.shp": "r1", "talk.key/index": "r1", "poster": "r1"}
	for name, expectedCount := range map[string]int{"stale": 1, "reloaded": 0} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, files, variants, func(t *testing.T, w *world, ana, ben *device, current variant) {
				ben.loadFile(current.path)
				ana.editFile(current.path, "ana")
				if w.requireConvergence(); expectedCount == 0 {
					ben.loadFile(current.path)
				}
				current.save(w, ben)
				requireContent(t, w.requireConvergence(), "ben")
				require.Len(t, w.listConflicts(), expectedCount)
			})
		})
	}
}

// commitDirectly commits operations as a client without sync does.
func (w *world) commitDirectly(simulated *server, operations ...api.Operation) {
	result, err := w.observer.Commit(w.t.Context(), w.namespace, client.Commit{HistoryID: simulated.historyID, IdempotencyKey: client.NewIdempotencyKey(), Operations: operations})
	require.NoError(w.t, err)
	w.committedSeq = result.Seq
}

func TestPackageCommitConflictsWithAConcurrentPut(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(deckFiles)
	ben.runOnceBefore("commit", "", func() { w.commitDirectly(simulated, api.Operation{Op: api.OpPut, Path: "deck.key/added"}) })
	ben.editFile("deck.key/index", "ben")
	require.Subset(t, w.requireConvergence(), snapshot{"deck.key/index": "r1", formatCopyName("deck", "ben", ".key/index"): "ben"})
}

func TestSupersededSaveWithAnOldModifiedTimeHasANotice(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(nil)
	ana.restoreFiles(snapshot{"poster": "ana"}, w.now.Add(-48*time.Hour))
	w.requireConvergence()
	ben.editFile("poster", "ben")
	w.requireConvergence()
	require.Len(t, ana.engine.BuildReport().Notices, 1)
}

func TestUndoneMoveHasANotice(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"x/f": "r1", "y/f": "r1"})
	w.editOffline(func() { ana.moveEntry("x", "y/x"); ben.moveEntry("y", "x/y") }, ben)
	w.requireConvergence()
	require.Len(t, ben.engine.BuildReport().Notices, 1)
	require.Empty(t, ana.engine.BuildReport().Notices)
}
