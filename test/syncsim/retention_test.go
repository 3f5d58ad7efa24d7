package syncsim

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
)

const retainedDirectory = names.StateDirectory + "/displaced"

func (d *device) openHidden(filePath string) memfs.Descriptor {
	descriptor, err := d.disk.OpenHidden(filePath)
	require.NoError(d.world.t, err)
	return descriptor
}

func (d *device) countRetainedFiles() int {
	entries, _ := d.disk.ReadDirectory(retainedDirectory)
	return len(entries)
}

// displacement is a change by a colleague that displaces the file at heldPath.
type displacement struct {
	heldPath, copyPath string
	change             func(ana *device)
}

var displacedFiles = snapshot{"job/take.wav": "r1", "job/notes": "notes", "job/Song.logicx/take.wav": "r1", "job/Song.logicx/index": "index"}

const lateCopyName = "take (conflict ben laptop 2027-01-08).wav"

var displacements = map[string]displacement{
	"edit":                   {"job/take.wav", "job/" + lateCopyName, func(ana *device) { ana.editFile("job/take.wav", "r2") }},
	"deletion":               {"job/take.wav", "job/" + lateCopyName, func(ana *device) { ana.removeEntry("job/take.wav") }},
	"deletion of the parent": {"job/take.wav", lateCopyName, func(ana *device) { ana.removeEntry("job") }},
	"edit of a package":      {"job/Song.logicx/take.wav", "job/" + lateCopyName, func(ana *device) { ana.editFile("job/Song.logicx/take.wav", "r2") }},
	"deletion of a package":  {"job/Song.logicx/take.wav", "job/" + lateCopyName, func(ana *device) { ana.removeEntry("job/Song.logicx") }},
}

func TestWriteAfterADisplacementBecomesAConflictCopy(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		runVariants(t, displacedFiles, displacements, func(t *testing.T, w *world, ana, ben *device, current displacement) {
			descriptor := ben.openHidden(current.heldPath)
			current.change(ana)
			expected := w.requireConvergence()
			require.Equal(t, 1, ben.countRetainedFiles())
			if isStopped {
				ben.editWhileStopped(func() { descriptor.Rewrite([]byte("b1"), false) })
			} else {
				descriptor.Rewrite([]byte("b1"), true)
			}
			expected[current.copyPath] = "b1"
			require.NoError(t, ben.engine.VerifyLocalTree())
			require.Equal(t, status.Pending, ben.engine.BuildReport().State)
			require.Equal(t, expected, w.requireConvergence())
			require.Len(t, w.listConflicts(), 1)

			descriptor.Rewrite([]byte("b2"), false)
			expected[current.copyPath] = "b2"
			require.Equal(t, expected, w.requireConvergence())
			require.Zero(t, ben.countRetainedFiles())
		})
	}
}

func TestDisplacedFileSurvivesACrashAtEveryOperation(t *testing.T) {
	for name, current := range displacements {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
				w, _ := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(displacedFiles)
				descriptor, operationCount := ben.openHidden(current.heldPath), 0
				hasCrashed = false
				ben.intercept = func(operation, _ string) error {
					if operation == "stat" || operation == "readdir" || operation == "open" { // A crash before a read equals one before the next change.
						return nil
					}
					if operationCount++; operationCount == crashIndex+1 {
						hasCrashed = true
						ben.crashClient()
					}
					return nil
				}
				recoverFromCrash := func() snapshot {
					w.runFor(5 * time.Second)
					if ben.engine == nil {
						ben.disk.CutPower(crashIndex % 3)
						ben.startClient()
					}
					return w.requireConvergence()
				}
				current.change(ana)
				expected := ana.takeSnapshot(".")
				maps.DeleteFunc(expected, func(_, data string) bool { return data == directoryMarker })
				require.Equal(t, expected, recoverFromCrash(), "crashIndex %d", crashIndex)
				descriptor.Rewrite([]byte("b1"), true)
				descriptor.Close()
				files := recoverFromCrash()
				require.Len(t, files, len(expected)+1, "crashIndex %d", crashIndex)
				requireContent(t, files, "b1")
				require.Zero(t, ben.countRetainedFiles(), "crashIndex %d", crashIndex)
			}
		})
	}
}

func TestRetainedFileIsReleasedByProbeRebootOrAge(t *testing.T) {
	runVariants(t, snapshot{"take": "r1"}, map[string]func(w *world, ben *device){
		"probe":  func(_ *world, ben *device) { ben.disk.LacksExactProbe = false },
		"reboot": func(_ *world, ben *device) { ben.editWhileStopped(func() { ben.disk.BootKey++ }) },
		"age":    func(w *world, _ *device) { w.now = w.now.Add(time.Hour) },
	}, func(t *testing.T, w *world, ana, ben *device, release func(*world, *device)) {
		ben.editWhileStopped(func() { ben.disk.LacksExactProbe, ben.disk.BootKey = true, 1 })
		ana.editFile("take", "r2")
		w.requireConvergence()
		w.now = w.now.Add(retention.MaxAge - time.Hour)
		ben.restartClient()
		w.requireConvergence()
		require.Equal(t, 1, ben.countRetainedFiles())
		release(w, ben)
		w.runFor(2 * time.Second)
		require.Zero(t, ben.countRetainedFiles())
		require.Equal(t, snapshot{"take": "r2"}, w.requireConvergence())
	})
}

