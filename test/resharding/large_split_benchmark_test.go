package resharding_test

import (
	"context"
	"crypto/rand"
	"flag"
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

var (
	movedFileCount     = flag.Int("moved-files", 500_000, "files of the namespace that BenchmarkLargeSplit moves")
	movedWriterCount   = flag.Int("moved-writers", 32, "concurrent saves in that namespace")
	bulkOperationCount = flag.Int("bulk-operations", 0, "files in each commit of four further writers in that namespace")
)

func createEmptyFiles(ctx context.Context, device *client.Client, namespace api.NamespaceID, fileCount int) error {
	directory, operations := rand.Text(), make([]api.Operation, fileCount)
	for index := range operations {
		operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprintf("%s/frame-%04d.exr", directory, index)}
	}
	_, err := device.Commit(ctx, namespace, client.Commit{Operations: operations})
	return err
}

// measureSaves saves files in each of namespaces while work runs, and returns the sorted latencies by namespace. No save may fail.
func measureSaves(b *testing.B, device *client.Client, namespaces [2]api.NamespaceID, work func()) (latencies [2][]time.Duration) {
	var load errgroup.Group
	var mutex sync.Mutex
	loadContext, stopLoad := context.WithCancel(b.Context())
	for index, writerCount := range []int{*movedWriterCount, 4} {
		for range writerCount {
			repeatUntilDone(loadContext, &load, func() error {
				name, startTime := rand.Text(), time.Now()
				_, err := device.WriteFile(b.Context(), namespaces[index], name[:2]+"/"+name, 0, []byte(name))
				mutex.Lock()
				defer mutex.Unlock()
				latencies[index] = append(latencies[index], time.Since(startTime))
				return err
			})
		}
	}
	for range min(*bulkOperationCount, 1) * 4 {
		repeatUntilDone(loadContext, &load, func() error { return createEmptyFiles(b.Context(), device, namespaces[0], *bulkOperationCount) })
	}
	work()
	stopLoad()
	require.NoError(b, load.Wait())
	slices.Sort(latencies[0])
	slices.Sort(latencies[1])
	return latencies
}

// BenchmarkLargeSplit compares the latencies of saves before and during the split of a large namespace.
func BenchmarkLargeSplit(b *testing.B) {
	c := testcluster.Start(b, localcluster.Options{
		Executable: testcluster.BuildReleaseCommand(b, "tessera"), ShardCount: 1, StorageNodeCount: 3, MetadataNodeCount: 5,
	})
	alice := c.CreateDevice("alice", "laptop").Client
	namespaces := [2]api.NamespaceID{c.CreateNamespace(alice, "moved"), c.CreateNamespace(alice, "neighbour")}
	var fill errgroup.Group
	fill.SetLimit(4)
	for range *movedFileCount / api.MaxOperationsPerCommit {
		fill.Go(func() error { return createEmptyFiles(b.Context(), alice, namespaces[0], api.MaxOperationsPerCommit) })
	}
	require.NoError(b, fill.Wait())
	report := func(phase string, work func()) {
		startTime := time.Now()
		latencies := measureSaves(b, alice, namespaces, work)
		fmt.Printf("%s: %.1f s", phase, time.Since(startTime).Seconds())
		for index, name := range []string{"moved", "neighbour"} {
			sorted := latencies[index]
			fmt.Printf("; %s %.0f saves/s, p50 %d ms, p99 %d ms, max %d ms", name, float64(len(sorted))/time.Since(startTime).Seconds(),
				sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)*99/100].Milliseconds(), sorted[len(sorted)-1].Milliseconds())
		}
		fmt.Println()
	}
	report("before", func() { time.Sleep(5 * time.Second) })
	report("split", func() {
		_, err := c.Admin.SplitShard(b.Context(), namespaces[0])
		require.NoError(b, err)
	})
	report("after", func() { time.Sleep(5 * time.Second) })
}
