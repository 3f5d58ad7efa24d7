package localfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileIsNotKnownClosedWhileItHasADescriptorOrMapping(t *testing.T) {
	directory := t.TempDir()
	root, err := OpenRoot(directory, false)
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cut"), []byte("r1"), 0o600))
	descriptor, err := unix.Open(filepath.Join(directory, "cut"), unix.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, root.Rename("cut", "displaced"))
	require.False(t, root.IsKnownClosed("displaced"))
	require.False(t, root.SeemsClosed("displaced"))
	isLocal, isOverlay := isLocalVolume(descriptor)
	mapping, err := unix.Mmap(descriptor, 0, 2, unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, unix.Close(descriptor)))
	require.False(t, root.IsKnownClosed("displaced"))
	require.NoError(t, unix.Munmap(mapping))
	require.Equal(t, isLocal && !isOverlay, root.IsKnownClosed("displaced"))
	require.Equal(t, isLocal, root.DescribeVolume(".").BootKey != 0)
	require.False(t, root.IsKnownClosed("absent"))
}

func TestVolumeThatShowsAnotherDirectoryHasNoExactProbe(t *testing.T) {
	root := openFuseRoot(t, "bindfs", "mkdir backing; bindfs backing mount")
	require.False(t, root.IsKnownClosed("job/cut"))
	require.Zero(t, root.DescribeVolume(".").BootKey)
	require.True(t, root.SeemsClosed("job/cut"))
}

func TestLsofShowsAFileClosedOnlyIfItSucceedsAndOmitsIt(t *testing.T) {
	directory := t.TempDir()
	filePath := filepath.Join(directory, "cut")
	var stat unix.Stat_t
	require.NoError(t, errors.Join(os.WriteFile(filePath, nil, 0o600), unix.Stat(filePath, &stat)))
	for script, expected := range map[string]bool{
		"exit 1": true, fmt.Sprintf(`printf 'p7\nf3\ni%d\n'; exit 1`, stat.Ino+1): true,
		fmt.Sprintf(`printf 'p7\nf3\ni%d\n'; exit 1`, stat.Ino): false, "echo usage >&2; exit 1": false, "exit 2": false,
	} {
		index := lsofIndex{command: []string{"sh", "-c", script}}
		require.Equal(t, expected, index.seemsClosed(filePath), script)
	}
}

func TestCapabilitiesOfFuseVolumes(t *testing.T) {
	for programName, variant := range map[string]struct {
		script   string
		expected Capabilities
	}{
		"bindfs":           {"mkdir backing; bindfs backing mount", Capabilities{HasExclusiveRename: true, HasChangeTimes: true}},
		"mount.exfat-fuse": {"truncate --size 16M image; mkfs.exfat image; mount -t exfat-fuse -o loop image mount", Capabilities{}},
	} {
		t.Run(programName, func(t *testing.T) {
			root := openFuseRoot(t, programName, variant.script)
			capabilities, err := root.ProbeCapabilities("job")
			require.NoError(t, err)
			require.Equal(t, variant.expected, capabilities)
			entries, err := root.ReadDirectory("job")
			require.NoError(t, err)
			require.Len(t, entries, 1)
		})
	}
}