func TestReplacementWaitsWhileRetainedFilesExceedTheBound(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].disk.CapacityBytes, w.devices[1].disk.LacksExactProbe = 1000, true
	ana, ben := w.startWithFiles(snapshot{"held": strings.Repeat("h", 101), "closed": strings.Repeat("c", 101), "next": "r1"})
	ana.editFile("closed", "r2")
	w.requireConvergence()
	w.runFor(2 * time.Second)
	require.Zero(t, ben.countRetainedFiles(), "the inexact probe releases a file above the bound")

	descriptor := ben.openHidden("held")
	ana.editFile("held", "r2")
	w.runFor(5 * time.Second)
	ana.editFile("next", "r2")
	ana.writeFile("new", "r1")
	w.runFor(5 * time.Second)
	report := ben.engine.BuildReport()
	require.Equal(t, status.Blocked, report.State)
	require.Contains(t, report.Blocked[0].Reason, "more than a tenth of the volume")
	require.Equal(t, snapshot{"held": "r2", "closed": "r2", "next": "r1", "new": "r1"}, ben.takeSnapshot("."))
	descriptor.Close()
	require.Equal(t, "r2", w.requireConvergence()["next"])
}

func TestFullVolumeReleasesRetainedFilesForADownload(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].disk.CapacityBytes, w.devices[1].disk.LacksExactProbe = 1000, true
	ana, ben := w.startWithFiles(snapshot{"take": strings.Repeat("t", 90)})
	ana.editFile("take", "r2")
	w.requireConvergence()
	require.Equal(t, 1, ben.countRetainedFiles())
	ana.writeFile("master", strings.Repeat("m", 950))
	require.Len(t, w.requireConvergence(), 2)
}

func TestHashOfARetainedFileDelaysNoOtherChange(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"take": "r1"})
	ana.editFile("take", "r2")
	for ben.countRetainedFiles() == 0 {
		ben.runJobs()
		w.now = w.now.Add(roundDuration)
		ana.runStep()
		ana.runJobs()
		ben.runStep()
	}
	require.Len(t, ben.jobs, 1)
	hashJob := ben.jobs[0]
	ben.jobs = nil
	ana.editFile("take", "r3")
	w.runFor(time.Second)
	require.Equal(t, "r3", ben.readFile("take"))
	require.Equal(t, status.Pending, ben.engine.BuildReport().State)
	hashJob()
	require.Equal(t, snapshot{"take": "r3"}, w.requireConvergence())
	require.Zero(t, ben.countRetainedFiles())
}

func (d *device) runJobs() {
	for len(d.jobs) > 0 {
		d.runJob(0)
	}
}

func TestUnreadableRetainedFileIsKeptAndReported(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"take": "r1"})
	ben.intercept = func(operation, entryPath string) error {
		return map[bool]error{true: fs.ErrPermission}[operation == "open" && strings.HasPrefix(entryPath, retainedDirectory)]
	}
	ana.editFile("take", "r2")
	w.runFor(time.Minute)
	require.Equal(t, status.Blocked, ben.engine.BuildReport().State)
	require.Equal(t, 1, ben.countRetainedFiles())
	ben.intercept = nil
	require.Equal(t, snapshot{"take": "r2"}, w.requireConvergence())
}

// runDescriptorOperation opens a file undetectably, or writes or closes such a descriptor wherever its inode is by now.
func (r *randomRun) runDescriptorOperation(current *device, descriptors []memfs.Descriptor) []memfs.Descriptor {
	defer func() { require.NoError(r.t, current.disk.SyncDirectory(".")) }()
	if len(descriptors) == 0 || r.drawChance(0.5) {
		filePath := pickElement(r, append(slices.Sorted(maps.Keys(current.takeSnapshot("."))), "absent"))
		if descriptor, err := current.disk.OpenHidden(filePath); err == nil {
			current.traceEvent("USER open %q", filePath)
			return append(descriptors, descriptor)
		}
		return descriptors
	}
	index := r.random.IntN(len(descriptors))
	r.contentCount++
	data, paths := fmt.Sprintf("content-%04d", r.contentCount), descriptors[index].ListPaths()
	current.traceEvent("USER write through a descriptor of %q: %s", paths, data)
	require.NotEmpty(r.t, paths, "%s has unlinked an open file", current.name)
	keepsModifiedTime := len(paths) == 1 && strings.HasPrefix(paths[0], retainedDirectory) && r.drawChance(0.5)
	delete(r.retained, string(descriptors[index].Rewrite([]byte(data), keepsModifiedTime)))
	if r.retained[data] = true; r.drawChance(0.5) {
		descriptors[index].Close()
		return slices.Delete(descriptors, index, index+1)
	}
	return descriptors
}

