package replication

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/fill"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var (
	ingestDuration = flag.Duration("ingest", time.Minute, "duration of the ingest in BenchmarkVolume")
	outageDuration = flag.Duration("outage", time.Minute, "duration of the outage in BenchmarkVolume")
	volumeLogSize  = flag.String("log-size", "64MiB", "metadata.log_size in BenchmarkVolume")
)

// readMetric returns the sum of the series of one metric of member.
func readMetric(t testing.TB, member *localcluster.Node, name string) (sum float64) {
	response, err := http.Get("http://" + member.MonitoringAddress + "/metrics") //nolint:noctx // The test's timeout bounds it.
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); fields[0] == name || strings.HasPrefix(fields[0], name+"{") {
			value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
			require.NoError(t, err)
			sum += value
		}
	}
	return sum
}

// startFill commits revisions until the returned function is called.
func startFill(b *testing.B, cluster *testcluster.Cluster, writerCount, filesPerCommit int, committedCount *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	outcome := make(chan error, 1)
	go func() {
		_, err := fill.Run(ctx, cluster.Admin, fill.Options{
			RevisionCount: math.MaxInt64, WriterCount: writerCount, FilesPerCommit: filesPerCommit, FileSize: 32, CommittedCount: committedCount,
			Connect: func(token string) (*client.Client, error) { return cluster.NewClient(token) },
		})
		outcome <- err
	}()
	return func() {
		require.Empty(b, outcome, "the load must not fail")
		cancel()
		require.Error(b, <-outcome, "only its cancellation ends the load")
	}
}

// BenchmarkVolume ingests as fast as it can. Under a lighter load it then stops one of five voters for a while, and wipes it.
func BenchmarkVolume(b *testing.B) {
	cluster := testcluster.Start(b, localcluster.Options{
		Executable: testcluster.BuildReleaseCommand(b, "tessera"), MetadataNodeCount: 5, ShardCount: 4, GatewayCount: 2,
		Settings: map[string]string{"metadata.log_size": *volumeLogSize},
	})
	cluster.WaitUntilHealthy()
	voter := cluster.ListNodes(node.RoleMetadata)[4]
	isCurrent := func() bool {
		status, err := cluster.Admin.GetCluster(b.Context())
		return err == nil && !slices.ContainsFunc(status.Groups, func(group api.Group) bool { return len(group.CurrentVoters) < 5 })
	}
	var committedCount atomic.Int64
	measureRate := func(duration time.Duration) int64 {
		startCount := committedCount.Load()
		time.Sleep(duration)
		return int64(float64(committedCount.Load()-startCount) / duration.Seconds())
	}
	reportRestart := func(description string) {
		startTime, startCount := time.Now(), committedCount.Load()
		require.NoError(b, voter.Start())
		require.NoError(b, voter.WaitUntilReady(b.Context()))
		for !isCurrent() || readMetric(b, voter, "tessera_raft_serving_replicas") < 5 {
			time.Sleep(50 * time.Millisecond)
		}
		seconds := time.Since(startTime).Seconds()
		fmt.Printf("%s: current after %.1f s at %.0f revisions/s; %.0f snapshots, %.0f MB; %.1f CPU seconds\n", description, seconds,
			float64(committedCount.Load()-startCount)/seconds, readMetric(b, voter, "tessera_raft_received_snapshots_total"),
			readMetric(b, voter, "tessera_raft_received_snapshot_bytes_total")/1e6, readMetric(b, voter, "process_cpu_seconds_total"))
	}

	stopFill := startFill(b, cluster, 64, 250, &committedCount)
	var rates []string
	for range 6 {
		rates = append(rates, fmt.Sprint(measureRate(*ingestDuration/6), map[bool]string{false: " (a voter lags)"}[isCurrent()]))
	}
	stopFill()
	fmt.Printf("ingest: %s revisions/s; %d revisions; database %.0f MB, archive %.0f MB\n", strings.Join(rates, ", "), committedCount.Load(),
		readMetric(b, voter, "tessera_raft_database_bytes")/1e6, readMetric(b, voter, "tessera_raft_archive_bytes")/1e6)

	defer startFill(b, cluster, 200, 1, &committedCount)()
	require.NoError(b, voter.Kill())
	reportRestart(fmt.Sprintf("outage of %v at %d commits/s", *outageDuration, measureRate(*outageDuration)))
	require.NoError(b, voter.Wipe())
	time.Sleep(2 * time.Second)
	reportRestart(fmt.Sprintf("empty disk, %d revisions", committedCount.Load()))
}
