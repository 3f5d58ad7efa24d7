package httpapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var errCaughtUp = errors.New("the watcher has received every entry")

// frozenWatcherScenario commits to one namespace while some watchers do not read.
// It uses the SDK, which fails a watch on any gap or repeated entry.
type frozenWatcherScenario struct {
	healthyCount, frozenCount, writerCount, commitCount int
	// Each commit creates linkCount symlinks with targets of targetSize bytes.
	linkCount, targetSize int
	commitInterval        time.Duration

	cluster   *testcluster.Cluster
	namespace api.NamespaceID
}

type frozenWatcherResult struct {
	commitLatencies []time.Duration // ascending
	// healthyDelay follows the last acknowledgement, and catchUpTime follows the wake-up.
	healthyDelay, catchUpTime time.Duration
}

func (s frozenWatcherScenario) run(t testing.TB, cluster *testcluster.Cluster) (result frozenWatcherResult) {
	s.cluster, s.namespace = cluster, cluster.CreateNamespace(cluster.Admin, "hot")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	frozen, wakeFrozen := context.WithCancel(ctx)
	defer wakeFrozen()
	healthyWatchers := s.startWatchers(ctx, s.healthyCount, func() {})
	frozenWatchers := s.startWatchers(ctx, s.frozenCount, func() { <-frozen.Done() })

	result.commitLatencies = s.runWriters(ctx, t)
	startTime := time.Now()
	require.NoError(t, healthyWatchers.Wait())
	result.healthyDelay = time.Since(startTime)
	wakeFrozen()
	require.NoError(t, frozenWatchers.Wait())
	result.catchUpTime = time.Since(startTime) - result.healthyDelay
	return result
}

// startWatchers returns once count watchers are connected.
func (s frozenWatcherScenario) startWatchers(ctx context.Context, count int, beforeRead func()) *errgroup.Group {
	var watchers errgroup.Group
	var connections sync.WaitGroup
	connections.Add(count)
	for range count {
		watcher, reportConnected := s.cluster.Connect(s.cluster.AdminToken), sync.OnceFunc(connections.Done)
		watchers.Go(func() error {
			defer reportConnected()
			err := watcher.Watch(ctx, []api.Cursor{{Namespace: s.namespace}}, client.WatchHandler{
				OnConnectionChange: func(err error) {
					if err == nil {
						reportConnected()
					}
				},
				OnFrames: func(frames []wire.EntryFrame) error {
					if beforeRead(); frames[len(frames)-1].Seq == api.Seq(s.commitCount) {
						return errCaughtUp
					}
					return nil
				},
			})
			if errors.Is(err, errCaughtUp) {
				return nil
			}
			return err
		})
	}
	connections.Wait()
	return &watchers
}

func (s frozenWatcherScenario) runWriters(ctx context.Context, t testing.TB) []time.Duration {
	latencies, startTime := make([]time.Duration, s.commitCount), time.Now()
	var writers errgroup.Group
	for firstIndex := range s.writerCount {
		writer := s.cluster.Connect(s.cluster.AdminToken)
		writers.Go(func() (err error) {
			for index := firstIndex; index < s.commitCount && err == nil; index += s.writerCount {
				var operations []api.Operation
				for link := range s.linkCount {
					operations = append(operations, api.Operation{Op: api.OpSymlink, Path: fmt.Sprint(index, "-", link), Attributes: api.Attributes{Target: strings.Repeat("t", s.targetSize)}})
				}
				intendedTime := startTime.Add(time.Duration(index) * s.commitInterval)
				time.Sleep(time.Until(intendedTime))
				_, err = writer.Apply(ctx, s.namespace, operations...)
				latencies[index] = time.Since(intendedTime)
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	slices.Sort(latencies)
	return latencies
}

func TestFrozenWatchersDelayNobodyAndCatchUpInOrder(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	// 40 MB of entries exceed the socket buffers plus the ring.
	frozenWatcherScenario{healthyCount: 2, frozenCount: 2, writerCount: 5, commitCount: 200, linkCount: 50, targetSize: 4000}.run(t, cluster)
	require.Positive(t, readGatewayMetric(t, cluster, "tessera_gateway_watch_page_reads_total"))
	require.LessOrEqual(t, readGatewayMetric(t, cluster, "tessera_gateway_watch_ring_bytes"), float64(16<<20))
}

func BenchmarkFrozenWatchers(b *testing.B) {
	for _, frozenCount := range []int{0, 200} {
		b.Run(fmt.Sprint("frozen=", frozenCount), func(b *testing.B) {
			cluster := startBenchmarkCluster(b, localcluster.Options{GatewayCount: 2})
			for b.Loop() {
				result := frozenWatcherScenario{
					healthyCount: 2000 - frozenCount, frozenCount: frozenCount, writerCount: 50,
					commitCount: 10_000, commitInterval: time.Millisecond, linkCount: 1, targetSize: 500,
				}.run(b, cluster)
				b.ReportMetric(result.commitLatencies[len(result.commitLatencies)*99/100].Seconds()*1000, "commit-p99-ms")
				b.ReportMetric(result.healthyDelay.Seconds()*1000, "healthy-delay-ms")
				b.ReportMetric(result.catchUpTime.Seconds()*1000, "catch-up-ms")
			}
			reportGatewayUsage(b, cluster)
		})
	}
}
