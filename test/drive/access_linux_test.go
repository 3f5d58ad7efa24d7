package drive

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var accessScenarios = map[string]scenario{
	"UnprivilegedUser":        testUnprivilegedUser,
	"Viewer":                  testViewer,
	"ServerLock":              testServerLock,
	"EndedMembership":         testEndedMembership,
	"IndexerIsDenied":         testIndexerIsDenied,
	"ConflictOfTwoDrives":     testConflictOfTwoDrives,
	"TurnsCauseNoConflict":    testTurnsCauseNoConflict,
	"TerminatedHydrationEnds": testTerminatedHydrationEnds,
}

func testViewer(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("directory/file", "content")
	require.NoError(t, ben.SetMember(t.Context(), ben.namespace, ana.user, api.RoleViewer))
	ana.startDrive()
	path := ana.getPath("directory/file")
	require.Equal(t, "content", ana.readFile("directory/file"))
	for index, err := range []error{
		os.WriteFile(path, nil, 0), os.WriteFile(path+"2", nil, 0o644), os.Truncate(path, 0), os.Chmod(path, 0o755), unix.Unlink(path), unix.Access(path, unix.W_OK),
		os.Rename(path, path+"2"), os.Mkdir(path+"2", 0o755), os.Symlink("file", path+"2"), os.Link(path, path+"2"),
	} {
		require.ErrorIs(t, err, syscall.EROFS, "operation %d", index)
	}
	require.NoError(t, ben.SetMember(t.Context(), ben.namespace, ana.user, api.RoleEditor))
	testcluster.WaitUntil(t, "the namespace is writable", func() bool { listNames(t, ana.mountpoint); return unix.Access(path, unix.W_OK) == nil })
	ana.writeFile("directory/file", "edited")
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{"directory/file": "edited"})
}

func testServerLock(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("cuts/edit.prproj", "content")
	_, err := ben.Lock(t.Context(), ben.namespace, "cuts/edit.prproj")
	require.NoError(t, err)
	ana.startDrive()
	isWritable := func() bool {
		info, err := os.Stat(ana.getPath("cuts/edit.prproj"))
		require.NoError(t, err)
		return info.Mode()&0o200 != 0
	}
	testcluster.WaitUntil(t, "the locked file is read-only", func() bool { return !isWritable() })
	require.Equal(t, 1, ana.getStatus().LockedCount)
	require.NoError(t, ben.Unlock(t.Context(), ben.namespace, "cuts/edit.prproj", false))
	testcluster.WaitUntil(t, "the file is writable", isWritable)
	require.Equal(t, "content", ana.readFile("cuts/edit.prproj"))
}

func testEndedMembership(t *testing.T, ana, ben *device) {
	finished := ben.cluster.CreateNamespace(ben.Client, "finished", ana.user)
	ana.startDrive()
	ana.runShell("echo sent > ../finished/file")
	ana.runCLI(0, "status", ana.mountpoint, "--wait")
	ana.waitUntilSynced()
	ana.disconnect()
	ana.writeFile("unsent", "the only copy")
	require.NoError(t, ben.RemoveMember(t.Context(), ben.namespace, ana.user))
	require.NoError(t, ben.RemoveMember(t.Context(), finished, ana.user))
	ana.link.setConnected(true)
	formerName := fmt.Sprintf("project (%s)", ana.namespace)
	requireFormerNamespace := func() {
		testcluster.WaitUntil(t, "only the namespace with an unsent file remains", func() bool {
			return slices.Equal([]string{formerName}, slices.DeleteFunc(listNames(t, ana.mountpoint), func(name string) bool { return name == ana.user }))
		})
		content, err := os.ReadFile(filepath.Join(ana.mountpoint, formerName, "unsent"))
		require.NoError(t, err)
		require.Equal(t, "the only copy", string(content))
	}
	requireFormerNamespace()
	ana.killDrive()
	ana.startDrive()
	requireFormerNamespace()

	require.NoError(t, ben.SetMember(t.Context(), ben.namespace, ana.user, api.RoleEditor))
	testcluster.WaitUntil(t, "the namespace returns", func() bool { return slices.Contains(listNames(t, ana.mountpoint), "project") })
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{"unsent": "the only copy"})
}

func testIndexerIsDenied(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("remote", "remote")
	ana.startDrive()
	ana.writeFile("local", "local")
	indexer := filepath.Join(ana.home, "tracker-extract-3")
	require.NoError(t, os.Symlink("/bin/sh", indexer))
	readAsIndexer := func(path string) testcluster.CommandResult {
		return testcluster.RunCommand(t, exec.Command(indexer, "-c", `read line < "$0"; echo "$line"`, ana.getPath(path)))
	}
	require.Contains(t, readAsIndexer("remote").Stderr, "Permission denied")
	require.Equal(t, "local\n", readAsIndexer("local").Stdout)
	require.Equal(t, "remote", ana.readFile("remote"))
}

func testConflictOfTwoDrives(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("edit", "base")
	ana.startDrive()
	ben.startDrive()
	require.Equal(t, ana.readFile("edit"), ben.readFile("edit"))
	ana.disconnect()
	ana.writeFile("edit", "by ana")
	ben.writeFile("edit", "by ben")
	ben.waitUntilSynced()
	ana.link.setConnected(true)
	ana.waitUntilSynced()
	conflicts := ana.listConflicts()
	require.Len(t, conflicts, 1)
	require.Equal(t, "by ben", ana.readFile("edit"))
	require.Equal(t, "by ana", ana.readFile(conflicts[0].Copy.Path))
	require.Contains(t, ana.runCLI(0, "conflicts", ana.root), conflicts[0].Copy.Path)
	ana.runCLI(0, "resolve", ana.getPath("edit"), "--keep", "copy")
	ben.waitUntilSynced()
	require.Equal(t, "by ana", ben.runShell("cat *"))
}

func testTurnsCauseNoConflict(t *testing.T, ana, ben *device) {
	content := generateText(0, 4000)
	ben.saveRemoteFile("script", content)
	ana.startDrive()
	ben.startDrive()
	for turn, editor := range []*device{ana, ben, ana, ben} {
		editor.waitUntilSynced()
		require.True(t, content == editor.readFile("script"))
		content += generateText(turn+1, 500)
		editor.writeFile("script.tmp", content)
		require.NoError(t, os.Rename(editor.getPath("script.tmp"), editor.getPath("script")))
		editor.waitUntilSynced()
	}
	ben.requireRemoteFiles(map[string]string{"script": content})
	require.Empty(t, ana.listConflicts())
}

func testTerminatedHydrationEnds(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("large", generateText(1, 32<<20))
	ana.startDrive("--download-limit", "20kB") // The download would outlast the test.
	appender := exec.Command("sh", "-c", `echo tag >> "$0"`, ana.getPath("large"))
	require.NoError(t, appender.Start())
	countStagedFiles := func() int {
		paths, err := filepath.Glob(ana.getBackingPath(".tessera/stubs/[0-9]*.partial"))
		require.NoError(t, err)
		return len(paths)
	}
	testcluster.WaitUntil(t, "the download has started", func() bool { return countStagedFiles() > 0 })
	require.NoError(t, appender.Process.Kill())
	testcluster.WaitUntil(t, "the download is canceled", func() bool { return countStagedFiles() == 0 })
	require.Error(t, appender.Wait())
	ana.requireStub("large")
}
