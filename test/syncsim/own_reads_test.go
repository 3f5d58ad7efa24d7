package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackageSaveThatIsReadBackIsAnnounced(t *testing.T) {
	const memberPath, temporaryPath = "song.band/data", "song.band/data.tmp"
	variants := map[string]func(w *world, ben *device){
		"temporary member": func(w *world, ben *device) {
			ben.writeFile(temporaryPath, "ben")
			w.requireConvergence()
			ben.loadFile(temporaryPath)
			ben.moveEntry(temporaryPath, memberPath)
		},
		"package from outside": func(_ *world, ben *device) {
			ben.runStep()
			ben.writeFile("outside/data", "ben")
			ben.moveEntry("outside", "song.band")
			ben.accesses.TakeEvents() // The directory had no watch.
			ben.runOnceBefore("readdir", "song.band", func() { ben.loadFile(memberPath) })
		},
	}
	for name, expectedCount := range map[string]int{"stale": 1, "reloaded": 0} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, snapshot{memberPath: "r1"}, variants, func(t *testing.T, w *world, ana, ben *device, savePackage func(*world, *device)) {
				ben.loadFile(memberPath)
				ana.editFile(memberPath, "ana")
				if w.requireConvergence(); expectedCount == 0 {
					ben.loadFile(memberPath)
				}
				savePackage(w, ben)
				w.requireAnnouncedSave("ana", "ben")
				require.LessOrEqual(t, len(w.listConflicts()), expectedCount)
			})
		})
	}
}

func TestEditOfAnOwnNewFileInAnUnreadPackageIsNoConflict(t *testing.T) {
	runWithUnreadRevision(t, "song.band/project", map[string]func(*world, *server, *device, *device){
		"note": func(w *world, _ *server, _, ben *device) {
			ben.writeFile("song.band/note", "first")
			for _, data := range []string{"second", "third"} {
				w.requireConvergence()
				ben.editFile("song.band/note", data)
			}
			w.requireConvergence()
			require.Empty(w.t, w.listConflicts())
		},
	})
}
