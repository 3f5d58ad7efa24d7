package mountsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/mount"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// newPair returns two devices that have files, which ana created. A path that ends with a slash is a directory.
func newPair(t *testing.T, paths ...string) (w *world, ana, ben *device) {
	w = newWorld(t, 2, nil)
	for _, entryPath := range paths {
		if directoryPath, isDirectory := strings.CutSuffix(entryPath, "/"); isDirectory {
			require.NoError(t, w.devices[0].makeDirectory(directoryPath))
		} else {
			w.devices[0].mustWrite(entryPath, "first")
		}
	}
	w.waitUntilDelivered(w.devices...)
	return w, w.devices[0], w.devices[1]
}

func (d *device) mustWrite(filePath, content string) {
	d.world.t.Helper()
	require.NoError(d.world.t, d.writeFile(filePath, content, true))
}

func (d *device) mustRead(filePath string) string {
	d.world.t.Helper()
	content, err := d.readFile(filePath)
	require.NoError(d.world.t, err)
	return content
}

func formatCopyName(stem, user, extension string) string {
	return fmt.Sprintf("%s (conflict %s laptop %s)%s", stem, user, time.Now().Format(time.DateOnly), extension)
}

var saveMethods = map[string]func(d *device, content string){
	"in place": func(d *device, content string) { d.mustWrite("cut.psd", content) },
	"by rename": func(d *device, content string) {
		d.mustWrite("cut.tmp", content)
		require.NoError(d.world.t, d.renameEntry("cut.tmp", "cut.psd"))
	},
	"by unlink": func(d *device, content string) {
		require.NoError(d.world.t, d.removeEntry("cut.psd", false))
		d.mustWrite("cut.psd", content)
	},
	"with a backup": func(d *device, content string) {
		require.NoError(d.world.t, d.renameEntry("cut.psd", "cut.psd~"))
		d.mustWrite("cut.psd", content)
		require.NoError(d.world.t, d.removeEntry("cut.psd~", false))
	},
}

func TestTakingTurnsMakesRevisionsOfOneFile(t *testing.T) {
	for name, save := range saveMethods {
		t.Run(name, func(t *testing.T) {
			w, ana, ben := newPair(t, "cut.psd")
			fileID := w.statFile("cut.psd").FileID
			for turn, d := range []*device{ben, ben, ana, ben, ana} {
				d.mustRead("cut.psd")
				save(d, fmt.Sprint("turn ", turn))
				w.waitUntilDelivered(ana, ben)
			}
			require.Equal(t, tree{"cut.psd": "turn 4"}, w.converge())
			require.Equal(t, fileID, w.statFile("cut.psd").FileID)
		})
	}
}

func TestStaleSavesBecomeOneConflictCopyThoughAnotherProcessReadTheNewRevision(t *testing.T) {
	for name, save := range saveMethods {
		t.Run(name, func(t *testing.T) {
			w, ana, ben := newPair(t, "cut.psd")
			ben.mustRead("cut.psd")
			ana.mustWrite("cut.psd", "by ana")
			w.waitUntilDelivered(ana, ben)
			indexer := *ben
			indexer.process = mount.Process{ID: 2}
			require.Equal(t, "by ana", indexer.mustRead("cut.psd"))
			for _, content := range []string{"by ben", "by ben again"} {
				save(ben, content)
				w.waitUntilDelivered(ana, ben)
			}
			require.Equal(t, tree{"cut.psd": "by ana", formatCopyName("cut", "ben", ".psd"): "by ben again"}, w.converge())
			require.Equal(t, 1, ana.GetStatus().ConflictCount)
		})
	}
}

func TestHandleKeepsItsRevision(t *testing.T) {
	w, ana, ben := newPair(t, "cut")
	handle, _, err := ben.openFile("cut", mount.Readable|mount.Writable)
	require.NoError(t, err)
	ana.mustWrite("cut", "by ana")
	w.waitUntilDelivered(ana, ben)
	require.Equal(t, "by ana", ben.mustRead("cut"))
	require.NoError(t, finishWrite(handle, "!", 5, false))
	require.Equal(t, tree{"cut": "by ana", formatCopyName("cut", "ben", ""): "first!"}, w.converge())
}

