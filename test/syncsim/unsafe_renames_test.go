package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestVolumeWithoutAnExclusiveRenameOnlyUploads(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	files := snapshot{"edited": "r1", "moved": "r1", "deleted": "r1", "deck.key/index": "r1"}
	w.devices[1].disk.LacksExclusiveRename = true
	w.devices[1].writeFiles(files)
	ana, ben := w.startWithFiles(nil)
	w.editOffline(func() {
		ana.writeFiles(snapshot{"edited": "r2", "new": "r1", "deck.key/index": "r2"})
		ana.moveEntry("moved", "final")
		ana.removeEntry("deleted")
		ben.writeFiles(snapshot{"render": "ben"})
	}, ana, ben)
	expected := ben.takeSnapshot(".")
	w.runFor(time.Minute)
	require.Equal(t, expected, ben.takeSnapshot("."))
	require.Equal(t, "ben", ana.readFile("render"))
	report := ben.engine.BuildReport()
	require.Equal(t, status.Blocked, report.State, "pending: %v", report.Pending)
	require.Contains(t, report.Blocked[0].Reason, "tessera import")

	ben.options.AllowsUnsafeRenames = true
	ben.restartClient()
	require.Equal(t, "r2", w.requireConvergence()["edited"])
}

func TestConflictingSaveOnAVolumeWithoutAnExclusiveRenameIsUploaded(t *testing.T) {
	writeFiles := func(files snapshot) func(*device) { return func(ana *device) { ana.writeFiles(files) } }
	moveEntry := func(oldPath, newPath string) func(*device) {
		return func(ana *device) { ana.moveEntry(oldPath, newPath) }
	}
	removeEntry := func(entryPath string) func(*device) { return func(ana *device) { ana.removeEntry(entryPath) } }
	for name, testCase := range map[string]struct {
		changeRemotely func(ana *device)
		savedPath      string
		isConflict     bool
	}{
		"edited file":       {writeFiles(snapshot{"job/cut": "ana"}), "job/cut", true},
		"new file":          {writeFiles(snapshot{"new": "ana"}), "new", true},
		"name collision":    {writeFiles(snapshot{"new/cut": "ana"}), "new", true},
		"edited package":    {writeFiles(snapshot{"deck.key/notes": "ana"}), "deck.key/index", true},
		"edited database":   {writeFiles(snapshot{"log.db": formatDatabase("ana"), "log.db-wal": "ana"}), "log.db-wal", true},
		"moved package":     {moveEntry("deck.key", "final.key"), "deck.key/index", true},
		"moved database":    {func(ana *device) { ana.moveEntry("log.db", "final.db"); ana.moveEntry("log.db-wal", "final.db-wal") }, "log.db-wal", true},
		"deleted package":   {removeEntry("deck.key"), "deck.key/index", true},
		"deleted directory": {removeEntry("job"), "job/cut", true},
		"moved file":        {moveEntry("job/cut", "final"), "job/cut", false},
		"moved directory":   {moveEntry("job", "final"), "job/new", false},
		"file moved to it":  {moveEntry("job/cut", "new"), "new", true},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			w.devices[1].disk.LacksExclusiveRename = true
			w.devices[1].writeFiles(snapshot{"job/cut": "r1", "deck.key/index": "r1", "deck.key/notes": "r1", "log.db": formatDatabase("r1"), "log.db-wal": "r1"})
			ana, ben := w.startWithFiles(nil)
			testCase.changeRemotely(ana)
			w.runFor(time.Minute)
			remoteFiles := w.readServer()
			require.Equal(t, ana.takeSnapshot("."), remoteFiles)
			for _, content := range []string{"first save by ben", "second save by ben"} {
				ben.writeFile(testCase.savedPath, content)
				w.runFor(time.Minute)
				requireContent(t, w.readServer(), content)
				requireContent(t, ben.takeSnapshot("."), content)
				require.NotContains(t, slices.Collect(maps.Values(ben.takeSnapshot("."))), "ana", "a download has reached the volume")
			}
			require.Equal(t, testCase.isConflict, len(w.listConflicts()) > 0)
			if testCase.isConflict {
				require.Subset(t, w.readServer(), remoteFiles)
			}

			ben.options.AllowsUnsafeRenames = true
			ben.restartClient()
			requireContent(t, w.requireConvergence(), "second save by ben")
		})
	}
}
