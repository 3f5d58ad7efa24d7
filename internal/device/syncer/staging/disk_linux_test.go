package staging

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// diskFixture is a real directory with the package "p". A download replaces its file "f", and "media/clip" is unchanged.
type diskFixture struct {
	localfs.Filesystem
	t         *testing.T
	directory string
	entries   []PackageEntry
	// hooks run once, at "before exchange", "after exchange" and "before rename".
	hooks map[string]func()
}

func newDiskFixture(t *testing.T) (*diskFixture, Area) {
	f := &diskFixture{t: t, directory: t.TempDir(), hooks: map[string]func(){}}
	root, err := localfs.OpenRoot(f.directory, false)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, root.Close()) })
	f.Filesystem = root
	area := newArea(f, true, "peer")
	require.NoError(t, errors.Join(localfs.MakeDirectories(f, area.getDirectory()), localfs.MakeDirectories(f, "p/media")))
	f.writeWithFixedTime("p/f", "base")
	f.writeWithFixedTime("p/media/clip", "clip")
	f.writeWithFixedTime(area.GetDownloadPath(1, 1), "peer")
	f.entries = []PackageEntry{
		{Path: ".", Kind: localfs.KindDirectory}, {Path: "f", Source: area.GetDownloadPath(1, 1), IsDownload: true},
		{Path: "media", Kind: localfs.KindDirectory}, {Path: "media/clip", Source: "p/media/clip"},
	}
	return f, area
}

// writeWithFixedTime repeats the write until the ctime, whose clock may be coarse, has changed.
func (f *diskFixture) writeWithFixedTime(filePath, data string) {
	previous, _ := f.Stat(filePath)
	for info := previous; info.ChangeTime == previous.ChangeTime; info, _ = f.Stat(filePath) {
		absolutePath := filepath.Join(f.directory, filePath)
		require.NoError(f.t, errors.Join(os.WriteFile(absolutePath, []byte(data), 0o600), os.Chtimes(absolutePath, time.Unix(1, 0), time.Unix(1, 0))))
	}
}

func (f *diskFixture) takeSnapshot(rootPath string) Snapshot {
	snapshot, err := Area{Filesystem: f}.TakeSnapshot(rootPath)
	require.NoError(f.t, err)
	return snapshot
}

func (f *diskFixture) runHook(name string) {
	if hook := f.hooks[name]; hook != nil {
		delete(f.hooks, name)
		hook()
	}
}

func (f *diskFixture) Exchange(stagedPath, targetPath string) error {
	f.runHook("before exchange")
	defer f.runHook("after exchange")
	return f.Filesystem.Exchange(stagedPath, targetPath)
}

func (f *diskFixture) Rename(oldPath, newPath string) error {
	f.runHook("before rename")
	return f.Filesystem.Rename(oldPath, newPath)
}

func TestEditThatKeepsSizeAndMtimeIsNeitherDestroyedNorHidden(t *testing.T) {
	for _, variant := range []struct{ operation, hookName, editedPath, linkedPath string }{
		{"install file", "before exchange", "p/f", ""},
		{"install file", "after exchange", "p/f", ""},
		{"remove file", "at start", "p/f", ""},
		{"remove file", "before rename", "p/f", ""},
		{"install package", "at start", "p/media/clip", ""},
		{"install package", "before rename", "p/media/clip", ""},
		{"install package", "before exchange", "p/media/clip", ""},
		{"install package", "after exchange", "p/media/clip", ""},
		{"install package", "after exchange", "p/f", ""},
		{"install package", "before exchange", "link", "p/f"},
		{"install package", "after exchange", "link", "p/media/clip"},
	} {
		t.Run(variant.operation+" "+variant.hookName+" "+variant.editedPath, func(t *testing.T) {
			f, area := newDiskFixture(t)
			if variant.linkedPath != "" {
				require.NoError(t, f.MakeHardLink(variant.linkedPath, "link"))
			}
			current, fingerprints := f.takeSnapshot("p"), map[string]localfs.Fingerprint{}
			f.hooks[variant.hookName] = func() { f.writeWithFixedTime(variant.editedPath, "user") }
			switch f.runHook("at start"); variant.operation {
			case "install file":
				fingerprints["f"], _ = newArea(f, false, "peer").InstallFile(f.entries[1].Source, "p/f", new(current["f"]))
			case "remove file":
				_ = newArea(f, false, "peer").RemoveEntry("p/f", Snapshot{".": current["f"]})
			default:
				fingerprints, _ = area.InstallPackage(f.entries, "p", current)
			}
			require.Empty(t, f.hooks)
			for relativePath, info := range f.takeSnapshot("p") {
				if data, _ := os.ReadFile(filepath.Join(f.directory, "p", relativePath)); string(data) == "user" {
					require.NotEqual(t, info.Fingerprint(), fingerprints[relativePath], "the edit counts as synced")
				}
			}
			_ = f.RemoveFile("link")
			require.Contains(t, readAllFiles(t, area), "user")
		})
	}
}

func TestOpenWithoutAWriteKeepsNoDisplacedFile(t *testing.T) {
	f, area := newDiskFixture(t)
	f.hooks["before exchange"] = func() {
		file, err := f.OpenWritable("p/f")
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	_, err := newArea(f, false, "peer").InstallFile(f.entries[1].Source, "p/f", new(f.takeSnapshot("p")["f"]))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"peer", "clip"}, readAllFiles(t, area))
}

func TestWriteToALinkedMemberKeepsNoAssembly(t *testing.T) {
	f, area := newDiskFixture(t)
	f.hooks["before exchange"] = func() { f.writeWithFixedTime("p/media/clip", "user, longer") }
	_, err := area.InstallPackage(f.entries, "p", f.takeSnapshot("p"))
	require.ErrorIs(t, err, localfs.ErrChanged)
	require.NoError(t, area.RemoveDownloads())
	require.ElementsMatch(t, []string{"base", "user"}, readAllFiles(t, area))
}

// enforcePermissions removes CAP_DAC_OVERRIDE from this thread, which ends with the test.
func enforcePermissions(t *testing.T) {
	runtime.LockOSThread()
	header, data := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, unix.Capget(&header, &data[0]))
	data[0].Effective &^= 1 << unix.CAP_DAC_OVERRIDE
	require.NoError(t, unix.Capset(&header, &data[0]))
}

func TestPackageWithAReadOnlyDirectoryIsInstalled(t *testing.T) {
	enforcePermissions(t)
	f, area := newDiskFixture(t)
	require.NoError(t, f.SetPermissions("p/media", 0o555))
	t.Cleanup(func() { require.NoError(t, f.SetPermissions("p/media", 0o755)) })
	f.hooks["before rename"] = func() { f.writeWithFixedTime("p/f", "concurrent edit") }
	_, err := area.InstallPackage(f.entries, "p", f.takeSnapshot("p"))
	require.ErrorIs(t, err, localfs.ErrChanged)

	f.writeWithFixedTime("p/f", "base")
	f.writeWithFixedTime(f.entries[1].Source, "peer") // The first download was exposed, so it is not reused.
	fingerprints, err := area.InstallPackage(f.entries, "p", f.takeSnapshot("p"))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"peer", "clip"}, readAllFiles(t, area))
	installed := f.takeSnapshot("p")
	require.Equal(t, os.FileMode(0o555), installed["media"].Permissions)
	for relativePath, info := range installed {
		require.Equal(t, info.Fingerprint(), fingerprints[relativePath], relativePath)
	}
}
