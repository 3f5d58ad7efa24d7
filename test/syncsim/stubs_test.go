package syncsim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/stub"
)

const unlimitedBytes = 1 << 40

// startWithDrive gives ben an on-demand directory with a budget of limitBytes.
func startWithDrive(t *testing.T, limitBytes int64, files snapshot) (w *world, simulated *server, ana, ben *device) {
	w, simulated = newSimulatedWorld(t, 2)
	w.devices[1].isOnDemand, w.devices[1].budget = true, stub.NewBudget(limitBytes)
	ana, ben = w.startWithFiles(files)
	return w, simulated, ana, ben
}

// requireCompleteFiles lets the postponed evictions happen first.
func (d *device) requireCompleteFiles(expectedPaths ...string) {
	d.world.t.Helper()
	d.world.runFor(8 * time.Second)
	stored := d.takeStoredSnapshot()
	maps.DeleteFunc(stored, func(_, data string) bool { return data == directoryMarker })
	require.ElementsMatch(d.world.t, expectedPaths, slices.Collect(maps.Keys(stored)))
}

func (d *device) setPinned(entryPath string, isPinned bool) {
	require.NoError(d.world.t, d.engine.SetPinned(entryPath, isPinned))
}

func (d *device) requireHydration(filePath string) {
	require.NoError(d.world.t, d.hydrateFile(filePath))
	d.world.runFor(time.Second)
}

func (s *server) requireCommitsOnlyBy(t *testing.T, writer *device) {
	for _, commit := range s.commits {
		require.Equal(t, writer.name, commit.scope.User, "a device without a user made a commit")
	}
}

func TestChangesOfStubsTransferNoContent(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 0, snapshot{"job/clip": "clip", "take": "take", "cut": "cut", "tool": "tool", "old": "old"})
	fetchedCount, clipID := ben.countFetchedBlocks(), w.statFile("job/clip").FileID
	ben.moveEntry("job/clip", "moved")
	ben.moveEntry("take", "cut")
	ben.removeEntry("old")
	require.NoError(t, ben.disk.SetPermissions("tool", 0o755))
	data, err := ben.disk.FS.ReadFile("tool")
	require.NoError(t, err)
	require.NoError(t, ben.disk.FS.WriteFile("copy", data))

	require.Equal(t, snapshot{"moved": "clip", "cut": "take", "tool": "tool", "copy": "tool"}, w.requireConvergence())
	require.Equal(t, clipID, w.statFile("moved").FileID)
	require.True(t, w.statFile("tool").IsExecutable)
	require.Zero(t, *fetchedCount)
	require.Zero(t, ben.engine.BuildReport().UploadedBytes)
	require.Empty(t, w.listConflictsAndMarks())
	ben.requireCompleteFiles()
}

func TestStubOfAnotherDriveIsAnOrdinaryFile(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ana.isOnDemand, ben.isOnDemand = true, true
	w.startWithFiles(snapshot{"clip": "clip"})
	foreign, err := ben.disk.FS.ReadFile("clip")
	require.NoError(t, err)
	ana.isOffline = true // The simulation forbids an upload of these bytes.
	ana.writeFile("foreign", string(foreign))
	require.Equal(t, string(foreign), ana.readFile("foreign"))
}

func TestEntriesThatVanishFromTheCacheReturn(t *testing.T) {
	files := snapshot{"stub": "stub", "complete": "complete", "job/inner/clip": "clip", "deleted/clip": "deleted"}
	w, _, _, ben := startWithDrive(t, unlimitedBytes, files)
	ben.requireHydration("complete")
	ben.moveEntry("stub", "renamed")
	w.requireConvergence()
	w.runFor(3 * time.Second) // The record of that move no longer explains an absence.
	ben.stopClient()
	ben.removeEntry("deleted")
	for _, filePath := range []string{"renamed", "complete", "job/inner/clip"} {
		require.NoError(t, ben.disk.FS.RemoveFile(filePath))
	}
	require.NoError(t, ben.disk.FS.RemoveDirectory("job/inner"))
	ben.startClient()
	require.Equal(t, snapshot{"renamed": "stub", "complete": "complete", "job/inner/clip": "clip"}, w.requireConvergence())
}