func TestRandomWritesThroughHeldDescriptorsAreNotLost(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		descriptors := map[*device][]memfs.Descriptor{}
		r.writers, r.devices[1].disk.LacksExactProbe = r.devices, true
		r.userOperation = func(current *device) {
			if r.drawChance(0.4) {
				descriptors[current] = r.runDescriptorOperation(current, descriptors[current])
				return
			}
			visible := slices.DeleteFunc(slices.Clone(descriptors[current]), func(descriptor memfs.Descriptor) bool { return !isVisible(descriptor) })
			r.runUserOperation(current)
			descriptors[current] = slices.DeleteFunc(descriptors[current], func(descriptor memfs.Descriptor) bool {
				return slices.Contains(visible, descriptor) && !isVisible(descriptor) // The user has unlinked it.
			})
		}
		r.runEvents()
		for _, current := range r.devices {
			require.NoError(r.t, current.engine.VerifyLocalTree()) // As a status request does. A write to a retained file causes no event.
		}
		for _, data := range r.requireConvergence() {
			delete(r.retained, data)
		}
		r.excuseConflictCopyRevisions()
		require.Empty(r.t, r.retained, "contents are lost")
	})
}

func isVisible(descriptor memfs.Descriptor) bool {
	return slices.ContainsFunc(descriptor.ListPaths(), func(filePath string) bool { return !strings.HasPrefix(filePath, names.StateDirectory) })
}

func TestPackageWithIgnoredFilesIsReplacedWholeWithoutHardLinks(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	files := snapshot{"deck.key/index": "r1", "deck.key/slides": "r1"}
	for index := range 300 {
		files[fmt.Sprint("deck.key/media/", index)] = "clip"
	}
	ana, ben := w.startWithFiles(files)
	ben.writeFile("deck.key/.DS_Store", "view")
	require.NoError(t, ben.disk.MakeSymlink("index", "deck.key/media/.DS_Store"))
	ben.writeFile("deck.key/Thumbs.db", "old")
	ignored, unchanged := ben.openHidden("deck.key/.DS_Store"), ben.openHidden("deck.key/media/7")
	ben.intercept = func(operation, entryPath string) error {
		require.Equal(t, ben.readFile("deck.key/index"), ben.readFile("deck.key/slides"))
		if operation == "rename" && entryPath == "deck.key/Thumbs.db" {
			ben.writeFile(entryPath, "new")
		}
		return map[string]error{"link": fs.ErrPermission}[operation]
	}
	ana.writeFiles(snapshot{"deck.key/index": "r2", "deck.key/slides": "r2"})
	w.runUntilSynced()
	require.Equal(t, "r2", ben.readFile("deck.key/index"))
	require.Equal(t, "new", ben.readFile("deck.key/Thumbs.db"))
	require.Equal(t, ana.takeSnapshot("."), w.readServer())
	require.Equal(t, []string{"deck.key/.DS_Store"}, ignored.ListPaths())
	info, err := ben.disk.Stat("deck.key/media/.DS_Store")
	require.NoError(t, err)
	require.Equal(t, localfs.KindSymlink, info.Kind)
	unchanged.Rewrite([]byte("late"), false)
	w.runFor(10 * time.Second)
	requireContent(t, w.readServer(), "late")
}

func TestPackageIsReplacedWholeWhenADirectoryWithIgnoredFilesIsDeleted(t *testing.T) {
	for ignoredName, isKept := range map[string]bool{".DS_Store": false, "._clip": true} {
		w, _ := newSimulatedWorld(t, 2)
		ana, ben := w.startWithFiles(snapshot{"deck.key/index": "r1", "deck.key/slides": "r1", "deck.key/media/day/clip": "r1"})
		ben.writeFile("deck.key/media/day/"+ignoredName, "ignored")
		w.runFor(time.Second)
		ben.intercept = func(string, string) error {
			files := ben.takeSnapshot("deck.key")
			require.Equal(t, files["deck.key/index"], files["deck.key/slides"])
			require.Equal(t, files["deck.key/index"] == "r1", files["deck.key/media/day/clip"] == "r1")
			return nil
		}
		ana.removeEntry("deck.key/media")
		ana.writeFiles(snapshot{"deck.key/index": "r2", "deck.key/slides": "r2"})
		expectedSeq := w.getSeq() + 1
		w.runFor(time.Minute)
		require.Equal(t, "r2", ben.readFile("deck.key/index"))
		require.Equal(t, isKept, ben.readFile("deck.key/media/day/"+ignoredName) == "ignored")
		require.Equal(t, isKept, ben.readFile("deck.key/media") == directoryMarker)
		require.Equal(t, expectedSeq, w.getSeq())
	}
}

func TestRetainedFileIsRecoveredWhileItsOriginalMovesIntoANewPackage(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"take": "r1"})
	descriptor := ben.openHidden("take")
	ana.editFile("take", "r2")
	w.requireConvergence()
	ben.unreadableData = "index" // The package cannot arrive.
	ana.writeFile("Song.logicx/index", "index")
	ana.moveEntry("take", "Song.logicx/take")
	w.runFor(10 * time.Second)
	descriptor.Rewrite([]byte("late"), false)
	w.runFor(10 * time.Second)
	requireContent(t, w.readServer(), "late")
}
