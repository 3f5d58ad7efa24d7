package cache

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/link"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var benchmarkBlockSize = flag.String("block-size", "4MiB", "block.size of the benchmarks' clusters")

// remoteOffice is an office whose devices and caches reach the gateway across one link of 1 Gbit/s and 80 ms.
type remoteOffice struct {
	*office
	link *link.Link
}

func startRemoteOffice(b *testing.B) *remoteOffice {
	options := localcluster.Options{Executable: testcluster.BuildReleaseCommand(b, "tessera"), Settings: map[string]string{"block.size": *benchmarkBlockSize}}
	o := &remoteOffice{office: newOffice(b, options), link: link.New(80*time.Millisecond, 125e6)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	b.Cleanup(func() {
		listener.Close()
		o.link.Close()
	})
	o.gatewayURL = "https://" + listener.Addr().String()
	dial := o.link.WrapDialFunction(new(net.Dialer).DialContext)
	forward := func(local net.Conn) {
		defer local.Close()
		if remote, err := dial(b.Context(), "tcp", strings.TrimPrefix(o.Gateways[0], "https://")); err == nil {
			go func() {
				_, _ = io.Copy(remote, local) // Either side may close.
				remote.Close()
			}()
			_, _ = io.Copy(local, remote)
		}
	}
	go func() {
		for local, err := listener.Accept(); err == nil; local, err = listener.Accept() {
			go forward(local)
		}
	}()
	return o
}

func (o *remoteOffice) startRemoteCache() *cacheProcess {
	return o.startCache(o.t.TempDir(), "--size", "4GiB")
}

// measure reports the duration of deviceCount concurrent calls of runDevice, and the bytes that cross the link toward the office.
// hasRun is false if -bench excludes name.
func (o *remoteOffice) measure(b *testing.B, name string, deviceCount int, runDevice func()) (hasRun bool) {
	b.Run(name, func(b *testing.B) {
		require.Equal(b, 1, b.N, "pass -benchtime 1x")
		hasRun = true
		_, startBytes := o.link.CountBytes()
		var devices sync.WaitGroup
		for range deviceCount {
			devices.Go(runDevice)
		}
		devices.Wait()
		_, endBytes := o.link.CountBytes()
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(b.Elapsed().Seconds(), "s")
		b.ReportMetric(float64(endBytes-startBytes)/(1<<20), "link-MiB")
	})
	return hasRun
}

func (o *remoteOffice) runCommand(cacheURL string, output io.Writer, arguments ...string) {
	command := o.NewCommand(o.alice.Token, arguments...)
	command.Env = append(command.Env, "TESSERA_URL="+o.gatewayURL, "TESSERA_CACHE_URL="+cacheURL)
	command.Stdout, command.Stderr = output, os.Stderr
	assert.NoError(o.t, command.Run())
}

// comparingWriter fails unless it receives the start of remaining.
type comparingWriter struct{ remaining []byte }

func (w *comparingWriter) Write(data []byte) (int, error) {
	if !bytes.HasPrefix(w.remaining, data) {
		return 0, fmt.Errorf("output differs %d bytes before its expected end", len(w.remaining))
	}
	w.remaining = w.remaining[len(data):]
	return len(data), nil
}

func (o *remoteOffice) newDownload(cacheURL string, file savedFile) func() {
	return func() {
		output := &comparingWriter{file.content}
		o.runCommand(cacheURL, output, "get", "project:"+file.Path, "-")
		assert.Zero(o.t, len(output.remaining))
	}
}

func (o *remoteOffice) saveNewFile(size int) savedFile {
	return o.saveFile(o.alice.Client, int(rand.Int32()), size/blockSize)
}

func BenchmarkLargeFile(b *testing.B) {
	o := startRemoteOffice(b)
	file := o.saveNewFile(1 << 30)
	o.measure(b, "1 device, no cache", 1, o.newDownload(client.NoCache, file))
	o.measure(b, "1 device, cold", 1, o.newDownload(o.startRemoteCache().url, file))
	cache := o.startRemoteCache()
	o.measure(b, "30 devices, cold", 30, o.newDownload(cache.url, file))
	o.measure(b, "1 device, warm", 1, o.newDownload(cache.url, file))
}

func BenchmarkMediumFiles(b *testing.B) {
	o := startRemoteOffice(b)
	cache := o.startRemoteCache()
	for _, size := range []int{256 << 10, 2 << 20, 32 << 20} {
		file := o.saveNewFile(size)
		o.measure(b, fmt.Sprintf("%d KiB, no cache", size>>10), 1, o.newDownload(client.NoCache, file))
		o.measure(b, fmt.Sprintf("%d KiB, cold", size>>10), 1, o.newDownload(cache.url, file))
		o.measure(b, fmt.Sprintf("%d KiB, warm", size>>10), 1, o.newDownload(cache.url, file))
	}
}

func BenchmarkSmallFiles(b *testing.B) {
	o := startRemoteOffice(b)
	source, contents := b.TempDir(), map[string][]byte{}
	for index := range 20000 {
		path := fmt.Sprintf("%d/%d", index/200, index)
		contents[path] = testcluster.GenerateContent(int(rand.Int32()), 512+rand.IntN(16<<10))
		require.NoError(b, os.MkdirAll(filepath.Dir(filepath.Join(source, path)), 0o700))
		require.NoError(b, os.WriteFile(filepath.Join(source, path), contents[path], 0o600))
	}
	require.Zero(b, o.RunCLI(o.alice.Token, "import", source, "project:tree").ExitCode)
	cacheURL := client.NoCache
	for _, mode := range []string{"no cache", "cold", "warm"} {
		for _, command := range [][]string{{"get", "-r"}, {"sync", "--once"}} {
			if mode == "cold" {
				cacheURL = o.startRemoteCache().url
			}
			destination := b.TempDir()
			if !o.measure(b, command[0]+", "+mode, 1, func() { o.runCommand(cacheURL, io.Discard, append(command, "project:tree", destination)...) }) {
				continue
			}
			for path, expected := range contents {
				content, _ := os.ReadFile(filepath.Join(destination, path))
				require.True(b, bytes.Equal(expected, content), path)
			}
		}
	}
}

func BenchmarkFailingCache(b *testing.B) {
	o := startRemoteOffice(b)
	file := o.saveNewFile(128 << 20)
	o.measure(b, "no cache", 1, o.newDownload(client.NoCache, file))
	for name, cacheURL := range o.startFailingCaches(o.startRemoteCache) {
		o.measure(b, name, 1, o.newDownload(cacheURL, file))
	}
}
