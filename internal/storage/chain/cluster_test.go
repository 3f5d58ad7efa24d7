package chain

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var testNodeIDs = []string{"a", "b", "c", "d", "e"}

// cachedMap is a Cluster that learns of changes only through Refresh.
type cachedMap struct {
	source     *atomic.Pointer[clustermap.Map]
	cached     atomic.Pointer[clustermap.Map]
	isIsolated atomic.Bool
	mutex      sync.Mutex
}

func (c *cachedMap) Map() *clustermap.Map { return c.cached.Load() }

func (c *cachedMap) Refresh(context.Context) (*clustermap.Map, error) {
	if c.isIsolated.Load() {
		return nil, errors.New("control group is unreachable")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cached.Store(c.source.Load())
	return c.Map(), nil
}

type testNode struct {
	disk       *segmenttest.Disk
	store      *segment.Store
	clusterMap *cachedMap
	service    *Service
	server     *rpc.Server
	kill       func()
}

// testCluster has one partition with members a, b and c and standby d, and a spare node e. Each node is its own domain.
type testCluster struct {
	t          *testing.T
	network    *simnet.Network
	clusterMap atomic.Pointer[clustermap.Map]
	nodes      map[string]*testNode
	client     *Client
	random     *rand.ChaCha8
}

// runWithCluster runs test on a simulated network and clock.
func runWithCluster(t *testing.T, test func(t *testing.T, cluster *testCluster)) {
	runWithTopology(t, TopologyChain, test)
	runWithTopology(t, TopologyAutomatic, test)
}

func runWithTopology(t *testing.T, topology Topology, test func(t *testing.T, cluster *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{t: t, network: simnet.New(), nodes: map[string]*testNode{}, random: rand.NewChaCha8([32]byte{})}
		initial := &clustermap.Map{Version: 1, FinalizedVersion: 4, GCEpoch: 1, Nodes: map[string]*clustermap.Node{}}
		initial.Table = placement.Table{{Version: 1, Members: testNodeIDs[:3], Standbys: testNodeIDs[3:4]}}
		for _, id := range testNodeIDs {
			initial.Nodes[id] = &clustermap.Node{Node: placement.Node{ID: id, Domain: id}, Role: clustermap.RoleStorage, Address: id}
		}
		cluster.clusterMap.Store(initial)
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Goroutines that sleep must end before the bubble does.
		for _, id := range testNodeIDs {
			cluster.startNode(id, segmenttest.NewDisk())
		}
		runtime, _ := cluster.newRuntime("gateway")
		cluster.client = NewClient(runtime, cluster.newCachedMap())
		t.Cleanup(cluster.client.Close)
		require.NoError(t, cluster.client.settings.Replace(map[string]string{"storage.write_topology": string(topology)}))
		test(t, cluster)
	})
}

func (c *testCluster) newCachedMap() *cachedMap {
	created := &cachedMap{source: &c.clusterMap}
	created.cached.Store(c.clusterMap.Load())
	return created
}

func (c *testCluster) newRuntime(id string) (runtime *node.Runtime, closePools func()) {
	var pools []*rpc.Pool
	runtime = &node.Runtime{NodeID: id, Server: rpc.NewServer(rpc.ServerOptions{}), Settings: &settings.Store{}, Logger: slog.New(slog.DiscardHandler)}
	runtime.NewPool = func() *rpc.Pool {
		pools = append(pools, rpc.NewPool(rpc.PoolOptions{Address: id, Dial: c.network.NewDialer(id)}))
		return pools[len(pools)-1]
	}
	return runtime, func() {
		for _, pool := range pools {
			pool.Close()
		}
	}
}

func (c *testCluster) openStore(disk vfs.FS) *segment.Store {
	store, err := segment.Open(segment.Options{FS: disk, Directory: segmenttest.Directory, PartitionCount: 1, SegmentSize: 64 << 10, AllowsPieceTables: func() bool { return true }})
	require.NoError(c.t, err)
	return store
}

