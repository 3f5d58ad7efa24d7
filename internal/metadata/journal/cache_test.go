package journal

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestCacheMatchesStateAcrossEvictionAndOffsetOverflow(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, state, cache := rand.New(source), kv.NewMemory(), newCachedState()
	cache.ReadWriter, cache.endOffset = state, math.MaxUint32+1-3*cachePageCount*cachePageSize/2
	for cache.endOffset > math.MaxUint32/2 || cache.endOffset < 8*cachePageSize {
		// The skew leaves some keys unused until their page is dropped.
		key := newKey(prefixNode, random.Uint64N(1+random.Uint64N(1+random.Uint64N(1000))))
		expected, isExpected := state.Get(key)
		if value, found := cache.Get(key); found != isExpected || !bytes.Equal(value, expected) {
			require.Failf(t, "cached value differs", "key %x at offset %d", key, cache.endOffset)
		}
		value := make([]byte, random.IntN(300))
		_, _ = source.Read(value)
		switch random.IntN(4) {
		case 0:
			cache.Delete(key)
		case 1:
		default:
			cache.Set(key, value)
		}
	}
}
