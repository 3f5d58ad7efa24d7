package syncsim

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// requestListing asks for "c.txt" with the goal listings.ChildInstalled.
func (d *device) requestListing(directoryPath string, goal listings.Goal) <-chan listings.Result {
	info, err := d.disk.Stat(directoryPath)
	require.NoError(d.world.t, err)
	return d.engine.RequestListing(listings.Request{Path: directoryPath, Identity: info.Identity, Goal: goal, ChildName: "c.txt"})
}

func (d *device) waitForListing(directoryPath string, goal listings.Goal) listings.Result {
	results := d.requestListing(directoryPath, goal)
	for deadline := d.world.now.Add(convergenceTimeout); len(results) == 0; d.world.runFor(roundDuration) {
		require.True(d.world.t, d.world.now.Before(deadline), "the request for %q has no result: %+v", directoryPath, d.engine.BuildReport())
	}
	return <-results
}

// openDirectories lists each of directoryPaths, as a mount does.
func (d *device) openDirectories(directoryPaths ...string) {
	for _, directoryPath := range directoryPaths {
		require.NoError(d.world.t, d.waitForListing(directoryPath, listings.Installed).Err)
	}
}

// startWithLazyDevice commits files from ana. ben lists on demand, and has only the children of the root.
func startWithLazyDevice(t *testing.T, files snapshot) (w *world, simulated *server, ana, ben *device) {
	w, simulated = newSimulatedWorld(t, 2)
	ana, ben = w.devices[0], w.devices[1]
	ana.writeFiles(files)
	ana.startClient()
	w.runFor(10 * time.Second)
	ben.listsOnDemand = true
	ben.startClient()
	w.runUntilSynced()
	return w, simulated, ana, ben
}

func TestDirectoryIsListedOnlyOnRequest(t *testing.T) {
	w, _, ana, ben := startWithLazyDevice(t, snapshot{"job/cut": "r1", "job/audio/mix": "mix", "index": "index"})
	ana.writeFiles(snapshot{"job/notes": "notes", "new/clip": "clip"})
	w.runFor(10 * time.Second)
	require.Equal(t, snapshot{"index": "index", "job": directoryMarker, "new": directoryMarker}, ben.takeSnapshot("."))

	var pendingNames []string
	for _, entry := range ben.waitForListing("job", listings.Listed).PendingEntries {
		pendingNames = append(pendingNames, entry.Name)
	}
	require.ElementsMatch(t, []string{"audio", "cut", "notes"}, pendingNames)
	ben.openDirectories("job")
	require.Equal(t, snapshot{"job": directoryMarker, "job/audio": directoryMarker, "job/cut": "r1", "job/notes": "notes"}, ben.takeSnapshot("job"))
}

func TestUnlistedDirectoryGivesAnErrorWhileOffline(t *testing.T) {
	_, _, _, ben := startWithLazyDevice(t, snapshot{"job/cut": "r1", "other/cut": "r1"})
	ben.openDirectories("job")
	ben.isOffline = true
	ben.restartClient()
	require.Len(t, ben.requestListing("job", listings.Installed), 1, "a listed directory needs no step")
	ben.openDirectories(".", "job")
	for _, goal := range []listings.Goal{listings.Listed, listings.ChildInstalled, listings.Installed} {
		require.ErrorIs(t, ben.waitForListing("other", goal).Err, errUnreachable)
	}

	ben.isOffline = false
	ben.engine.ReportReconnection()
	ben.openDirectories("other")
	require.Equal(t, "r1", ben.readFile("other/cut"))
}

func TestRemovalOfAnUnlistedDirectoryDeletesNoUnseenEntry(t *testing.T) {
	w, _, _, ben := startWithLazyDevice(t, snapshot{"job/seen": "seen", "job/audio/mix": "mix"})
	ben.openDirectories("job")
	ben.removeEntry("job")
	w.runUntilSynced()
	require.Equal(t, snapshot{"job": directoryMarker, "job/audio": directoryMarker, "job/audio/mix": "mix"}, w.readServer())
}

func TestEditFollowsAFileIntoAnUnlistedDirectory(t *testing.T) {
	w, _, ana, ben := startWithLazyDevice(t, snapshot{"cut": "r1", "archive/2027/may/old": "old", "archive/2026/old": "old"})
	w.editOffline(func() {
		ana.moveEntry("cut", "archive/2027/may/cut")
		ben.editFile("cut", "r2")
	}, ana, ben)
	w.runUntilSynced()
	require.Equal(t, "r2", ana.readFile("archive/2027/may/cut"))
	require.Equal(t, "r2", ben.readFile("archive/2027/may/cut"))
	require.Equal(t, snapshot{"archive/2026": directoryMarker}, ben.takeSnapshot("archive/2026"))
	require.NotContains(t, w.readServer(), "cut")
}

