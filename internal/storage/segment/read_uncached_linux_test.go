package segment

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// enterMountNamespace reports true in a process with a private mount namespace. Otherwise it runs the test in one.
func enterMountNamespace(t *testing.T) bool {
	const variable = "TESSERA_TEST_HAS_MOUNT_NAMESPACE"
	if os.Getenv(variable) != "" {
		return true
	}
	command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env, command.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	output, err := command.CombinedOutput()
	if errors.Is(err, syscall.EPERM) || bytes.Contains(output, []byte("--- SKIP")) {
		prerequisite.ReportMissing(t, "mounts are not permitted: %v: %s", err, output)
	}
	require.NoError(t, err, "%s", output)
	return false
}

// mountImage mounts a new ext4 filesystem from an image file, or skips the test.
func mountImage(t *testing.T) (imagePath, mountPoint string) {
	imagePath, mountPoint = filepath.Join(t.TempDir(), "image"), t.TempDir()
	script := `truncate -s 16M "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"`
	if output, err := exec.Command("sh", "-c", script, imagePath, mountPoint).CombinedOutput(); err != nil {
		prerequisite.ReportMissing(t, "loop mounts are not available: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return imagePath, mountPoint
}

func TestVerificationReadsTheDeviceAndNotThePageCache(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	imagePath, mountPoint := mountImage(t)
	store, err := Open(Options{FS: vfs.Default, Directory: filepath.Join(mountPoint, DirectoryName), PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	random := newRandom(1)
	blocks := []Block{makeBlock(random, 5000), makeBlock(random, 100), makeBlock(random, 5000), makeBlock(random, 777)}
	require.NoError(t, store.Put(blocks, 1))
	corruptDevice := func(target Block) {
		requireReadable(t, store, []Block{target}) // Fills the page cache.
		content, err := os.ReadFile(imagePath)
		require.NoError(t, err)
		image, err := os.OpenFile(imagePath, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = image.WriteAt([]byte{^target.Data[0]}, int64(bytes.Index(content, target.Data[:32])))
		require.NoError(t, errors.Join(err, image.Close()))
	}

	corruptDevice(blocks[0])
	_, err = store.ReadUncached(blocks[0].Hash)
	require.ErrorIs(t, err, ErrCorrupt)

	corruptDevice(blocks[1])
	damagedCount := 0
	require.NoError(t, store.Scrub(ScrubPosition{}, func(ScrubPosition, int) error { return nil }, func(_, count int) { damagedCount += count }))
	require.Equal(t, 1, damagedCount)

	for _, intact := range blocks[2:] {
		data, err := store.ReadUncached(intact.Hash)
		require.NoError(t, err)
		require.Equal(t, intact.Data, data)
	}
}
