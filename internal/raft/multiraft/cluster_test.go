package multiraft_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	groupCount    = 3
	dataDirectory = "/"
	waitTimeout   = time.Minute
)

// setMachine stores each command as a key, and returns its index.
type setMachine struct{}

func (setMachine) Apply(batch kv.ReadWriter, index uint64, command []byte) any {
	batch.Set(command, binary.BigEndian.AppendUint64(nil, index))
	return index
}

func newSetMachine(multiraft.GroupID, kv.Reader) (multiraft.StateMachine, error) {
	return setMachine{}, nil
}

type testNode struct {
	multiraft.Peer
	metrics *prometheus.Registry
	// connections has a key for each net.Conn that the node has dialed.
	connections   sync.Map
	disk          *vfs.MemFS
	diskFault     atomic.Pointer[errorfs.InjectorFunc]
	oldestReadAge atomic.Int64
	host          *multiraft.Host // nil while stopped
	stop          func()
}

// testCluster runs real hosts, with Pebble, on in-memory disks and sockets.
type testCluster struct {
	t            testing.TB
	network      *simnet.Network
	settings     settings.Store
	nodes        []*testNode
	keyCount     int
	acknowledged [groupCount][]string
}

func startCluster(t testing.TB, nodeCount, voterCount int) *testCluster {
	newDisk := vfs.NewMem // a crashable disk copies the whole file at each sync
	if test, ok := t.(*testing.T); ok {
		newDisk = vfs.NewCrashableMem
		test.Parallel()
	}
	cluster := &testCluster{t: t, network: simnet.New()}
	require.NoError(t, cluster.settings.Replace(map[string]string{"metadata.log_size": "16KiB", "metadata.hash_interval": "1s"}))
	for index := range nodeCount {
		name := fmt.Sprintf("metadata-%d", index)
		cluster.nodes = append(cluster.nodes, &testNode{Peer: multiraft.Peer{NodeID: name, Address: name + ":1"}, disk: newDisk()})
	}
	for index := range nodeCount {
		cluster.startNode(index)
		t.Cleanup(func() { cluster.nodes[index].stop() })
	}
	t.Cleanup(cluster.logStatusesOnFailure)
	placements := make(map[multiraft.GroupID]multiraft.Placement)
	for id := range multiraft.GroupID(groupCount) {
		placements[id] = multiraft.Placement{Nodes: listPeers(cluster.nodes[:voterCount])}
	}
	for _, member := range cluster.nodes {
		require.NoError(t, member.host.Bootstrap(t.Context(), 0, placements))
	}
	cluster.waitUntilConverged()
	return cluster
}

func (c *testCluster) logStatusesOnFailure() {
	for _, member := range c.nodes {
		if c.t.Failed() && member.host != nil {
			c.t.Logf("statuses of %s: %+v", member.NodeID, member.host.ListStatuses())
		}
	}
}

func listPeers(nodes []*testNode) (peers []multiraft.Peer) {
	for _, member := range nodes {
		peers = append(peers, member.Peer)
	}
	return peers
}

func (c *testCluster) startNode(index int) {
	member := c.nodes[index]
	var pools []*rpc.Pool
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := c.network.NewDialer(member.Address)(ctx, address)
		if err == nil {
			member.connections.Store(connection, nil)
		}
		return connection, err
	}
	member.metrics = prometheus.NewRegistry()
	runtime := &node.Runtime{
		NodeID: member.NodeID, Address: member.Address, DataDirectory: dataDirectory,
		FS: errorfs.Wrap(member.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if inject := member.diskFault.Load(); inject != nil {
				return (*inject)(operation)
			}
			return nil
		})),
		Server: rpc.NewServer(rpc.ServerOptions{}),
		NewPool: func() *rpc.Pool {
			pools = append(pools, rpc.NewPool(rpc.PoolOptions{Address: member.Address, Dial: dial}))
			return pools[len(pools)-1]
		},
		Settings: &c.settings, Metrics: member.metrics,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", member.NodeID),
	}
	host, err := multiraft.NewHost(runtime, newSetMachine)
	require.NoError(c.t, err)
	host.GetOldestReadAge = func() time.Duration { return time.Duration(member.oldestReadAge.Load()) }
	ctx, cancel := context.WithCancel(context.Background())
	listener := c.network.Listen(member.Address)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { runtime.Server.Serve(ctx, listener) })
	goroutines.Go(func() { err = host.Run(ctx) })
	goroutines.Go(func() {
		host.MonitorLatency(ctx, func(role node.Role) (addresses []string) {
			for _, peer := range c.nodes {
				if role == node.RoleMetadata {
					addresses = append(addresses, peer.Address)
				}
			}
			return addresses
		})
	})
	member.host = host
	member.stop = sync.OnceFunc(func() {
		cancel()
		goroutines.Wait()
		for _, pool := range pools {
			pool.Close()
		}
		member.host = nil
		require.NoError(c.t, err)
	})
}

// crashNode stops a node and drops its unsynced writes.
func (c *testCluster) crashNode(index int) {
	member := c.nodes[index]
	member.disk = member.disk.CrashClone(vfs.CrashCloneCfg{})
	member.stop()
}

func (c *testCluster) setIsolated(index int, isIsolated bool) {
	for _, other := range c.nodes {
		c.network.SetBlocked(c.nodes[index].Address, other.Address, isIsolated)
		c.network.SetBlocked(other.Address, c.nodes[index].Address, isIsolated)
	}
}

func (c *testCluster) waitUntil(description string, isMet func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// findLeader returns the index of the leader with the highest term.
func (c *testCluster) findLeader(id multiraft.GroupID) (leaderIndex int) {
	c.t.Helper()
	var term uint64
	c.waitUntil("the group has a leader", func() bool {
		for index, member := range c.nodes {
			if member.host == nil {
				continue
			}
			if status := member.host.Group(id).Status(); status.Role == multiraft.RoleLeader && status.Term > term {
				leaderIndex, term = index, status.Term
			}
		}
		return term > 0
	})
	return leaderIndex
}

func (c *testCluster) getLeaderGroup(id multiraft.GroupID) *multiraft.Group {
	return c.nodes[c.findLeader(id)].host.Group(id)
}

func (c *testCluster) waitUntilConverged() {
	c.t.Helper()
	for id := range multiraft.GroupID(groupCount) {
		c.waitUntil("the group has converged", func() bool { return c.getLeaderGroup(id).Status().IsConverged })
	}
}

// commitKeys commits count new keys in each group.
func (c *testCluster) commitKeys(count int) {
	c.t.Helper()
	for range count * groupCount {
		c.keyCount++
		id, key := multiraft.GroupID(c.keyCount%groupCount), fmt.Sprintf("key-%d", c.keyCount)
		c.waitUntil(key+" is committed", func() bool {
			_, err := c.getLeaderGroup(id).Propose(c.t.Context(), []byte(key))
			return err == nil
		})
		c.acknowledged[id] = append(c.acknowledged[id], key)
	}
}

// requireKeys checks that the first successful linearizable read on each of the
// nodes returns exactly the acknowledged keys.
func (c *testCluster) requireKeys(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		for id, expected := range c.acknowledged {
			var keys []string
			c.waitUntil(c.nodes[index].NodeID+" serves reads", func() bool {
				keys = nil
				return c.nodes[index].host.Group(multiraft.GroupID(id)).Read(c.t.Context(), func(reader kv.Reader) error {
					for key := range reader.Scan(nil, nil) {
						keys = append(keys, string(key))
					}
					return nil
				}) == nil
			})
			require.ElementsMatch(c.t, expected, keys)
		}
	}
}