func TestStubThatChangesWithoutARecordIsNoEdit(t *testing.T) {
	w, _, ana, ben := startWithDrive(t, 0, snapshot{"overwritten": "r1", "truncated": "r1", "restored": "r1"})
	backup, err := ben.disk.FS.ReadFile("restored")
	require.NoError(t, err)
	ana.editFile("restored", "r2")
	w.requireConvergence()
	for filePath, data := range map[string][]byte{"overwritten": []byte("other"), "truncated": nil, "restored": backup} {
		require.NoError(t, ben.disk.FS.WriteFile(filePath, data))
	}
	require.Equal(t, snapshot{
		"overwritten": "r1", "overwritten (conflict ben laptop 2027-01-08)": "other", "truncated": "r1",
		"restored": "r2", "restored (conflict ben laptop 2027-01-08)": "r1",
	}, w.requireConvergence())
}

func TestSymlinkThatIsReplacedWithoutARecordIsNoEdit(t *testing.T) {
	w, _, ana, ben := startWithDrive(t, 0, snapshot{"file": "r1"})
	require.NoError(t, ana.disk.MakeSymlink("first", "link"))
	w.requireConvergence()
	ben.stopClient()
	require.NoError(t, ben.disk.FS.RemoveFile("link")) // As when a crash interrupts the unloading of its directory.
	require.NoError(t, ben.disk.MakeSymlink("second", "link"))
	ben.startClient()
	require.Equal(t, snapshot{"file": "r1", "link": "first", "link (conflict ben laptop 2027-01-08)": "second"}, w.requireConvergence())
}

func TestEvictionTakesTheLeastRecentlyUsedFileAndOwnContentLast(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 12, snapshot{"a": "aaaa", "b": "bbbb", "c": "cccc", "d": "dddd", "e": "eeee"})
	ben.writeFile("own", "1234")
	w.runFor(3 * time.Second)
	ben.requireHydration("a")
	ben.requireHydration("b")
	ben.requireCompleteFiles("own", "a", "b")
	ben.loadFile("a")
	w.runFor(time.Second)
	ben.requireHydration("c")
	ben.requireCompleteFiles("own", "a", "c")
	ben.restartClient()
	ben.requireHydration("d")
	ben.requireHydration("e")
	ben.requireCompleteFiles("own", "d", "e")
	require.Zero(t, ben.countRetainedFiles())
	require.Empty(t, w.listConflictsAndMarks())
}

func TestOpenLinkedAndUnacknowledgedFilesAreNotEvicted(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 0, snapshot{"open": "open", "linked": "linked", "edited": "r1"})
	ben.disk.ReportsLinks = true
	require.NoError(t, ben.hydrateFile("open"))
	require.NoError(t, ben.disk.SetUsage("open", localfs.OpenForReading))
	require.NoError(t, ben.disk.MakeHardLink("linked", "link"))
	w.runFor(time.Second)
	ben.intercept = func(operation, _ string) error {
		if operation == "commit" {
			return api.NewProblem(api.CodeStorageFull, "the cluster is full")
		}
		return nil
	}
	ben.editFile("edited", "r2")
	ben.writeFile("new", "new")
	ben.requireCompleteFiles("open", "linked", "link", "edited", "new")

	ben.intercept = nil
	require.NoError(t, ben.disk.SetUsage("open", localfs.Unused))
	w.requireConvergence()
	ben.requireCompleteFiles("linked", "link")
}

func TestNothingIsEvictedOffline(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 0, snapshot{"clip": "clip"})
	ben.setPinned("clip", true)
	w.runUntilSynced()
	ben.isOffline = true
	ben.engine.ReportReconnection()
	ben.setPinned("clip", false)
	ben.requireCompleteFiles("clip")
}

