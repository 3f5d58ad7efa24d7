package readcache

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func (f *fixture) listChunkFiles() (paths []string, totalSize int64) {
	_ = filepath.WalkDir(filepath.Join(f.config.Directory, "blocks"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			info, err := entry.Info()
			require.NoError(f.t, err)
			paths, totalSize = append(paths, path), totalSize+info.Size()
		}
		return nil
	})
	return paths, totalSize
}

// damageChunkFile does to one file what a power loss or a failing disk can.
func (f *fixture) damageChunkFile(random *rand.Rand) {
	paths, _ := f.listChunkFiles()
	if len(paths) == 0 {
		return
	}
	path := paths[random.IntN(len(paths))]
	data, err := os.ReadFile(path)
	require.NoError(f.t, err)
	switch kind := random.IntN(5); {
	case kind == 0 || len(data) == 0:
		require.NoError(f.t, os.Remove(path))
		return
	case kind == 1:
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	case kind == 2:
		data = data[:random.IntN(len(data))]
	case kind == 3:
		clear(data)
	default:
		data, err = os.ReadFile(paths[random.IntN(len(paths))])
		require.NoError(f.t, err)
	}
	require.NoError(f.t, os.WriteFile(path, data, 0o600))
}

// readRandomly makes one series of reads, in order, in reverse or scattered. Each must return the model's bytes, or fail offline.
func (f *fixture) readRandomly(random *rand.Rand, reader *Reader, isOffline bool) {
	size := 1 + random.Int64N(1<<(8+random.IntN(12)))
	offset := random.Int64N(reader.file.Size)
	stride := []int64{size, -size, random.Int64N(3 * mib), -random.Int64N(mib)}[random.IntN(4)]
	for range 1 + random.IntN(6) {
		if err := f.readRange(reader, offset, size); !isOffline || !errors.Is(err, errOffline) {
			assert.NoError(f.t, err)
		}
		offset = ((offset+stride)%reader.file.Size + reader.file.Size) % reader.file.Size
	}
}

func TestReadsMatchTheModelUnderFaults(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runWithFixture(t, []int64{0, mib, 5 * mib, 64 * mib}[seed%4], func(f *fixture) {
				f.config.MemorySize = []int64{100 * kib, 2 * mib, 64 * mib}[seed%3]
				f.restart(func() {})
				for index := range 5 {
					f.addFile(strconv.Itoa(index), 1+random.IntN(1<<(14+2*index)), []int{30_000, 64 * kib, 700_001}[random.IntN(3)])
				}
				f.addData("5", make([]byte, mib+5), 100*kib) // Its blocks repeat.
				for range 20 {
					runRandomStep(f, random)
				}
			})
		})
	}
}

func runRandomStep(f *fixture, random *rand.Rand) {
	isOffline := random.IntN(5) == 0
	if f.setFailure(nil); isOffline {
		f.setFailure(errOffline)
	}
	name := strconv.Itoa(random.IntN(len(f.contents)))
	readers := []*Reader{f.openFile(name), f.openFile(strconv.Itoa(random.IntN(len(f.contents))))}
	var goroutines sync.WaitGroup
	for index := range 3 {
		ownRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		goroutines.Go(func() { f.readRandomly(ownRandom, readers[index%2], isOffline) })
	}
	goroutines.Wait()
	readers[0].Close()
	readers[1].Close()
	f.takeTraffic()
	_, diskBytes := f.listChunkFiles()
	require.LessOrEqual(f.t, diskBytes, f.config.Size)
	require.LessOrEqual(f.t, f.cache.GetStatistics().MemoryBytes, f.config.MemorySize)
	require.Empty(f.t, f.cache.downloads)
	require.Len(f.t, f.cache.chunks, f.cache.idleChunks.Len(), "a chunk is still retained")
	switch random.IntN(5) {
	case 0:
		f.restart(func() { f.damageChunkFile(random) })
	case 1, 2:
		f.damageChunkFile(random)
	case 3:
		f.cache.EvictFile(1, f.contents[name].FileID)
	}
}

