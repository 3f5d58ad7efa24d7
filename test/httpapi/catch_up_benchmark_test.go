package httpapi

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// BenchmarkCatchUp times 500 devices that are 100,000 files behind. Each file has about 150 bytes in the journal.
func BenchmarkCatchUp(b *testing.B) {
	const deviceCount, fileCount = 500, 100_000
	for _, filesPerCommit := range []int{100, 2} {
		b.Run(fmt.Sprint("files-per-commit=", filesPerCommit), func(b *testing.B) {
			cluster := startBenchmarkCluster(b, localcluster.Options{GatewayCount: 2})
			scenario := frozenWatcherScenario{
				cluster: cluster, namespace: cluster.CreateNamespace(cluster.Admin, "library"),
				writerCount: 400 / filesPerCommit, commitCount: fileCount / filesPerCommit, linkCount: filesPerCommit, targetSize: 100,
			}
			scenario.runWriters(b.Context(), b)
			for b.Loop() {
				require.NoError(b, scenario.startWatchers(b.Context(), deviceCount, func() {}).Wait())
			}
			b.ReportMetric(readGatewayMetric(b, cluster, "tessera_gateway_watch_page_reads_total"), "page-reads/gateway")
		})
	}
}

// BenchmarkNamespaceLists runs 200 devices of 50 users, with 30 namespaces each, in a closed loop.
func BenchmarkNamespaceLists(b *testing.B) {
	const userCount, devicesPerUser, namespaceCount, duration = 50, 4, 30, 3 * time.Second
	for _, shardCount := range []int{64, 640} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			cluster := startBenchmarkCluster(b, localcluster.Options{GatewayCount: 2, ShardCount: shardCount})
			var devices []*client.Client
			var setup errgroup.Group
			for user := range userCount {
				for device := range devicesPerUser {
					devices = append(devices, cluster.CreateDevice(fmt.Sprint("user-", user), fmt.Sprint("device-", device)).Client)
				}
				creator := devices[len(devices)-1]
				setup.Go(func() (err error) {
					for index := 1; index < namespaceCount && err == nil; index++ { // The home namespace is the first.
						_, err = creator.CreateNamespace(b.Context(), fmt.Sprint("project-", index))
					}
					return err
				})
			}
			require.NoError(b, setup.Wait())
			var listCount atomic.Int64
			for b.Loop() {
				var readers errgroup.Group
				deadline := time.Now().Add(duration)
				for _, device := range devices {
					readers.Go(func() (err error) {
						for ; err == nil && time.Now().Before(deadline); listCount.Add(1) {
							var namespaces []api.Namespace
							if namespaces, err = device.ListNamespaces(b.Context()); err == nil && len(namespaces) != namespaceCount {
								err = fmt.Errorf("the list has %d namespaces, expected %d", len(namespaces), namespaceCount)
							}
						}
						return err
					})
				}
				require.NoError(b, readers.Wait())
			}
			b.ReportMetric(float64(listCount.Load())/b.Elapsed().Seconds(), "lists/s")
		})
	}
}
