package blockcache

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

const (
	smallSize, largeSize = 1 << 10, 4 << 20
	twoSmallEntries      = 2 * (smallSize + entryOverheadBytes)
)

func newKey(index byte, size uint32) Key {
	return NewBlockKey(block.Ref{Hash: block.Hash{index}, Size: size})
}

// sourceFunc serves both kinds of read.
type sourceFunc func(context.Context, block.Ref, chain.Span) ([]byte, error)

func (f sourceFunc) ReadSpan(ctx context.Context, ref block.Ref, span chain.Span) ([]byte, error) {
	return f(ctx, ref, span)
}

func (f sourceFunc) ReadUnhashed(ctx context.Context, ref block.Ref) ([]byte, error) {
	return f(ctx, ref, NewBlockKey(ref).Span)
}

// newTestCache returns a cache whose fetches take a second. Their first byte is that of the hash.
func newTestCache(capacity int64) *Cache {
	return New(sourceFunc(func(ctx context.Context, ref block.Ref, span chain.Span) ([]byte, error) {
		data := bufferpool.Get(span.GetLength())
		data[0] = ref.Hash[0]
		return data, wait.Sleep(ctx, time.Second)
	}), func() int64 { return capacity })
}

// readKey holds its lease for holdTime, and checks the bytes at the end.
func readKey(t *testing.T, cache *Cache, key Key, holdTime time.Duration) {
	lease := cache.Acquire(t.Context(), key)
	defer lease.Release()
	data, err := lease.Wait(t.Context(), key.Span)
	time.Sleep(holdTime + time.Nanosecond)
	if assert.NoError(t, err) {
		assert.Equal(t, key.Ref.Hash[0], data[0])
	}
}

func TestFetchOutlivesTheReaderThatStartedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, key := newTestCache(0), newKey(7, smallSize)
		firstContext, cancel := context.WithCancel(t.Context())
		first := cache.Acquire(firstContext, key)
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() { readKey(t, cache, key, 0) })
		}
		synctest.Wait()
		cancel()
		_, err := first.Wait(firstContext, key.Span)
		require.ErrorIs(t, err, context.Canceled)
		first.Release()
		readers.Wait()
		require.EqualValues(t, 1, cache.GetMissCount())
	})
}

func TestLastReleaseCancelsTheFetchButNotTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, key := newTestCache(twoSmallEntries), newKey(7, smallSize)
		abandoned := cache.Acquire(t.Context(), key)
		abandoned.Release()
		readKey(t, cache, key, 0)
		require.ErrorIs(t, abandoned.entry.err, context.Canceled)
		readKey(t, cache, key, 0)
		require.EqualValues(t, 2, cache.GetMissCount())
	})
}

func TestLeastRecentlyUsedBlockIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newTestCache(twoSmallEntries)
		var missCounts []int64
		for _, index := range []byte{1, 2, 1, 3, 1, 2} {
			readKey(t, cache, newKey(index, smallSize), 0)
			missCounts = append(missCounts, cache.GetMissCount())
		}
		require.Equal(t, []int64{1, 2, 2, 3, 3, 4}, missCounts)
	})
}

func TestErrorIsNotCached(t *testing.T) {
	fetchError, key := io.ErrUnexpectedEOF, newKey(0, smallSize)
	cache := New(sourceFunc(func(context.Context, block.Ref, chain.Span) ([]byte, error) {
		return make([]byte, smallSize), fetchError
	}), func() int64 { return twoSmallEntries })
	failed := cache.Acquire(t.Context(), key)
	defer failed.Release()
	_, err := failed.Wait(t.Context(), key.Span)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	fetchError = nil
	readKey(t, cache, key, 0)
}

