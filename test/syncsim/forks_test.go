package syncsim

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

// runWithAndWithoutForkRecords runs test on two devices that have synced files.
func runWithAndWithoutForkRecords(t *testing.T, files snapshot, test func(t *testing.T, w *world, simulated *server, ana, ben *device)) {
	for name, hasNoForkRecords := range map[string]bool{"recorded": false, "estimated": true} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			simulated.hasNoForkRecords = hasNoForkRecords
			ana, ben := w.startWithFiles(files)
			test(t, w, simulated, ana, ben)
		})
	}
}

func TestLostDeletionsWaitForOneConfirmation(t *testing.T) {
	files := snapshot{"deleted": "r1", "job/clip": "clip", "export": "old", "draft": "draft"}
	runWithAndWithoutForkRecords(t, files, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		commitCount := len(simulated.commits)
		for _, entryPath := range []string{"deleted", "job", "export"} {
			ana.removeEntry(entryPath)
		}
		w.requireConvergence()
		ana.writeFile("export", "new")
		ana.moveEntry("draft", "final")
		expected := w.requireConvergence()

		w.restoreServer(simulated, commitCount)
		w.runFor(time.Minute)
		ben.restartClient()
		w.runFor(time.Minute)
		require.Equal(t, snapshot{"deleted": "r1", "job": directoryMarker, "job/clip": "clip", "export": "old", "final": "draft"}, w.readServer())
		for _, current := range w.devices {
			require.Equal(t, expected, current.takeSnapshot("."))
			current.requireBlockedPaths("deleted", "export", "job")
		}

		ben.engine.ConfirmDeletions()
		require.Equal(t, expected, w.requireConvergence())
		require.Empty(t, w.listConflicts())
	})
}

func TestDeviceBeforeTheForkContinuesWithoutAListing(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"deleted": "r1", "edited": "r1", "deleted by ben": "r1"})
	ben.stopClient()
	ana.removeEntry("deleted")
	w.runFor(10 * time.Second)
	for range 2 {
		w.restoreServer(simulated, len(simulated.commits))
		ana.editFile("edited", w.now.String())
		w.runFor(10 * time.Second)
	}
	ben.removeEntry("deleted by ben")
	ben.intercept = func(operation, _ string) error {
		require.NotEqual(t, "list", operation)
		return nil
	}
	ben.startClient()
	require.Equal(t, snapshot{"edited": ana.readFile("edited")}, w.requireConvergence())
	require.Empty(t, ben.engine.BuildReport().Notices)
}

func TestLostMovesAcrossAndWithinAPackageAreRepeatedAndFollowed(t *testing.T) {
	files := snapshot{"take": "take", "private": "private", "song.logicx/draft": "draft", "song.logicx/data": "data"}
	runWithAndWithoutForkRecords(t, files, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		commitCount := len(simulated.commits)
		ben.stopClient()
		ben.options.ExcludedPaths = []string{"excluded"}
		ana.moveEntry("take", "song.logicx/take")
		ana.moveEntry("song.logicx/draft", "song.logicx/final")
		ana.moveEntry("private", "excluded")
		w.runFor(10 * time.Second)
		expected := w.readServer()
		w.restoreServer(simulated, commitCount)
		w.runFor(10 * time.Second)
		require.Equal(t, expected, w.readServer())

		ben.startClient()
		w.runUntilSynced()
		require.Equal(t, expected, w.readServer())
		delete(expected, "excluded")
		require.Equal(t, expected, ben.takeSnapshot("."))
	})
}

func TestChangesAfterAResubmissionReachADeviceThatHadTheLostCommits(t *testing.T) {
	files := snapshot{"cut": "r1", "draft": "draft", "render": "script", "talk.key/index": "index"}
	runWithAndWithoutForkRecords(t, files, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		commitCount := len(simulated.commits)
		ana.writeFiles(snapshot{"cut": "r2", "new/clip": "clip", "temporary": "temporary", "talk.key/slide": "slide"})
		ana.moveEntry("draft", "review")
		require.NoError(t, ana.disk.SetPermissions("render", 0o755))
		w.requireConvergence()
		ben.stopClient()
		w.restoreServer(simulated, commitCount)
		w.runFor(10 * time.Second)

		ana.writeFiles(snapshot{"cut": "r3", "talk.key/slide": "new slide"})
		ana.moveEntry("review", "final")
		ana.moveEntry("new", "delivered")
		ana.removeEntry("temporary")
		require.NoError(t, ana.disk.SetPermissions("render", 0o644))
		w.runFor(10 * time.Second)
		expected, seq := w.readServer(), w.getSeq()
		ben.startClient()
		w.requireConvergence()
		require.Equal(t, expected, w.readServer())
		require.Equal(t, seq, w.getSeq())
	})
}