func TestPackageIsListedWhole(t *testing.T) {
	w, _, _, ben := startWithLazyDevice(t, snapshot{"p.fcpbundle/event/a": "a", "job/event/b": "b"})
	require.Equal(t, "a", ben.readFile("p.fcpbundle/event/a"))
	ben.moveEntry("job", "q.fcpbundle")
	w.requireConvergence()
}

func TestLockInAnUnlistedDirectoryAppliesOnceItIsListed(t *testing.T) {
	w, simulated, _, ben := startWithLazyDevice(t, snapshot{"job/cut": "r1"})
	_, err := simulated.shards.AcquireLock(t.Context(), ownerScope, "job/cut")
	require.NoError(t, err)
	ben.engine.ReportReconnection()
	w.runFor(time.Second)
	require.Empty(t, ben.engine.BuildReport().Locked)
	ben.openDirectories("job")
	require.Len(t, ben.engine.BuildReport().Locked, 1)
}

func TestRecursiveWalkIsPrefetchedAndOnePathIsNot(t *testing.T) {
	files := snapshot{}
	for index := range 100 {
		files[fmt.Sprintf("job %d/reel %d/take/clip", index/10, index%10)] = "clip"
	}
	w, _, _, ben := startWithLazyDevice(t, files)
	ben.openDirectories("job 5", "job 5/reel 5", "job 5/reel 5/take")
	w.runUntilSynced()
	require.Len(t, ben.takeSnapshot("."), 10+10+1+1)

	w.runFor(time.Minute)
	requestCount := 0
	ben.intercept = func(operation, _ string) error {
		if operation == "list" {
			requestCount++
		}
		return nil
	}
	for index := range 100 {
		jobPath, reelName := fmt.Sprintf("job %d", index/10), fmt.Sprintf("/reel %d", index%10)
		ben.openDirectories(jobPath, jobPath+reelName, jobPath+reelName+"/take")
	}
	w.requireConvergence()
	require.Less(t, requestCount, 210/4, "requests for 210 directories")
}

func TestOnlySelectedDirectoriesAndTheirAncestorsAreListed(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ana.writeFiles(snapshot{"job/cut/a": "a", "job/raw/day 1/b": "b", "archive/2026/c": "c"})
	ana.startClient()
	w.runFor(10 * time.Second)
	ben.options.OnlyPaths = []string{"job/cut"}
	ben.startClient()
	w.runUntilSynced()
	w.commitDirectly(simulated, api.Operation{Op: api.OpMkdir, Path: "archive/2027"})
	w.runUntilSynced()

	ben.stopClient()
	require.ElementsMatch(t, []string{"archive", "job", "job/cut", "job/cut/a", "job/raw"}, ben.listStoredRemotePaths())
	ben.startClient()
	w.runUntilSynced()
	require.NoError(t, ben.engine.SetSelection(nil, nil))
	w.requireConvergence()
}

func TestRestoreHoldsNoDeletionOfAnEntryThatLeftAnUnlistedDirectory(t *testing.T) {
	w, simulated, ana, ben := startWithLazyDevice(t, snapshot{"job/cut": "r1", "archive/old": "old"})
	commitCount := len(simulated.commits)
	ana.moveEntry("job/cut", "archive/cut")
	w.runFor(10 * time.Second)
	ben.openDirectories("job")
	ana.stopClient()
	w.restoreServer(simulated, commitCount)
	w.devices = w.devices[1:]
	w.runFor(10 * time.Second)
	w.runUntilSynced()
	require.Equal(t, snapshot{"archive": directoryMarker, "job": directoryMarker, "job/cut": "r1"}, ben.takeSnapshot("."))
}

// listStoredRemotePaths reads the remote tree of a stopped device.
func (d *device) listStoredRemotePaths() (remotePaths []string) {
	database, err := statedb.OpenReadOnly(d.stateFS, "", slog.New(slog.DiscardHandler))
	require.NoError(d.world.t, err)
	defer database.Close()
	state, err := database.Load()
	require.NoError(d.world.t, err)
	for _, node := range state.Trees.ListSubtree(tree.Remote, state.Trees.Root())[1:] {
		remotePaths = append(remotePaths, node.GetPath(tree.Remote))
	}
	return remotePaths
}