func TestCachedBlockServesItsPieces(t *testing.T) {
	content := make([]byte, 3*chain.PieceSize)
	content[chain.PieceSize+1] = 9
	cache := New(sourceFunc(func(_ context.Context, _ block.Ref, span chain.Span) ([]byte, error) {
		return content[span.Start:span.End], nil
	}), func() int64 { return largeSize })
	whole := newKey(0, uint32(len(content)))
	for range 2 {
		lease := cache.Acquire(t.Context(), Key{Ref: whole.Ref, Span: chain.Span{Start: chain.PieceSize, End: 2 * chain.PieceSize}})
		data, err := lease.Wait(t.Context(), chain.Span{Start: chain.PieceSize + 1, End: chain.PieceSize + 3})
		require.NoError(t, err)
		require.Equal(t, []byte{9, 0}, data)
		lease.Release()
		readKey(t, cache, whole, 0)
	}
	lease := cache.Acquire(t.Context(), Key{Ref: whole.Ref, Span: chain.Span{End: chain.PieceSize}})
	lease.Release()
	require.EqualValues(t, 2, cache.GetMissCount())
}

func TestReadersAtDifferentSpeedsFetchEachBlockOnceBesideAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount, scannedCount = 40, 60
		cache, random := newTestCache(256<<20), rand.New(rand.NewPCG(1, 0))
		var readers sync.WaitGroup
		readFile := func(firstIndex, count byte, holdTime time.Duration) {
			readers.Go(func() {
				for index := range count {
					readKey(t, cache, newKey(firstIndex+index, largeSize), holdTime)
				}
			})
		}
		readFile(0, 1, time.Hour)
		readFile(blockCount, scannedCount, 0)
		for range 500 {
			readFile(0, blockCount, time.Duration(random.Int64N(int64(time.Second))))
		}
		readers.Wait()
		require.EqualValues(t, blockCount+scannedCount, cache.GetMissCount())
	})
}

func TestOneReaderFillsOnlyPartOfTheCapacityAndIdleBlocksExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 40
		cache := newTestCache(1 << 30)
		readFile := func() {
			for index := range byte(blockCount) {
				readKey(t, cache, newKey(index, largeSize), 0)
			}
		}
		readFile()
		require.LessOrEqual(t, cache.GetIdleBytes(), int64(maxSingleBytes))
		readFile()
		missCount := cache.GetMissCount()
		readFile()
		require.Equal(t, missCount, cache.GetMissCount(), "a block that was fetched twice stays")
		time.Sleep(maxIdleTime + 2*time.Second)
		require.Zero(t, cache.GetIdleBytes())
	})
}

func TestRandomLeasesNeverSeeARecycledBufferOrExceedTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newTestCache(twoSmallEntries)
		var readers sync.WaitGroup
		for seed := range uint64(20) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 100 {
					if key := newKey(byte(random.IntN(30)), smallSize); random.IntN(4) == 0 {
						cache.Acquire(t.Context(), key).Release()
					} else {
						readKey(t, cache, key, time.Duration(random.Int64N(int64(3*time.Second))))
					}
					assert.LessOrEqual(t, cache.GetIdleBytes(), int64(twoSmallEntries))
				}
			})
		}
		readers.Wait()
		synctest.Wait()
		require.LessOrEqual(t, len(cache.mu.entries), 2)
	})
}

func TestUnhashedBlockIsHashedBeforeAReaderThatDoesNotVerifyGetsIt(t *testing.T) {
	expected := block.New([]byte("right"))
	for content, expectedError := range map[string]error{"right": nil, "wrong": ErrWrongHash} {
		cache := New(sourceFunc(func(context.Context, block.Ref, chain.Span) ([]byte, error) {
			return []byte(content), nil
		}), func() int64 { return largeSize })
		key := NewBlockKey(expected.Ref)
		unhashed, hashed := cache.AcquireUnhashed(t.Context(), key.Ref), cache.Acquire(t.Context(), key)
		_, err := unhashed.Wait(t.Context(), key.Span)
		require.NoError(t, err)
		_, err = hashed.Wait(t.Context(), key.Span)
		require.Equal(t, expectedError, err)
		require.EqualValues(t, 1, cache.GetMissCount())
		unhashed.Release()
		hashed.Release()
		cache.Acquire(t.Context(), key).Release()
		require.Equal(t, expectedError != nil, cache.GetMissCount() == 2, "only a wrong block is fetched again")
	}
}
