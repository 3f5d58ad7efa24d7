package shard_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// slowConnection receives 10 kB per second.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 1000)])
	time.Sleep(time.Duration(count) * 100 * time.Microsecond)
	return count, err
}

func TestFeedDeliversEntriesWhoseTransferExceedsItsTimeout(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		pool := rpc.NewPool(rpc.PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := cluster.network.NewDialer("watcher")(ctx, address)
			return slowConnection{connection}, err
		}})
		t.Cleanup(pool.Close)
		router := route.New(pool, func(uint32) []string { return cluster.addresses })
		feed := cluster.recordFeed(shard.NewClient(pool, router, func() shard.Cluster { return shard.Cluster{ShardCount: 1, HistoryID: "history-0"} }))
		writer := cluster.newClient("writer")
		for index := range 2 { // Each entry has the paths of 10 new directories, or about 15 kB.
			_, err := createFile(t.Context(), writer, fmt.Sprint(index, strings.Repeat("/"+strings.Repeat("d", 250), 10)))
			require.NoError(t, err)
		}
		cluster.waitUntil("both entries are delivered", time.Minute, func() bool { return feed.lastSeq.Load() == 2 })
		confirmationCount := feed.confirmationCount.Load()
		cluster.waitUntil("the feed is confirmed again", time.Minute, func() bool { return feed.confirmationCount.Load() > confirmationCount })
		feed.requireDelivery(writer)
	})
}
