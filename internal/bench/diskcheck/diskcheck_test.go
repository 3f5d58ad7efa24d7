package diskcheck

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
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

func TestCopyThatAHoleReplacedDoesNotCount(t *testing.T) {
	disks, kept := writeDisks(t, "a", "b"), segment.NewBlock(content.New(2, 50_000).Bytes())
	disks = append(disks, Disk{Directory: t.TempDir(), Domain: "c"})
	store, err := segment.Open(segment.Options{FS: vfs.Default, Directory: filepath.Join(disks[2].Directory, segment.DirectoryName), PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Put([]segment.Block{segment.NewBlock(testBlock.Data), kept}, 1))
	monitor := NewMonitor(disks)
	defer monitor.scanner.closeSegments()
	violations, err := monitor.CheckCurrentCopies(block.List{testBlock.Ref}, nil, "before the hole")
	require.NoError(t, err)
	require.Empty(t, violations)

	store.Quarantine(testBlock.Hash)
	freedBytes, err := store.PunchHoles(t.Context(), nil)
	if require.NoError(t, err); freedBytes == 0 {
		prerequisite.ReportMissing(t, "the filesystem has no holes")
	}
	violations, err = monitor.CheckCurrentCopies(block.List{testBlock.Ref}, nil, "after the hole")
	require.NoError(t, err)
	require.Len(t, violations, 1)
	require.Equal(t, 1, countViolations(t, disks))
	violations, err = CheckCopies(disks, block.List{kept.Ref()})
	require.NoError(t, err)
	require.Contains(t, violations[0].Detail, "domains [c]", "the record after the hole is found")
}
