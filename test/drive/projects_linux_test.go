package drive

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestIdleProjects(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"MoveToIdleProjectStaysBlocked": testMoveToIdleProjectStaysBlocked,
		"IdleProjectIsNotSyncedUnheard": testIdleProjectIsNotSyncedUnheard,
	})
}

func TestMovesBetweenProjects(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"EditedFileWaitsForItsDestination": testEditedFileWaitsForItsDestination,
		"StaleSaveAfterAMove":              testStaleSaveAfterAMove,
		"ReusedNameOfALink":                testReusedNameOfALink,
		"LinkWithAReusedName":              testLinkWithAReusedName,
		"MoveToBlockedDirectory":           testMoveToBlockedDirectory,
		"ReusedProjectName":                testReusedProjectName,
	})
}

func TestFullCache(t *testing.T) {
	runScenarios(t, map[string]scenario{"UnpinOnAFullDisk": testUnpinOnAFullDisk})
}

func TestOmittedEntries(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"IgnoredBackupIsDownloaded":     testIgnoredBackupIsDownloaded,
		"MoveBeneathAPatternKeepsFiles": testMoveBeneathAPatternKeepsFiles,
	})
}

// createProject returns d as seen in a new namespace of its own.
func (d *device) createProject(name string) *device {
	other := *d
	other.namespace, other.root = d.cluster.CreateNamespace(d.Client, name), filepath.Join(d.mountpoint, name)
	return &other
}

// restartIdle restarts the drive, and returns once the engine of project has closed for lack of use.
func (d *device) restartIdle(project *device) {
	d.stopDrive()
	d.startDrive()
	testcluster.WaitUntil(d.t, "the project is idle", func() bool {
		_, err := os.Stat(project.getBackingPath(".tessera/idle.json"))
		return err == nil
	})
}

// X194
func testMoveToIdleProjectStaysBlocked(t *testing.T, ana, ben *device) {
	trailer := ana.createProject("trailer")
	trailer.saveRemoteFile(".tesseraignore", "scratch/\n")
	ben.saveRemoteFile("clip", "clip")
	ana.startDrive()
	trailer.waitUntilSynced()
	ana.runShell(`mkdir ../trailer/scratch; mv clip ../trailer/scratch`)
	ana.waitUntilBlocked(ana.root, "clip")
	ana.restartIdle(trailer)
	ana.stopDrive()
	ana.startDrive() // The destination has no engine in this run.
	ana.waitUntilBlocked(ana.root, "clip")
	ben.requireRemoteFiles(map[string]string{"clip": "clip"})
}

// X182
func testIdleProjectIsNotSyncedUnheard(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("cut", "1")
	ana.startDrive()
	ana.runCLI(0, "pin", ana.root)
	ana.waitUntilSynced()
	ana.restartIdle(ana)
	ana.stopDrive()
	ben.saveRemoteFile("cut", "2")
	ana.link.mutex.Lock() // New connections hang without an error.
	ana.startDrive()
	output := ana.runCLI(0, "status", "--json", ana.root)
	ana.link.mutex.Unlock()
	var report status.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.NotEqual(t, status.Synced, report.State)
	ana.runCLI(0, "status", "--wait", ana.root)
	content, err := os.ReadFile(ana.getBackingPath("cut"))
	require.NoError(t, err)
	require.Equal(t, "2", string(content))
}

// X209
func testEditedFileWaitsForItsDestination(t *testing.T, ana, ben *device) {
	archive := ana.createProject("archive")
	ben.saveRemoteFile("cut", "cut")
	source := ana.startSyncedCopy("source")
	source.stop()
	archive.startSyncedCopy("archive").stop()
	ana.runShellAt(source.path, `printf edited > ~/archive/cut; rm cut`)
	ana.launchSyncedCopy("source")
	ana.waitUntilBlocked(source.path, "cut")
	ben.requireRemoteFiles(map[string]string{"cut": "cut"})
	archive.startSyncedCopy("archive")
	testcluster.WaitUntil(t, "the deletion is committed", func() bool { return len(ben.readRemoteFiles()) == 0 })
}

func generateDocument(editedLine int) string {
	var document strings.Builder
	for line := range 60 {
		fmt.Fprintln(&document, "clip", line, "is edited:", line == editedLine)
	}
	return document.String()
}

// X218
func testStaleSaveAfterAMove(t *testing.T, ana, ben *device) {
	archive := ana.createProject("archive")
	ben.saveRemoteFile("cut", generateDocument(-1))
	ben.saveRemoteFile("unedited", generateDocument(-1)+"\n")
	ana.startDrive()
	ana.readFile("cut")
	ben.saveRemoteFile("cut", generateDocument(3))
	ana.waitUntilSynced()
	ana.runShell(`mv cut unedited ../archive`)
	ana.waitUntilSynced()
	archive.waitUntilSynced()
	archive.writeFile("unedited", generateDocument(30))
	archive.waitUntilSynced()
	require.Empty(t, archive.listConflicts())
	archive.writeFile("cut", generateDocument(30))
	archive.waitUntilSynced()
	require.Len(t, archive.listConflicts(), 1)
}