// runAtEachOperation repeats run with an action before the first, the second and each later operation of ben, until run ends before it.
func runAtEachOperation(t *testing.T, run func(t *testing.T, schedule func(ben *device, action func()))) {
	for operationIndex, wasReached := 0, true; wasReached && !t.Failed(); operationIndex++ {
		wasReached = false
		t.Run(fmt.Sprint(operationIndex), func(t *testing.T) {
			run(t, func(ben *device, action func()) {
				remainingCount := operationIndex
				ben.intercept = func(operation, entryPath string) error {
					if operation == "stat" && entryPath == ignore.FileName || ben.isPathLockHeld(entryPath) && action != nil {
						return nil
					}
					if remainingCount--; remainingCount < 0 {
						if ben.intercept, wasReached = nil, true; action == nil {
							ben.crashClient()
						} else {
							action()
						}
					}
					return nil
				}
			})
		})
	}
}

func TestSaveAtAnyMomentOfAnEvictionIsAnOrdinaryEdit(t *testing.T) {
	t.Parallel()
	runAtEachOperation(t, func(t *testing.T, schedule func(*device, func())) {
		w, _, _, ben := startWithDrive(t, 0, snapshot{"cut": "r1"})
		ben.setPinned("cut", true)
		w.runFor(3 * time.Second)
		expected := snapshot{"cut": "r1"}
		ben.setPinned("cut", false)
		schedule(ben, func() { expected["cut"] = "r2"; ben.editFile("cut", "r2") })
		w.runFor(time.Second)
		ben.intercept = nil
		require.Equal(t, expected, w.requireConvergence())
		require.Empty(t, w.listConflictsAndMarks())
	})
}

func TestPowerLossAtAnyMomentOfAHydrationOrEvictionCommitsNothing(t *testing.T) {
	t.Parallel()
	for lostChangeCount := range 3 {
		runAtEachOperation(t, func(t *testing.T, schedule func(*device, func())) {
			w, simulated, ana, ben := startWithDrive(t, 0, snapshot{"hydrated": "first", "evicted": "second"})
			ben.setPinned("evicted", true)
			w.runFor(3 * time.Second)
			ben.setPinned("evicted", false)
			ben.setPinned("hydrated", true)
			schedule(ben, nil)
			w.runFor(time.Second)
			ben.intercept = nil
			ana.moveEntry("evicted", "moved")
			ana.writeFile("evicted/new", "new")
			w.runFor(3 * time.Second)
			ben.stopClient()
			ben.cutPower(lostChangeCount)
			ben.startClient()
			require.Equal(t, snapshot{"hydrated": "first", "moved": "second", "evicted/new": "new"}, w.requireConvergence())
			simulated.requireCommitsOnlyBy(t, ana)
			ben.requireCompleteFiles("hydrated")
		})
	}
}

func TestPinsAreInheritedAndFollowTheirEntries(t *testing.T) {
	w, _, ana, ben := startWithDrive(t, 0, snapshot{"job/raw/clip": "clip", "other/take": "take", "cut": "r1"})
	ben.setPinned("job", true)
	ben.setPinned("cut", true)
	require.Equal(t, status.Pending, ben.engine.BuildReport().State)
	ben.requireCompleteFiles("job/raw/clip", "cut")
	require.ErrorContains(t, ben.engine.SetPinned("job/raw", false), `pinned through the directory "job"`)

	ana.moveEntry("job", "final")
	ana.moveEntry("other", "final/other")
	ana.moveEntry("final/raw", "raw")
	ana.writeFile("final/new", "new")
	ana.editFile("cut", "r2")
	ben.restartClient()
	ben.requireCompleteFiles("final/other/take", "final/new", "cut")

	ben.writeFile("cut.tmp", ben.loadFile("cut")+" edited")
	w.requireConvergence()
	ben.moveEntry("cut.tmp", "cut")
	ben.setPinned("final", false)
	ben.requireCompleteFiles("cut")

	ben.setPinned(".", true)
	ben.restartClient()
	ben.requireCompleteFiles("final/other/take", "final/new", "cut", "raw/clip")
	ben.setPinned(".", false)
	ben.requireCompleteFiles()
}

