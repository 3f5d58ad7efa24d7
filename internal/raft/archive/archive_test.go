package archive

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

const (
	replicaID = 7
	// Each segment of appendSegments has two pages of each of two groups.
	entriesPerPage    = 3
	entriesPerSegment = 2 * entriesPerPage
	firstSegmentPath  = "/archive/000000000001.entries"
)

func listStates(appliedIndex uint64) map[group.ID]*replicapb.AppliedState {
	applied := &replicapb.AppliedState{ReplicaId: replicaID, Index: appliedIndex}
	return map[group.ID]*replicapb.AppliedState{0: applied, 1: applied}
}

func openArchive(t testing.TB, filesystem vfs.FS, appliedIndex uint64) *Archive {
	archive, err := Open(filesystem, "/archive", listStates(appliedIndex), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return archive
}

func newEntry(id group.ID, index uint64) *replicapb.Entry {
	data := make([]byte, 20)
	_, _ = rand.NewChaCha8([32]byte{byte(id), byte(index)}).Read(data)
	return &replicapb.Entry{Index: index, Term: 1 + index/2, Data: data}
}

func appendSegments(archive *Archive, count uint64) {
	for number := range count {
		var pages []*replicapb.LogRecord
		for id := range group.ID(2) {
			for base := number * entriesPerSegment; base < (number+1)*entriesPerSegment; base += entriesPerPage {
				page := &replicapb.LogRecord{Group: uint32(id), ReplicaId: replicaID, BaseIndex: base, BaseTerm: newEntry(id, base).Term}
				for offset := range uint64(entriesPerPage) {
					page.Entries = append(page.Entries, newEntry(id, base+1+offset))
				}
				pages = append(pages, page)
			}
		}
		archive.Append(pages)
	}
}

// countEntries returns how many entries of group 1 can be read, and requires that every page of both groups is exact.
func countEntries(t testing.TB, archive *Archive) (count int) {
	for id := range group.ID(2) {
		for afterIndex := range uint64(20 * entriesPerSegment) {
			page := archive.ReadPage(id, replicaID, afterIndex)
			if page == nil {
				continue
			}
			count += int(id)
			require.Equal(t, []uint64{afterIndex, newEntry(id, afterIndex).Term}, []uint64{page.BaseIndex, page.BaseTerm})
			require.NotEmpty(t, page.Entries)
			for offset, entry := range page.Entries {
				require.Equal(t, newEntry(id, afterIndex+1+uint64(offset)).String(), entry.String())
			}
		}
	}
	return count
}

func replaceFile(t testing.TB, filesystem vfs.FS, path string, content []byte) {
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func encodeSampleSegment(t testing.TB) []byte {
	disk := vfs.NewMem()
	appendSegments(openArchive(t, disk, math.MaxUint64), 1)
	content, err := disk.UnsafeGetFileDataBuffer(firstSegmentPath)
	require.NoError(t, err)
	return content
}

func TestOpenReadsOnlyTheIndexes(t *testing.T) {
	disk := vfs.NewMem()
	appendSegments(openArchive(t, disk, 0), 5)
	readCount := 0
	archive := openArchive(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead {
			readCount++
		}
		return nil
	})), math.MaxUint64)
	require.Equal(t, 2*5, readCount)
	require.Equal(t, 5*entriesPerSegment, countEntries(t, archive))
	require.Nil(t, archive.ReadPage(0, replicaID+1, 1), "another replica ID may belong to another epoch")
}

func TestEntriesAheadOfARolledBackStateAreDeletedDurably(t *testing.T) {
	disk := vfs.NewCrashableMem()
	appendSegments(openArchive(t, disk, 0), 5)
	require.Equal(t, 2*entriesPerSegment, countEntries(t, openArchive(t, disk, 2*entriesPerSegment+1)))
	require.Equal(t, 2*entriesPerSegment, countEntries(t, openArchive(t, disk.CrashClone(vfs.CrashCloneCfg{}), math.MaxUint64)))
}

type fixedSpaceFS struct {
	vfs.FS
	freeBytes uint64
}

func (f fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes}, nil
}