func TestSelectedDirectoryKeepsItsTemporaryNameSelectedAcrossACrash(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ben.options.OnlyPaths = []string{"job"}
	w.startWithFiles(snapshot{"job/cut": "r1"})
	ana.stopClient()
	w.devices = w.devices[1:]
	directoryID, temporaryName := w.statFile("job").FileID, names.FormatTemporaryName("job", 1)
	w.commitDirectly(simulated, api.Operation{Op: api.OpMove, FileID: directoryID, BaseRevision: w.getSeq(), Destination: temporaryName})
	ben.engine.ReportReconnection()
	w.runUntilSynced()

	w.commitDirectly(simulated, api.Operation{Op: api.OpMove, FileID: directoryID, BaseRevision: w.getSeq(), Destination: "final"})
	ben.runOnceBefore("stored only paths", "", ben.crashClient)
	ben.engine.ReportReconnection()
	ben.runStep()
	require.Equal(t, 1, ben.crashCount)
	ben.startClient()
	require.Equal(t, snapshot{"final/cut": "r1"}, w.requireConvergence())
	require.Equal(t, []string{"job", "final"}, ben.options.OnlyPaths)
}

func TestOneChildIsInstalledBeforeTheRestOfALargeDirectory(t *testing.T) {
	files := snapshot{"frames/c.txt": "notes"}
	for index := range 3000 {
		files[fmt.Sprintf("frames/%c%04d", 'a'+index%2*3, index)] = "frame"
	}
	_, _, _, ben := startWithLazyDevice(t, files)
	for results := ben.requestListing("frames", listings.ChildInstalled); len(results) == 0; ben.runStep() {
		if len(ben.jobs) > 0 {
			ben.runJob(0)
		}
	}
	require.Equal(t, "notes", ben.readFile("frames/c.txt"))
	require.Less(t, len(ben.takeSnapshot("frames")), 1000)
}

// startWithUnloadingDrive gives ben a drive that has listed files, and has room for maxNodeCount nodes.
func startWithUnloadingDrive(t *testing.T, maxNodeCount int) (w *world, ana, ben *device) {
	w, _ = newSimulatedWorld(t, 2)
	ana, ben = w.devices[0], w.devices[1]
	ana.writeFiles(snapshot{"old/day/a": "a", "old/day/b": "b", "old/c": "c", "used/d": "d", "pinned/e": "e", "edited/f": "f"})
	ana.startClient()
	w.runFor(10 * time.Second)
	ben.isOnDemand, ben.listsOnDemand, ben.maxNodeCount = true, true, maxNodeCount
	ben.startClient()
	ben.openDirectories(".", "old", "old/day", "used", "pinned", "edited")
	require.NoError(t, ben.engine.SetPinned("pinned", true))
	ben.editFile("edited/f", "f2")
	w.requireConvergence()
	w.now = w.now.Add(time.Hour)
	ben.openDirectories("used")
	return w, ana, ben
}

func TestIdleDirectoriesOfStubsAreUnloadedAboveTheLimit(t *testing.T) {
	w, ana, ben := startWithUnloadingDrive(t, 1)
	seq := w.getSeq()
	w.runUntilSynced()
	expected := snapshot{"used/d": "d", "pinned/e": "e", "edited/f": "f2"}
	for _, name := range []string{"old", "used", "pinned", "edited"} {
		expected[name] = directoryMarker
	}
	require.Equal(t, expected, ben.takeSnapshot("."))
	require.Equal(t, seq, w.getSeq(), "unloading made a commit")

	ana.editFile("old/day/a", "a2")
	w.runFor(10 * time.Second)
	ben.openDirectories("old", "old/day")
	ben.editFile("old/day/b", "b2")
	require.Equal(t, "b2", w.requireConvergence()["old/day/b"])
	require.Empty(t, w.listConflictsAndMarks())
}

func TestNothingIsUnloadedBelowTheLimit(t *testing.T) {
	w, _, _ := startWithUnloadingDrive(t, 11)
	w.requireConvergence()
}

func TestSaveOfABufferFromBeforeTheUnloadingIsAnnounced(t *testing.T) {
	w, ana, ben := startWithUnloadingDrive(t, 1)
	ben.loadFile("used/d")
	w.runUntilSynced()
	w.now = w.now.Add(time.Hour)
	w.runFor(time.Second)
	require.Empty(t, ben.readFile("used/d"))
	ana.editFile("used/d", "edit by ana")
	w.runFor(10 * time.Second)
	ben.openDirectories("used", "old", "old/day", "edited")
	ben.writeFile("used/d", "edit by ben")
	w.runUntilSynced()
	w.requireAnnouncedSave("edit by ana", "edit by ben")
}