func TestPinnedFileThatCannotBeDownloadedIsReported(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 0, snapshot{"clip": "clip"})
	ben.unreadableData = "clip"
	ben.setPinned("clip", true)
	w.runFor(time.Second)
	ben.requireBlockedPaths("clip")
	ben.unreadableData = ""
	w.runUntilSynced()
	ben.requireCompleteFiles("clip")
}

func TestIgnoreRulesAndDatabasesWithLogsAreComplete(t *testing.T) {
	w, _, ana, ben := startWithDrive(t, 0, snapshot{ignore.FileName: "*.cache\n", "catalog": "catalog", "empty": "", "rules": "*.preview\n"})
	ben.requireCompleteFiles(ignore.FileName, "empty")
	ana.writeFile("catalog-wal", "log")
	ben.requireCompleteFiles(ignore.FileName, "empty", "catalog", "catalog-wal")
	ana.removeEntry("catalog-wal")
	ben.requireCompleteFiles(ignore.FileName, "empty")

	ben.moveEntry("rules", ignore.FileName)
	ben.writeFile("clip.preview", "preview")
	ben.requireCompleteFiles(ignore.FileName, "empty", "clip.preview")
	require.Equal(t, snapshot{ignore.FileName: "*.preview\n", "catalog": "catalog", "empty": ""}, w.readServer())
}

func TestVersionThatWasOnlyAStubCanBeTheBaseOfAStaleSave(t *testing.T) {
	original := strings.Repeat("a line of the first version\n", 8)
	for _, isPolling := range []bool{false, true} {
		w, _ := newSimulatedWorld(t, 2)
		w.devices[1].isOnDemand, w.devices[1].isPolling = true, isPolling
		ana, ben := w.startWithFiles(snapshot{"cut": original})
		buffer, edited := ben.loadFile("cut"), original+"a line that ana has added to the end of it\n"
		ana.editFile("cut", edited)
		w.requireConvergence()
		ben.writeFile("cut", "ben's title\n"+buffer)
		w.requireAnnouncedSave(edited, "ben's title\n"+buffer)
	}
}

func TestEvictionMakesNoSaveStale(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 0, snapshot{"cut": "r0", "p.fcpbundle/a": "r0", "p.fcpbundle/b": "r0"})
	ben.loadFile("cut")
	ben.loadFile("p.fcpbundle/a")
	for _, data := range []string{"r1", "r2", "r3"} {
		ben.writeFile("cut", data)
		ben.writeFile("p.fcpbundle/a", data)
		ben.requireCompleteFiles()
	}
	require.Equal(t, snapshot{"cut": "r3", "p.fcpbundle/a": "r3", "p.fcpbundle/b": "r0"}, w.requireConvergence())
	require.Empty(t, w.listConflictsAndMarks())
}

func TestConflictCopyOfAPackageHasTheContentOfItsStubs(t *testing.T) {
	w, _, ana, ben := startWithDrive(t, 0, snapshot{"p.fcpbundle/index": "r1", "p.fcpbundle/media": "media"})
	w.editOffline(func() {
		ana.editFile("p.fcpbundle/index", "ana")
		ben.editFile("p.fcpbundle/index", "ben")
	}, ana, ben)
	const copyPath = "p (conflict ben laptop 2027-01-08).fcpbundle"
	require.Equal(t, snapshot{"p.fcpbundle/index": "ana", "p.fcpbundle/media": "media", copyPath + "/index": "ben", copyPath + "/media": "media"}, w.requireConvergence())
}

func TestStubOutlivesThePurgeOfTheFileThatItWasMovedFrom(t *testing.T) {
	w, simulated, _, ben := startWithDrive(t, 0, snapshot{"take": "take", "cut": "cut"})
	takeID := w.statFile("take").FileID
	ben.moveEntry("take", "cut")
	w.requireConvergence()
	_, err := simulated.shards.PurgeByID(t.Context(), ownerScope, "", takeID)
	require.NoError(t, err)
	w.committedSeq = w.getSeq()
	require.NoError(t, ben.hydrateFile("cut"))
	require.Equal(t, snapshot{"cut": "take"}, w.requireConvergence())
}

