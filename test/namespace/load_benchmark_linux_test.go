package namespace_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

var (
	executable     = flag.String("tessera", "", "server executable of BenchmarkShardLoad (default: built from the source)")
	savesPerSecond = flag.Float64("saves-per-second", 9000, "offered rate of BenchmarkShardLoad")
)

const (
	loadShardCount     = 10
	loadClientCount    = 10
	loadNamespaceCount = 10_000
	loadDeviceCount    = 60_000
)

// shardLoad sends the metadata requests of workloads/peak.json, without blocks or devices.
type shardLoad struct {
	*testing.B
	cluster    *testcluster.Cluster
	clients    []*shard.Client
	serverPIDs []int
	namespaces [loadNamespaceCount]loadNamespace
}

type loadNamespace struct {
	mutex sync.Mutex
	// idleFiles holds the files that no save is changing.
	idleFiles []api.FileResult
}

func newLoadScope(namespace int) shard.Scope {
	return shard.Scope{Namespace: api.NamespaceID(1<<40 + namespace), User: "bench-0123abcd-" + strconv.Itoa(namespace), Device: "400aa939b868ea64b26a"}
}

func startShardLoad(b *testing.B) *shardLoad {
	cluster := testcluster.Start(b, localcluster.Options{Executable: *executable, MetadataNodeCount: 5, ShardCount: loadShardCount})
	load := &shardLoad{B: b, cluster: cluster}
	var addresses []string
	for _, server := range cluster.ListNodes(node.RoleMetadata) {
		addresses, load.serverPIDs = append(addresses, server.Address), append(load.serverPIDs, server.PID)
		b.Log("profiles are at", server.MonitoringAddress)
	}
	var feeds sync.WaitGroup
	b.Cleanup(feeds.Wait)
	for range loadClientCount {
		pool, err := cluster.NewPool()
		require.NoError(b, err)
		b.Cleanup(pool.Close)
		client := shard.NewClient(pool, route.New(pool, func(uint32) []string { return addresses }), func() shard.Cluster {
			return shard.Cluster{ShardCount: loadShardCount}
		})
		for index := range loadShardCount {
			feeds.Go(func() { client.Subscribe(b.Context(), index, nil, func(*shard.FeedBatch) {}) })
		}
		load.clients = append(load.clients, client)
	}
	load.runConcurrently(loadNamespaceCount, 1000, func(index int) error {
		_, err := load.chooseClient().CreateNamespace(b.Context(), newLoadScope(index), "project")
		return err
	})
	return load
}

func (l *shardLoad) chooseClient() *shard.Client { return l.clients[rand.IntN(loadClientCount)] }

func (l *shardLoad) runConcurrently(callCount, workerCount int, call func(index int) error) {
	var calls errgroup.Group
	for worker := range workerCount {
		calls.Go(func() (err error) {
			for index := worker; index < callCount && err == nil; index += workerCount {
				err = call(index)
			}
			return err
		})
	}
	assert.NoError(l, calls.Wait())
}

// chooseOperation returns 45% creations, 38% overwrites, 7% moves and 10% deletions, if enough files exist.
func (n *loadNamespace) chooseOperation(ref block.Ref) api.Operation {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	path, percentile := fmt.Sprintf("directory-%d/%016x.txt", rand.IntN(2), rand.Uint64()), rand.IntN(100)
	if percentile < 45 || len(n.idleFiles) == 0 {
		return api.Operation{Op: api.OpPut, Path: path, Blocks: []api.BlockClaim{{Ref: ref}}}
	}
	operation := api.Operation{Op: api.OpDelete, FileID: n.idleFiles[0].FileID, BaseRevision: n.idleFiles[0].Revision}
	if n.idleFiles = n.idleFiles[1:]; percentile < 83 {
		operation.Op, operation.Blocks = api.OpPut, []api.BlockClaim{{Ref: ref}}
	} else if percentile < 90 {
		operation.Op, operation.Destination = api.OpMove, path
	}
	return operation
}

// saveFile commits a change with ref. A sixth of the saves first read their file, as edits and copies do.
func (l *shardLoad) saveFile(ctx context.Context, index int, ref block.Ref) error {
	client, scope, namespace := l.chooseClient(), newLoadScope(index), &l.namespaces[index]
	operation := namespace.chooseOperation(ref)
	if operation.FileID != 0 && rand.IntN(3) == 0 {
		if _, _, err := client.OpenFile(ctx, scope, shard.Selector{FileID: operation.FileID}); err != nil {
			return err
		}
	}
	pins := shard.Pins{IsProven: func(block.Ref) bool { return true }}
	result, err := client.Commit(ctx, scope, shard.Commit{Operations: []api.Operation{operation}, Pins: pins})
	if err == nil && operation.Op != api.OpDelete {
		namespace.mutex.Lock()
		defer namespace.mutex.Unlock()
		namespace.idleFiles = append(namespace.idleFiles, result.Files[0])
	}
	return err
}

