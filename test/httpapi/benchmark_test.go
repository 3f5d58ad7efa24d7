package httpapi

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func startBenchmarkCluster(b *testing.B, options localcluster.Options) *testcluster.Cluster {
	options.Executable, options.StorageNodeCount, options.MetadataNodeCount = testcluster.BuildReleaseCommand(b, "tessera"), 10, 5
	return testcluster.Start(b, options)
}

// readGatewayMetric returns a metric of the first gateway.
func readGatewayMetric(t testing.TB, cluster *testcluster.Cluster, name string) float64 {
	response, err := http.Get("http://" + cluster.ListNodes(node.RoleGateway)[0].MonitoringAddress + "/metrics")
	require.NoError(t, err)
	received, err := readReply(t, response)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`).FindSubmatch(received.body)
	require.NotNil(t, match, "metric %s", name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}

func reportGatewayUsage(b *testing.B, cluster *testcluster.Cluster) {
	b.ReportMetric(readGatewayMetric(b, cluster, "process_resident_memory_bytes")/(1<<20), "gateway-RSS-MiB")
	b.ReportMetric(readGatewayMetric(b, cluster, "process_cpu_seconds_total"), "gateway-CPU-s")
}

// uniqueReader yields distinct blocks at the speed of a memory copy.
type uniqueReader struct {
	pattern []byte
	counter int
}

func (r *uniqueReader) Read(buffer []byte) (int, error) {
	r.counter++
	strconv.AppendInt(r.pattern[:0], int64(r.counter), 10)
	return copy(buffer, r.pattern), nil
}

func (d *device) uploadUniqueFile(path string, size int64) (checksum uint32) {
	digest := crc32.NewIEEE()
	content := io.TeeReader(io.LimitReader(&uniqueReader{pattern: testcluster.GenerateContent(1, 32<<10)}, size), digest)
	d.send("PUT", path, content, "If-None-Match", "*").requireStatus(201)
	return digest.Sum32()
}

func (d *device) verifyDownload(path string, checksum uint32) error {
	response, err := d.startRequest(d.t.Context(), "GET", path, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if delay, _ := time.ParseDuration(response.Header.Get("Retry-After") + "s"); response.StatusCode == http.StatusTooManyRequests {
		_, _ = io.Copy(io.Discard, response.Body)
		time.Sleep(delay)
		return d.verifyDownload(path, checksum)
	}
	digest := crc32.NewIEEE()
	if _, err = io.Copy(digest, response.Body); err == nil && digest.Sum32() != checksum {
		return fmt.Errorf("download has status %d and checksum %x, expected %x", response.StatusCode, digest.Sum32(), checksum)
	}
	return err
}

// BenchmarkLargeFile transfers 10 GiB, or 2 GiB with -short, in one PUT and one GET.
func BenchmarkLargeFile(b *testing.B) {
	size := int64(10 << 30)
	if testing.Short() {
		size = 2 << 30
	}
	for _, blockSize := range []string{"64KiB", "4MiB"} {
		b.Run("blocks="+blockSize, func(b *testing.B) {
			cluster := startBenchmarkCluster(b, localcluster.Options{Settings: map[string]string{"block.size": blockSize}})
			owner := newAdministrator(b, cluster)
			owner.transport.WriteBufferSize = 256 << 10
			for b.Loop() {
				_, prefix := owner.createNamespace()
				startTime := time.Now()
				checksum := owner.uploadUniqueFile(prefix+"/files/render", size)
				uploadTime := time.Since(startTime)
				require.NoError(b, owner.verifyDownload(prefix+"/files/render", checksum))
				b.ReportMetric(float64(size>>20)/uploadTime.Seconds(), "PUT-MiB/s")
				b.ReportMetric(float64(size>>20)/(time.Since(startTime)-uploadTime).Seconds(), "GET-MiB/s")
			}
			reportGatewayUsage(b, cluster)
		})
	}
}

// BenchmarkPopularFile downloads one new 8 MiB file on 2,000 new connections at once.
func BenchmarkPopularFile(b *testing.B) {
	const size, downloadCount = 8 << 20, 2000
	cluster := startBenchmarkCluster(b, localcluster.Options{})
	owner := newAdministrator(b, cluster)
	bystander := owner.createUser()
	b.SetBytes(size * downloadCount)
	for b.Loop() {
		_, prefix := owner.createNamespace()
		_, otherPrefix := bystander.createNamespace()
		checksum := owner.uploadUniqueFile(prefix+"/files/cut", size)
		var downloads errgroup.Group
		for range downloadCount {
			downloads.Go(func() error { return owner.verifyDownload(prefix+"/files/cut", checksum) })
		}
		result := make(chan error, 1)
		go func() { result <- downloads.Wait() }()
		var slowestSave time.Duration
		for index := 0; len(result) == 0; index++ {
			startTime := time.Now()
			bystander.createFile(otherPrefix, fmt.Sprint(index), bytes.Repeat([]byte(fmt.Sprint(index, " ")), 1000))
			slowestSave = max(slowestSave, time.Since(startTime))
		}
		require.NoError(b, <-result)
		b.ReportMetric(slowestSave.Seconds()*1000, "slowest-save-ms")
	}
	b.ReportMetric(readGatewayMetric(b, cluster, "tessera_gateway_cache_misses_total"), "storage-reads")
	reportGatewayUsage(b, cluster)
}

// BenchmarkIdleStreams measures the memory of 10,000 watch streams and the CPU time of their heartbeats.
func BenchmarkIdleStreams(b *testing.B) {
	const streamCount = 10_000
	cluster := startBenchmarkCluster(b, localcluster.Options{})
	owner := newAdministrator(b, cluster)
	id, _ := owner.createNamespace()
	readMetric := func(name string) float64 { return readGatewayMetric(b, cluster, name) }
	initialMemory := readMetric("process_resident_memory_bytes")
	var openers errgroup.Group
	openers.SetLimit(8)
	for range streamCount {
		openers.Go(func() error {
			_, err := owner.startRequest(b.Context(), "GET", "/v1/watch?cursor="+id+":0", nil)
			return err
		})
	}
	require.NoError(b, openers.Wait())
	initialCPU, initialWrites := readMetric("process_cpu_seconds_total"), readMetric("tessera_gateway_watch_writes_total")
	for b.Loop() {
		time.Sleep(5 * time.Second)
	}
	writeCount := readMetric("tessera_gateway_watch_writes_total") - initialWrites
	b.ReportMetric((readMetric("process_cpu_seconds_total")-initialCPU)*1e6/writeCount, "CPU-µs/heartbeat")
	b.ReportMetric((readMetric("process_resident_memory_bytes")-initialMemory)/1024/streamCount, "KiB/stream")
}
