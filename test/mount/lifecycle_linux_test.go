package mount

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// largeBlocks are those of a production cluster.
var largeBlocks = localcluster.Options{Settings: map[string]string{"block.size": "4194304"}}

func TestLifecycle(t *testing.T) {
	cluster := startCluster(t, largeBlocks)
	ana, ben, viewer := newMount(t, cluster, "ana"), newMount(t, cluster, "ben", "--cache-size", "6MiB"), newMount(t, cluster, "cy")
	films := cluster.CreateNamespace(ana.device.Client, "films", "ben")
	require.NoError(t, ana.device.SetMember(t.Context(), films, "cy", api.RoleViewer))
	link := startLink(t, cluster, 0)
	ben.environment = link.getEnvironment()
	ana.start()
	ben.start()
	clip := string(testcluster.GenerateContent(1, 41<<20))
	require.NoError(t, os.Mkdir(ana.getPath("films/media"), 0o755))
	writeFile(t, ana.getPath("films/media/clip.mov"), clip)
	writeFile(t, ana.getPath("films/other.mov"), clip[1:])
	writeFile(t, ana.getPath("films/notes"), "first")
	ana.waitUntilAcknowledged()

	t.Run("a random read transfers less than a block", func(t *testing.T) {
		waitForSize(t, ben.getPath("films/media/clip.mov"), len(clip))
		file, err := os.Open(ben.getPath("films/media/clip.mov"))
		require.NoError(t, err)
		defer file.Close()
		data := make([]byte, 64<<10)
		_, err = file.ReadAt(data, 20<<20-1000)
		require.NoError(t, err)
		require.True(t, string(data) == clip[20<<20-1000:][:len(data)])
		require.Less(t, ben.getStatus().DownloadedBytes, int64(1<<20))
	})

	t.Run("scrubbing and reverse play read the right bytes", func(t *testing.T) {
		file, err := os.Open(ben.getPath("films/media/clip.mov"))
		require.NoError(t, err)
		defer file.Close()
		frame := make([]byte, 1_500_000)
		for _, offset := range []int{30_000_001, 3_999_999, len(clip) - len(frame), 12_345_678, 25_000_000, 23_500_000, 22_000_000, 20_500_000, 1} {
			_, err = file.ReadAt(frame, int64(offset))
			require.NoError(t, err)
			require.True(t, string(frame) == clip[offset:][:len(frame)], "offset %d", offset)
		}
	})

	t.Run("a streamed file can be mapped, and shows local writes", func(t *testing.T) {
		writeFile(t, ana.getPath("films/mapped"), clip[:3<<20])
		waitForSize(t, ben.getPath("films/mapped"), 3<<20)
		reader, err := os.Open(ben.getPath("films/mapped"))
		require.NoError(t, err)
		defer reader.Close()
		mapping, err := unix.Mmap(int(reader.Fd()), 0, 3<<20, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Munmap(mapping)) }()
		require.True(t, string(mapping) == clip[:3<<20])
		runScript(t, ben.getPath("films"), "printf edit | dd of=mapped bs=4 seek=$((1 << 18)) conv=notrunc")
		edit := make([]byte, 4)
		_, err = reader.ReadAt(edit, 1<<20)
		require.NoError(t, err)
		require.Equal(t, []string{"edit", "edit"}, []string{string(edit), string(mapping[1<<20:][:4])})
	})

	t.Run("a save from an old buffer is a conflict copy", func(t *testing.T) {
		waitForSize(t, ben.getPath("films/notes"), len("first"))
		readFile(t, ben.getPath("films/notes"))
		writeFile(t, ana.getPath("films/notes"), "by ana")
		waitForSize(t, ben.getPath("films/notes"), len("by ana"))
		require.Equal(t, "by ana", runScript(t, ben.getPath("films"), "cat notes"))
		writeFile(t, ben.getPath("films/notes"), "by ben")
		ben.waitUntilAcknowledged()
		conflicts := ben.getStatus().Conflicts
		require.Len(t, conflicts, 1)
		require.Equal(t, "by ben", readFile(t, ben.getPath(conflicts[0].Path)))
		require.Zero(t, ben.runCLI("resolve", ben.getPath(conflicts[0].Path), "--keep", "original").ExitCode)
		testcluster.WaitUntil(t, "the original shows", func() bool { return readFile(t, ben.getPath("films/notes")) == "by ana" })
	})

	t.Run("a past view is read-only", func(t *testing.T) {
		view := ana.getPath("films@" + time.Now().Format(time.RFC3339Nano))
		time.Sleep(100 * time.Millisecond) // The cluster's time is an estimate.
		writeFile(t, ana.getPath("films/notes"), "later")
		ana.waitUntilAcknowledged()
		require.Equal(t, "by ana", readFile(t, view+"/notes"))
		require.Error(t, os.Remove(view+"/notes"))
		entries, err := os.ReadDir(ana.getPath("films@2001-01-01"))
		require.NoError(t, err)
		require.Empty(t, entries)
	})

	t.Run("errors are the expected errnos", func(t *testing.T) {
		viewer.t = t
		defer viewer.start().stop()
		require.ErrorIs(t, os.WriteFile(viewer.getPath("films/notes"), nil, 0o644), syscall.EACCES)
		require.ErrorIs(t, os.Mkdir(ana.getPath("new"), 0o755), syscall.EACCES)
		require.ErrorIs(t, os.WriteFile(ana.getPath("films/NOTES"), nil, 0o644), syscall.EEXIST)
		require.ErrorIs(t, os.Rename(ana.getPath("films/notes"), ana.getPath("ana/notes")), syscall.EXDEV)
		require.ErrorIs(t, os.Remove(ana.getPath("films/media")), syscall.ENOTEMPTY)
		for _, expected := range []error{nil, syscall.EWOULDBLOCK} {
			file, err := os.Open(ana.getPath("films/notes"))
			require.NoError(t, err)
			defer file.Close()
			require.Equal(t, expected, unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB))
		}
	})

	t.Run("pins and writes survive a crash while offline", func(t *testing.T) {
		require.Zero(t, ben.runCLI("pin", ben.getPath("films/media")).ExitCode)
		require.True(t, readFile(t, ben.getPath("films/other.mov")) == clip[1:])
		require.LessOrEqual(t, ben.getStatus().Mount.CachedBytes, int64(6<<20))
		link.setConnected(false)
		writeFile(t, ben.getPath("films/media/offline"), clip[:1<<20])
		runScript(t, ben.getPath("films/media"), "sync offline")
		ben.kill()
		ben.start()
		require.True(t, readFile(t, ben.getPath("films/media/clip.mov")) == clip)
		require.Equal(t, 1, ben.runCLI("status", ben.root, "--wait", "--timeout", "100ms").ExitCode)
		if !testing.Short() {
			_, err := os.ReadFile(ben.getPath("films/other.mov"))
			require.ErrorIs(t, err, syscall.EIO)
		}
		link.setConnected(true)
		ben.waitUntilAcknowledged()
		waitForSize(t, ana.getPath("films/media/offline"), 1<<20)
		require.True(t, readFile(t, ana.getPath("films/media/offline")) == clip[:1<<20])
		require.Zero(t, ben.runCLI("unpin", ben.getPath("films/media")).ExitCode)
		testcluster.WaitUntil(t, "the pin is released", func() bool { return ben.getStatus().Mount.PinnedBytes == 0 })
	})

	t.Run("bandwidth limits set the least duration of a transfer", func(t *testing.T) {
		limited := newMount(t, cluster, "ana", "--upload-limit", "1MB", "--download-limit", "1MB").start()
		defer limited.stop()
		sent, received := testcluster.GenerateContent(2, 1_200_000), testcluster.GenerateContent(3, 1_200_000)
		_, err := ana.device.WriteFile(t.Context(), films, "received", 0, received)
		require.NoError(t, err)
		waitForSize(t, limited.getPath("films/received"), len(received))
		startTime := time.Now()
		require.True(t, readFile(t, limited.getPath("films/received")) == string(received))
		require.Greater(t, time.Since(startTime), time.Second)
		startTime = time.Now()
		writeFile(t, limited.getPath("films/sent"), string(sent))
		limited.waitUntilAcknowledged()
		require.Greater(t, time.Since(startTime), time.Second)
	})

	t.Run("a corrupt cache is fetched again", func(t *testing.T) {
		ana.stop()
		require.NoError(t, filepath.WalkDir(ana.cacheDirectory, func(path string, entry fs.DirEntry, err error) error {
			if data, readErr := os.ReadFile(path); readErr == nil && len(data) > 0 {
				copy(data[len(data)/2:], bytes.Repeat([]byte{0x55}, 64))
				return os.WriteFile(path, data, 0o600)
			}
			return err
		}))
		ana.start()
		require.True(t, readFile(t, ana.getPath("films/media/clip.mov")) == clip)
		require.Equal(t, "later", readFile(t, ana.getPath("films/notes")))
	})
}