func TestOfflineChangesMeetOthers(t *testing.T) {
	w, ana, ben := newPair(t, "d/", "d/edited", "d/untouched", "deleted", "moved", "p.fcpbundle/", "p.fcpbundle/x", "p.fcpbundle/y")
	w.converge()
	ben.connection.isOffline.Store(true)
	ben.mustWrite("d/edited", "by ben")
	ben.mustWrite("moved", "by ben")
	ben.mustWrite("p.fcpbundle/x", "by ben")
	require.NoError(t, ben.removeEntry("deleted", false))
	ana.mustWrite("deleted", "by ana")
	ana.mustWrite("p.fcpbundle/y", "by ana")
	for _, err := range []error{ana.renameEntry("moved", "renamed"), ana.removeEntry("d/edited", false), ana.removeEntry("d/untouched", false), ana.removeEntry("d", true)} {
		require.NoError(t, err)
	}
	w.waitUntilDelivered(ana)
	ben.restart(true, rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, status.Offline, ben.GetProgress().State)
	copied := formatCopyName("p", "ben", ".fcpbundle")
	require.Equal(t, tree{
		"d": directoryMarker, "d/edited": "by ben", "deleted": "by ana", "renamed": "by ben",
		"p.fcpbundle": directoryMarker, "p.fcpbundle/x": "first", "p.fcpbundle/y": "by ana",
		copied: directoryMarker, copied + "/x": "by ben", copied + "/y": "first",
	}, w.converge())
}

func TestCrashNeverCommitsAnUnfinishedSave(t *testing.T) {
	w, ana, _ := newPair(t, "cut")
	handle, _, err := ana.openFile("cut", mount.Writable)
	require.NoError(t, err)
	require.NoError(t, handle.Truncate(0))
	require.NoError(t, handle.Write([]byte("half"), 0))
	require.NoError(t, ana.Sync())
	ana.restart(true, rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, tree{"cut": "first"}, w.converge())
}

func TestSmallEditSendsAndFetchesOneBlock(t *testing.T) {
	w, ana, ben := newPair(t)
	content := make([]byte, 64*chunking.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	ana.mustWrite("clip", string(content))
	w.waitUntilDelivered(ana, ben)
	handle, _, err := ben.openFile("clip", mount.Writable)
	require.NoError(t, err)
	require.NoError(t, finishWrite(handle, "edit", 500_000, false))
	w.waitUntilDelivered(ana, ben)
	require.EqualValues(t, chunking.BlockSize, ben.connection.sentBytes.Load())
	require.EqualValues(t, chunking.BlockSize, ben.GetProgress().DownloadedBytes)
	copy(content[500_000:], "edit")
	require.True(t, w.converge()["clip"] == string(content))
}

func TestCachedLookupMakesNoRequest(t *testing.T) {
	w, _, ben := newPair(t, "a/", "a/b/", "a/b/clip")
	w.converge()
	ben.connection.isOffline.Store(true)
	ben.restart(false, nil)
	require.Equal(t, "first", ben.mustRead("a/b/clip"))
	_, err := ben.readFile("a/b/absent")
	require.ErrorIs(t, err, syscall.ENOENT)
}

func TestIgnoredNamesStayOnTheDevice(t *testing.T) {
	w, ana, ben := newPair(t, "d/")
	ben.mustWrite(".tesseraignore", "*.cache\n")
	w.waitUntilDelivered(ana, ben)
	ben.mustWrite("d/.DS_Store", "metadata")
	ben.mustWrite("d/render.cache", "local")
	w.waitUntilDelivered(ana, ben)
	require.NoError(t, ana.removeEntry("d", true))
	w.waitUntilDelivered(ana, ben)
	require.Equal(t, "local", ben.mustRead(".tessera/render.cache"))
	require.Equal(t, tree{".tesseraignore": "*.cache\n"}, w.readServerTree())
	require.NoError(t, ben.renameEntry(".tessera/render.cache", "render"))
	w.waitUntilDelivered(ana, ben)
	require.Equal(t, "local", ana.mustRead("render"))
}

func TestMassDeletionIsHeldUntilDecided(t *testing.T) {
	w := newWorld(t, 1, func(options *mount.Options) { options.MaxDeletionCount = 3 })
	ana, paths := w.devices[0], []string{"d/1", "d/2", "d/3", "d/4", "d/5"}
	require.NoError(t, ana.makeDirectory("d"))
	for _, filePath := range paths {
		ana.mustWrite(filePath, filePath)
	}
	expected := w.converge()
	for _, isConfirmed := range []bool{false, true} {
		for _, entryPath := range append(paths, "d") {
			require.NoError(t, ana.removeEntry(entryPath, entryPath == "d"))
		}
		ana.restart(false, nil)
		w.waitUntil("the deletions are held", func() bool { return ana.GetProgress().BlockedCount == len(paths)+1 })
		require.Equal(t, expected, w.readServerTree())
		if ana.DecideHolds(isConfirmed); isConfirmed {
			clear(expected)
		}
		require.Equal(t, expected, w.converge())
	}
}

func TestLockRefusesChangesAndKeepsAnEarlierEdit(t *testing.T) {
	w, ana, ben := newPair(t, "cut")
	ben.mustRead("cut")
	ben.connection.isOffline.Store(true)
	ben.mustWrite("cut", "by ben")
	_, err := w.server.history.Load().AcquireLock(t.Context(), ana.connection.scope, "cut")
	require.NoError(t, err)
	ben.connection.isOffline.Store(false)
	w.waitUntil("the edit is blocked", func() bool {
		ben.mustRead("cut")
		report := ben.GetProgress()
		return report.State == status.Blocked && report.LockedCount == 1
	})
	for _, err := range []error{ben.writeFile("cut", "", false), ben.removeEntry("cut", false), ben.renameEntry("cut", "other")} {
		require.ErrorIs(t, err, syscall.EACCES)
	}
	require.Equal(t, "by ben", ben.mustRead("cut"))
}

func TestUnsentWorkSurvivesLostRoleAndRestoredCluster(t *testing.T) {
	interruptions := map[string]func(*world) error{
		"viewer": func(w *world) error {
			return w.server.history.Load().SetMember(t.Context(), ownerScope, "ben", api.RoleViewer)
		},
		"removed": func(w *world) error { return w.server.history.Load().RemoveMember(t.Context(), ownerScope, "ben") },
		"history": func(w *world) error { return w.server.startHistory(t.Context(), "second") },
	}
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			w, _, ben := newPair(t, "d/", "d/cut")
			w.converge()
			ben.connection.isOffline.Store(true)
			ben.mustWrite("d/cut", "by ben")
			require.NoError(t, ben.makeDirectory("d/e"))
			ben.mustWrite("d/e/new", "by ben")
			require.NoError(t, interrupt(w))
			if ben.connection.isOffline.Store(false); name != "history" {
				w.waitUntil("status lists the edit", func() bool {
					return slices.ContainsFunc(ben.GetProgress().Blocked, func(item status.Item) bool { return item.Path == "films/d/cut" })
				})
				ben.restart(false, nil)
				require.Equal(t, "by ben", ben.mustRead("d/cut"))
				require.ErrorIs(t, ben.writeFile("other", "", false), syscall.EACCES)
				require.NoError(t, w.server.history.Load().SetMember(t.Context(), ownerScope, "ben", api.RoleEditor))
				ben.restart(false, nil)
			}
			expected := tree{"d": directoryMarker, "d/cut": "by ben", "d/e": directoryMarker, "d/e/new": "by ben"}
			w.waitUntil("the edits are committed", func() bool { return maps.Equal(expected, w.readServerTree()) })
			w.converge()
		})
	}
}

