package pebbleengine

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func openEngine(filesystem vfs.FS) (*Engine, error) {
	return Open(filesystem, "/state", slog.New(slog.DiscardHandler), func(error) {})
}

func listPairs(pairs iter.Seq2[[]byte, []byte]) (listed []string) {
	for key, value := range pairs {
		listed = append(listed, fmt.Sprintf("%x=%x", key, value))
	}
	return listed
}

// runRandomOperation returns everything that the operation read.
func runRandomOperation(store kv.ReadWriter, seed uint64) (observed []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	drawKey := func() []byte { return []byte{byte(random.IntN(8)), byte(random.IntN(8))}[:1+random.IntN(2)] }
	drawBound := func() []byte { return [][]byte{nil, drawKey(), drawKey()}[random.IntN(3)] }
	switch random.IntN(12) {
	case 0:
		store.Delete(drawKey())
	case 1:
		store.DeleteRange(drawKey(), drawKey())
	case 2:
		value, found := store.Get(drawKey())
		return []string{fmt.Sprintf("%x %t", value, found)}
	case 3:
		return listPairs(store.ScanReverse(drawBound(), drawBound()))
	case 4:
		for key := range store.Scan(drawBound(), drawBound()) {
			store.Set(drawKey(), key)
			observed = append(observed, listPairs(store.Scan(key, kv.PrefixEnd(key)))...)
		}
	case 5, 6, 7:
		store.Merge(drawKey(), append([]byte{8}, drawKey()...))
	default:
		store.Set(drawKey(), drawBound())
	}
	return observed
}

func TestEngineMatchesTheInMemoryStore(t *testing.T) {
	engine, err := openEngine(vfs.NewMem())
	require.NoError(t, err)
	model := kv.NewMemory()
	for batchIndex := range uint64(100) {
		view, expectedView, batch := engine.NewView(), listPairs(model.Scan(nil, nil)), engine.NewBatch()
		for seed := 40 * batchIndex; seed < 40*(batchIndex+1); seed++ {
			require.Equal(t, runRandomOperation(model, seed), runRandomOperation(batch, seed), "seed %d", seed)
		}
		require.NoError(t, batch.Commit())
		if batchIndex%3 == 0 {
			require.NoError(t, engine.Flush())
		}
		require.Equal(t, expectedView, listPairs(view.Scan(nil, nil)))
		batch.Close()
		view.Close()
	}
	require.NoError(t, engine.Close())
	require.Error(t, engine.NewView().Err())
}

func TestViewDuringFlushAppliesEachMergeOnce(t *testing.T) {
	engine, err := openEngine(vfs.NewMem())
	require.NoError(t, err)
	key, increment := []byte("counter"), []byte{8, 1}
	for count := range byte(100) {
		batch := engine.NewBatch()
		batch.Merge(key, increment)
		require.NoError(t, batch.Commit())
		batch.Close()
		flushResult := make(chan error, 1)
		go func() { flushResult <- engine.Flush() }()
		for len(flushResult) == 0 {
			view := engine.NewView()
			value, _ := view.Get(key)
			view.Close()
			require.Equal(t, []byte{8, count + 1}, value)
		}
		require.NoError(t, <-flushResult)
	}
	require.NoError(t, engine.Close())
}

func flushKey(engine *Engine, key []byte) error {
	batch := engine.NewBatch()
	defer batch.Close()
	batch.Set(key, key)
	batch.Set([]byte{0}, key) // overlapping tables cause compactions
	if err := batch.Commit(); err != nil {
		return err
	}
	return engine.Flush()
}

func TestAnyFailedWriteStopsTheEngineAndKeepsFlushedData(t *testing.T) {
	for failureIndex := int64(1); ; failureIndex++ {
		var operationCount atomic.Int64
		disk := vfs.NewCrashableMem()
		engine, err := openEngine(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operationCount.Add(1) == failureIndex {
				return syscall.ENOSPC
			}
			return nil
		})))
		var flushedCount byte
		for err == nil && flushedCount < 5 {
			if err = flushKey(engine, []byte{flushedCount + 1}); err == nil {
				flushedCount++
			}
		}
		require.NotErrorIs(t, err, ErrCorrupt, "operation %d", failureIndex)
		if engine != nil {
			require.NoError(t, engine.Close())
		}
		for _, survivor := range []vfs.FS{disk.CrashClone(vfs.CrashCloneCfg{}), disk} {
			reopened, err := openEngine(survivor)
			require.NoError(t, err, "operation %d", failureIndex)
			view := reopened.NewView()
			require.GreaterOrEqual(t, len(listPairs(view.Scan([]byte{1}, nil))), int(flushedCount), "operation %d", failureIndex)
			view.Close()
			require.NoError(t, reopened.Close())
		}
		if operationCount.Load() < failureIndex {
			return
		}
	}
}

func TestCrashKeepsPrefixOfCommitsAcrossFullMemtables(t *testing.T) {
	const writerCount, batchCount, valueSize = 4, 80, maxMemtableSize / 64
	disk := vfs.NewCrashableMem()
	engine, err := openEngine(disk)
	require.NoError(t, err)
	// Each batch adds one key and stores the writer's number of keys.
	countKeys := func(engine *Engine, writer byte) (count byte) {
		view := engine.NewView()
		defer view.Close()
		for range view.Scan([]byte{writer, 0}, []byte{writer + 1}) {
			count++
		}
		stored, _ := view.Get([]byte{writer})
		assert.Len(t, stored, int(count))
		return count
	}
	var writers sync.WaitGroup
	for writer := range byte(writerCount) {
		writers.Go(func() {
			for index := range byte(batchCount) {
				batch := engine.NewBatch()
				batch.Set([]byte{writer, index}, nil)
				batch.Set([]byte{writerCount}, make([]byte, valueSize))
				batch.Set([]byte{writer}, make([]byte, index+1))
				assert.NoError(t, batch.Commit())
				batch.Close()
				assert.Equal(t, index+1, countKeys(engine, writer))
				countKeys(engine, (writer+1)%writerCount)
			}
		})
	}
	writers.Wait()
	reopened, err := openEngine(disk.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, err)
	survivorCount := 0
	for writer := range byte(writerCount) {
		survivorCount += int(countKeys(reopened, writer))
	}
	require.Positive(t, survivorCount, "commits beyond maxMemtableCount memtables must wait for a flush")
	require.NoError(t, errors.Join(engine.Close(), reopened.Close()))
}
