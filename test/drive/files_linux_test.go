package drive

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var fileScenarios = map[string]scenario{
	"BrowseReadAndSave":            testBrowseReadAndSave,
	"Posix":                        testPosix,
	"RemoteChangesReachTheKernel":  testRemoteChangesReachTheKernel,
	"OpenFileKeepsItsContent":      testOpenFileKeepsItsContent,
	"WritesHydrateWholly":          testWritesHydrateWholly,
	"OfflineChangesOfStubs":        testOfflineChangesOfStubs,
	"Mappings":                     testMappings,
	"LocksSpanHydration":           testLocksSpanHydration,
	"AttributesAndSymlinks":        testAttributesAndSymlinks,
	"UnlistedDirectories":          testUnlistedDirectories,
	"UnlistedDirectoryIsIgnored":   testUnlistedDirectoryIsIgnored,
	"LargeDirectories":             testLargeDirectories,
	"MoveBetweenNamespaces":        testMoveBetweenNamespaces,
	"WorkingDirectoryIsMoved":      testWorkingDirectoryIsMoved,
	"NewFileOutlivesItsDescriptor": testNewFileOutlivesItsDescriptor,
}

func (d *device) requireStub(path string) {
	d.t.Helper()
	info, err := os.Lstat(d.getBackingPath(path))
	require.NoError(d.t, err)
	require.EqualValues(d.t, stub.Size, info.Size(), path)
}

func listNames(t *testing.T, directory string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func testBrowseReadAndSave(t *testing.T, ana, ben *device) {
	clip := generateText(1, 5<<20+17)
	ben.saveRemoteFile("footage/day 1/clip.mov", clip)
	ben.saveRemoteFile("empty", "")
	ana.startDrive()
	require.Contains(t, listNames(t, ana.mountpoint), "project")
	require.Equal(t, []string{"empty", "footage"}, listNames(t, ana.root))
	info, err := os.Stat(ana.getPath("footage/day 1/clip.mov"))
	require.NoError(t, err)
	require.EqualValues(t, len(clip), info.Size())
	require.GreaterOrEqual(t, info.Sys().(*syscall.Stat_t).Blocks*512, info.Size(), "archivers take missing blocks for holes")
	require.True(t, clip == ana.readFile("footage/day 1/clip.mov"))
	require.Empty(t, ana.readFile("empty"))
	ana.requireStub("footage/day 1/clip.mov")

	ana.writeFile("cuts/v1.edl", "first cut")
	ana.runShell(`mv footage rushes; rm empty`)
	ana.runCLI(0, "status", ana.mountpoint, "--wait")
	ben.requireRemoteFiles(map[string]string{"cuts/v1.edl": "first cut", "rushes/day 1/clip.mov": clip})
	require.Empty(t, ana.listConflicts())
	require.ErrorIs(t, os.Mkdir(ana.getPath(".tessera"), 0o755), syscall.EPERM)
	require.ErrorIs(t, os.Mkdir(filepath.Join(ana.mountpoint, "new"), 0o755), syscall.EPERM)
	require.ErrorIs(t, os.Rename(ana.root, ana.root+"2"), syscall.EPERM)
}

func testPosix(t *testing.T, ana, _ *device) {
	ana.startDrive()
	for name, run := range posixtest.All {
		// FdLeak counts the descriptors of this process, which other tests open too. FcntlFlockLocksFile
		// expects two POSIX locks of one process to conflict, so it fails on ext4 too.
		if name == "FdLeak" || name == "FcntlFlockLocksFile" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			require.NoError(t, os.Mkdir(ana.getPath(name), 0o755))
			run(t, ana.getPath(name))
		})
	}
}

