package drive

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDriveRefusesAnotherCacheWhileTheFormerHasUnsentChanges(t *testing.T) {
	t.Parallel()
	ana, _ := createDevices(t, startCluster(t), "caches")
	otherCacheDirectory := filepath.Join(ana.home, "other")
	ana.startDrive()
	ana.writeFile("cut", "r1")
	ana.waitUntilSynced()
	ana.disconnect()
	ana.writeFile("render", "unsent")
	ana.stopDrive()
	ana.link.setConnected(true)
	require.Contains(t, ana.runCLI(1, "mount", ana.mountpoint, "--cache-directory", otherCacheDirectory), "changes that are not sent")

	ana.startDrive()
	ana.waitUntilSynced()
	ana.stopDrive()
	ana.cacheDirectory = otherCacheDirectory
	ana.startDrive()
	require.Equal(t, "unsent", ana.readFile("render"))
}