func TestReadAtFollowsTheContractOfReaderAt(t *testing.T) {
	runWithFixture(t, mib, func(f *fixture) {
		reader, buffer := f.cache.NewReader(f.addFile("file", 100, mib)), make([]byte, 60)
		defer reader.Close()
		for offset, expectedCount := range map[int64]int{50: 50, 100: 0, 1 << 62: 0} {
			count, err := reader.ReadAt(f.t.Context(), buffer, offset)
			require.Equal(t, io.EOF, err)
			require.Equal(t, expectedCount, count)
		}
		_, err := reader.ReadAt(f.t.Context(), buffer, -1)
		require.ErrorContains(t, err, "offset is -1")
	})
}

func TestCachedContentIsReadOfflineAfterARestart(t *testing.T) {
	runWithFixture(t, 64*mib, func(f *fixture) {
		f.addFile("played", 6*mib, mib)
		sampled := f.addFile("sampled", 6*mib, mib)
		f.readFile("played")
		require.NoError(t, f.readRange(f.cache.NewReader(sampled), 3*mib, 1000))
		f.takeTraffic()
		f.restart(func() { f.setFailure(errOffline) })
		f.readFile("played")
		require.NoError(t, f.readRange(f.cache.NewReader(sampled), 3*mib, 1000))
		require.ErrorIs(t, f.readRange(f.cache.NewReader(sampled), 3*mib, 200*kib), errOffline)
	})
}

func TestFlippedBitIsNeverServed(t *testing.T) {
	runWithFixture(t, mib, func(f *fixture) {
		content := f.addFile("file", 40*kib, mib)
		for _, index := range []int{0, 20 * kib, 40*kib - 1, 40 * kib, getEncodedSize(40*kib) - 1} {
			f.setFailure(nil)
			f.readFile("file")
			f.takeTraffic()
			f.restart(func() {
				paths, _ := f.listChunkFiles()
				data, err := os.ReadFile(paths[0])
				require.NoError(t, err)
				data[index] ^= 1
				require.NoError(t, os.WriteFile(paths[0], data, 0o600))
				f.setFailure(errOffline)
			})
			require.ErrorIs(t, f.readRange(f.cache.NewReader(content), 0, 40*kib), errOffline)
			require.EqualValues(t, 1, f.cache.GetStatistics().CorruptChunkCount)
		}
	})
}

func TestConcurrentReadersFetchEachBlockOnce(t *testing.T) {
	runWithFixture(t, 64*mib, func(f *fixture) {
		content := f.addFile("file", 8*mib, mib)
		var goroutines sync.WaitGroup
		for range 4 {
			goroutines.Go(func() { f.readSpan(f.cache.NewReader(content), 0, content.Size) })
		}
		goroutines.Wait()
		taken := f.takeTraffic()
		require.Equal(t, 8, taken.blockCount)
		require.Equal(t, 1, taken.listCount)
		require.LessOrEqual(t, taken.rangeBytes, int64(mib))
	})
}