func testRemoteChangesReachTheKernel(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("notes/stub", "one")
	ben.saveRemoteFile("notes/deleted", "one")
	ana.startDrive()
	ana.writeFile("notes/complete", "one")
	ana.waitUntilSynced()
	require.Equal(t, "oneoneone", ana.runShell("cat notes/*"))
	require.NoFileExists(t, ana.getPath("notes/new"))

	for _, content := range []string{"two", "a longer third", "4"} {
		for _, name := range []string{"stub", "complete", "new"} {
			ben.saveRemoteFile("notes/"+name, content)
		}
		ana.waitUntilSynced()
		for _, name := range []string{"stub", "complete", "new"} {
			info, err := os.Stat(ana.getPath("notes/" + name))
			require.NoError(t, err)
			require.EqualValues(t, len(content), info.Size(), name)
			require.Equal(t, content, ana.readFile("notes/"+name), name)
		}
	}
	ben.runCLI(0, "rm", ben.getRemotePath("notes/deleted"))
	ben.runCLI(0, "mv", ben.getRemotePath("notes"), ben.getRemotePath("texts"))
	ana.waitUntilSynced()
	require.NoDirExists(t, ana.getPath("notes"))
	require.NoFileExists(t, ana.getPath("texts/deleted"))
	require.Equal(t, "444", ana.runShell("cat texts/*"))
}

func testOpenFileKeepsItsContent(t *testing.T, ana, ben *device) {
	first, second := generateText(1, 3<<20), generateText(2, 2<<20)
	ben.saveRemoteFile("clip", first)
	ana.startDrive()
	reader := ana.openFile("clip", os.O_RDONLY)
	ben.saveRemoteFile("clip", second)
	testcluster.WaitUntil(t, "the drive knows the revision", func() bool { return ana.getStatus().Cursor == ana.getSeq() })
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, first == string(content))
	require.NoError(t, reader.Close())
	ana.waitUntilSynced()
	require.True(t, second == ana.readFile("clip"))
}

func testWritesHydrateWholly(t *testing.T, ana, ben *device) {
	original := generateText(1, 2<<20)
	for _, name := range []string{"appended", "patched", "shortened", "linked", "deleted", "renamed"} {
		ben.saveRemoteFile(name, original)
	}
	ana.startDrive()
	reader, writer := ana.openFile("patched", os.O_RDONLY), ana.openFile("patched", os.O_WRONLY)
	ana.requireStub("patched")
	_, err := writer.WriteAt([]byte("tag"), 1<<20)
	require.NoError(t, err)
	require.NoError(t, writer.Sync())
	patched := original[:1<<20] + "tag" + original[1<<20+3:]
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, patched == string(content), "a reader from before the hydration sees the write")

	deleted, renamed := ana.openFile("deleted", os.O_WRONLY), ana.openFile("renamed", os.O_WRONLY|os.O_APPEND)
	ana.runShell("printf end >> appended; truncate -s 1000 shortened; ln linked link; rm deleted; mv renamed moved")
	for _, file := range []*os.File{deleted, renamed} {
		_, err = file.WriteString("end")
		require.NoError(t, err)
	}
	for _, file := range []*os.File{reader, writer, deleted, renamed} {
		require.NoError(t, file.Close())
	}
	ana.waitUntilSynced()
	expected := map[string]string{"appended": original + "end", "patched": patched, "shortened": original[:1000], "linked": original, "link": original, "moved": original + "end"}
	ben.requireRemoteFiles(expected)
	require.Empty(t, ana.listConflicts())
}

// requireRemoteFiles prints no content, which may be large.
func (d *device) requireRemoteFiles(expected map[string]string) {
	d.t.Helper()
	describeFiles := func(files map[string]string) map[string]string {
		descriptions := map[string]string{}
		for path, content := range files {
			descriptions[path] = fmt.Sprintf("%d bytes %.20q %x", len(content), content, sha256.Sum256([]byte(content)))
		}
		return descriptions
	}
	require.Equal(d.t, describeFiles(expected), describeFiles(d.readRemoteFiles()))
}

func testOfflineChangesOfStubs(t *testing.T, ana, ben *device) {
	original := generateText(1, 300<<10)
	for _, name := range []string{"absent", "cached", "truncated", "replaced", "renamed", "deleted", "touched", "unlisted/file"} {
		ben.saveRemoteFile(name, original)
	}
	ana.startDrive()
	require.True(t, original == ana.readFile("cached"))
	ben.saveRemoteFile("absent", generateText(2, 8<<20))
	ana.waitUntilSynced()
	ana.disconnect()

	_, err := os.ReadFile(ana.getPath("absent"))
	require.ErrorIs(t, err, syscall.EIO)
	_, err = os.OpenFile(ana.getPath("absent"), os.O_RDWR, 0)
	require.ErrorIs(t, err, syscall.EIO)
	ana.requireStub("absent")
	require.True(t, original == ana.readFile("cached"))
	ana.runShell("printf new > truncated; printf new > saved.tmp; mv saved.tmp replaced; mv renamed moved; rm deleted; touch touched; mkdir new; printf new > new/file")

	ana.stopDrive()
	ana.startDrive()
	require.Equal(t, "newnewnew", ana.runShell("cat truncated replaced new/file"))
	require.Contains(t, ana.runCLI(1, "status", ana.mountpoint, "--wait", "--timeout", "100ms"), "not acknowledged")
	ana.link.setConnected(true)
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{
		"absent": generateText(2, 8<<20), "cached": original, "truncated": "new", "replaced": "new", "moved": original, "touched": original, "new/file": "new", "unlisted/file": original,
	})
	require.Empty(t, ana.listConflicts())
}