// The second backup is from the first history, and has a commit that the history in between lacks.
func TestRestoreOfABackupThatDoesNotKnowTheDevicesHistory(t *testing.T) {
	runWithAndWithoutForkRecords(t, snapshot{"cut": "r1", "notes": "r1"}, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		commitCount := len(simulated.commits)
		ben.stopClient()
		ana.writeFiles(snapshot{"only in the first history": "first", "notes": "first"})
		w.runFor(10 * time.Second)
		laterBackup := slices.Clone(simulated.commits)
		ana.stopClient()
		w.devices = []*device{ben}
		w.restoreServer(simulated, commitCount)
		ben.startClient()
		ben.editFile("cut", "second")
		w.requireConvergence()

		w.now = w.now.Add(time.Minute)
		require.NoError(t, simulated.restoreCommits(w.getTime, laterBackup))
		ben.engine.ReportReconnection()
		actual := w.requireConvergence()
		require.Subset(t, actual, snapshot{"cut": "second", "notes": "first", "only in the first history": "first"})
		if !simulated.hasNoForkRecords {
			require.Len(t, actual, 3)
		}
	})
}

func TestNewHistoryWithAnEarlierClockLosesNothing(t *testing.T) {
	runWithAndWithoutForkRecords(t, snapshot{"cut": "r1", "notes": "r1"}, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		commitCount := len(simulated.commits)
		ben.stopClient()
		for _, data := range []string{"r2", "r3", "ana"} {
			ana.editFile("cut", data)
			w.runFor(10 * time.Second)
		}
		ana.stopClient()
		require.NoError(t, simulated.restoreBackup(func() time.Time { return w.now.Add(-time.Hour) }, commitCount))
		ben.writeFiles(snapshot{"cut": "ben", "new": "ben"})
		ben.startClient()
		w.runFor(10 * time.Second)

		ana.startClient()
		require.Equal(t, snapshot{"cut": "ben", formatCopyName("cut", "ana", ""): "ana", "new": "ben", "notes": "r1"}, w.requireConvergence())
	})
}

func TestFileThatANewHistoryHasPurgedIsNotUploadedAgain(t *testing.T) {
	runWithAndWithoutForkRecords(t, snapshot{"secret": "secret", "cut": "r1"}, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		commitCount := len(simulated.commits)
		ana.editFile("cut", "r2")
		w.requireConvergence()
		ana.stopClient()
		ben.stopClient()
		w.restoreServer(simulated, commitCount)
		file, err := ana.server.Stat(t.Context(), w.namespace, client.Query{Path: "secret"})
		_, purgeErr := simulated.shards.PurgeByID(t.Context(), ownerScope, "", file.FileID)
		require.NoError(t, errors.Join(err, purgeErr))
		ana.startClient()
		ben.startClient()
		require.Equal(t, snapshot{"cut": "r2"}, w.requireConvergence())
	})
}

func TestPurgedFileThatIsNewerThanTheBackupIsNotUploadedAgain(t *testing.T) {
	for _, purgedPath := range []string{"secret", "new/secret", "new.key/secret"} {
		t.Run(purgedPath, func(t *testing.T) {
			runWithAndWithoutForkRecords(t, snapshot{"cut": "r1"}, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
				commitCount, keptPath := len(simulated.commits), purgedPath+" sibling"
				for _, filePath := range []string{purgedPath, keptPath, "edited"} {
					ana.writeFile(filePath, filePath)
				}
				w.requireConvergence()
				ana.stopClient()
				ben.stopClient()
				for _, filePath := range []string{purgedPath, "edited"} {
					file, err := ana.server.Stat(t.Context(), w.namespace, client.Query{Path: filePath})
					require.NoError(t, err)
					simulated.purgedFileIDs = append(simulated.purgedFileIDs, file.FileID)
				}
				ana.editFile("edited", "unsent edit")
				w.restoreServer(simulated, commitCount)
				ana.startClient()
				ben.startClient()
				files := w.requireConvergence()
				require.NotContains(t, files, purgedPath)
				require.Subset(t, files, snapshot{"cut": "r1", keptPath: keptPath})
				require.Contains(t, slices.Collect(maps.Values(files)), "unsent edit")
			})
		})
	}
}

func TestResubmittedSaveKeepsItsSupersessionMark(t *testing.T) {
	for _, filePath := range []string{"cut", "cut.key/index"} {
		for _, resubmitter := range []string{"author", "colleague"} {
			t.Run(filePath+" by "+resubmitter, func(t *testing.T) {
				w, simulated := newPollingWorld(t)
				ana, ben := w.startWithFiles(snapshot{filePath: "r1"})
				ana.editFile(filePath, "ana")
				w.requireConvergence()
				commitCount := len(simulated.commits)
				ben.editFile(filePath, "ben")
				w.requireAnnouncedSave("ana", "ben")
				require.Len(t, w.listMarks(), 1)

				stopped := map[string]*device{"author": ana, "colleague": ben}[resubmitter]
				stopped.stopClient()
				w.restoreServer(simulated, commitCount)
				w.runFor(10 * time.Second)
				stopped.startClient()
				w.requireAnnouncedSave("ana", "ben")
			})
		}
	}
}

