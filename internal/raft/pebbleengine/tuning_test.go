package pebbleengine

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCommitsSlowDownWhileCompactionsAreBlocked(t *testing.T) {
	unblocked := make(chan struct{})
	engine, err := openEngine(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && operation.Path[len(operation.Path)-4:] == ".sst" { // Only compactions create them.
			<-unblocked
		}
		return nil
	})))
	require.NoError(t, err)
	waitUntil := func(isMet func(Statistics) bool) {
		require.Eventually(t, func() bool { return isMet(engine.GetStatistics()) }, time.Minute, 10*time.Millisecond)
	}
	for index := range byte(3 * slowdownSublevelCount) {
		require.NoError(t, flushKey(engine, []byte{index + 1}))
	}
	waitUntil(func(statistics Statistics) bool { return statistics.SublevelCount > slowdownSublevelCount })
	delay := engine.GetStatistics().CommitDelay
	require.NoError(t, flushKey(engine, []byte("delayed")))
	require.Greater(t, engine.GetStatistics().CommitDelay, delay)

	close(unblocked)
	waitUntil(func(statistics Statistics) bool { return statistics.SublevelCount <= slowdownSublevelCount })
	delay = engine.GetStatistics().CommitDelay
	require.NoError(t, flushKey(engine, []byte("prompt")))
	require.Equal(t, delay, engine.GetStatistics().CommitDelay)
	require.NoError(t, engine.Close())
}

// BenchmarkAbsentKeyLookup looks up random keys among 12 million, which have 15 MB of Bloom filters.
func BenchmarkAbsentKeyLookup(b *testing.B) {
	const keyCount = 12_000_000
	directory, random := b.TempDir(), rand.NewChaCha8([32]byte{})
	open := func(cacheSize int64) *Engine {
		engine, err := openWithCache(vfs.Default, directory, cacheSize, slog.New(slog.DiscardHandler), func(error) {})
		require.NoError(b, err)
		return engine
	}
	engine, key := open(minCacheSize), make([]byte, 40)
	tables := engine.NewLoader()
	for index := range uint64(keyCount) {
		_, _ = random.Read(key)
		binary.BigEndian.PutUint64(key, index*(1<<64/keyCount))
		require.NoError(b, tables.Set(key, key[:4]))
	}
	require.NoError(b, tables.Commit())
	tables.Close()
	require.NoError(b, engine.Close())
	for _, cacheSize := range []int64{8 << 20, 256 << 20} {
		for _, hasFilters := range []bool{true, false} {
			b.Run(fmt.Sprintf("cache=%dMiB/filters=%t", cacheSize>>20, hasFilters), func(b *testing.B) {
				engine := open(cacheSize)
				defer engine.Close()
				engine.options.CacheSize = map[bool]int64{true: 1 << 40, false: 0}[hasFilters] // Overrides canCacheLastLevelFilters.
				view := engine.NewView()
				defer view.Close()
				for b.Loop() {
					_, _ = random.Read(key)
					_, found := view.Get(key)
					require.False(b, found)
				}
			})
		}
	}
}