func TestUnsentWorkSurvivesAFullServer(t *testing.T) {
	w, ana, _ := newPair(t)
	w.server.isFull.Store(true)
	ana.mustWrite("cut", "by ana")
	for range 2 {
		w.waitUntil("status lists the edit", func() bool {
			blocked := ana.GetProgress().Blocked
			return len(blocked) == 1 && blocked[0].Path == "films/cut" && strings.Contains(blocked[0].Reason, "no space is left")
		})
		ana.restart(true, rand.New(rand.NewPCG(1, 1)))
	}
	w.server.isFull.Store(false)
	require.Equal(t, tree{"cut": "by ana"}, w.converge())
}

func TestFullDiskGivesENOSPCAndKeepsEarlierWrites(t *testing.T) {
	w, ana, _ := newPair(t)
	ana.connection.isOffline.Store(true)
	expected := tree{"earlier": strings.Repeat("x", 100<<10), "later": ""}
	ana.mustWrite("earlier", expected["earlier"])
	ana.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
	require.ErrorIs(t, ana.writeFile("later", "y", true), syscall.ENOSPC)
	require.Equal(t, expected, w.converge())
}

func TestOpeningFilesInOrderPrefetchesTheNext(t *testing.T) {
	for name, fileNames := range map[string][]string{
		"frames":          {"s.0098.exr", "s.0099.exr", "s.0100.exr", "s.0101.exr", "s.0102.exr"},
		"reversed frames": {"s11.dpx", "s10.dpx", "s9.dpx", "s8.dpx", "s7.dpx"},
		"names":           {"a", "b", "c", "d", "e"},
	} {
		t.Run(name, func(t *testing.T) {
			w, ana, ben := newPair(t)
			for index, fileName := range fileNames {
				ana.mustWrite(fileName, fmt.Sprint(index))
			}
			w.waitUntilDelivered(ana, ben)
			require.NoError(t, ben.withNode("", func(root mount.Attributes) error {
				_, err := ben.ReadDirectory(root.Node)
				return err
			}))
			for _, fileName := range fileNames[:3] {
				ben.mustRead(fileName)
			}
			w.waitUntil("all files are downloaded", func() bool { return ben.GetProgress().DownloadedBytes == int64(len(fileNames)) })
		})
	}
}
