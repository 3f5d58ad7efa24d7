package chain

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/chain/chainpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func measureMemoryMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int((stats.HeapAlloc + stats.StackInuse) >> 20)
}

// floodHungNode sends request to a node that holds stored and whose reads hang, until the node refuses it.
func floodHungNode(t *testing.T, cluster *testCluster, stored Block, method rpc.Method, request rpc.Marshaler) {
	target := cluster.nodes["a"]
	require.NoError(t, target.store.Put([]Block{stored}, 1))
	target.disk.ReadDelay.Store(int64(30 * time.Second))
	defer target.disk.ReadDelay.Store(0)
	initialMemoryMiB := measureMemoryMiB()
	var sentCount, refusedCount, successCount atomic.Int64
	for refusedCount.Load() == 0 {
		for range 500 {
			sentCount.Add(1)
			cluster.client.reads.pool.Start("a", method, request, func(_ []byte, err error) {
				if err == nil {
					successCount.Add(1)
				} else if rpc.GetCode(err) == rpc.Overloaded {
					refusedCount.Add(1)
				}
			})
		}
		time.Sleep(10 * time.Millisecond)
		require.LessOrEqual(t, target.disk.PendingReadCount.Load(), int64(128), "threads in read calls")
		require.Less(t, runtime.NumGoroutine(), 33_000)
	}
	memoryMiB := measureMemoryMiB() - initialMemoryMiB
	t.Logf("%d reads, %d goroutines, %d MiB", target.disk.PendingReadCount.Load(), runtime.NumGoroutine(), memoryMiB)
	require.Less(t, memoryMiB, 512)

	target.disk.ReadDelay.Store(0)
	time.Sleep(time.Minute)
	require.Equal(t, sentCount.Load(), refusedCount.Load()+successCount.Load())
}

func TestHungReadsHoldBoundedThreadsGoroutinesAndMemory(t *testing.T) {
	small, large := segment.NewBlock(make([]byte, 100)), segment.NewBlock(make([]byte, 64<<10))
	newWrite := func(stored Block, data []byte) *chainpb.WriteRequest {
		return &chainpb.WriteRequest{
			Hash: stored.Hash[:], Size: stored.Ref().Size, Checksum: stored.Checksum, Data: data, Chain: []string{"a"}, PartitionVersion: 1,
		}
	}
	for name, flood := range map[string]struct {
		stored  Block
		method  rpc.Method
		request rpc.Marshaler
	}{
		"read":               {small, methodRead, rpc.Bytes(small.Ref().AppendPacked(nil))},
		"duplicate write":    {small, methodWrite, newWrite(small, small.Data)},
		"write without data": {large, methodWrite, newWrite(large, nil)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTopology(t, TopologyChain, func(t *testing.T, cluster *testCluster) {
				floodHungNode(t, cluster, flood.stored, flood.method, flood.request)
			})
		})
	}
}
