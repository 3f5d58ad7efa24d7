package segment

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPut writes to ten stores on one disk, as in a local cluster.
func BenchmarkPut(b *testing.B) {
	for _, load := range []struct{ size, writersPerStore int }{{8 << 10, 16}, {64 << 10, 2}, {64 << 10, 8}, {64 << 10, 64}} {
		b.Run(fmt.Sprintf("size=%d/writers=%d", load.size, load.writersPerStore), func(b *testing.B) {
			var writers sync.WaitGroup
			var writeCount atomic.Int64
			template, cpuTimeBefore := makeBlock(newRandom(1), load.size), getCPUTime(b)
			for range 10 {
				store, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), PartitionCount: 64})
				require.NoError(b, err)
				b.Cleanup(func() { store.Close() })
				for range load.writersPerStore {
					writers.Go(func() {
						for blocks := []Block{template}; writeCount.Add(1) <= int64(b.N); {
							for offset := 0; offset < len(template.Hash); offset += 8 {
								binary.LittleEndian.PutUint64(blocks[0].Hash[offset:], rand.Uint64())
							}
							assert.NoError(b, store.Put(blocks, 1))
						}
					})
				}
			}
			writers.Wait()
			b.SetBytes(int64(load.size))
			b.ReportMetric(float64((getCPUTime(b)-cpuTimeBefore).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}