func TestStubsOfContentThatARestoreHasLostYieldToTheServer(t *testing.T) {
	w, simulated, ana, ben := startWithDrive(t, unlimitedBytes, snapshot{"cut": "r1", "clip": "clip", "p.fcpbundle/a": "a1", "p.fcpbundle/b": "b1"})
	commitCount := len(simulated.commits)
	ana.writeFiles(snapshot{"cut": "r2", "new": "new", "stored": "stored", "p.fcpbundle/a": "a2", "p.fcpbundle/b": "b2"})
	ana.moveEntry("clip", "moved")
	w.requireConvergence()
	ben.requireHydration("stored")
	ben.requireHydration("p.fcpbundle/a")
	ana.stopClient()
	w.devices = w.devices[1:]
	w.restoreServer(simulated, commitCount)
	require.Equal(t, snapshot{
		"cut": "r1", "moved": "clip", "stored": "stored", "p.fcpbundle/a": "a1", "p.fcpbundle/b": "b1", "p (conflict ben laptop 2027-01-08).fcpbundle/a": "a2",
	}, w.requireConvergence())
	for _, lostPath := range []string{"cut", "new"} {
		require.True(t, slices.ContainsFunc(ben.engine.BuildReport().Notices, func(notice status.Notice) bool {
			return notice.Path == lostPath && strings.Contains(notice.Message, "the server no longer has")
		}), "no notice reports the lost version of %q", lostPath)
	}

	w.devices = append(w.devices, ana)
	ana.startClient()
	require.Subset(t, w.requireConvergence(), snapshot{"cut": "r2", "new": "new", "p.fcpbundle/a": "a2", "p.fcpbundle/b": "b2"})
}

func TestRefusalForAnotherFileDoesNotAbandonAStub(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 0, snapshot{"take": "take", "cut": "cut"})
	ben.moveEntry("take", "cut")
	ben.intercept = func(operation, _ string) error {
		if operation != "commit" || !slices.ContainsFunc(ben.lastCommit.Operations, func(step api.Operation) bool { return step.Op == api.OpPut }) {
			return nil
		}
		ben.intercept = nil
		problem := api.NewProblem(api.CodeMissingBlocks, "1 block must be uploaded")
		problem.MissingBlocks = append(problem.MissingBlocks, [32]byte{1})
		return problem
	}
	require.Equal(t, snapshot{"cut": "take"}, w.requireConvergence())
	require.Len(t, w.listFiles(client.History, client.Query{Path: "cut"}), 2)
}

func TestChangesRightAfterAPowerLossAtAnyMomentAreCommitted(t *testing.T) {
	t.Parallel()
	runAtEachOperation(t, func(t *testing.T, schedule func(*device, func())) {
		w, _, ana, ben := startWithDrive(t, 0, snapshot{"deleted": "first", "renewed": "r1"})
		ben.setPinned("deleted", true)
		w.runFor(3 * time.Second)
		ben.setPinned("deleted", false)
		require.NoError(t, ana.disk.SetPermissions("renewed", 0o755))
		schedule(ben, nil)
		w.runFor(time.Second)
		ben.intercept = nil
		ben.stopClient()
		ben.cutPower(0)
		ben.removeEntry("deleted")
		ben.editFile("renewed", "r2")
		ben.startClient()
		require.Equal(t, snapshot{"renewed": "r2"}, w.requireConvergence())
	})
}

func TestDamagedStubsAreRepairedOffline(t *testing.T) {
	files := snapshot{"flipped": "first", "empty": "second", "zeros": "third", "truncated": "fourth"}
	w, simulated, ana, ben := startWithDrive(t, 0, files)
	ben.stopClient()
	data, err := ben.disk.FS.ReadFile("flipped")
	require.NoError(t, err)
	data[40] ^= 1
	for filePath, remains := range map[string][]byte{"flipped": data, "empty": nil, "zeros": make([]byte, stub.Size), "truncated": data[:100]} {
		require.NoError(t, ben.disk.FS.WriteFile(filePath, remains))
	}
	ben.isOffline = true
	ben.startClient()
	ben.runStep()
	require.Equal(t, files, ben.takeSnapshot("."))
	ben.isOffline = false
	ben.engine.ReportReconnection()
	require.Equal(t, files, w.requireConvergence())
	simulated.requireCommitsOnlyBy(t, ana)
}

