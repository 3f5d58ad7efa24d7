package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// newRelayingClient returns a client that probes the nodes as a gateway does.
func (c *testCluster) newRelayingClient(address string) *shard.Client {
	pool := c.newPool(address)
	router := route.New(pool, func(uint32) []string { return c.addresses })
	client := shard.NewClient(pool, router, func() shard.Cluster { return shard.Cluster{ShardCount: 1, HistoryID: "history-0"} })
	prober := &latency.Prober{Pool: c.newPool(address), ListAddresses: func() []string { return c.addresses }}
	prober.BuildReport = func(table latency.Table) *latencypb.Report {
		router.SetRelays(table.ChooseRelays(router.GetRelays(), nil, ""))
		return new(latencypb.Report)
	}
	c.goroutines.Go(func() { prober.Run(c.t.Context()) })
	return client
}

func TestClientThatIsCutOffFromTheLeaderGoesThroughAnotherNode(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client, leader := cluster.newRelayingClient("gateway"), cluster.findLeader()
		feed := cluster.recordFeed(client)
		feed.requireDelivery(client)
		cluster.network.SetBlocked(leader, "gateway", true) // The first attempt is applied, and its reply is lost.
		for range 20 {
			feed.requireDelivery(client)
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 21, feed.lastSeq.Load())
		require.Equal(t, leader, cluster.findLeader())
	})
}

// A repeated creation would conflict with itself, and a stale read would miss the file.
func TestForwardedCommitsApplyOnceAndReadsStayCurrentUnderRandomCuts(t *testing.T) {
	for seed := range uint64(3) {
		runInCluster(t, func(t *testing.T, cluster *testCluster) {
			const writerCount, fileCount = 4, 25
			writer, reader := cluster.newRelayingClient("writer"), cluster.newRelayingClient("reader")
			feed := cluster.recordFeed(cluster.newClient("watcher"))
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			cluster.goroutines.Go(func() {
				for random := rand.New(rand.NewPCG(seed, 1)); ctx.Err() == nil; {
					peers := append([]string{"writer", "reader", "writer", "reader"}, cluster.addresses...)
					source, other := cluster.findLeader(), cluster.addresses[random.IntN(len(cluster.addresses))]
					peers = peers[random.IntN(2):][:1+random.IntN(len(peers)-1)]
					for _, isBlocked := range []bool{true, false} {
						cluster.network.SetBlocked(other, "writer", isBlocked)
						for _, peer := range peers {
							cluster.network.SetBlocked(source, peer, isBlocked)
						}
						time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
					}
				}
			})
			var writers sync.WaitGroup
			for writerIndex := range writerCount {
				writers.Go(func() {
					for index := range fileCount {
						path := fmt.Sprint(writerIndex, "-", index)
						seq, err := createFile(ctx, writer, path)
						assert.NoError(t, err)
						file, err := reader.StatFile(ctx, owner, shard.Selector{Path: path})
						assert.NoError(t, err)
						assert.Equal(t, seq, file.Revision)
						time.Sleep(500 * time.Millisecond)
					}
				})
			}
			writers.Wait()
			cancel()
			time.Sleep(10 * time.Second)
			require.EqualValues(t, writerCount*fileCount, feed.lastSeq.Load())
		})
	}
}

func TestRelayForwardsOnlyShardRequestsToItsPeers(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		const methodExecute, methodForward, methodRaftMessages = 300, 390, 100
		pool := cluster.newPool("gateway")
		forward := func(address string, method uint32) error {
			return pool.Call(t.Context(), cluster.addresses[0], methodForward, &routepb.ForwardRequest{Address: address, Method: method}, nil)
		}
		for _, method := range []uint32{methodForward, methodRaftMessages, 1<<16 + methodExecute} {
			require.Equal(t, rpc.PermissionDenied, rpc.GetCode(forward(cluster.addresses[1], method)))
		}
		require.ErrorContains(t, forward("gateway", methodExecute), "not that of a known metadata node")
	})
}
