package resharding_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// BenchmarkSplitPause splits namespaces of 100,000 entries off while 20 devices save in them and 50 watch. It reports
// the slowest save, and the longest time from the start of a save to a delivery. It must run with -benchtime 1x.
func BenchmarkSplitPause(b *testing.B) {
	const splitCount, entryCount, entriesPerCommit, deviceCount, watcherCount = 4, 100_000, 500, 20, 50
	c := testcluster.Start(b, localcluster.Options{Executable: getExecutable(b), ShardCount: 1, MetadataNodeCount: 5, GatewayCount: 2})
	owner := c.CreateDevice("alice", "laptop")
	var saves, deliveries latencyLog
	var longestSplit time.Duration
	for index := range splitCount {
		namespace := c.CreateNamespace(owner.Client, fmt.Sprint("project-", index))
		var cursor api.Cursor
		for range entryCount / entriesPerCommit {
			operations := make([]api.Operation, entriesPerCommit)
			for position := range operations {
				name := rand.Text()
				operations[position] = api.Operation{Op: api.OpPut, Path: name[:1] + "/" + name}
			}
			result, err := owner.Commit(b.Context(), namespace, client.Commit{Operations: operations})
			require.NoError(b, err)
			cursor = api.Cursor{Namespace: namespace, Seq: result.Seq}
		}
		ctx, stop := context.WithCancel(b.Context())
		var startTimes sync.Map // by path
		var watchers sync.WaitGroup
		for range watcherCount {
			watcher := c.Connect(owner.Token)
			watchers.Go(func() {
				_ = watcher.Watch(ctx, []api.Cursor{cursor}, client.WatchHandler{OnEntries: func(event api.WatchEvent) error { // It ends with ctx.
					for _, entry := range event.Entries {
						startTime, _ := startTimes.Load(entry.Changes[0].Path)
						deliveries.recordSince(startTime.(time.Time))
					}
					return nil
				}})
			})
		}
		var writers errgroup.Group
		for range deviceCount {
			repeatUntilDone(ctx, &writers, func() error {
				time.Sleep(50 * time.Millisecond)
				path, startTime := rand.Text(), time.Now()
				startTimes.Store(path, startTime)
				_, err := owner.WriteFile(b.Context(), namespace, path, 0, []byte(path))
				saves.recordSince(startTime)
				return err
			})
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		_, err := c.Admin.SplitShard(ctx, namespace)
		require.NoError(b, err)
		longestSplit = max(longestSplit, time.Since(startTime))
		time.Sleep(2 * time.Second)
		stop()
		watchers.Wait()
		require.NoError(b, writers.Wait())
	}
	b.ReportMetric(longestSplit.Seconds(), "max-split-s")
	saveTimes, deliveryTimes := saves.takeLatencies(), deliveries.takeLatencies()
	b.ReportMetric(slices.Max(saveTimes).Seconds()*1000, "max-save-ms")
	b.ReportMetric(slices.Max(deliveryTimes).Seconds()*1000, "max-delivery-ms")
	b.ReportMetric(float64(len(deliveryTimes))/float64(watcherCount*len(saveTimes)), "delivered/save")
}