func TestStaleSaveAfterAServerRestoreIsAnnounced(t *testing.T) {
	for _, filePath := range []string{"cut", "cut.key/index"} {
		for commitCount, lost := range []string{"file", "revision", "nothing"} {
			for _, firstIndex := range []int{0, 1} {
				t.Run(fmt.Sprintf("%s, %s lost, device %d first", filePath, lost, firstIndex), func(t *testing.T) {
					w, simulated := newPollingWorld(t)
					ana, ben := w.startWithFiles(snapshot{filePath: "r1"})
					ana.editFile(filePath, "ana")
					w.requireConvergence()
					require.Len(t, simulated.commits, 2)
					second := w.devices[1-firstIndex]
					second.isOffline = true
					w.restoreServer(simulated, commitCount)
					w.runFor(10 * time.Second)
					second.isOffline = false
					w.requireConvergence()
					ben.editFile(filePath, "ben")
					w.requireAnnouncedSave("ana", "ben")
				})
			}
		}
	}
}

// eraseHistoryDescription removes what the state of format version 1 lacks. The client is stopped.
func (d *device) eraseHistoryDescription() {
	database, err := statedb.Open(d.stateFS, "", slog.New(slog.DiscardHandler))
	require.NoError(d.world.t, err)
	state, err := database.Load()
	require.NoError(d.world.t, err)
	state.CursorTime, state.Forks = 0, api.ForkList{}
	require.NoError(d.world.t, errors.Join(database.Save(state, true), database.Close()))
}

func TestStateWithoutACursorTimeResubmitsItsLostChanges(t *testing.T) {
	for name, runsBeforeRestore := range map[string]bool{"upgraded before the restore": true, "upgraded after the restore": false} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutForkRecords(t, snapshot{"draft": "draft", "cut": "r1", "render": "script"}, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
				commitCount := len(simulated.commits)
				ben.stopClient()
				w.devices = []*device{ana}
				ana.moveEntry("draft", "final")
				ana.editFile("cut", "r2")
				require.NoError(t, ana.disk.SetPermissions("render", 0o755))
				expected := w.requireConvergence()
				ana.stopClient()
				if ana.eraseHistoryDescription(); runsBeforeRestore {
					ana.startClient()
					w.requireConvergence()
					ana.stopClient()
				}
				w.restoreServer(simulated, commitCount)
				ana.startClient()
				actual := w.requireConvergence()
				if requireContents(t, actual, expected); runsBeforeRestore || !simulated.hasNoForkRecords {
					require.Equal(t, expected, actual)
					require.True(t, w.listFiles(client.History, client.Query{Path: "render"})[0].IsExecutable)
				}
			})
		})
	}
}

func TestEntryStaysExcludedWhileTheLostMoveOfItsDirectoryIsPending(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ben.options.ExcludedPaths = []string{"job/raw"}
	ana.writeFiles(snapshot{"job/cut": "cut", "job/raw/clip": "clip"})
	ana.startClient()
	ben.startClient()
	w.runUntilSynced()
	commitCount := len(simulated.commits)
	ana.moveEntry("job", "delivered")
	w.runUntilSynced()
	expectedServer, expectedDisk := w.readServer(), ben.takeSnapshot(".")
	ana.stopClient()
	w.devices = []*device{ben}
	ben.intercept = func(operation, entryPath string) error {
		require.NotEqual(t, "fetch", operation)
		return nil
	}
	w.restoreServer(simulated, commitCount)
	w.runUntilSynced()
	require.Equal(t, expectedServer, w.readServer())
	require.Equal(t, expectedDisk, ben.takeSnapshot("."))
	require.Equal(t, []string{"delivered/raw"}, ben.options.ExcludedPaths)
}

func TestSyncedSubdirectoryResubmitsItsLostChanges(t *testing.T) {
	runWithAndWithoutForkRecords(t, nil, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		ben.stopClient()
		ben.stateFS = vfs.NewCrashableMem()
		ana.writeFiles(snapshot{"job/cut": "r1", "job/draft": "draft", "job/deleted": "deleted", "other": "other"})
		w.runFor(10 * time.Second)
		root, err := ana.server.Stat(t.Context(), w.namespace, client.Query{Path: "job"})
		require.NoError(t, err)
		commitCount := len(simulated.commits)
		ana.moveEntry("job", "delivered")
		w.runFor(10 * time.Second)
		ana.stopClient()
		w.devices, ben.rootID = []*device{ben}, root.FileID
		ben.startClient()
		w.runUntilSynced()
		ben.editFile("cut", "r2")
		ben.moveEntry("draft", "final")
		ben.removeEntry("deleted")
		w.runUntilSynced()

		w.restoreServer(simulated, commitCount)
		ben.requireBlockedPaths("deleted")
		ben.engine.ConfirmDeletions()
		w.runUntilSynced()
		require.Equal(t, snapshot{"job": directoryMarker, "job/cut": "r2", "job/final": "draft", "other": "other"}, w.readServer())
	})
}
