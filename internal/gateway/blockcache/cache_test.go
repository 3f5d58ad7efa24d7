package blockcache

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

const testBlockSize = 1000

func newRef(index byte) block.Ref { return block.Ref{Hash: block.Hash{index}, Size: testBlockSize} }

func getTwoBlockCapacity() int64 { return 2 * (testBlockSize + entryOverheadBytes) }

func TestConcurrentReadersShareOneFetchAfterFirstReaderCancels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(func(ctx context.Context, ref block.Ref) ([]byte, error) {
			time.Sleep(time.Second)
			return ref.Hash[:1], ctx.Err()
		}, getTwoBlockCapacity)
		firstContext, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		readers.Go(func() { _, _ = cache.Read(firstContext, newRef(7)) })
		synctest.Wait()
		cancel()
		for range 100 {
			readers.Go(func() {
				data, err := cache.Read(t.Context(), newRef(7))
				assert.NoError(t, err)
				assert.Equal(t, []byte{7}, data)
			})
		}
		readers.Wait()
		require.EqualValues(t, 2, cache.GetMissCount(), "the cancelled fetch and one shared fetch")
	})
}

func TestLeastRecentlyUsedBlockIsEvicted(t *testing.T) {
	var fetched []byte
	cache := New(func(_ context.Context, ref block.Ref) ([]byte, error) {
		fetched = append(fetched, ref.Hash[0])
		return nil, nil
	}, getTwoBlockCapacity)
	for _, index := range []byte{1, 2, 1, 3, 1, 2} {
		_, err := cache.Read(t.Context(), newRef(index))
		require.NoError(t, err)
	}
	require.Equal(t, []byte{1, 2, 3, 2}, fetched)
}

func TestErrorIsNotCached(t *testing.T) {
	fetchError := io.ErrUnexpectedEOF
	cache := New(func(context.Context, block.Ref) ([]byte, error) { return nil, fetchError }, getTwoBlockCapacity)
	_, err := cache.Read(t.Context(), newRef(1))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	fetchError = nil
	_, err = cache.Read(t.Context(), newRef(1))
	require.NoError(t, err)
}
