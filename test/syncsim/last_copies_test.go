package syncsim

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// deleteRemoteEntry deletes an entry as another device would.
func (w *world) deleteRemoteEntry(entryPath string) {
	entry, err := w.observer.Stat(w.t.Context(), w.namespace, client.Query{Path: entryPath})
	require.NoError(w.t, err)
	operations := []api.Operation{api.NewDeleteOperation(entry, w.getSeq())}
	_, err = w.observer.Commit(w.t.Context(), w.namespace, client.Commit{Operations: operations, HistoryID: "h", IdempotencyKey: "deletion of " + entryPath})
	require.NoError(w.t, err)
}

// It is the regression test of X616.
func TestReincludedLastCopyStaysOnDisk(t *testing.T) {
	for _, filePath := range []string{"media/clip", "media/Deck.key/photo", "media/catalog.db"} {
		for _, variant := range []string{"pattern", "exclusion", "stopped client", "reused path", "renamed"} {
			t.Run(path.Base(filePath)+" "+variant, func(t *testing.T) {
				w, simulated := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(snapshot{filePath: "only copy", "media/catalog.db-wal": "log", "media/deleted": "in the history", "cut": "r1"})
				if variant == "exclusion" {
					ben.setExclusions("media")
				} else {
					ana.writeFile(ignore.FileName, "media/\n")
				}
				w.runUntilSynced()
				if ana.stopClient(); variant == "stopped client" {
					ben.stopClient()
				}
				w.deleteRemoteEntry("media")
				_, err := simulated.shards.Purge(t.Context(), ownerScope, "purge", filePath)
				require.NoError(t, err)
				if variant == "reused path" {
					operations := []api.Operation{{Op: api.OpPut, Path: filePath}}
					_, err = w.observer.Commit(t.Context(), w.namespace, client.Commit{Operations: operations, HistoryID: "h", IdempotencyKey: "reuse"})
					require.NoError(t, err)
				}
				w.devices = []*device{ben}
				switch ben.writeFile(ignore.FileName, ""); variant {
				case "exclusion":
					ben.setExclusions()
				case "stopped client":
					ben.startClient()
				}
				for range 2 {
					w.runFor(time.Minute)
					require.Equal(t, "only copy", ben.readFile(filePath))
					require.Empty(t, ben.readFile("media/deleted"))
					require.Empty(t, w.readServer()[filePath])
					report := ben.engine.BuildReport()
					require.Equal(t, status.Blocked, report.State, "%+v", report)
					require.Contains(t, fmt.Sprint(report.Blocked), "may be the last copy")
					ben.restartClient()
				}
				if variant == "renamed" {
					ben.moveEntry(filePath, "kept")
					require.Equal(t, "only copy", w.requireConvergence()["kept"])
				} else {
					ben.removeEntry(filePath)
					require.Empty(t, w.requireConvergence()[filePath])
				}
			})
		}
	}
}

// requireBlockedLastCopy checks that filePath keeps its content and is blocked, before and after a restart.
func (d *device) requireBlockedLastCopy(filePath string) {
	w, t := d.world, d.world.t
	for range 2 {
		w.runFor(time.Minute)
		require.Equal(t, "only copy", d.readFile(filePath))
		require.Empty(t, w.readServer()[filePath])
		report := d.engine.BuildReport()
		require.Equal(t, status.Blocked, report.State, "%+v", report)
		require.Contains(t, fmt.Sprint(report.Blocked), "may be the last copy")
		d.restartClient()
	}
}

// It is a regression test of X821.
func TestReincludedFileWhoseSupersededVersionIsPurgedStaysOnDisk(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"media/clip": "only copy"})
	ben.setExclusions("media")
	w.runUntilSynced()
	first := w.statFile("media/clip")
	ana.writeFile("media/clip", "proxy")
	w.runFor(time.Minute)
	administratorScope := ownerScope
	administratorScope.IsAdministrator = true
	result, err := simulated.shards.PurgeSuperseded(t.Context(), administratorScope, []api.Version{{FileID: first.FileID, Revision: first.Revision}}, w.now)
	require.NoError(t, err)
	require.Len(t, result.Purged, 1)
	ana.removeEntry("media/clip")
	w.runFor(time.Minute)
	ben.setExclusions()
	ben.requireBlockedLastCopy("media/clip")
	ben.removeEntry("media/clip")
	require.Empty(t, w.requireConvergence()["media/clip"])
}

// It is a regression test of X821.
func TestReincludedDuplicateOfAMovedFileIsRemovedUnlessItIsPurged(t *testing.T) {
	for _, movedPath := range []string{"media/day/clip", "media/day"} {
		for _, isPurged := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s purged=%t", path.Base(movedPath), isPurged), func(t *testing.T) {
				w, simulated := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(snapshot{"media/day/clip": "only copy"})
				fileID := w.statFile("media/day/clip").FileID
				ben.setExclusions("media")
				w.runUntilSynced()
				ana.moveEntry(movedPath, "moved")
				w.runFor(time.Minute)
				ben.stopClient()
				if isPurged {
					_, err := simulated.shards.PurgeByID(t.Context(), ownerScope, "purge", fileID)
					require.NoError(t, err)
				}
				ben.options.ExcludedPaths = nil
				ben.startClient()
				if isPurged {
					ben.requireBlockedLastCopy("media/day/clip")
					ben.removeEntry("media/day/clip")
					ben.writeFile("cut", "r1") // The simulation pushes no purge by itself.
				}
				require.Empty(t, w.requireConvergence()["media/day/clip"])
			})
		}
	}
}

func TestPurgeAfterAReinclusionDeletesTheLocalFile(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"media/clip": "r1"})
	ben.setExclusions("media")
	ben.setExclusions()
	w.requireConvergence()
	_, err := simulated.shards.Purge(t.Context(), ownerScope, "purge", "media/clip")
	require.NoError(t, err)
	ben.writeFile("cut", "r1") // The simulation pushes no purge by itself.
	require.Equal(t, snapshot{"cut": "r1"}, w.requireConvergence())
}

// It is the regression test of X608.
func TestRemovedPatternOnADriveUploadsNoDeletedFile(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].isOnDemand = true
	ana, ben := w.startWithFiles(snapshot{"media/stub": "stub", "media/complete": "complete", "media/kept": "kept", "media/edited": "r1", "media/old/stub": "old"})
	require.NoError(t, ben.hydrateFile("media/complete"))
	w.runUntilSynced()
	ana.writeFile(ignore.FileName, "media/\n")
	w.runUntilSynced()
	for _, entryPath := range []string{"media/stub", "media/complete", "media/old"} {
		w.deleteRemoteEntry(entryPath)
	}
	ben.writeFile("media/edited", "by ben")
	w.runFor(time.Minute)
	ben.restartClient()
	ana.writeFile(ignore.FileName, "")
	require.Equal(t, snapshot{ignore.FileName: "", "media/kept": "kept", "media/edited": "by ben"}, w.requireConvergence())
}
