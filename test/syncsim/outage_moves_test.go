package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUncommittedMoveSurvivesAServerRestore(t *testing.T) {
	for name, change := range map[string]func(ana *device){
		"rename":                func(ana *device) { ana.moveEntry("a", "c") },
		"case-only rename":      func(ana *device) { ana.moveEntry("a", "A") },
		"rename, then edit":     func(ana *device) { ana.moveEntry("a", "c"); ana.editFile("c", "r2") },
		"save through a backup": func(ana *device) { ana.moveEntry("a", "a.bak"); ana.writeFile("a", "new") },
		"swap":                  func(ana *device) { ana.moveEntry("a", "c"); ana.moveEntry("b", "a"); ana.moveEntry("c", "b") },
		"directory move":        func(ana *device) { ana.writeFile("archive/notes", "r1"); ana.moveEntry("job", "archive/job") },
		"package rename":        func(ana *device) { ana.moveEntry("talk.key", "final.key") },
		"member rename":         func(ana *device) { ana.moveEntry("talk.key/slide", "talk.key/title") },
		"database rename":       func(ana *device) { ana.moveEntry("db", "final"); ana.moveEntry("db-wal", "final-wal") },
	} {
		for state, isStopped := range map[string]bool{"running": false, "stopped": true} {
			t.Run(name+" while "+state, func(t *testing.T) {
				w, simulated := newSimulatedWorld(t, 2)
				files := snapshot{}
				for _, filePath := range []string{"a", "b", "job/cut", "job/day/clip", "talk.key/index", "talk.key/slide", "db", "db-wal"} {
					files[filePath] = filePath
				}
				ana, _ := w.startWithFiles(files)
				if isStopped {
					ana.stopClient()
				}
				change(ana)
				expected := ana.takeSnapshot(".")
				if w.restoreServer(simulated, len(simulated.commits)); isStopped {
					ana.startClient()
				}
				w.requireConvergence()
				require.Equal(t, expected, w.readServer())
				require.Empty(t, w.listConflicts())
			})
		}
	}
}
