package segment

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var (
	volumeDirectory  = flag.String("volume.directory", "", "store of BenchmarkVolume, which is filled once (default: a temporary one)")
	volumeBlockCount = flag.Int("volume.blocks", 5_000_000, "number of 8-byte blocks in that store")
)

func makeNumberedBlock(number uint64) Block {
	return NewBlock(binary.BigEndian.AppendUint64(nil, number))
}

func putNumberedBlocks(b *testing.B, store *Store, first uint64, count int) {
	blocks := make([]Block, 10_000)
	for added := 0; added < count; added += len(blocks) {
		for position := range blocks {
			blocks[position] = makeNumberedBlock(first + uint64(added+position))
		}
		require.NoError(b, store.Put(blocks, 1))
	}
}

// BenchmarkVolume measures the start, the peak memory, and the CPU time of operations on random
// blocks, background work included. A run that has to fill the store measures only that.
func BenchmarkVolume(b *testing.B) {
	const operationCount = 500_000
	options := Options{FS: vfs.Default, Directory: *volumeDirectory, PartitionCount: 64}
	if options.Directory == "" {
		options.Directory = b.TempDir()
	}
	startTime := time.Now()
	store, err := Open(options)
	require.NoError(b, err)
	defer store.Close()
	b.ReportMetric(time.Since(startTime).Seconds(), "open-s")
	measure := func(unit string, count int, work func()) {
		cpuTimeBefore := getCPUTime(b)
		work()
		b.ReportMetric(float64((getCPUTime(b)-cpuTimeBefore).Nanoseconds())/1000/float64(count), unit)
	}
	if store.Stats().BlockCount == 0 {
		measure("fill-us", *volumeBlockCount, func() { putNumberedBlocks(b, store, 0, *volumeBlockCount) })
		return
	}
	measureLookups := func(unit string, first, count uint64, expected bool, operate func(Block) bool) {
		measure(unit, operationCount, func() {
			for range operationCount {
				if operate(makeNumberedBlock(first+rand.Uint64N(count))) != expected {
					b.Fatalf("%s: the result is not %v", unit, expected)
				}
			}
		})
	}
	pin := func(stored Block) bool { return store.Pin(stored.Ref(), 2) }
	firstNew := rand.Uint64() | 1<<63
	measure("write-us", operationCount, func() { putNumberedBlocks(b, store, firstNew, operationCount) })
	measureLookups("pin-new-us", firstNew+operationCount-10_000, 10_000, true, pin)
	measureLookups("pin-old-us", 0, uint64(*volumeBlockCount), true, pin)
	measureLookups("pin-absent-us", 1<<62, 1<<60, false, pin)
	measureLookups("read-old-us", 0, uint64(*volumeBlockCount), true, func(stored Block) bool { return store.View(stored.Hash, func(Block) {}) == nil })
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
}
