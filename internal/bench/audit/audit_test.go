package audit

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/segment"
)

var testBlock = block.New(content.New(1, 50_000).Bytes())

func writeDisks(t *testing.T, domains ...string) (disks []Disk) {
	t.Helper()
	for _, domain := range domains {
		disk := Disk{Directory: t.TempDir(), Domain: domain}
		store, err := segment.Open(segment.Options{FS: vfs.Default, Directory: filepath.Join(disk.Directory, filepath.Dir(segment.FileGlob)), PartitionCount: 1})
		require.NoError(t, err)
		require.NoError(t, store.Put([]segment.Block{segment.NewBlock(testBlock.Data)}, 1))
		require.NoError(t, store.Close())
		disks = append(disks, disk)
	}
	return disks
}

func countViolations(t *testing.T, disks []Disk) int {
	t.Helper()
	violations, err := CheckCopies(disks, block.List{testBlock.Ref})
	require.NoError(t, err)
	return len(violations)
}

func TestCopiesMustBeInDistinctDomains(t *testing.T) {
	require.Zero(t, countViolations(t, writeDisks(t, "a", "b", "c")))
	require.Equal(t, 1, countViolations(t, writeDisks(t, "a", "b", "b")))
}

func TestCorruptCopyDoesNotCount(t *testing.T) {
	disks := writeDisks(t, "a", "b", "c")
	paths, err := filepath.Glob(filepath.Join(disks[0].Directory, segment.FileGlob))
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	data[25_000] ^= 1
	require.NoError(t, os.WriteFile(paths[0], data, 0o600))
	require.Equal(t, 1, countViolations(t, disks))
}

func TestMonitorCountsACopyThatAFaultDestroyed(t *testing.T) {
	disks, unwritten := writeDisks(t, "a", "b", "c"), block.New([]byte("unwritten"))
	monitor := NewMonitor(disks)
	require.NoError(t, monitor.ModifyDisk(disks[0].Directory, func() error { return os.RemoveAll(disks[0].Directory) }))
	monitor.AddBlocks(block.List{testBlock.Ref, unwritten.Ref})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	violations, err := monitor.Run(ctx)
	require.NoError(t, err)
	require.Len(t, violations, 1)
	require.Contains(t, violations[0].Detail, unwritten.Hash.String())
}
