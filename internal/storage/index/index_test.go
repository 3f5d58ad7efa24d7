package index

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const testPartitionCount = 7

func openTestIndex(t testing.TB, filesystem vfs.FS) *Index {
	require.NoError(t, filesystem.MkdirAll("/", 0o700))
	opened := Open(Options{FS: filesystem, ManifestDirectory: "/", RunDirectory: "/", PartitionCount: testPartitionCount, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(opened.Close)
	return opened
}

// makeHash gives a third of the hashes the same first 8 bytes, so that they span pages with equal fences.
func makeHash(number int) block.Hash {
	hash := block.Sum(binary.BigEndian.AppendUint64(nil, uint64(number)))
	if number%3 == 0 {
		copy(hash[:], "constant")
	}
	return hash
}

func requireContent(t *testing.T, actual *Index, expected map[block.Hash]Entry) {
	listed := map[block.Hash]Entry{}
	for id := range placement.PartitionID(testPartitionCount) {
		var summary Summary
		var previous block.Hash
		for part := range 3 {
			require.NoError(t, actual.Scan(GetPartitionRange(int(id), testPartitionCount).Split(part, 3), func(found *Entry) bool {
				require.True(t, isLess(&previous, &found.Hash) && placement.FindPartition(found.Hash, testPartitionCount) == id)
				if previous, listed[found.Hash] = found.Hash, *found; found.IsLive() {
					summary.Add(&found.Hash, found.Size, 1)
				}
				return true
			}))
		}
		require.Equal(t, summary, actual.Summarize(id))
	}
	require.True(t, maps.Equal(expected, listed), "%d entries, expected %d", len(listed), len(expected))
	var segmentCount int64
	for _, id := range actual.ListSegments() {
		segmentCount += actual.GetSegment(id).BlockCount
	}
	require.EqualValues(t, len(expected), segmentCount)
	require.EqualValues(t, len(expected), actual.GetTotals().Stored.BlockCount)
}

func TestIndexMatchesMapAndForgetsVolatileStateAtRestart(t *testing.T) {
	for seed := range uint64(4) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		actual, expected, flushed := openTestIndex(t, disk), map[block.Hash]Entry{}, map[block.Hash]Entry{}
		for range 8000 {
			switch hash, draw := makeHash(random.IntN(1500)), random.IntN(1000); {
			case draw < 10:
				require.NoError(t, actual.Flush())
				flushed = maps.Clone(expected)
			case draw < 15:
				require.NoError(t, actual.Merge(t.Context()))
			case draw < 17:
				requireContent(t, actual, expected)
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				for hash, stored := range flushed {
					if stored.Stamp, stored.Flags = 0, stored.Flags&FlagTrashed; stored.Flags == 0 {
						stored.TrashTime = 0
					}
					flushed[hash] = stored
				}
				actual, expected = openTestIndex(t, disk), maps.Clone(flushed)
				requireContent(t, actual, expected)
			default:
				previous := expected[hash]
				previous.Hash = hash
				updated := Entry{hash, random.Uint32N(9), random.Uint32(), random.Uint32N(4) << 22, random.IntN(2) == 0, Volatile{random.Uint32(), Flags(random.Uint32N(8) << 29), random.Int64()}}
				require.NoError(t, actual.Update(hash, func(found *Entry) {
					assert.Equal(t, previous, *found)
					*found = updated
				}))
				if expected[hash] = updated; updated.Size == 0 {
					delete(expected, hash)
				}
			}
		}
	}
}

func TestNoUpdateIsLostDuringFlushesAndMerges(t *testing.T) {
	const workerCount, hashCount, roundCount = 4, 200, 20
	actual := openTestIndex(t, vfs.NewMem())
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for range roundCount {
				for number := range hashCount {
					assert.NoError(t, actual.Update(makeHash(number), func(found *Entry) { found.Size++ }))
				}
				assert.NoError(t, actual.Flush())
				assert.NoError(t, actual.Merge(t.Context()))
			}
		})
	}
	workers.Wait()
	require.EqualValues(t, workerCount*hashCount*roundCount, actual.GetTotals().Live.ByteCount)
}

func fillIndex(t testing.TB, filled *Index, first, end int) {
	for number := first; number < end; number++ {
		require.NoError(t, filled.Update(makeHash(number), func(found *Entry) { found.Size = 1 }))
	}
	require.NoError(t, filled.Flush())
}

func TestRunsStayFewAndAbsentBlocksRarelyCostARead(t *testing.T) {
	const flushCount, flushLength = 255, 100
	actual := openTestIndex(t, vfs.NewMem())
	for flush := range flushCount {
		fillIndex(t, actual, flush*flushLength, (flush+1)*flushLength)
		require.NoError(t, actual.Merge(t.Context()))
		require.LessOrEqual(t, actual.GetStats().RunCount, int64(12))
	}
	stats := actual.GetStats()
	require.Less(t, stats.WrittenBytes, 6*stats.DiskBytes)
	require.Less(t, stats.MemoryBytes, int64(3*flushCount*flushLength))
	require.Less(t, stats.PageReadCount, int64(flushCount*flushLength/50))
	require.ErrorIs(t, actual.TryUpdate(makeHash(0), func(*Entry) {}), ErrWouldBlock)
}

func TestDamagedFileGivesAnErrorOrAnEmptyIndexButNoWrongEntry(t *testing.T) {
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	fillIndex(t, openTestIndex(t, original), 0, 100)
	names, err := original.List("/")
	require.NoError(t, err)
	require.Len(t, names, 2)
	for _, name := range names {
		info, err := original.Stat(name)
		require.NoError(t, err)
		for offset := 0; offset < int(info.Size()); offset += 7 {
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			data, err := disk.UnsafeGetFileDataBuffer(name)
			require.NoError(t, err)
			running := openTestIndex(t, disk)
			data[offset] ^= 1 << (offset % 8)
			require.Zero(t, openTestIndex(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})).GetTotals(), "%s, offset %d", name, offset)
			if name == ManifestName || offset >= 2*pageSize {
				continue // The running index has these bytes in memory.
			}
			require.ErrorIs(t, running.Scan(MakeRange(0, math.MaxUint64), func(*Entry) bool { return true }), ErrDamaged)
			_, err = running.Get(makeHash(1))
			require.ErrorIs(t, err, ErrDamaged)
			data[offset] ^= 1 << (offset % 8)
			require.Zero(t, openTestIndex(t, disk).GetTotals(), "%s, offset %d", name, offset)
		}
	}
}

func TestPartitionRangesMatchPlacement(t *testing.T) {
	for _, partitionCount := range []int{1, 2, 3, 64, 1000, 65536} {
		for id := range partitionCount {
			bounds := GetPartitionRange(id, partitionCount)
			require.True(t, !slices.ContainsFunc([]block.Hash{bounds.First, bounds.Last}, func(hash block.Hash) bool {
				return int(placement.FindPartition(hash, partitionCount)) != id
			}))
			require.Equal(t, getPrefix(&bounds.Last)+1, getPrefix(new(GetPartitionRange((id+1)%partitionCount, partitionCount).First)))
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	encoded := (&manifest{partitionCount: 1, runs: []runHeader{{ID: 1}}, checkpoint: checkpoint{segments: []segmentRow{{ID: 1}}}}).encode()
	f.Add(encoded[len(manifestMagic) : len(encoded)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		if decoded, err := decodeManifest(appendChecksum(append([]byte(manifestMagic), body...))); err == nil {
			repeated, err := decodeManifest(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, repeated)
		}
	})
}