func TestCrashDuringTheUnloadingDeletesNothing(t *testing.T) {
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		w, _, ben := startWithUnloadingDrive(t, 1)
		seq, operationCount := w.getSeq(), 0
		ben.intercept = func(string, string) error {
			if operationCount++; operationCount == crashIndex+1 {
				ben.crashClient()
			}
			return nil
		}
		w.runFor(4 * roundDuration)
		if ben.intercept, hasCrashed = nil, ben.crashCount > 0; hasCrashed {
			ben.stopClient()
			ben.cutPower(crashIndex % 3)
			ben.startClient()
		}
		w.runUntilSynced()
		ben.openDirectories("old", "old/day")
		w.requireConvergence()
		require.Equal(t, seq, w.getSeq(), "a crash before operation %d caused a commit", crashIndex)
	}
}

func TestDirectoryThatIsNoLongerSelectedIsUnloaded(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"job/cut": "cut", "archive/2026/old": "old"})
	ben.stopClient()
	ben.removeEntry("archive")
	ben.options.OnlyPaths, ben.maxNodeCount = []string{"job"}, 1
	ben.startClient()
	w.runUntilSynced()
	w.runFor(2 * time.Minute)
	ben.stopClient()
	require.ElementsMatch(t, []string{"archive", "job", "job/cut"}, ben.listStoredRemotePaths())
	ben.options.OnlyPaths = nil
	ben.startClient()
	require.Len(t, w.requireConvergence(), 2)
}

func TestMovedUnlistedDirectorySurvivesItsDeletionWithEverythingInIt(t *testing.T) {
	for _, isOnDemand := range []bool{false, true} {
		for _, deletedPath := range []string{"jobs", "jobs/draft"} {
			w, _ := newSimulatedWorld(t, 2)
			ana, ben := w.devices[0], w.devices[1]
			ana.writeFiles(snapshot{"jobs/draft/cut": "cut", "jobs/draft/audio/mix": "mix", "jobs/draft/p.fcpbundle/a": "a"})
			ana.startClient()
			w.runFor(10 * time.Second)
			ben.isOnDemand, ben.listsOnDemand = isOnDemand, true
			ben.startClient()
			ben.openDirectories(".", "jobs")
			w.editOffline(func() {
				ben.moveEntry("jobs/draft", "final")
				ana.removeEntry(deletedPath)
			}, ana, ben)
			w.runFor(10 * time.Second)
			require.Equal(t, snapshot{"final/cut": "cut", "final/audio/mix": "mix", "final/p.fcpbundle/a": "a"}, w.requireConvergence())
		}
	}
}

func TestUnlistedDirectoryThatBecomesIgnoredNeverLooksEmpty(t *testing.T) {
	w, _, ana, ben := startWithLazyDevice(t, snapshot{"moved/cut": "cut", "ruled/cut": "cut", ".tesseraignore": "scratch/\n"})
	ben.writeFile("scratch/own/notes", "notes")
	ben.moveEntry("moved", "scratch/moved")
	ana.editFile(".tesseraignore", "scratch/\nruled/\n")
	w.runFor(10 * time.Second)
	ben.restartClient()
	for _, directoryPath := range []string{"scratch/moved", "ruled"} {
		require.ErrorContains(t, ben.waitForListing(directoryPath, listings.Listed).Err, "only on the server")
		require.Empty(t, ben.takeSnapshot(directoryPath))
	}
	ben.openDirectories("scratch", "scratch/own")
	require.Subset(t, w.readServer(), snapshot{"moved/cut": "cut", "ruled/cut": "cut"})
}

func TestDeletionOfAPackageDoesNotWaitForMembersThatAreNotOnDisk(t *testing.T) {
	w, _, ana, ben := startWithLazyDevice(t, snapshot{"p.fcpbundle/c/member": "member", "a/clip": "clip"})
	ben.isOffline = true
	ben.moveEntry("p.fcpbundle/c", "n")
	ben.writeFile("notes", "notes")
	ana.moveEntry("a", "p.fcpbundle/c/x")
	ana.writeFile("p.fcpbundle/c/added", "added")
	w.runFor(10 * time.Second)
	ana.removeEntry("p.fcpbundle")
	w.runFor(10 * time.Second)
	ben.isOffline = false
	ben.engine.ReportReconnection()
	w.runFor(20 * time.Second)
	require.Subset(t, w.readServer(), snapshot{"notes": "notes", "n/member": "member"})
}
