package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestMemberWithTheRemoteBytesIsReadBeforeItIsDiscarded(t *testing.T) {
	type variant struct {
		editedPath string
		change     func(ana *device)
	}
	const memberPath = "Song.logicx/Media/take.wav"
	variants := map[string]variant{
		"touched member":    {memberPath, func(ana *device) { ana.writeFiles(snapshot{memberPath: "r1", "Song.logicx/index": "r2"}) }},
		"ignored member":    {memberPath, func(ana *device) { ana.moveEntry("Song.logicx/Media", "Song.logicx/Unused") }},
		"touched companion": {"roads.dbf", func(ana *device) { ana.writeFiles(snapshot{"roads.dbf": "r1", "roads.shp": "r2"}) }},
	}
	for _, cause := range []string{"restart", "no ctime", "no edit"} {
		t.Run(cause, func(t *testing.T) {
			runVariants(t, snapshot{".tesseraignore": "**/Unused/*.wav"}, variants, func(t *testing.T, w *world, ana, ben *device, current variant) {
				ben.disk.HasWeakIdentities = cause != "restart"
				ben.writeFiles(snapshot{memberPath: "r1", "Song.logicx/Media/notes": "r1", "Song.logicx/index": "r1", "roads.shp": "r1", "roads.dbf": "r1"})
				w.requireConvergence()
				if cause != "no edit" {
					require.NoError(t, ben.disk.AlterData(current.editedPath, []byte("xx")))
				}
				if cause == "restart" {
					ben.restartClient()
				}
				current.change(ana)
				if w.runFor(time.Minute); cause == "no edit" {
					require.Equal(t, status.Synced, ben.engine.BuildReport().State)
					require.Empty(t, w.listConflicts())
				} else {
					require.Contains(t, slices.Collect(maps.Values(w.readServer())), "xx")
				}
			})
		})
	}
}
