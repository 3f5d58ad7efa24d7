package segment

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// unreadableRangeFS fails each read of a segment scan that overlaps the bytes from start to end.
type unreadableRangeFS struct {
	vfs.FS
	start, end int64
}

func (f unreadableRangeFS) overlapsRange(offset int64, size int) bool {
	return offset < f.end && offset+int64(size) > f.start
}

func (f unreadableRangeFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasSuffix(name, segmentSuffix) {
		return file, err
	}
	return unreadableRangeFile{file, f}, nil
}

type unreadableRangeFile struct {
	vfs.File
	filesystem unreadableRangeFS
}

func (f unreadableRangeFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.filesystem.overlapsRange(offset, len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestUnreadableSectorLosesOnlyItsRecordsUntilItIsReadable(t *testing.T) {
	blocks := makeBlocks(newRandom(1), 20, 1500)
	original := writeUnsealedSegment(t, blocks)
	fileSize := int64(len(getFileBytes(t, original, 1, segmentSuffix)))
	require.Greater(t, fileSize, int64(2*sectorSize))
	for start := int64(0); start < fileSize; start += sectorSize {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		damaged := unreadableRangeFS{disk, start, start + sectorSize}
		store, offset := openTestStore(t, damaged), int64(0)
		for _, stored := range blocks {
			size := headerSize + len(stored.Data)
			require.Equal(t, !damaged.overlapsRange(offset, size), store.PinVerified(stored.Ref(), 1), "sector at %d, record at %d", start, offset)
			offset += int64(size)
		}
		require.NoError(t, store.Put(makeBlocks(newRandom(2), 1, 60), 1))
		_, err := store.Compact(t.Context(), 0, nil)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		requireReadable(t, openTestStore(t, disk), blocks, "sector at %d", start)
	}
}
