package pebbleengine

import (
	"encoding/binary"
	"iter"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestLongViewKeepsItsContentAndReleasesReplacedTables(t *testing.T) {
	const keyCount = 3 * keysPerRenewalCheck
	engine, err := openEngine(vfs.NewMem())
	require.NoError(t, err)
	model := kv.NewMemory()
	incrementKeys := func(step int) {
		batch := engine.NewBatch()
		defer batch.Close()
		for index := 0; index < keyCount; index += step {
			for _, store := range []kv.Writer{batch, model} {
				store.Merge(binary.BigEndian.AppendUint16(nil, uint16(index)), []byte{8, 1})
			}
		}
		require.NoError(t, batch.Commit())
	}
	for _, scanPairs := range []func(kv.Reader, []byte, []byte) iter.Seq2[[]byte, []byte]{kv.Reader.Scan, kv.Reader.ScanReverse} {
		incrementKeys(1)
		require.NoError(t, engine.Flush())
		incrementKeys(7)
		longView, expected := engine.NewLongView(), listPairs(scanPairs(model, nil, nil))
		pairCount := 0
		require.Equal(t, expected, listPairs(func(yield func(key, value []byte) bool) {
			for key, value := range scanPairs(longView, nil, nil) {
				yield(key, value)
				switch pairCount++; pairCount {
				case 1:
					incrementKeys(2)
					require.NoError(t, engine.Flush())
					require.NoError(t, engine.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
					require.NotZero(t, engine.database.Metrics().Table.ZombieCount)
					longView.(*view).renewalTime = time.Time{}
				case 2 * keysPerRenewalCheck:
					require.Eventually(t, func() bool { return engine.database.Metrics().Table.ZombieCount == 0 }, time.Minute, time.Millisecond)
				}
			}
		}))
		longView.Close()
	}
	require.NoError(t, engine.Close())
}