// offerSaves starts saves at Poisson times, each with the read that authorizes a download, and returns their sorted latencies.
func (l *shardLoad) offerSaves(duration time.Duration) []time.Duration {
	latencies, ctx := make([]time.Duration, int(*savesPerSecond*duration.Seconds())), l.Context()
	var calls sync.WaitGroup
	nextTime := time.Now()
	for index := range latencies {
		nextTime = nextTime.Add(time.Duration(rand.ExpFloat64() / *savesPerSecond * float64(time.Second)))
		time.Sleep(time.Until(nextTime))
		startTime, namespace, ref := nextTime, rand.IntN(1+rand.IntN(loadNamespaceCount)), block.Ref{Size: 1000}
		binary.BigEndian.PutUint64(ref.Hash[:], rand.Uint64())
		ref.Hash = block.Sum(ref.Hash[:])
		calls.Go(func() {
			assert.NoError(l, l.saveFile(ctx, namespace, ref))
			latencies[index] = time.Since(startTime)
		})
		calls.Go(func() {
			_, err := l.chooseClient().FindMissingBlocks(ctx, newLoadScope(rand.IntN(loadNamespaceCount)), block.List{ref})
			assert.NoError(l, err)
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

func (l *shardLoad) readCPUTime(pids ...int) (total time.Duration) {
	const userTimeField, clockTick = 13, 10 * time.Millisecond
	for _, pid := range pids {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		require.NoError(l, err)
		for _, field := range strings.Fields(string(stat))[userTimeField:][:2] {
			tickCount, err := strconv.Atoi(field)
			require.NoError(l, err)
			total += time.Duration(tickCount) * clockTick
		}
	}
	return total
}

func (l *shardLoad) reportPercentile(latencies []time.Duration, percentile int, prefix string) {
	l.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("%sp%d-ms", prefix, percentile))
}

// BenchmarkShardLoad measures five metadata nodes under steady load, while every
// device reconnects, and after all of them are killed. It must run with -benchtime 1x.
func BenchmarkShardLoad(b *testing.B) {
	load := startShardLoad(b)
	load.offerSaves(6 * time.Second)
	serverTime, clientTime := load.readCPUTime(load.serverPIDs...), load.readCPUTime(os.Getpid())
	latencies := load.offerSaves(12 * time.Second)
	b.ReportMetric(float64((load.readCPUTime(load.serverPIDs...)-serverTime).Microseconds())/float64(len(latencies)), "server-µs/save")
	b.ReportMetric(float64((load.readCPUTime(os.Getpid())-clientTime).Microseconds())/float64(len(latencies)), "client-µs/save")
	load.reportPercentile(latencies, 50, "")
	load.reportPercentile(latencies, 99, "")

	serverTime = load.readCPUTime(load.serverPIDs...)
	load.reconnectDevices()
	b.ReportMetric(float64((load.readCPUTime(load.serverPIDs...)-serverTime).Microseconds())/loadDeviceCount, "server-µs/reconnect")
	var saves sync.WaitGroup
	saves.Go(func() { latencies = load.offerSaves(time.Second) })
	b.ReportMetric(load.reconnectDevices().Seconds(), "reconnect-s")
	saves.Wait()
	load.reportPercentile(latencies, 99, "reconnect-")
	b.ReportMetric(load.measureRestart().Seconds(), "restart-s")
}

// reconnectDevices sends the reads of a new watch for each device, of which a quarter must catch up.
func (l *shardLoad) reconnectDevices() time.Duration {
	startTime := time.Now()
	l.runConcurrently(loadDeviceCount, 2000, func(index int) error {
		client, scope := l.chooseClient(), newLoadScope(index%loadNamespaceCount)
		namespace, err := client.GetNamespace(l.Context(), scope)
		if err == nil && namespace.Seq > 0 && rand.IntN(4) == 0 {
			_, err = client.ReadJournal(l.Context(), scope, namespace.Seq-1, 0, 0)
		}
		return err
	})
	return time.Since(startTime)
}

// measureRestart returns the time from starting the killed metadata nodes until every shard has accepted a commit.
func (l *shardLoad) measureRestart() time.Duration {
	servers := l.cluster.ListNodes(node.RoleMetadata)
	for _, server := range servers {
		require.NoError(l, server.Kill())
	}
	startTime := time.Now()
	for _, server := range servers {
		require.NoError(l, server.Start())
	}
	l.runConcurrently(loadShardCount, loadShardCount, func(index int) error {
		return l.saveFile(l.Context(), index, block.New([]byte("restart")).Ref)
	})
	return time.Since(startTime)
}
