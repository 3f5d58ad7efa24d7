package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// runWithSubdirectoryNewerThanBackup gives test two stopped devices and a restored server.
// ben syncs only "2027/job", which the backup lacks, and has the only copy of his last save.
func runWithSubdirectoryNewerThanBackup(t *testing.T, test func(t *testing.T, w *world, ana, ben *device)) {
	runWithAndWithoutForkRecords(t, nil, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		ben.stopClient()
		ben.stateFS = vfs.NewCrashableMem()
		ana.writeFile("index", "index")
		w.runFor(10 * time.Second)
		commitCount := len(simulated.commits)
		for index := range 10 { // Unlike a cluster, the simulated server reuses the lost file IDs.
			ana.writeFile(fmt.Sprintf("scratch/%d", index), "scratch")
		}
		w.runFor(10 * time.Second)
		ana.removeEntry("scratch")
		w.runFor(10 * time.Second)
		ana.writeFiles(snapshot{"2027/job/brief": "brief", "2027/job/cut": "r1"})
		w.runFor(10 * time.Second)
		ben.rootID = w.statFile("2027/job").FileID
		ben.startClient()
		w.runFor(10 * time.Second)
		ben.editFile("cut", "r2")
		w.runFor(10 * time.Second)
		ana.stopClient()
		ben.writeFile("audio/mix", "mix")
		w.runFor(10 * time.Second)
		ben.stopClient()
		w.restoreServer(simulated, commitCount)
		test(t, w, ana, ben)
	})
}

// requireRestoredSubdirectory checks the result of runWithSubdirectoryNewerThanBackup, in which the brief has briefName.
func (w *world) requireRestoredSubdirectory(ana, ben *device, briefName string) {
	w.runUntilSynced()
	ben.stopClient()
	ben.startClient()
	w.runUntilSynced()
	expected := snapshot{briefName: "brief", "cut": "r2", "audio": directoryMarker, "audio/mix": "mix"}
	expectedServer := snapshot{"index": "index", "2027": directoryMarker, "2027/job": directoryMarker}
	for filePath, data := range expected {
		expectedServer["2027/job/"+filePath] = data
	}
	require.Equal(w.t, expected, ben.takeSnapshot("."))
	require.Equal(w.t, expectedServer, w.readServer())
	require.Equal(w.t, expectedServer, ana.takeSnapshot("."))
	require.Empty(w.t, w.listConflictsAndMarks())
}

func TestSyncedSubdirectoryThatTheBackupLacksIsCreatedAgain(t *testing.T) {
	for name, hasCrash := range map[string]bool{"no crash": false, "crash after the binding is stored": true} {
		t.Run(name, func(t *testing.T) {
			runWithSubdirectoryNewerThanBackup(t, func(t *testing.T, w *world, ana, ben *device) {
				if hasCrash {
					ben.runOnceBefore("stored root", "", ben.crashClient)
					ben.startClient()
					w.runFor(10 * time.Second)
					require.Equal(t, 1, ben.crashCount)
				}
				ben.startClient()
				w.runFor(10 * time.Second)
				ana.startClient()
				w.requireRestoredSubdirectory(ana, ben, "brief")
			})
		})
	}
}

func TestSyncedSubdirectoryFollowsTheDirectoryThatAnotherDeviceResubmitted(t *testing.T) {
	runWithSubdirectoryNewerThanBackup(t, func(_ *testing.T, w *world, ana, ben *device) {
		ana.startClient()
		w.runFor(10 * time.Second)
		ana.moveEntry("2027/job/brief", "2027/job/final brief")
		w.runFor(10 * time.Second)
		ben.startClient()
		w.requireRestoredSubdirectory(ana, ben, "final brief")
	})
}

func TestSyncedSubdirectoryThatTheNewHistoryDeletedIsNotCreatedAgain(t *testing.T) {
	runWithAndWithoutForkRecords(t, nil, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		ben.stopClient()
		ben.stateFS = vfs.NewCrashableMem()
		ana.writeFiles(snapshot{"job/cut": "r1", "index": "index"})
		w.runFor(10 * time.Second)
		commitCount := len(simulated.commits)
		ana.stopClient()
		ben.rootID = w.statFile("job").FileID
		ben.startClient()
		ben.writeFile("notes", "notes")
		w.runFor(10 * time.Second)
		ben.stopClient()
		w.restoreServer(simulated, commitCount)
		ana.startClient()
		ana.removeEntry("job")
		w.runFor(10 * time.Second)

		ben.startClient()
		w.runFor(10 * time.Second)
		require.Contains(t, ben.engine.BuildReport().Reason, "no longer on the server")
		require.Equal(t, snapshot{"index": "index"}, w.readServer())
		require.Equal(t, snapshot{"cut": "r1", "notes": "notes"}, ben.takeSnapshot("."))
	})
}

func TestSyncedSubdirectoryWaitsWhileAnOlderDirectoryIsOnItsPath(t *testing.T) {
	for _, rootPath := range []string{"job", "job/edit"} {
		t.Run(rootPath, func(t *testing.T) {
			runWithAndWithoutForkRecords(t, nil, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
				ben.stopClient()
				ben.stateFS = vfs.NewCrashableMem()
				ana.writeFile("job/old", "old job")
				w.runFor(10 * time.Second)
				commitCount := len(simulated.commits)
				for index := range 10 { // Unlike a cluster, the simulated server reuses the lost file IDs.
					ana.writeFile(fmt.Sprintf("scratch/%d", index), "scratch")
				}
				w.runFor(10 * time.Second)
				ana.removeEntry("scratch")
				ana.moveEntry("job", "archive")
				w.runFor(10 * time.Second)
				ana.writeFile(rootPath+"/brief", "brief")
				w.runFor(10 * time.Second)
				ben.rootID = w.statFile(rootPath).FileID
				ben.startClient()
				w.runFor(10 * time.Second)
				ana.stopClient()
				ben.stopClient()
				w.restoreServer(simulated, commitCount)

				ben.startClient()
				ben.writeFile("cut", "cut")
				w.runFor(10 * time.Second)
				require.Contains(t, ben.engine.BuildReport().Reason, `older directory at "job"`)
				require.Equal(t, snapshot{"job": directoryMarker, "job/old": "old job"}, w.readServer())

				ana.startClient()
				w.runFor(10 * time.Second)
				w.runUntilSynced()
				require.Equal(t, snapshot{"archive": directoryMarker, "archive/old": "old job"}, ana.takeSnapshot("archive"))
				require.Equal(t, "cut", ana.readFile(rootPath+"/cut"))
				require.Equal(t, snapshot{"brief": "brief", "cut": "cut"}, ben.takeSnapshot("."))
			})
		})
	}
}
