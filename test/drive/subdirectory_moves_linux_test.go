package drive

import (
	"path/filepath"
	"testing"
)

func TestMovesToSyncedSubdirectories(t *testing.T) {
	runScenarios(t, map[string]scenario{"ProjectIgnoresTheDestination": testProjectIgnoresTheDestination})
}

// X587
func testProjectIgnoresTheDestination(t *testing.T, ana, ben *device) {
	music := ana.createProject("music")
	music.saveRemoteFile(".tesseraignore", "*.mov\n")
	music.saveRemoteFile("edit/notes", "notes")
	ben.saveRemoteFile("clip.mov", "clip")
	source := ana.startSyncedCopy("source")
	source.stop()
	ana.runCLI(0, "sync", music.getRemotePath("edit"), filepath.Join(ana.home, "edit"), "--once")
	ana.runShellAt(source.path, `mv clip.mov ~/edit/`)
	ana.launchSyncedCopy("source")
	ana.waitUntilBlocked(source.path, "clip.mov")
	ben.requireRemoteFiles(map[string]string{"clip.mov": "clip"})
}
