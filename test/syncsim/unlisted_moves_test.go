package syncsim

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// T211: the files of the moved directory were not on disk, so none was compared with the revision at its new path.
func TestUnlistedDirectoryMovedOverAnUnreadRevisionIsAConflict(t *testing.T) {
	for _, testCase := range []struct {
		filePath  string
		isRenamed bool
		delay     time.Duration
	}{
		{"cut", false, 0}, {"cut", true, 0}, {"cut", false, time.Hour},
		{"reel/cut", false, 0}, {"reel/cut", true, time.Minute}, {"reel/cut", false, time.Minute}, {"reel/cut", false, time.Hour},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			finalPath := "final/" + testCase.filePath
			w, _, ana, ben := startWithLazyDevice(t, snapshot{finalPath: "first", "draft/" + testCase.filePath: "alternative", "draft/audio/mix": "mix"})
			ben.openDirectories("final", path.Dir(finalPath))
			ben.loadFile(finalPath)
			w.runFor(10 * time.Second)
			ana.editFile(finalPath, "unread")
			w.runFor(10 * time.Second)
			if testCase.isRenamed {
				ben.moveEntry("final", "old")
			} else {
				ben.removeEntry("final")
			}
			w.runFor(min(testCase.delay, 20*time.Second))
			w.now = w.now.Add(testCase.delay)
			ben.moveEntry("draft", "final")
			w.runFor(30 * time.Second)
			require.Equal(t, "alternative", w.readServer()[finalPath])
			require.Len(t, w.listConflictsAndMarks(), 1)
			require.NotContains(t, ben.takeSnapshot("final"), "final/audio/mix", "a directory without a departure stays unlisted")
		})
	}
}

// T208: the move follows the last check for pending scans.
func TestUnlistedDirectoryMovedJustBeforeItsRemovalKeepsItsEntries(t *testing.T) {
	w, _, ana, ben := startWithLazyDevice(t, snapshot{"draft/cut": "cut", "draft/audio/mix": "mix", "notes": "notes"})
	ana.removeEntry("draft")
	ben.runOnceBefore("rmdir", "draft", func() { ben.moveEntry("draft", "final") })
	w.runFor(30 * time.Second)
	require.Equal(t, snapshot{"final/cut": "cut", "final/audio/mix": "mix", "notes": "notes"}, w.requireConvergence())
}

// T210: the journal waited for rescueTimeout, because no single member of a locally changed package is installed.
func TestRescueSkipsDirectoryThatTheServerHasMovedIntoAChangedPackage(t *testing.T) {
	w, _, ana, ben := startWithLazyDevice(t, snapshot{"footage/day1/clip": "clip", "p.fcpbundle/event/cut": "cut", "p.fcpbundle/index": "index"})
	ben.openDirectories("p.fcpbundle", "p.fcpbundle/event")
	ben.isOffline = true
	ben.editFile("p.fcpbundle/event/cut", "edited")
	ben.moveEntry("p.fcpbundle/event", "p.fcpbundle/renamed")
	ben.writeFile("notes", "notes")
	ana.moveEntry("footage/day1", "p.fcpbundle/event/day1")
	w.runFor(10 * time.Second)
	ana.removeEntry("p.fcpbundle/event")
	w.runFor(10 * time.Second)
	ben.isOffline = false
	ben.engine.ReportReconnection()
	w.runFor(20 * time.Second)
	require.Contains(t, w.readServer(), "notes")
}