func mapFile(t *testing.T, file *os.File, size, protection int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, protection, unix.MAP_SHARED)
	require.NoError(t, err)
	// A page fault that waits for the link would block the garbage collector, and with it the link.
	require.NoError(t, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
	return mapping
}

func testMappings(t *testing.T, ana, ben *device) {
	original := generateText(1, 2<<20)
	ben.saveRemoteFile("read", original)
	ben.saveRemoteFile("written", original)
	ana.startDrive()
	mapping := mapFile(t, ana.openFile("read", os.O_RDONLY), len(original), unix.PROT_READ)
	require.True(t, original == string(mapping))
	require.NoError(t, unix.Munmap(mapping))

	file := ana.openFile("written", os.O_RDWR)
	mapping = mapFile(t, file, len(original), unix.PROT_READ|unix.PROT_WRITE)
	require.NoError(t, file.Close())
	copy(mapping[5000:], "mapped")
	ana.waitUntilSynced()
	require.Equal(t, "mapped", ben.readRemoteFiles()["written"][5000:5006], "the status covers dirty pages")
	copy(mapping[5000:], "MAPPED")
	require.NoError(t, unix.Munmap(mapping))
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{"read": original, "written": original[:5000] + "MAPPED" + original[5006:]})
}

func testNewFileOutlivesItsDescriptor(t *testing.T, ana, ben *device) {
	const size = 8192
	ana.startDrive()
	requireCoherentWrites(ana)
	var mappings [2][]byte
	for index := range mappings {
		file := ana.openFile("shared", os.O_RDWR|os.O_CREATE)
		require.NoError(t, file.Truncate(size))
		mappings[index] = mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE)
		require.NoError(t, file.Close())
		ana.getStatus()
	}
	copy(mappings[0], "first")
	copy(mappings[1][5:], "second")
	for _, mapping := range mappings {
		require.Equal(t, "firstsecond", string(mapping[:11]))
		require.NoError(t, unix.Munmap(mapping))
	}
	testcluster.WaitUntil(t, "the file is uploaded without a request for the status", func() bool {
		return strings.HasPrefix(ben.readRemoteFiles()["shared"], "firstsecond")
	})
}

