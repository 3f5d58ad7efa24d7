package drive

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var lifecycleScenarios = map[string]scenario{
	"BadArguments":         testBadArguments,
	"KilledDriveRecovers":  testKilledDriveRecovers,
	"InheritedWriters":     testInheritedWriters,
	"ExternalUnmount":      testExternalUnmount,
	"RendersExceedTheDisk": testRendersExceedTheDisk,
	"FullDisk":             testFullDisk,
	"PinsWorkOffline":      testPinsWorkOffline,
	"HeldDeletions":        testHeldDeletions,
}

func testBadArguments(t *testing.T, ana, _ *device) {
	inHome := func(path string) string { return filepath.Join(ana.home, path) }
	requireRefusal := func(exitCode int, message, mountpoint, cacheDirectory string, flags ...string) {
		t.Helper()
		require.Contains(t, ana.runCLI(exitCode, append([]string{"mount", mountpoint, "--cache-directory", cacheDirectory}, flags...)...), message)
	}
	require.NoError(t, os.Mkdir(inHome("full"), 0o755))
	require.NoError(t, os.WriteFile(inHome("full/file"), nil, 0o644))
	ana.runCLI(0, "sync", "--once", "project", inHome("synced"))
	requireRefusal(1, "is not empty", inHome("full"), inHome("other"))
	requireRefusal(1, "must be an empty directory", inHome("full/file"), inHome("other"))
	requireRefusal(1, "overlap", inHome("new"), inHome("new/cache"))
	requireRefusal(1, "is in the synced directory", inHome("synced/new"), inHome("other"))
	requireRefusal(1, "is in the synced directory", inHome("new"), inHome("synced"))
	requireRefusal(2, "--cache-size", inHome("new"), inHome("other"), "--cache-size", "1kB")
	requireRefusal(2, "must not be empty", "", inHome("other"))

	ana.startDrive()
	requireRefusal(1, "already mounted", ana.mountpoint, inHome("other"))
	requireRefusal(1, "in use by another drive", inHome("new"), ana.cacheDirectory)
	requireRefusal(1, "is on the drive", inHome("new"), ana.root)
	require.NoDirExists(t, inHome("new"))
	require.NoDirExists(t, inHome("other"))
	require.Contains(t, ana.runCLI(2, "sync", "--once", "project", ana.getPath("nested")), "overlaps the drive")
	require.Contains(t, ana.runCLI(2, "sync", "--once", "project", ana.home), "overlaps the drive")
	require.Contains(t, ana.runCLI(2, "pin", inHome("full")), "is not on a drive")
	require.Contains(t, ana.runCLI(1, "pin", ana.getPath("absent")), "no such file")
	require.Contains(t, ana.runCLI(1, "pin", ana.mountpoint), "is the whole drive")
	require.Contains(t, ana.runCLI(1, "status", filepath.Join(ana.mountpoint, "absent")), "has no namespace")
	ana.writeFile("file", "the first drive still works")
	ana.waitUntilSynced()
}

func testKilledDriveRecovers(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("edited", "first ")
	ben.saveRemoteFile("untouched", "untouched")
	ana.startDrive()
	edited := ana.openFile("edited", os.O_RDWR|os.O_APPEND)
	ana.link.setConnected(false)
	_, err := edited.WriteString("second")
	require.NoError(t, err)
	ana.writeFile("new/file", "unsent")
	ana.killDrive()
	_, err = edited.WriteString("refused")
	require.Error(t, err)
	require.Contains(t, ana.runCLI(1, "status", ana.mountpoint, "--wait"), "is not running")

	ana.link.setConnected(true)
	ana.startDrive()
	ana.runCLI(0, "status", ana.mountpoint, "--wait") // Nothing has opened the namespace.
	ben.requireRemoteFiles(map[string]string{"edited": "first second", "untouched": "untouched", "new/file": "unsent"})
	require.Empty(t, ana.listConflicts())
	ana.stopDrive()
	require.Empty(t, listNames(t, ana.mountpoint))
}

// testInheritedWriters requires that a descriptor of a killed drive cannot change a file behind the next drive.
func testInheritedWriters(t *testing.T, ana, ben *device) {
	ana.startDrive()
	ana.writeFile("synced", "old")
	ana.waitUntilSynced()
	writers := map[string]*os.File{"synced": ana.openFile("synced", os.O_RDWR)}
	ana.runShell("mkdir -p day/1")
	for _, path := range []string{"day/1/appended", "read"} {
		writers[path] = ana.openFile(path, os.O_RDWR|os.O_CREATE)
		_, err := writers[path].WriteString("old")
		require.NoError(t, err)
	}
	ana.killDrive()
	ana.startDrive()

	expected := map[string]string{}
	for path, writer := range writers {
		require.Equal(t, "old", ana.readFile(path))
		expected[path] = "old"
		_, err := writer.WriteAt([]byte("new and longer"), 0)
		require.ErrorIs(t, err, unix.ENOTCONN)
		_ = writer.Close() // Its filesystem is gone.
	}
	ana.runShell("printf ' tail' >> day/1/appended")
	expected["day/1/appended"] += " tail"
	for path, content := range expected {
		info, err := os.Stat(ana.getPath(path))
		require.NoError(t, err)
		require.EqualValues(t, len(content), info.Size(), path)
		require.Equal(t, content, ana.readFile(path), path)
	}
	testcluster.WaitUntil(t, "the files are uploaded without a request for the status", func() bool { return maps.Equal(expected, ben.readRemoteFiles()) })
	require.Empty(t, ana.listConflicts())
}

