package chain

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

// The durations in this file are simulated.
const (
	bulkBlockSize  = workclass.MaxInteractiveBytes + 1
	bulkBlockCount = 24
)

// runConcurrently calls request for each block at once, and returns the time until all have succeeded.
func (c *testCluster) runConcurrently(blocks []Block, request func(Block) error) time.Duration {
	startTime := time.Now()
	var requests sync.WaitGroup
	for _, requested := range blocks {
		requests.Go(func() { assert.NoError(c.t, request(requested)) })
	}
	requests.Wait()
	return time.Since(startTime)
}

func (c *testCluster) writeConcurrently(blocks []Block) time.Duration {
	return c.runConcurrently(blocks, func(written Block) error {
		_, err := c.client.Write(c.t.Context(), []Block{written})
		return err
	})
}

func (c *testCluster) setDiskRate(bytesPerSecond int64) {
	for _, limited := range c.nodes {
		limited.disk.WriteBytesPerSecond.Store(bytesPerSecond)
	}
}

func TestSaturatedDisksFinishEveryBulkWriteWithoutExtraCopies(t *testing.T) {
	for _, clusterVersion := range []uint32{3, 4} {
		runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
			const diskTime = 40 * time.Second
			cluster.changeMap(func(changed *clustermap.Map) { changed.FinalizedVersion = clusterVersion })
			cluster.refreshClient()
			cluster.setDiskRate(bulkBlockCount * bulkBlockSize / int64(diskTime.Seconds()))
			blocks := cluster.makeBlocks(bulkBlockCount, bulkBlockSize)
			queue := &cluster.client.writes[workclass.Bulk].credit
			time.AfterFunc(3*time.Second, func() { assert.Equal(t, 3*time.Second, queue.getLongestWait(0)) })
			require.Less(t, cluster.writeConcurrently(blocks), diskTime*21/20)
			require.Zero(t, queue.getLongestWait(0))
			require.Zero(t, cluster.nodes["d"].store.Count(0))
			for _, id := range testNodeIDs[:3] {
				require.Equal(t, bulkBlockCount, cluster.nodes[id].store.Count(0))
				require.Equal(t, clusterVersion == 4, cluster.client.getHealth(id).credits[workclass.Bulk].grantedBytes > 0)
			}
		})
	}
}

func TestSmallWritesDoNotQueueBehindBulkWrites(t *testing.T) {
	runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		const blockTime = 100 * time.Millisecond
		cluster.setDiskRate(bulkBlockSize * int64(time.Second/blockTime))
		blocks := cluster.makeBlocks(bulkBlockCount, bulkBlockSize)
		var upload sync.WaitGroup
		upload.Go(func() { cluster.writeConcurrently(blocks) })
		for range 10 {
			time.Sleep(70 * time.Millisecond)
			require.Less(t, cluster.writeConcurrently(cluster.makeBlocks(1, 100)), blockTime*11/10)
		}
		upload.Wait()
	})
}

func TestTransfersOnASlowLinkSendEachBlockOnce(t *testing.T) {
	runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		const linkTime = 20 * time.Second
		link := rate.NewLimiter(rate.Limit(bulkBlockCount*bulkBlockSize/linkTime.Seconds()), 64<<10)
		cluster.throttleLane(&cluster.client.writes[workclass.Bulk], link)
		cluster.throttleLane(&cluster.client.reads, link)
		blocks := cluster.makeBlocks(bulkBlockCount, bulkBlockSize)
		require.Less(t, cluster.writeConcurrently(blocks), linkTime*21/20)
		readTime := cluster.runConcurrently(blocks, func(stored Block) error {
			_, err := cluster.client.Read(t.Context(), stored.Ref())
			return err
		})
		require.Less(t, readTime, linkTime*5/4, "the last reads may be hedged, since none waits behind them")
	})
}

func TestBulkWritesBypassOneFaultyNode(t *testing.T) {
	for name, injectFault := range nodeFaults {
		for _, id := range testNodeIDs[:3] {
			t.Run(name+"/"+id, func(t *testing.T) {
				runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
					injectFault(cluster, id)
					blocks := cluster.makeBlocks(1, bulkBlockSize)
					require.Less(t, cluster.writeConcurrently(blocks), 5*minBulkHedgeDelay/2)
					cluster.requireDurable(blocks)
				})
			})
		}
	}
}

func TestWritesThatWaitForTheCreditOfAHungDiskUseAStandby(t *testing.T) {
	runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		cluster.nodes["b"].disk.SyncDelay.Store(int64(30 * time.Second))
		require.Less(t, cluster.writeConcurrently(cluster.makeBlocks(bulkBlockCount, bulkBlockSize)), 5*minBulkHedgeDelay)
		require.Equal(t, bulkBlockCount, cluster.nodes["d"].store.Count(0))
	})
}

func TestSuddenlySlowDisksCauseNoStandbyWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.writeBlocks(20, 100)
		for _, slow := range cluster.nodes {
			slow.disk.SyncDelay.Store(int64(time.Second))
		}
		cluster.writeBlocks(1, 100)
		time.Sleep(5 * time.Second)
		require.Zero(t, cluster.nodes["d"].store.Count(0))
	})
}

func TestQueuedWritesAreDiscardedAfterTheirTimeout(t *testing.T) {
	runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		const stallDuration = 15 * time.Second
		for _, stalled := range cluster.nodes {
			stalled.disk.SyncDelay.Store(int64(stallDuration))
		}
		blocks := cluster.makeBlocks(2, 100)
		var writers sync.WaitGroup
		for index := range blocks {
			writers.Go(func() {
				_, err := cluster.client.Write(t.Context(), blocks[index:index+1])
				assert.ErrorIs(t, err, ErrUnavailable)
			})
			time.Sleep(time.Millisecond) // The first block is then being written, and the second is queued.
		}
		writers.Wait()
		time.Sleep(3 * stallDuration)
		for _, id := range testNodeIDs[:3] {
			require.Equal(t, 1, cluster.nodes[id].store.Count(0))
		}
	})
}

// It is the regression test of T107.
func TestReadsOfLargeBlocksAreNotHedgedWhileOthersWaitForTheLink(t *testing.T) {
	runWithTopology(t, TopologyChain, func(t *testing.T, cluster *testCluster) {
		const blockSize, readCount, linkTime = 4 << 20, 24, 20 * time.Second
		blocks := slices.Repeat(cluster.writeBlocks(2, blockSize), readCount/2)
		readBlock := func(stored Block) error {
			_, err := cluster.client.Read(t.Context(), stored.Ref())
			return err
		}
		cluster.runConcurrently(blocks, readBlock) // The hedge delay is now that of a fast link.
		cluster.client.readCredits[workclass.Bulk].addedWindow = 0
		cluster.throttleLane(&cluster.client.reads, rate.NewLimiter(rate.Limit(readCount*blockSize/linkTime.Seconds()), 64<<10))
		require.Less(t, cluster.runConcurrently(blocks, readBlock), linkTime*5/4)
	})
}