func testLocksSpanHydration(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("database", "content")
	ana.startDrive()
	reader := ana.openFile("database", os.O_RDONLY)
	require.NoError(t, unix.Flock(int(reader.Fd()), unix.LOCK_SH))
	require.NoError(t, unix.FcntlFlock(reader.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
	require.NoError(t, ana.openFile("database", os.O_RDWR).Close())
	require.Equal(t, []string{"database"}, listNames(t, ana.root)) // It looks up the entry again.
	writer := ana.openFile("database", os.O_RDWR)
	require.ErrorIs(t, unix.Flock(int(writer.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	require.ErrorIs(t, unix.FcntlFlock(writer.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}), unix.EAGAIN)
	require.NoError(t, reader.Close())
	require.NoError(t, unix.Flock(int(writer.Fd()), unix.LOCK_EX))
	require.NoError(t, unix.FcntlFlock(writer.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK}))
}

func testAttributesAndSymlinks(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("render.sh", "#!/bin/sh\necho rendered\n")
	ana.startDrive()
	modifiedTime := time.Date(2020, 2, 3, 4, 5, 6, 7, time.UTC)
	require.NoError(t, os.Chtimes(ana.getPath("render.sh"), time.Time{}, modifiedTime))
	ana.runShell("chmod +x render.sh; ln -s render.sh latest")
	ana.waitUntilSynced()
	ana.requireStub("render.sh")

	ben.startDrive()
	require.Equal(t, "render.sh\nrendered\n", ben.runShell("readlink latest; ./latest"))
	info, err := os.Stat(ben.getPath("render.sh"))
	require.NoError(t, err)
	require.Equal(t, modifiedTime, info.ModTime().UTC())
	ana.runShell("chmod -x render.sh")
	ana.waitUntilSynced()
	ben.waitUntilSynced()
	ben.runShell("test ! -x render.sh")

	var volume unix.Statfs_t
	require.NoError(t, unix.Statfs(ana.root, &volume))
	require.Positive(t, volume.Bavail)
}

func testUnlistedDirectories(t *testing.T, ana, ben *device) {
	for _, name := range []string{"removed", "replaced", "moved", "extended", "deleted"} {
		ben.saveRemoteFile(name+"/inner/file", name)
	}
	ana.startDrive()
	require.ErrorIs(t, unix.Rmdir(ana.getPath("removed")), syscall.ENOTEMPTY)
	require.NoError(t, os.Mkdir(ana.getPath("new"), 0o755))
	require.ErrorIs(t, unix.Rename(ana.getPath("new"), ana.getPath("replaced")), syscall.ENOTEMPTY)
	require.ErrorIs(t, os.Mkdir(ana.getPath("extended/inner"), 0o755), syscall.EEXIST)
	require.Equal(t, "moved", ana.runShell("mv moved new/moved; cat new/moved/inner/file; rm -r deleted"))
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{"removed/inner/file": "removed", "replaced/inner/file": "replaced", "new/moved/inner/file": "moved", "extended/inner/file": "extended"})
}

// T212: the directory returned to its old path with a conflict, and the moved one had no entries.
func testUnlistedDirectoryIsIgnored(t *testing.T, ana, ben *device) {
	expected := map[string]string{".tesseraignore": "scratch/\n", "footage/inner/clip": "clip"}
	for path, content := range expected {
		ben.saveRemoteFile(path, content)
	}
	ana.startDrive()
	require.Equal(t, "clip", ana.runShell("ls >/dev/null; cat .tesseraignore >/dev/null; mkdir scratch; mv footage scratch; cat scratch/footage/inner/clip"))
	ana.waitForHeldMove(ana.root, "footage")
	require.NoDirExists(t, ana.getPath("footage"))
	require.Empty(t, ben.listConflicts())
	ben.requireRemoteFiles(expected)
}

func testMoveBetweenNamespaces(t *testing.T, ana, ben *device) {
	clip := generateText(1, 1<<20)
	ben.saveRemoteFile("footage/inner/clip", clip)
	ana.startDrive()
	archive := ana.cluster.CreateNamespace(ana.Client, "archive")
	testcluster.WaitUntil(t, "the new namespace appears", func() bool { _, err := os.Stat(filepath.Join(ana.mountpoint, "archive")); return err == nil })
	require.ErrorIs(t, unix.Rename(ana.getPath("footage"), filepath.Join(ana.mountpoint, "archive", "footage")), syscall.EXDEV)
	ana.runShell("mv footage ../archive")
	ana.runCLI(0, "status", ana.mountpoint, "--wait")
	moved, err := ana.ReadFile(t.Context(), archive, "footage/inner/clip", 0)
	require.NoError(t, err)
	require.True(t, clip == string(moved))
	_, err = ana.Stat(t.Context(), ana.namespace, client.Query{Path: "footage"})
	require.Equal(t, api.CodeNotFound, api.GetCode(err))
}

func testWorkingDirectoryIsMoved(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("cut/notes", "notes")
	ben.saveRemoteFile("archive/2026/index", "index")
	ana.startDrive()
	directory, err := os.OpenRoot(ana.getPath("cut"))
	require.NoError(t, err)
	defer directory.Close()
	ben.runCLI(0, "mv", ben.getRemotePath("cut"), ben.getRemotePath("archive/final"))
	require.Equal(t, "index", ana.readFile("archive/2026/index"))
	ana.waitUntilSynced()
	require.NoError(t, directory.WriteFile("added", []byte("added"), 0o644))
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{"archive/2026/index": "index", "archive/final/notes": "notes", "archive/final/added": "added"})
}
