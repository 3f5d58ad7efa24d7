package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestDeselectedSaveIsReportedAfterItsAncestorMoves(t *testing.T) {
	moves := map[string]func(w *world, ana, ben *device){
		"by a colleague": func(_ *world, ana, _ *device) { ana.moveEntry("clients/job", "clients/final") },
		"while stopped": func(w *world, ana, ben *device) {
			ben.stopClient()
			ana.moveEntry("clients/job", "clients/final")
			w.runFor(time.Minute)
			ben.startClient()
		},
		"in a swap": func(w *world, ana, _ *device) {
			ana.writeFile("clients/final/brief", "r1")
			w.runFor(time.Minute)
			require.NoError(w.t, ana.disk.Exchange("clients/job", "clients/final"))
		},
		"by this user": func(_ *world, _, ben *device) { ben.moveEntry("clients/job", "clients/final") },
	}
	for name, moveAncestor := range moves {
		for _, flag := range []string{"only", "exclude"} {
			if flag == "only" && name == "by this user" {
				continue // The new path is not selected, so sync does not follow the move.
			}
			t.Run(name+"/"+flag, func(t *testing.T) {
				w, _ := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(snapshot{"clients/job/video/cut": "r1", "clients/job/audio/mix": "r1", "clients/job/audio/take": "r1", "clients/job/notes": "r1"})
				if flag == "only" {
					ben.options.OnlyPaths = []string{"clients/job/video"}
				} else {
					ben.options.ExcludedPaths = []string{"clients/job/audio", "clients/job/notes"}
				}
				ben.restartClient()
				w.runUntilSynced()
				moveAncestor(w, ana, ben)
				w.runFor(time.Minute)
				ben.stopClient()
				ben.writeFiles(snapshot{"clients/final/audio/mix": "new mix", "clients/final/notes": "new notes"})
				ben.startClient()
				w.runFor(time.Minute)

				report := ben.engine.BuildReport()
				items, expectedState := report.LocalOnly, status.Synced
				if flag == "only" {
					items, expectedState = report.Blocked, status.Blocked
				}
				var reportedPaths []string
				for _, item := range items {
					reportedPaths = append(reportedPaths, item.Path)
				}
				require.ElementsMatch(t, []string{"clients/final/audio/mix", "clients/final/notes"}, reportedPaths)
				require.Equal(t, expectedState, report.State)
			})
		}
	}
}