// X530 and X531
func testReusedProjectName(t *testing.T, ana, _ *device) {
	former := ana.createProject("films")
	former.saveRemoteFile("cut", generateDocument(-1))
	ana.startDrive()
	former.readFile("cut")
	ana.runCLI(0, "namespace", "rename", "films", "films-2026")
	current := ana.createProject("films")
	current.saveRemoteFile("cut", generateDocument(3))
	ana.runCLI(0, "status", "--wait", ana.mountpoint)
	current.writeFile("cut", generateDocument(30))
	current.waitUntilSynced()
	former.requireRemoteFiles(map[string]string{"cut": generateDocument(-1)})
	require.Len(t, current.listConflicts(), 1)
}

// saveAfterNameReuse loads a file of the project of former through the drive, gives its name to that of current, and saves the file (X589).
func saveAfterNameReuse(t *testing.T, ana, former, current, linked *device) {
	former.saveRemoteFile("cut", generateDocument(-1))
	current.saveRemoteFile("cut", generateDocument(3))
	synced := linked.startSyncedCopy("synced")
	ana.startDrive()
	former.readFile("cut")
	ana.runCLI(0, "namespace", "rename", "films", "films-2026")
	ana.runCLI(0, "namespace", "rename", "next", "films")
	current.root = former.root
	testcluster.WaitUntil(t, "the name leads to the successor", func() bool {
		ana.runCLI(0, "status", ana.mountpoint)
		_, formerErr := os.Stat(filepath.Join(ana.mountpoint, "films-2026"))
		info, err := os.Lstat(current.root)
		return formerErr == nil && err == nil && info.IsDir() == (linked == former)
	})
	current.writeFile("cut", generateDocument(30))
	testcluster.WaitUntil(t, "the save is committed", func() bool { return current.readRemoteFiles()["cut"] == generateDocument(30) })
	synced.waitUntilSynced()
	former.requireRemoteFiles(map[string]string{"cut": generateDocument(-1)})
	require.Len(t, current.listConflicts(), 1)
}

func testReusedNameOfALink(t *testing.T, ana, _ *device) {
	former := ana.createProject("films")
	saveAfterNameReuse(t, ana, former, ana.createProject("next"), former)
}

func testLinkWithAReusedName(t *testing.T, ana, _ *device) {
	current := ana.createProject("next")
	saveAfterNameReuse(t, ana, ana.createProject("films"), current, current)
}

// X320
func testMoveToBlockedDirectory(t *testing.T, ana, _ *device) {
	archive := ana.createProject("archive")
	_, err := ana.cluster.Admin.UpdateNamespace(t.Context(), archive.namespace, api.UpdateNamespaceRequest{QuotaBytes: new(int64(1))})
	require.NoError(t, err)
	ana.saveRemoteFile("clip", "beyond the quota")
	source, destination := ana.startSyncedCopy("source"), archive.startSyncedCopy("archive")
	ana.runShellAt(source.path, `mv clip ~/archive`)
	ana.waitUntilBlocked(destination.path, "clip")
	ana.waitUntilBlocked(source.path, "clip")
	ana.requireRemoteFiles(map[string]string{"clip": "beyond the quota"})
}

// X184
func testUnpinOnAFullDisk(t *testing.T, ana, ben *device) {
	ana.mountSmallVolume()
	for index := range 20 {
		ben.saveRemoteFile(fmt.Sprint("frames/", index), generateText(index, 1<<20))
	}
	ana.startDrive()
	ana.runCLI(0, "pin", ana.getPath("frames"))
	ana.waitUntilSynced()
	require.ErrorIs(t, os.WriteFile(filepath.Join(ana.cacheDirectory, "filler"), make([]byte, volumeSize), 0o600), unix.ENOSPC)
	_ = ana.newCommand("unpin", ana.getPath("frames")).Run() // The result is the space.
	testcluster.WaitUntil(t, "files are evicted", func() bool {
		var volume unix.Statfs_t
		require.NoError(t, unix.Statfs(ana.cacheDirectory, &volume))
		return int64(volume.Bavail)*volume.Bsize > 5<<20
	})
}

// X190
func testIgnoredBackupIsDownloaded(t *testing.T, ana, ben *device) {
	first, second := generateText(1, 1000), generateText(2, 1000)
	ben.saveRemoteFile(".tesseraignore", "*.blend1\nbackups/\n")
	ben.saveRemoteFile("first.blend", first)
	ben.saveRemoteFile("second.blend", second)
	ana.startDrive()
	ana.waitUntilSynced()
	ana.disconnect()
	ana.runShell(`mkdir -p backups/1; mv first.blend first.blend1; mv second.blend backups/1; printf saved | tee first.blend > second.blend`)
	ana.stopDrive()
	ana.link.setConnected(true)
	ana.startDrive()
	ana.waitUntilSynced()
	for path, expected := range map[string]string{"first.blend1": first, "backups/1/second.blend": second} {
		content, err := os.ReadFile(ana.getBackingPath(path))
		require.NoError(t, err)
		require.True(t, expected == string(content), path)
	}
}

// X529
func testMoveBeneathAPatternKeepsFiles(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile(".tesseraignore", "/old/**/*.mov\n")
	ben.saveRemoteFile("day1/clips/1.mov", "footage")
	ana.startDrive()
	ana.waitUntilSynced()
	ana.runShell(`mkdir old; mv day1 old`)
	testcluster.WaitUntil(t, "the move is committed or held", func() bool { return ana.getStatus().State != status.Pending })
	require.Equal(t, "footage", ana.readFile("old/day1/clips/1.mov"))
}
