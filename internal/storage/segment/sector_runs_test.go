package segment

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreOpensWithAnyNumberOfUnreadableSectors(t *testing.T) {
	random := newRandom(1)
	blocks := []Block{makeBlock(random, 100), makeBlock(random, 300*sectorSize), makeBlock(random, 100)}
	for _, start := range []int64{0, sectorSize} {
		disk := writeUnsealedSegment(t, blocks)
		store := openTestStore(t, unreadableRangeFS{disk, start, 299 * sectorSize})
		for position, isExpected := range []bool{start > 0, false, true} {
			require.Equal(t, isExpected, store.Pin(blocks[position].Ref(), 1), "block %d", position)
		}
		require.Len(t, store.GetDamage().ListPartitions(testPartitionCount), testPartitionCount)
		_, err := store.Compact(t.Context(), 0, nil)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		requireReadable(t, openTestStore(t, disk), blocks)
	}
}

// badSectorFile fails each read that overlaps a sector for which isBad is set.
type badSectorFile struct {
	content      []byte
	isBad        []bool
	failureCount int
}

func (f *badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	end := min(offset+int64(len(buffer)), int64(len(f.content)))
	if offset < end && slices.Contains(f.isBad[offset/sectorSize:(end-1)/sectorSize+1], true) {
		f.failureCount++
		return 0, syscall.EIO
	}
	return bytes.NewReader(f.content).ReadAt(buffer, offset)
}

func TestLongRunOfUnreadableSectorsCostsFewFailedReadsAndNoOtherBytes(t *testing.T) {
	const sectorCount, windowSize = 1000, 100*sectorSize + 17
	for seed := range 20 {
		random := newRandom(seed)
		file := &badSectorFile{content: bytes.Repeat([]byte{1}, sectorCount*sectorSize-5), isBad: make([]bool, sectorCount)}
		first := random.IntN(sectorCount)
		end, expected := min(first+1+random.IntN(sectorCount), sectorCount), slices.Clone(file.content)
		for sector := first; sector < end; sector++ {
			file.isBad[sector] = true
		}
		clear(expected[first*sectorSize : min(end*sectorSize, len(expected))])
		reader := &sectorReader{file: file, fileSize: int64(len(expected)), isUnreadable: map[int64]bool{}}
		actual := bytes.Repeat([]byte{2}, len(expected))
		for offset := 0; offset < len(actual); offset += windowSize {
			_, err := reader.ReadAt(actual[offset:min(offset+windowSize, len(actual))], int64(offset))
			require.NoError(t, err, "seed %d", seed)
		}
		require.True(t, bytes.Equal(expected, actual), "seed %d", seed)
		require.LessOrEqual(t, file.failureCount, 100, "seed %d", seed)
	}
}