func TestStubAtAnIgnoredPathIsHydratedBeforeItsDeletionIsCommitted(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 0, snapshot{ignore.FileName: "scratch/\n", "job/clip": "clip", "take": "take"})
	require.NoError(t, ben.disk.MakeDirectory("scratch"))
	ben.moveEntry("job", "scratch/job")
	ben.moveEntry("take", "scratch/take")
	ben.unreadableData = "take"
	w.runFor(5 * time.Second)
	ben.engine.ConfirmDeletions()
	w.runFor(5 * time.Second)
	require.Equal(t, snapshot{ignore.FileName: "scratch/\n", "take": "take"}, w.readServer())
	ben.requireBlockedPaths("take")
	ben.unreadableData = ""
	w.runUntilSynced()
	require.Equal(t, snapshot{ignore.FileName: "scratch/\n"}, w.readServer())
	ben.requireCompleteFiles(ignore.FileName, "scratch/job/clip", "scratch/take")
}

func TestStubThatTakesThePathOfAFileAtAnyMomentBlocksNothing(t *testing.T) {
	t.Parallel()
	runAtEachOperation(t, func(t *testing.T, schedule func(*device, func())) {
		w, _, _, ben := startWithDrive(t, unlimitedBytes, snapshot{"stub": "stub"})
		ben.writeFile("new", "new")
		schedule(ben, func() { require.NoError(t, ben.disk.Exchange("stub", "new")) })
		for range 20 {
			w.runFor(roundDuration)
			require.Empty(t, ben.engine.BuildReport().Blocked)
		}
		ben.intercept = nil
		require.Equal(t, ben.takeSnapshot("."), w.requireConvergence())
	})
}

func TestStubsUnderAFormerKeyAreNotUploaded(t *testing.T) {
	w, _, _, ben := startWithDrive(t, 0, snapshot{"clip": "clip"})
	backup, err := ben.disk.FS.ReadFile("clip")
	require.NoError(t, err)
	ben.stopClient()
	require.NoError(t, ben.disk.FS.RemoveFile(stub.Directory+"/key"))
	ben.cutPower(0)
	ben.getStubs()
	require.NoError(t, ben.disk.FS.WriteFile("clip", backup))
	require.NoError(t, ben.disk.FS.WriteFile("restored", backup))
	ben.startClient()
	require.Equal(t, snapshot{"clip": "clip", "restored": "clip"}, w.requireConvergence())
}

func TestMoveOfADirectoryExplainsNoAbsenceInIt(t *testing.T) {
	for _, newPath := range []string{"final", "new/final"} {
		w, _, _, ben := startWithDrive(t, 0, snapshot{"job/clip": "clip"})
		require.NoError(t, ben.disk.MakeDirectory("new"))
		ben.moveEntry("job", newPath)
		ben.stopClient()
		require.NoError(t, ben.disk.FS.RemoveFile(newPath+"/clip"))
		ben.startClient()
		require.Equal(t, snapshot{newPath + "/clip": "clip"}, w.requireConvergence())
	}
}

func TestHydratedFileWithOtherBlockBoundariesIsUnchanged(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ben.isOnDemand = true
	var claims []api.BlockClaim
	for index := range 100 { // A short block list would come with the listing.
		part := block.New(fmt.Append(nil, "part ", index))
		tokens, err := ana.server.UploadBlocks(t.Context(), w.namespace, []block.Block{part})
		require.NoError(t, err)
		claims = append(claims, api.BlockClaim{Ref: part.Ref, Token: tokens[0]})
	}
	w.commitDirectly(simulated, api.Operation{Op: api.OpPut, Path: "clip", Blocks: claims})
	w.startWithFiles(nil)
	require.NoError(t, ben.hydrateFile("clip"))
	_, err := simulated.shards.PurgeByID(t.Context(), ownerScope, "", w.statFile("clip").FileID)
	require.NoError(t, err)
	w.committedSeq = w.getSeq()
	require.Empty(t, w.requireConvergence())
}
