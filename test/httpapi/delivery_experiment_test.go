package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/testcluster"
)

func readRoleCPU(b *testing.B, cluster *testcluster.Cluster, role node.Role) (seconds float64) {
	for _, member := range cluster.ListNodes(role) {
		response, err := http.Get("http://" + member.MonitoringAddress + "/metrics")
		require.NoError(b, err)
		received, err := readReply(b, response)
		require.NoError(b, err)
		value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^process_cpu_seconds_total\S* (\S+)$`).FindSubmatch(received.body)[1]), 64)
		require.NoError(b, err)
		seconds += value
	}
	return seconds
}

// receiveEntries returns the age of the oldest entry of each received batch.
func receiveEntries(watcher *device, body io.Reader, isNotify bool, lastSeq api.Seq) (ages []time.Duration, err error) {
	buffer, length := make([]byte, 64<<10), 0
	var frames []wire.EntryFrame
	var seq, notifiedSeq api.Seq
	acceptFrames := func() error {
		if len(frames) == 0 {
			return nil
		}
		entry, err := wire.DecodeEntry(frames[0].Encoded)
		if entry.Seq != seq+1 {
			return fmt.Errorf("received seq %d after %d", entry.Seq, seq)
		}
		ages, seq = append(ages, time.Since(entry.Time)), seq+api.Seq(len(frames))
		return err
	}
	for seq < lastSeq && err == nil {
		count, readError := body.Read(buffer[length:])
		if readError != nil {
			return nil, readError
		}
		var consumed int
		frames, consumed, _ = wire.ParseFrames(frames[:0], buffer[:length+count])
		if !isNotify {
			err = acceptFrames()
		} else if len(frames) > 0 {
			notifiedSeq = frames[len(frames)-1].Seq
		}
		for seq < notifiedSeq && err == nil {
			page, fetchError := watcher.trySend("GET", fmt.Sprintf("/experiment/%s/frames?after=%d", frames[0].Namespace, seq), nil)
			if fetchError != nil || page.StatusCode != 200 {
				return nil, fmt.Errorf("fetch: %s: %w", page.body, fetchError)
			}
			frames, _, _ = wire.ParseFrames(frames[:0], page.body)
			err = acceptFrames()
		}
		length = copy(buffer, buffer[consumed:length+count])
	}
	return ages, err
}

// BenchmarkDelivery compares pushed entries with notify-and-fetch for 2,000 watchers and 4 s at 1,000 commits/s.
func BenchmarkDelivery(b *testing.B) {
	for _, variant := range [][2]string{{"push", "200ms"}, {"notify", "200ms"}, {"push", "50ms"}, {"push", "0s"}} {
		b.Run(variant[0]+"-"+variant[1], func(b *testing.B) {
			cluster := startBenchmarkCluster(b, localcluster.Options{GatewayCount: 2, Settings: map[string]string{"watch.max_coalescing_interval": variant[1]}})
			scenario := frozenWatcherScenario{writerCount: 50, commitCount: 4000, commitInterval: time.Millisecond, linkCount: 1, targetSize: 80, cluster: cluster}
			scenario.namespace = cluster.CreateNamespace(cluster.Admin, "hot")
			owner, ages := newAdministrator(b, cluster), make([][]time.Duration, 2000)
			var openers, watchers errgroup.Group
			openers.SetLimit(16)
			for index := range ages {
				openers.Go(func() error {
					watcher := owner.withGateway(index % 2)
					watcher.transport = watcher.transport.Clone()
					response, err := watcher.startRequest(b.Context(), "GET", fmt.Sprintf("/v1/watch?%s&cursor=%s:0", variant[0], scenario.namespace), nil, "Accept", api.MediaTypeWatch)
					if err != nil {
						return err
					}
					watchers.Go(func() (err error) {
						ages[index], err = receiveEntries(watcher, response.Body, variant[0] == "notify", api.Seq(scenario.commitCount))
						return err
					})
					_, err = watcher.trySend("GET", "/v1/me", nil)
					return err
				})
			}
			require.NoError(b, openers.Wait())
			gatewayCPU, metadataCPU := readRoleCPU(b, cluster, node.RoleGateway), readRoleCPU(b, cluster, node.RoleMetadata)
			latencies := scenario.runWriters(b.Context(), b)
			require.NoError(b, watchers.Wait())
			sortedAges := slices.Sorted(slices.Values(slices.Concat(ages...)))
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "commit-p99-ms")
			b.ReportMetric(sortedAges[len(sortedAges)*99/100].Seconds()*1000, "oldest-entry-p99-ms")
			b.ReportMetric(readRoleCPU(b, cluster, node.RoleGateway)-gatewayCPU, "gateway-CPU-s")
			b.ReportMetric(readRoleCPU(b, cluster, node.RoleMetadata)-metadataCPU, "metadata-CPU-s")
		})
	}
}