func TestTrimKeepsTheRetentionAndHoldsWithinTheFreeSpace(t *testing.T) {
	const segmentCount = 16
	segmentSize := int64(len(encodeSampleSegment(t))) * 21 / 20 // Later segments encode larger indexes.
	for name, test := range map[string]struct {
		retainedCount, freeCount int64
		holds                    Holds
		expectedCount            int
	}{
		"retention":            {3, 100, nil, 3},
		"no retention":         {0, 100, Holds{1: 1}, 0},
		"hold":                 {3, 100, Holds{1: 11 * entriesPerSegment}, 5},
		"hold of other group":  {3, 100, Holds{2: 1}, 3},
		"hold beyond its size": {2, 100, Holds{1: 1}, 2 * holdFactor},
		"little free space":    {100, 3, Holds{1: 1}, 9},
	} {
		disk := fixedSpaceFS{vfs.NewMem(), uint64(test.freeCount * segmentSize)}
		archive := openArchive(t, disk, 0)
		appendSegments(archive, segmentCount)
		archive.Trim(test.retainedCount*segmentSize, test.holds)
		require.Equal(t, test.expectedCount*entriesPerSegment, countEntries(t, archive), name)
		require.Equal(t, archive.GetSize(), openArchive(t, disk, math.MaxUint64).GetSize(), name)
		require.Equal(t, test.expectedCount > 0, archive.ReadPage(1, replicaID, segmentCount*entriesPerSegment-1) != nil, name)
	}
}

func TestDamageAtAnyOffsetOnlyLosesEntries(t *testing.T) {
	content := encodeSampleSegment(t)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			disk := vfs.NewMem()
			appendSegments(openArchive(t, disk, 0), 2)
			replaceFile(t, disk, firstSegmentPath, damaged)
			require.GreaterOrEqual(t, countEntries(t, openArchive(t, disk, math.MaxUint64)), entriesPerSegment, "offset %d", offset)
		}
	}
}

func TestPowerLossAfterAnyFailedOperationKeepsTheOtherSegments(t *testing.T) {
	for failureIndex := 1; ; failureIndex++ {
		disk, operationCount := vfs.NewCrashableMem(), math.MinInt
		archive := openArchive(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount == failureIndex {
				return errorfs.ErrInjected
			}
			return nil
		})), 0)
		operationCount = 0
		appendSegments(archive, 3)
		hasFailed := operationCount >= failureIndex
		operationCount = math.MinInt
		count := countEntries(t, archive)
		require.GreaterOrEqual(t, count, 2*entriesPerSegment)
		require.GreaterOrEqual(t, countEntries(t, openArchive(t, disk.CrashClone(vfs.CrashCloneCfg{}), math.MaxUint64)), count, "operation %d", failureIndex)
		if !hasFailed {
			require.Equal(t, 3*entriesPerSegment, count)
			return
		}
	}
}

// sealIndex returns a segment whose checksum covers pages, index and version.
func sealIndex(pages, index []byte, version uint32) []byte {
	footer := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(slices.Clone(index), uint32(len(index))), version)
	return slices.Concat(pages, binary.BigEndian.AppendUint32(footer, crc32.Checksum(footer, crcTable)))
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	openArchive(t, disk, 0)
	replaceFile(t, disk, firstSegmentPath, sealIndex(nil, nil, formatVersion+1))
	_, err := Open(disk, "/archive", listStates(0), slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, group.ErrUnsupportedFormat)
	require.ErrorContains(t, err, fmt.Sprint(formatVersion+1))
}

func FuzzSegmentIndex(f *testing.F) {
	sample := encodeSampleSegment(f)
	indexOffset := len(sample) - trailerSize - int(binary.BigEndian.Uint32(sample[len(sample)-trailerSize:]))
	f.Add(sample[indexOffset : len(sample)-trailerSize])
	f.Fuzz(func(t *testing.T, index []byte) {
		disk := vfs.NewMem()
		openArchive(t, disk, 0)
		replaceFile(t, disk, firstSegmentPath, sealIndex(sample[:indexOffset], index, formatVersion))
		countEntries(t, openArchive(t, disk, math.MaxUint64))
	})
}
