package resharding_test

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

var (
	executable   = flag.String("tessera", "", "server executable of the benchmarks (default: built from this checkout)")
	firstCore    = flag.Int("first-core", 0, "the first of the six cores that the metadata nodes get, one each")
	loadDuration = flag.Duration("duration", 5*time.Minute, "duration of the load, of which the last 10 s are measured")
	assignment   = flag.String("set", "balancer.enabled=true", "one cluster setting, as KEY=VALUE")
)

const (
	namespaceCount   = 400
	writerCount      = 3000
	measuredDuration = 10 * time.Second
)

// commitLoad sends commits straight to the shards of a cluster whose metadata nodes have one core each.
type commitLoad struct {
	*testing.B
	cluster *testcluster.Cluster
	shards  *shard.Client
	scopes  []shard.Scope

	mutex     sync.Mutex
	addresses []string
}

// latencyLog holds the latencies of the commits since the last takeLatencies.
type latencyLog struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

func (l *latencyLog) recordSince(startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latencies = append(l.latencies, time.Since(startTime))
}

func (l *latencyLog) takeLatencies() (sorted []time.Duration) {
	l.mutex.Lock()
	sorted, l.latencies = l.latencies, nil
	l.mutex.Unlock()
	slices.Sort(sorted)
	return append(sorted, 0)[:max(len(sorted), 1)]
}

func getExecutable(b *testing.B) string {
	if *executable == "" {
		return testcluster.BuildReleaseCommand(b, "tessera")
	}
	return *executable
}

func startCommitLoad(b *testing.B) *commitLoad {
	values, err := settings.ParseAssignments([]string{*assignment})
	require.NoError(b, err)
	l := &commitLoad{B: b, cluster: testcluster.Start(b, localcluster.Options{Executable: getExecutable(b), ShardCount: 1, StorageNodeCount: 3, DomainCount: 3, Settings: values})}
	for _, member := range l.cluster.ListNodes(node.RoleMetadata) {
		require.NoError(b, member.Stop())
		l.startOnOneCore(member)
	}
	l.cluster.WaitUntilHealthy()
	pool, err := l.cluster.NewPool()
	require.NoError(b, err)
	b.Cleanup(pool.Close)
	listAddresses := func(uint32) []string {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return slices.Clone(l.addresses)
	}
	l.shards = shard.NewClient(pool, route.New(pool, listAddresses), func() shard.Cluster { return shard.Cluster{ShardCount: 1} })
	for range namespaceCount {
		l.scopes = append(l.scopes, shard.Scope{Namespace: api.NamespaceID(mathrand.Uint64()), User: "editor", Device: "device"})
		_, err := l.shards.CreateNamespace(b.Context(), l.scopes[len(l.scopes)-1], "project")
		require.NoError(b, err)
	}
	return l
}

func (l *commitLoad) startOnOneCore(member *localcluster.Node) {
	l.mutex.Lock()
	core := *firstCore + len(l.addresses)
	l.addresses = append(l.addresses, member.Address)
	l.mutex.Unlock()
	member.Command = slices.Concat([]string{"taskset", "-c", strconv.Itoa(core)}, member.Command, []string{"--cpus", "1"})
	require.NoError(l, member.Start())
}

func (l *commitLoad) addThreeNodes() {
	for _, first := range l.cluster.ListNodes(node.RoleMetadata) {
		member, err := l.cluster.PlanNode(node.RoleMetadata, first.Domain)
		require.NoError(l, err)
		l.startOnOneCore(member)
	}
}

// startWriters keeps count commits in flight, each after delay. A refusal for overload is repeated and counts as latency.
func (l *commitLoad) startWriters(count int, delay time.Duration, chooseScope func() shard.Scope) *latencyLog {
	log := &latencyLog{}
	var writers sync.WaitGroup
	l.Cleanup(writers.Wait)
	for range count {
		writers.Go(func() {
			for ctx := l.Context(); ctx.Err() == nil; time.Sleep(delay) {
				startTime := time.Now()
				if err := l.commitFile(ctx, chooseScope()); err != nil && ctx.Err() == nil {
					l.Error(err)
					return
				}
				log.recordSince(startTime)
			}
		})
	}
	return log
}

func (l *commitLoad) commitFile(ctx context.Context, scope shard.Scope) error {
	name := rand.Text()
	commit := shard.Commit{IdempotencyKey: name, Pins: shard.Pins{IsProven: func(block.Ref) bool { return true }}, Operations: []api.Operation{
		{Op: api.OpPut, Path: name[:1] + "/" + name, Blocks: []api.BlockClaim{{Ref: block.New([]byte(name)).Ref}}},
	}}
	for {
		_, err := l.shards.Commit(ctx, scope, commit)
		if _, isRefusal := errors.AsType[*api.Problem](err); err == nil || ctx.Err() != nil || isRefusal && api.GetCode(err) != api.CodeOverloaded {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// reportProgress prints the progress of log, and reports its last interval and its slowest commit.
func (l *commitLoad) reportProgress(log *latencyLog) {
	var latencies []time.Duration
	var slowest time.Duration
	for range *loadDuration / measuredDuration {
		time.Sleep(measuredDuration)
		latencies = log.takeLatencies()
		slowest = max(slowest, slices.Max(latencies))
		status, err := l.cluster.Admin.GetCluster(l.Context())
		require.NoError(l, err)
		fmt.Printf("%.0f/s, p99 %d ms, max %d ms;", float64(len(latencies))/measuredDuration.Seconds(),
			latencies[len(latencies)*99/100].Milliseconds(), slices.Max(latencies).Milliseconds())
		for _, group := range status.Groups[1:] {
			if group.Split != nil && group.Split.State != api.SplitFinished {
				fmt.Print(" ", group.Split.State)
			} else if group.Load != nil {
				voters := strings.ReplaceAll(group.Leader+":"+strings.Join(group.Voters, ""), "metadata-", "")
				fmt.Printf(" %s %.0f%%", voters, 100*group.Load.Utilization)
			}
		}
		fmt.Println()
	}
	l.ReportMetric(float64(len(latencies))/measuredDuration.Seconds(), "commits/s")
	l.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	l.ReportMetric(slowest.Seconds()*1000, "max-ms")
}

// BenchmarkOneBusyShard saturates one shard, with a few namespaces far busier than the rest. It must run with -benchtime 1x.
func BenchmarkOneBusyShard(b *testing.B) {
	for _, name := range []string{"three-nodes", "six-nodes"} {
		b.Run(name, func(b *testing.B) {
			l := startCommitLoad(b)
			log := l.startWriters(writerCount, 0, func() shard.Scope { return l.scopes[mathrand.IntN(1+mathrand.IntN(namespaceCount))] })
			if name == "six-nodes" {
				l.addThreeNodes()
			}
			l.reportProgress(log)
		})
	}
}

// BenchmarkNeighboursOfAHotNamespace measures 200 commits/s in the shard of a namespace at its limit. It must run with -benchtime 1x.
func BenchmarkNeighboursOfAHotNamespace(b *testing.B) {
	l := startCommitLoad(b)
	l.addThreeNodes()
	hot := l.startWriters(writerCount, 0, func() shard.Scope { return l.scopes[0] })
	l.reportProgress(l.startWriters(40, 200*time.Millisecond, func() shard.Scope { return l.scopes[1+mathrand.IntN(namespaceCount-1)] }))
	b.ReportMetric(float64(len(hot.takeLatencies()))/loadDuration.Seconds(), "hot-commits/s")
}
