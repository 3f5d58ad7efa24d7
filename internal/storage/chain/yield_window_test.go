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

	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// bufferedLink is an uplink with one unbounded first-in-first-out queue.
type bufferedLink struct {
	bytesPerSecond int

	mutex    sync.Mutex
	delay    time.Duration
	idleTime time.Time
	// byteCount is the total that has entered the queue.
	byteCount int
}

func (l *bufferedLink) computeArrivalTime(byteCount int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.byteCount += byteCount
	l.idleTime = time.Now().Add(max(time.Until(l.idleTime), 0) + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond))
	return l.idleTime.Add(l.delay)
}

// bufferedConn sends through link without blocking. Its Write must not be called concurrently.
type bufferedConn struct {
	net.Conn
	link *bufferedLink
	// delivered is closed once the previous write has arrived.
	delivered chan struct{}
}

func (c *bufferedConn) Write(data []byte) (int, error) {
	data = slices.Clone(data)
	arrivalTime, previous, delivered := c.link.computeArrivalTime(len(data)), c.delivered, make(chan struct{})
	c.delivered = delivered
	go func() {
		defer close(delivered)
		if previous != nil {
			<-previous
		}
		time.Sleep(time.Until(arrivalTime))
		_, _ = c.Conn.Write(data) // The reader reports a closed connection.
	}()
	return len(data), nil
}

func (c *testCluster) routeWritesThrough(link *bufferedLink) {
	for class := range c.client.writes[:2] {
		c.client.writes[class].pool.Close()
		c.client.writes[class].pool = rpc.NewPool(rpc.PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.network.NewDialer("gateway")(ctx, address)
			return &bufferedConn{Conn: conn, link: link}, err
		}})
	}
	// The first write starts the yielding, and the second measures the idle link.
	for _, class := range []workclass.Class{workclass.Interactive, workclass.Bulk} {
		_, err := c.client.Write(workclass.NewContext(c.t.Context(), class), c.makeBlocks(1, 100))
		require.NoError(c.t, err)
	}
}

const narrowLinkRate, narrowLinkBlockSize, uploadBlockCount = 4 << 20, 64 << 10, 64

// measureUploads runs two uploads of 4 MiB beside small writes. It returns the share of the link's rate that the uploads used.
func (c *testCluster) measureUploads() (linkShare float64, maxSmallLatency time.Duration) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var smallWrites, uploads sync.WaitGroup
	startTime, smallBlocks := time.Now(), c.makeBlocks(200, 100)
	smallWrites.Go(func() {
		for index := 0; ctx.Err() == nil && index < len(smallBlocks); index++ {
			maxSmallLatency = max(maxSmallLatency, c.writeConcurrently(smallBlocks[index:index+1]))
			time.Sleep(50 * time.Millisecond)
		}
	})
	for blocks := range slices.Chunk(c.makeBlocks(2*uploadBlockCount, narrowLinkBlockSize), uploadBlockCount) {
		uploads.Go(func() {
			_, err := c.client.Write(c.t.Context(), blocks)
			assert.NoError(c.t, err)
		})
	}
	uploads.Wait()
	linkShare = 2 * uploadBlockCount * narrowLinkBlockSize / time.Since(startTime).Seconds() / narrowLinkRate
	cancel()
	smallWrites.Wait()
	return linkShare, maxSmallLatency
}

// The queue would otherwise hold the link window, which is a second of this link. The delay grows between the measurements.
func TestUploadsFillTheLinkButNotItsQueue(t *testing.T) {
	runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		link := &bufferedLink{bytesPerSecond: narrowLinkRate}
		cluster.routeWritesThrough(link)
		for _, delay := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
			link.mutex.Lock()
			link.delay = delay
			link.mutex.Unlock()
			for range 2 {
				cluster.measureUploads() // The window converges.
			}
			linkShare, maxSmallLatency := cluster.measureUploads()
			require.Greater(t, linkShare, 0.8, "delay %s", delay)
			require.Less(t, maxSmallLatency, 2*delay+250*time.Millisecond, "delay %s", delay)
		}
	})
}

func TestSaveOfSeveralBlocksCrossesTheLinkOnce(t *testing.T) {
	runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		const blockCount = 8
		link := &bufferedLink{bytesPerSecond: 1 << 30}
		cluster.routeWritesThrough(link)
		cluster.requireDurable(cluster.writeBlocks(blockCount, narrowLinkBlockSize))
		link.mutex.Lock()
		defer link.mutex.Unlock()
		require.Less(t, link.byteCount, (blockCount+1)*narrowLinkBlockSize)
	})
}