func testExternalUnmount(t *testing.T, ana, _ *device) {
	ana.startDrive()
	ana.writeFile("file", "saved")
	require.NoError(t, exec.Command("fusermount3", "-u", "-z", ana.mountpoint).Run())
	require.NoError(t, ana.process.Wait())
	ana.startDrive()
	require.Equal(t, "saved", ana.readFile("file"))
}

const volumeSize = 32 << 20

func (d *device) mountSmallVolume() {
	require.NoError(d.t, os.Mkdir(d.cacheDirectory, 0o700))
	if err := unix.Mount("tmpfs", d.cacheDirectory, "tmpfs", 0, fmt.Sprint("size=", volumeSize)); err != nil {
		prerequisite.ReportMissing(d.t, "mount tmpfs: %v", err)
	}
	d.t.Cleanup(func() { require.NoError(d.t, unix.Unmount(d.cacheDirectory, unix.MNT_DETACH)) })
}

// testRendersExceedTheDisk writes faster than the upload limit, with the default cache size, which is far above that of the volume.
func testRendersExceedTheDisk(t *testing.T, ana, ben *device) {
	ana.mountSmallVolume()
	ana.startDrive("--upload-limit", "30MB")
	expected := map[string]string{}
	for index, size := range []int{8 << 20, 8 << 20, 20 << 20, 2000, 3 << 20, 18 << 20, 8 << 20} {
		expected[fmt.Sprint(index, ".mov")] = generateText(index, size)
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		ana.writeFile(name, expected[name])
	}
	ana.waitUntilSynced()
	ben.requireRemoteFiles(expected)
	require.Empty(t, ana.listConflicts())
}

func testFullDisk(t *testing.T, ana, ben *device) {
	ana.mountSmallVolume()
	large := generateText(1, volumeSize+1<<20)
	ben.saveRemoteFile("large", large)
	ana.startDrive()
	_, err := os.OpenFile(ana.getPath("large"), os.O_RDWR, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)

	render := ana.openFile("render", os.O_WRONLY|os.O_CREATE)
	_, err = render.WriteString(large)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.True(t, large == ana.readFile("large"), "a read needs no space")
	require.NoError(t, os.Remove(ana.getPath("render")))
	require.NoError(t, render.Close())
	testcluster.WaitUntil(t, "a save succeeds", func() bool { return os.WriteFile(ana.getPath("small"), []byte("small"), 0o644) == nil })
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{"large": large, "small": "small"})
}

func testPinsWorkOffline(t *testing.T, ana, ben *device) {
	const clipSize = 9 << 20
	ben.saveRemoteFile("pinned/inner/first", generateText(1, clipSize))
	ben.saveRemoteFile("other", generateText(2, 1000))
	ana.startDrive("--cache-size", "16MiB")
	ana.runCLI(0, "pin", ana.getPath("pinned"))
	ana.runCLI(0, "status", ana.getPath("pinned"), "--wait")
	require.FileExists(t, ana.getBackingPath("pinned/inner/first"))
	ben.saveRemoteFile("pinned/later/second", generateText(3, clipSize))
	ana.waitUntilSynced()
	ana.stopDrive()

	ana.link.setConnected(false)
	ana.startDrive("--cache-size", "16MiB")
	require.True(t, generateText(1, clipSize) == ana.readFile("pinned/inner/first"))
	require.True(t, generateText(3, clipSize) == ana.readFile("pinned/later/second"))
	ana.requireStub("other")
	ana.link.setConnected(true)
	ana.runCLI(0, "unpin", ana.getPath("pinned"))
	testcluster.WaitUntil(t, "the cache is within its size", func() bool { return ana.measureCache() <= 16<<20 })
	require.True(t, generateText(1, clipSize) == ana.readFile("pinned/inner/first"))
	require.True(t, generateText(3, clipSize) == ana.readFile("pinned/later/second"))
}

func testHeldDeletions(t *testing.T, ana, ben *device) {
	ana.startDrive()
	ana.runShell(`mkdir frames; for index in $(seq 1100); do echo $index > frames/$index; done`)
	ana.waitUntilSynced()
	seq := ana.getSeq()
	ana.runShell("rm -r frames")
	require.Contains(t, ana.runCLI(1, "status", ana.mountpoint, "--wait"), "--confirm-deletes")
	require.Equal(t, seq, ben.getSeq())
	ana.runCLI(0, "resolve", ana.mountpoint, "--restore-deletes")
	ana.waitUntilSynced()
	require.Len(t, listNames(t, ana.getPath("frames")), 1100)
}