func (c *testCluster) startNode(id string, disk *segmenttest.Disk) {
	runtime, closePools := c.newRuntime(id)
	started := &testNode{disk: disk, store: c.openStore(disk), server: runtime.Server, clusterMap: c.newCachedMap()}
	latency.HandleProbes(runtime.Server, nil, nil)
	started.service = RegisterService(runtime, NewGuard(id, started.clusterMap), started.store)
	ctx, cancel := context.WithCancel(context.Background())
	listener := c.network.Listen(id)
	var server sync.WaitGroup
	server.Go(func() { runtime.Server.Serve(ctx, listener) })
	started.kill = func() {
		cancel()
		server.Wait()
		closePools()
		started.store.Close()
	}
	c.nodes[id] = started
	c.t.Cleanup(started.kill)
}

// restartAfterPowerLoss discards the node's unsynced writes.
func (c *testCluster) restartAfterPowerLoss(id string) {
	previous := c.nodes[id]
	previous.kill()
	disk := &segmenttest.Disk{MemFS: previous.disk.CrashClone(vfs.CrashCloneCfg{})}
	disk.CapacityBytes.Store(previous.disk.CapacityBytes.Load())
	c.startNode(id, disk)
}

func (c *testCluster) setPaused(id string, isPaused bool) {
	for _, peer := range append([]string{"gateway"}, testNodeIDs...) {
		c.network.SetBlocked(id, peer, isPaused)
		c.network.SetBlocked(peer, id, isPaused)
	}
}

// changeMap commits a change, of which nobody learns before a refresh.
func (c *testCluster) changeMap(change func(*clustermap.Map)) {
	changed := *c.clusterMap.Load()
	changed.Version++
	changed.Nodes = maps.Clone(changed.Nodes)
	for id, shared := range changed.Nodes {
		changed.Nodes[id] = new(*shared)
	}
	change(&changed)
	c.clusterMap.Store(&changed)
}

func (c *testCluster) assignPartition(partition placement.Partition) {
	c.changeMap(func(changed *clustermap.Map) {
		partition.Version = changed.Table[0].Version + 1
		changed.Table = placement.Table{&partition}
	})
}

func (c *testCluster) refreshClient() {
	_, err := c.client.cluster.Refresh(c.t.Context())
	require.NoError(c.t, err)
}

func (c *testCluster) makeBlocks(count, size int) []Block {
	blocks := make([]Block, count)
	for index := range blocks {
		data := make([]byte, size)
		_, _ = c.random.Read(data) // ChaCha8 never fails.
		blocks[index] = NewBlock(data)
	}
	return blocks
}

func (c *testCluster) writeBlocks(count, size int) []Block {
	c.t.Helper()
	blocks := c.makeBlocks(count, size)
	_, err := c.client.Write(c.t.Context(), blocks)
	require.NoError(c.t, err)
	return blocks
}

func (c *testCluster) pinBlocks(blocks []Block, mode PinMode) PinResult {
	c.t.Helper()
	result, err := c.client.Pin(c.t.Context(), listRefs(blocks), mode)
	require.NoError(c.t, err)
	return result
}

func listRefs(blocks []Block) (refs []block.Ref) {
	for _, listed := range blocks {
		refs = append(refs, listed.Ref())
	}
	return refs
}

// requireDurable checks that after a power loss of every node, each block is intact in three domains.
func (c *testCluster) requireDurable(blocks []Block) {
	c.t.Helper()
	domains := make([]map[string]bool, len(blocks))
	for id, storageNode := range c.nodes {
		store := c.openStore(storageNode.disk.CrashClone(vfs.CrashCloneCfg{}))
		for index, expected := range blocks {
			if domains[index] == nil {
				domains[index] = map[string]bool{}
			}
			if store.PinVerified(expected.Ref(), 0) {
				domains[index][c.clusterMap.Load().Nodes[id].Domain] = true
			}
		}
		store.Close()
	}
	for index := range blocks {
		require.GreaterOrEqual(c.t, len(domains[index]), 3, "block %d is in domains %v", index, domains[index])
	}
}

func (c *testCluster) requireReadable(blocks []Block) {
	c.t.Helper()
	for _, expected := range blocks {
		data, err := c.client.Read(c.t.Context(), expected.Ref())
		require.NoError(c.t, err)
		require.Equal(c.t, expected.Hash, block.Sum(data))
	}
}

// corruptLastByte damages the last block in the node's first segment.
func (c *testCluster) corruptLastByte(id string) {
	data, err := c.nodes[id].disk.UnsafeGetFileDataBuffer(segmenttest.Directory + "/0000000001.seg")
	require.NoError(c.t, err)
	data[len(data)-1] ^= 1
}
