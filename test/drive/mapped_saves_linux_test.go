package drive

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// X300
func TestFailedWritebackBlocksTheUploadUntilTheFileIsRewritten(t *testing.T) {
	t.Parallel()
	const size = volumeSize / 2
	ana, ben := createDevices(t, startCluster(t), "writeback")
	ana.mountSmallVolume()
	ana.startDrive()
	ana.waitUntilSynced()
	content := generateText(1, size)
	saveThroughMapping := func(path string) {
		file := ana.openFile(path, os.O_RDWR|os.O_CREATE)
		require.NoError(t, file.Truncate(size))
		mapping := mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE)
		require.NoError(t, file.Close())
		copy(mapping, content)
		require.NoError(t, unix.Munmap(mapping))
	}
	requireBlocked := func(path string) {
		testcluster.WaitUntil(t, "status names the file", func() bool {
			report := ana.getStatus()
			require.Empty(t, ben.readRemoteFiles())
			return report.State == status.Blocked && report.Blocked[0].Path == path
		})
	}
	fillerPath := ana.cacheDirectory + "/filler"
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, volumeSize*3/4), 0o600))
	saveThroughMapping("volume")
	require.NoError(t, os.Remove(fillerPath))
	requireBlocked("volume")

	ana.runShell("chmod 600 volume; mv volume renamed")
	ana.killDrive()
	ana.startDrive()
	requireBlocked("renamed")

	saveThroughMapping("renamed")
	testcluster.WaitUntil(t, "the second save is uploaded", func() bool { return ana.getStatus().State == status.Synced })
	ben.requireRemoteFiles(map[string]string{"renamed": content})
}

// X301. A status request would write the dirty pages, so the test makes none.
// It is not parallel, because each child process of another test would write them when it closes the inherited descriptor.
func TestUploadOfAnOpenFileIncludesItsDirtyPages(t *testing.T) {
	const pageSize, size = 4096, 1 << 20
	ana, ben := createDevices(t, startCluster(t), "pages")
	original, expected := strings.Repeat("1", size), strings.Repeat("2", size)
	ben.saveRemoteFile("scene", original)
	ana.startDrive()
	file := ana.openFile("scene", os.O_RDWR)
	mapping := mapFile(t, file, size, unix.PROT_READ|unix.PROT_WRITE)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	copy(mapping[pageSize:], expected)
	_, err := file.WriteAt([]byte(expected[:pageSize]), 0)
	require.NoError(t, err)
	var uploaded string
	testcluster.WaitUntil(t, "the open file is uploaded", func() bool {
		uploaded = ben.readRemoteFiles()["scene"]
		return uploaded != original
	})
	require.Equal(t, size, strings.Count(uploaded, "2"))
}
