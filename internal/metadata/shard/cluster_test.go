package shard_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const testGroup = 1

const batchInterval = multiraft.BusyRoundInterval

var owner = shard.Scope{Namespace: 7, User: "olga", Device: "laptop"}

// testCluster is one shard with five real replicas, on a simulated network, disk and clock.
type testCluster struct {
	t          *testing.T
	network    *simnet.Network
	addresses  []string
	groups     map[string]*multiraft.Group
	histories  historySource
	goroutines sync.WaitGroup
}

// runInCluster runs test with a cluster in which owner's namespace exists.
func runInCluster(t *testing.T, test func(t *testing.T, cluster *testCluster)) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{t: t, network: simnet.New(), groups: map[string]*multiraft.Group{}}
		t.Cleanup(cluster.goroutines.Wait)
		var placement multiraft.Placement
		var hosts []*multiraft.Host
		for index := range 5 {
			address := fmt.Sprintf("metadata-%d", index)
			placement.Nodes = append(placement.Nodes, multiraft.Peer{NodeID: address, Address: address})
			hosts = append(hosts, cluster.startNode(address))
		}
		for _, host := range hosts {
			require.NoError(t, host.Bootstrap(t.Context(), 0, map[multiraft.GroupID]multiraft.Placement{testGroup: placement}))
		}
		_, err := cluster.newClient("setup").CreateNamespace(t.Context(), owner, "project")
		require.NoError(t, err)
		test(t, cluster)
	})
}

func (c *testCluster) newPool(address string) *rpc.Pool {
	pool := rpc.NewPool(rpc.PoolOptions{Address: address, Dial: c.network.NewDialer(address)})
	c.t.Cleanup(pool.Close)
	return pool
}

func (c *testCluster) startNode(address string) *multiraft.Host {
	runtime := &node.Runtime{
		NodeID: address, Address: address, DataDirectory: "/", FS: vfs.NewMem(),
		Server: rpc.NewServer(rpc.ServerOptions{}), NewPool: func() *rpc.Pool { return c.newPool(address) },
		Settings: &settings.Store{}, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	}
	service := shard.NewService(runtime, &c.histories)
	host, err := multiraft.NewHost(runtime, service.NewStateMachine)
	require.NoError(c.t, err)
	group := host.Group(testGroup)
	latency.HandleProbes(runtime.Server, nil, nil)
	route.HandleForwardRequests(runtime.Server, runtime.NewPool(), host.ListPeerAddresses, shard.ForwardedMethods)
	route.HandleProbes(runtime.Server, func() *routepb.LeaderList {
		if status := group.Status(); status.Leader.Address != "" {
			return &routepb.LeaderList{Leaders: []*routepb.Leader{{Group: testGroup, Address: status.Leader.Address, Term: status.Term}}}
		}
		return new(routepb.LeaderList)
	})
	ctx, listener := c.t.Context(), c.network.Listen(address)
	c.goroutines.Go(func() { runtime.Server.Serve(ctx, listener) })
	c.goroutines.Go(func() { assert.NoError(c.t, host.Run(ctx)) })
	c.goroutines.Go(func() { assert.NoError(c.t, service.Run(ctx, host)) })
	c.addresses, c.groups[address] = append(c.addresses, address), group
	return host
}

func (c *testCluster) newClient(address string) *shard.Client {
	return c.newClientInHistory(address, "history-0")
}

// newClientInHistory returns a client whose cluster map always has historyID.
func (c *testCluster) newClientInHistory(address, historyID string) *shard.Client {
	pool := c.newPool(address)
	router := route.New(pool, func(uint32) []string { return c.addresses })
	return shard.NewClient(pool, router, func() shard.Cluster {
		return shard.Cluster{ShardCount: 1, HistoryID: historyID, Version: api.LatestClusterVersion}
	})
}

// waitUntil polls for at most timeout of simulated time.
func (c *testCluster) waitUntil(description string, timeout time.Duration, isMet func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out after %v waiting until %s", timeout, description)
	}
}

func (c *testCluster) findLeader() (leaderAddress string) {
	var term uint64
	c.waitUntil("the shard has a leader", time.Minute, func() bool {
		for address, group := range c.groups {
			if status := group.Status(); status.Role == multiraft.RoleLeader && status.Term > term {
				leaderAddress, term = address, status.Term
			}
		}
		return term > 0
	})
	return leaderAddress
}

// setPartitioned blocks or releases both directions between address and each peer.
func (c *testCluster) setPartitioned(address string, isPartitioned bool, peers ...string) {
	for _, peer := range peers {
		c.network.SetBlocked(address, peer, isPartitioned)
		c.network.SetBlocked(peer, address, isPartitioned)
	}
}

func createFile(ctx context.Context, client *shard.Client, path string) (api.Seq, error) {
	result, err := client.Commit(ctx, owner, shard.Commit{Operations: []api.Operation{{Op: api.OpPut, Path: path}}})
	return result.Seq, err
}
