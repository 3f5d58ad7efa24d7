package segment

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/pieces"
)

// writeUnsealedSegment returns a disk on which blocks are in segment 1, which has no summary.
func writeUnsealedSegment(t testing.TB, blocks []Block) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openTestStore(t, disk).Put(blocks, 1))
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func TestFlippedBitInSegmentLosesOnlyItsRecord(t *testing.T) {
	blocks := makeBlocks(newRandom(1), 5, 60)
	original, offset := writeUnsealedSegment(t, blocks), 0
	for damagedIndex, damaged := range blocks {
		intact := slices.Delete(slices.Clone(blocks), damagedIndex, damagedIndex+1)
		for range headerSize + len(damaged.Data) {
			for _, isIndexedBeforeDamage := range []bool{false, true} {
				disk := original.CrashClone(vfs.CrashCloneCfg{})
				if isIndexedBeforeDamage {
					openTestStore(t, disk).Close()
				}
				getFileBytes(t, disk, 1, segmentSuffix)[offset] ^= 1 << (offset % 8)
				store := openTestStore(t, disk)
				requireReadable(t, store, intact, "offset %d", offset)
				require.False(t, store.PinVerified(damaged.Ref(), 1), "offset %d", offset)
				require.False(t, store.Pin(damaged.Ref(), 1), "offset %d", offset)
			}
			offset++
		}
	}
}

func TestFlippedBitInSummaryLosesNothing(t *testing.T) {
	blocks := makeBlocks(newRandom(1), 5, 60)
	disk := writeUnsealedSegment(t, blocks)
	openTestStore(t, disk).Close()
	for offset := range getFileBytes(t, disk, 1, summarySuffix) {
		getFileBytes(t, disk, 1, summarySuffix)[offset] ^= 1 << (offset % 8)
		requireRecoverable(t, disk, blocks, "offset %d", offset)
	}
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	disk := writeUnsealedSegment(t, makeBlocks(newRandom(1), 1, 60))
	openTestStore(t, disk).Close()
	encoded := getFileBytes(t, disk, 1, summarySuffix)
	encoded[versionIndex] = pieceTableVersion + 1
	binary.LittleEndian.PutUint32(encoded[len(encoded)-4:], ComputeChecksum(encoded[:len(encoded)-4]))
	_, err := Open(newTestOptions(disk))
	require.ErrorIs(t, err, ErrUnknownFormat)
}

func TestPutReplacesCorruptCopy(t *testing.T) {
	blocks := makeBlocks(newRandom(1), 1, 60)
	disk := writeUnsealedSegment(t, blocks)
	var damagedHashes []block.Hash
	options := newTestOptions(disk)
	options.OnDamage = func(hash block.Hash) { damagedHashes = append(damagedHashes, hash) }
	store, err := Open(options)
	require.NoError(t, err)
	getFileBytes(t, disk, 1, segmentSuffix)[headerSize] ^= 1
	require.NoError(t, store.Put(blocks, 1))
	require.Equal(t, listHashes(blocks), damagedHashes)
	require.NoError(t, store.Close())
	requireRecoverable(t, disk, blocks)
}

func TestScanIgnoresRecordImitatedInBlockData(t *testing.T) {
	genuine, otherData := NewBlock([]byte("genuine")), []byte("altered")
	outerOffset := uint32(headerSize + len(genuine.Data))
	imitation := appendHeader(nil, recordHeader{Ref: genuine.Ref(), checksum: ComputeChecksum(otherData)}, outerOffset+headerSize)
	disk := writeUnsealedSegment(t, []Block{genuine, NewBlock(append(imitation, otherData...))})
	getFileBytes(t, disk, 1, segmentSuffix)[outerOffset] ^= 1
	requireRecoverable(t, disk, []Block{genuine})
}

func TestCompactionKeepsRecordAfterTransientReadError(t *testing.T) {
	var isReadFailing atomic.Bool
	store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, segmentSuffix) && isReadFailing.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})))
	blocks := makeBlocks(newRandom(1), 2, 60)
	require.NoError(t, store.Put(blocks, 1))
	removeBlocks(store, blocks[1:])
	isReadFailing.Store(true)
	_, err := store.Compact(t.Context(), 0, nil)
	require.NoError(t, err)
	require.False(t, store.Pin(blocks[0].Ref(), 1), "an unreadable record is not a copy")
	isReadFailing.Store(false)
	requireReadable(t, store, blocks[:1])
	require.True(t, store.Pin(blocks[0].Ref(), 1))
}

func TestScanFileResumesWhileFileGrows(t *testing.T) {
	blocks := makeBlocks(newRandom(1), 20, 6000)
	data := getFileBytes(t, writeUnsealedSegment(t, blocks), 1, segmentSuffix)
	var hashes []block.Hash
	for length, offset := 0, int64(0); length < len(data); {
		length = min(length+37, len(data))
		var err error
		offset, err = ScanFile(bytes.NewReader(data[:length]), offset, func(hash block.Hash, dataOffset int64, size int) {
			require.Equal(t, hash, block.Sum(data[dataOffset:length:length][:size]))
			hashes = append(hashes, hash)
		})
		require.NoError(t, err)
	}
	require.Equal(t, listHashes(blocks), hashes)
}

func FuzzScanRecords(f *testing.F) {
	f.Add(getFileBytes(f, writeUnsealedSegment(f, makeBlocks(newRandom(1), 3, 40)), 1, segmentSuffix))
	f.Add(getFileBytes(f, writeUnsealedSegment(f, []Block{makeBlock(newRandom(1), pieces.Size+1)}), 1, segmentSuffix))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := scanRecords(bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		for found := range entries.iterateRecords(1) {
			header, isValid := decodeHeader(data[found.offset:], found.offset)
			require.True(t, isValid)
			require.LessOrEqual(t, found.getEnd(), int64(len(data)))
			require.Equal(t, header.checksum, ComputeChecksum(data[found.offset+headerSize:][:found.Size]))
		}
	})
}

func FuzzDecodeSummary(f *testing.F) {
	for _, hasPieceTable := range []bool{false, true} {
		f.Add(summary{}.add(record{Ref: NewBlock([]byte("a")).Ref(), hasPieceTable: hasPieceTable}).encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entries, err := decodeSummary(encoded); err == nil {
			require.Equal(t, encoded, entries.encode())
			require.Len(t, slices.Collect(entries.iterateRecords(1)), entries.countRecords())
		}
	})
}

func TestOneBadReadQuarantinesNothing(t *testing.T) {
	disk, blocks := vfs.NewMem(), makeBlocks(newRandom(1), 1, 60)
	readCount := 0
	store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && readCount < 2 {
			readCount++
			getFileBytes(t, disk, 1, segmentSuffix)[headerSize] ^= 1
		}
		return nil
	})))
	require.NoError(t, store.Put(blocks, 1))
	requireReadable(t, store, blocks)
}
