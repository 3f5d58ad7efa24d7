package chain

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const limitedReadSize, limitedReadCount = maxFreeHedgeSize + 1, 48

// throttledConn shares the rate of link with other connections.
type throttledConn struct {
	net.Conn
	link *rate.Limiter
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), c.link.Burst())])
	time.Sleep(c.link.ReserveN(time.Now(), byteCount).Delay())
	return byteCount, err
}

func (c throttledConn) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, c.link.Burst()) {
		time.Sleep(c.link.ReserveN(time.Now(), len(part)).Delay())
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// throttleLane makes the connections of traffic share link.
func (c *testCluster) throttleLane(traffic *lane, link *rate.Limiter) {
	traffic.pool.Close()
	traffic.pool = rpc.NewPool(rpc.PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.network.NewDialer("gateway")(ctx, address)
		return throttledConn{conn, link}, err
	}})
}

// measureConcurrentReads reads blocks limitedReadCount times in all, with a budget of two hedges.
func (c *testCluster) measureConcurrentReads(blocks []Block) time.Duration {
	c.client.readHedges.budget.limit = 2 * (limitedReadSize + requestOverhead)
	startTime := time.Now()
	var readers sync.WaitGroup
	for index := range limitedReadCount {
		readers.Go(func() {
			_, err := c.client.Read(c.t.Context(), blocks[index%len(blocks)].Ref())
			assert.NoError(c.t, err)
		})
		time.Sleep(time.Microsecond) // The simulated clock then fixes the order of the requests.
	}
	readers.Wait()
	return time.Since(startTime)
}

func TestHedgesDoNotSaturateTheLinkOfTheReader(t *testing.T) {
	runWithTopology(t, TopologyChain, func(t *testing.T, cluster *testCluster) {
		const linkSeconds = 5
		blocks, link := cluster.writeBlocks(12, limitedReadSize), rate.NewLimiter(limitedReadCount*limitedReadSize/linkSeconds, 32<<10)
		cluster.throttleLane(&cluster.client.reads, link)
		for range 2 {
			cluster.measureConcurrentReads(blocks)
		}
	})
}

func TestReadsBeyondTheHedgeBudgetBypassTwoPausedHolders(t *testing.T) {
	runWithTopology(t, TopologyChain, func(t *testing.T, cluster *testCluster) {
		blocks := cluster.writeBlocks(12, limitedReadSize)
		cluster.setPaused("a", true)
		cluster.setPaused("b", true)
		require.Less(t, cluster.measureConcurrentReads(blocks), 2*minOverdueReadAge)
	})
}

// It is the regression test of X141. The hedge budget is used up, and a download keeps the connections of bulk reads busy.
func TestInteractiveReadBypassesTwoHungDisksDuringADownload(t *testing.T) {
	runWithTopology(t, TopologyChain, func(t *testing.T, cluster *testCluster) {
		const downloadSeconds, bulkSize = 5, 4 << 20
		requested, downloaded := cluster.writeBlocks(1, 2*maxFreeHedgeSize)[0], cluster.writeBlocks(1, bulkSize)[0]
		cluster.throttleLane(&cluster.client.reads, rate.NewLimiter(bulkSize/downloadSeconds, 32<<10))
		var download sync.WaitGroup
		defer download.Wait()
		download.Go(func() { cluster.requireReadable([]Block{downloaded}) })
		time.Sleep(time.Second)
		cluster.client.readHedges.budget.used.Add(maxHedgedReadBytes)
		for _, hung := range cluster.client.getView().locateHolders(requested.Hash).orderForRead(requested.Hash, false)[:2] {
			cluster.nodes[hung.ID].disk.ReadDelay.Store(int64(30 * time.Second))
		}
		startTime := time.Now()
		data, err := cluster.client.ReadSpan(t.Context(), requested.Ref(), Span{End: maxFreeHedgeSize + PieceSize})
		require.NoError(t, err)
		require.Equal(t, requested.Data[:maxFreeHedgeSize+PieceSize], data)
		require.Less(t, time.Since(startTime), 2*minOverdueReadAge)
	})
}