func TestCancelledReadDoesNotFailAnotherOfTheSameChunk(t *testing.T) {
	runWithFixture(t, mib, func(f *fixture) {
		reader := f.cache.NewReader(f.addFile("file", 4*mib, mib))
		ctx, cancel := context.WithTimeout(f.t.Context(), testRoundTrip/2)
		defer cancel()
		var goroutines sync.WaitGroup
		goroutines.Go(func() {
			_, err := reader.ReadAt(ctx, make([]byte, 10), mib)
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
		synctest.Wait()
		require.NoError(t, f.readRange(reader, mib, 10))
		goroutines.Wait()
		require.Equal(t, traffic{rangeCount: 1, rangeBytes: pieceSize}, f.takeTraffic())
	})
}

func TestLostBlockFailsOnlyItsOwnReads(t *testing.T) {
	runWithFixture(t, 64*mib, func(f *fixture) {
		content := f.addFile("file", 8*mib, mib)
		content.Blocks = f.lists[content.FileID]
		f.lostBlock, f.blockDelay = content.Blocks[2].Hash, time.Second
		reader := f.cache.NewReader(content)
		require.NoError(t, f.readRange(reader, 0, mib))
		require.NoError(t, f.readRange(reader, 3*mib, mib))
		require.Equal(t, api.CodeBlockLost, api.GetCode(f.readRange(reader, 2*mib, mib)))
	})
}

func TestUnwritableDiskOnlyStopsCaching(t *testing.T) {
	runWithFixture(t, 64*mib, func(f *fixture) {
		require.NoError(t, os.WriteFile(filepath.Join(f.config.Directory, "incoming"), nil, 0o600))
		f.addFile("file", 8*mib, mib)
		f.readFile("file")
		require.Equal(t, 8, f.takeTraffic().blockCount)
		require.Zero(t, f.cache.GetStatistics().DiskBytes)
	})
}

func TestCacheLeavesAReserveOnItsVolume(t *testing.T) {
	runWithFixture(t, 64*mib, func(f *fixture) {
		const volumeSize = 100 * mib
		otherBytes := int64(86 * mib)
		f.cache.disk.getDiskUsage = func() (vfs.DiskUsage, error) {
			_, usedBytes := f.cache.disk.store.GetUsage()
			return vfs.DiskUsage{TotalBytes: volumeSize, AvailBytes: uint64(max(0, volumeSize-otherBytes-usedBytes))}, nil
		}
		f.cache.SetHydratedSize(0)
		f.addFile("file", 12*mib, mib)
		f.readFile("file")
		f.takeTraffic()
		require.InDelta(t, 3*mib, f.cache.GetStatistics().DiskBytes, mib)
		otherBytes = 95 * mib
		f.cache.SetHydratedSize(0)
		require.Zero(t, f.cache.GetStatistics().DiskBytes)
	})
}

func TestHydrationSharesTheSizeAndReusesBlocks(t *testing.T) {
	runWithFixture(t, 8*mib, func(f *fixture) {
		content, buffer := f.addFile("file", 4*mib, mib), make([]byte, mib)
		ref := f.lists[content.FileID][3]
		require.False(t, f.cache.ReadCachedBlock(1, content.FileID, ref, buffer))
		f.readFile("file")
		f.takeTraffic()
		f.restart(func() {})
		list, _ := f.cache.FindCachedBlockList(1, content.getFileInfo())
		require.Equal(t, f.lists[content.FileID], list)
		require.True(t, f.cache.ReadCachedBlock(1, content.FileID, ref, buffer))
		require.Equal(t, f.blocks[ref.Hash], buffer)
		f.cache.SetHydratedSize(6 * mib)
		_, diskBytes := f.listChunkFiles()
		require.True(t, diskBytes > 0 && diskBytes <= 2*mib, "the cache has %d bytes", diskBytes)
	})
}

func TestEvictionRemovesOnlyItsScope(t *testing.T) {
	runWithFixture(t, 64*mib, func(f *fixture) {
		purged, kept, other := f.addFile("purged", 2*mib, mib), f.addFile("kept", 2*mib, mib), f.addFile("other", 2*mib, mib)
		other.Namespace = 2
		for _, content := range []Content{purged, kept, other} {
			f.readSpan(f.cache.NewReader(content), 0, content.Size)
		}
		f.takeTraffic()
		f.setFailure(errOffline)
		isCached := func(content Content) bool { return f.readRange(f.cache.NewReader(content), mib, 10) == nil }
		f.cache.EvictFile(1, purged.FileID)
		require.Equal(t, []bool{false, true, true}, []bool{isCached(purged), isCached(kept), isCached(other)})
		f.cache.EvictNamespace(1)
		require.Equal(t, []bool{false, true}, []bool{isCached(kept), isCached(other)})
		f.cache.EvictNamespace(2)
		paths, _ := f.listChunkFiles()
		require.Empty(t, paths)
		require.Zero(t, f.cache.GetStatistics().MemoryBytes)
	})
}

func TestEvictionCancelsDownloadsAndFollowsARefusal(t *testing.T) {
	runWithFixture(t, 64*mib, func(f *fixture) {
		content := f.addFile("file", 4*mib, mib)
		reader := f.cache.NewReader(content)
		time.AfterFunc(testRoundTrip/2, func() { f.cache.EvictFile(1, content.FileID) })
		require.ErrorIs(t, f.readRange(reader, mib, 10), ErrEvicted)
		for _, code := range []api.Code{api.CodePurged, api.CodeNamespaceNotFound} {
			f.setFailure(nil)
			require.NoError(t, f.readRange(reader, mib, 10))
			f.setFailure(api.NewProblem(code, "refused"))
			require.Equal(t, code, api.GetCode(f.readRange(reader, 3*mib, 10)))
			f.takeTraffic()
			require.Zero(t, f.cache.GetStatistics().DiskBytes)
		}
	})
}
