package syncsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithUnreadRevision runs each variant after ben has loaded filePath, and ana's edit of it has arrived.
// ben's save must then be announced. In "reloaded" he reads the file just before, and it must be no conflict copy.
func runWithUnreadRevision(t *testing.T, filePath string, variants map[string]func(w *world, simulated *server, ana, ben *device)) {
	for name, run := range variants {
		for outcome, expectedCount := range map[string]int{"stale": 1, "reloaded": 0} {
			t.Run(name+"/"+outcome, func(t *testing.T) {
				w, simulated := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(snapshot{filePath: "r1", "song.band/log": "log", "song.band/take": "take"})
				ben.loadFile(filePath)
				ana.editFile(filePath, "ana")
				w.requireConvergence()
				if run(w, simulated, ana, ben); expectedCount == 0 {
					ben.loadFile(filePath)
				}
				replacedData := w.readServer()[filePath]
				ben.writeFile(filePath, "ben")
				w.runFor(time.Second)
				ben.loadFile("song.band/take") // It follows the save.
				if w.requireConvergence(); slices.Contains(w.readSupersededData(), "ana") {
					replacedData = "ana" // Ben may have appended to it.
				}
				w.requireAnnouncedSave(replacedData, "ben")
				require.LessOrEqual(t, len(w.listConflicts()), expectedCount)
			})
		}
	}
}

func TestOnlyAnEarlierReadAdvancesTheBaseOfAPackage(t *testing.T) {
	runWithUnreadRevision(t, "song.band/project", map[string]func(*world, *server, *device, *device){
		"later read": func(*world, *server, *device, *device) {},
		"autosave": func(w *world, _ *server, _, ben *device) {
			ben.writeFile("song.band/autosave", "r1")
			w.requireConvergence()
		},
		"append": func(w *world, _ *server, _, ben *device) {
			ben.writeFile("song.band/log", "log, longer")
			w.requireConvergence()
		},
		"uncommitted append": func(_ *world, _ *server, _, ben *device) { ben.writeFile("song.band/log", "log, longer") },
		"uncommitted autosave": func(w *world, _ *server, _, ben *device) {
			ben.writeFile("song.band/autosave", "r1")
			w.runFor(time.Second)
		},
	})
}

func TestRevisionStaysUnreadUntilItIsRead(t *testing.T) {
	const filePath = "job/poster"
	recreateFile := func(w *world, ana, ben *device) {
		w.requireConvergence()
		ben.restartClient()
		ana.writeFile(filePath, "new")
		w.requireConvergence()
	}
	runWithUnreadRevision(t, filePath, map[string]func(*world, *server, *device, *device){
		"append": func(w *world, _ *server, _, ben *device) {
			ben.writeFile(filePath, "ana, longer")
			w.requireConvergence()
		},
		"exclusion": func(w *world, _ *server, _, ben *device) {
			require.NoError(t, ben.engine.SetSelection([]string{"job"}, nil))
			w.runUntilSynced()
			require.NoError(t, ben.engine.SetSelection(nil, nil))
			w.requireConvergence()
		},
		"new history": func(w *world, simulated *server, _, _ *device) {
			w.restoreServer(simulated, len(simulated.commits))
			w.requireConvergence()
		},
		"deletion": func(w *world, _ *server, ana, ben *device) { ana.removeEntry(filePath); recreateFile(w, ana, ben) },
		"deletion of the moved directory": func(w *world, _ *server, ana, ben *device) {
			ana.moveEntry("job", "archive")
			w.requireConvergence()
			ana.removeEntry("archive")
			recreateFile(w, ana, ben)
		},
	})
}

func TestSlowSaveThroughABackupNameIsAConflictUnlessReloaded(t *testing.T) {
	runVariants(t, snapshot{"poster": "r1"}, map[string]int{"stale": 1, "reloaded": 0}, func(t *testing.T, w *world, ana, ben *device, expectedCount int) {
		ben.loadFile("poster")
		ana.editFile("poster", "ana")
		if w.requireConvergence(); expectedCount == 0 {
			ben.loadFile("poster")
		}
		ben.moveEntry("poster", "poster.bak")
		w.runFor(6 * time.Second)
		ben.writeFile("poster", "ben")
		ben.removeEntry("poster.bak")
		w.requireConvergence()
		require.Len(t, w.listConflicts(), expectedCount)
	})
}
