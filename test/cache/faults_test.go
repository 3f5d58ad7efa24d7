package cache

import (
	"bytes"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDamagedBlocksNeverReachAReaderAndAreReplaced(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 8), o.startCache(t.TempDir())
	o.downloadThroughCache(cache, file)
	cache.waitForBlockCount(8)
	originals := map[string][]byte{}
	for index, path := range cache.listBlockFiles() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		originals[path] = bytes.Clone(content)
		switch content[index*1000] ^= 1; index {
		case 0:
			err = os.Remove(path)
		case 1:
			err = os.Truncate(path, 100)
		default:
			err = os.WriteFile(path, content, 0o600)
		}
		require.NoError(t, err)
	}
	o.downloadThroughCache(cache, file)
	testcluster.WaitUntil(t, "every block file has its original content", func() bool {
		for path, original := range originals {
			if content, _ := os.ReadFile(path); !bytes.Equal(original, content) {
				return false
			}
		}
		return true
	})
	assert.Equal(t, 6, cache.getMetric("tessera_cache_discarded_blocks_total"))
}

// startProxy serves cache through changeBody.
func startProxy(t testing.TB, cache *cacheProcess, changeBody func(body io.Reader) io.Reader) string {
	target, err := url.Parse(cache.url)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval, proxy.ErrorLog = -1, log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		response.Body = struct {
			io.Reader
			io.Closer
		}{changeBody(response.Body), response.Body}
		return nil
	}
	return startServer(t, proxy.ServeHTTP)
}

func startServer(t testing.TB, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

type readFunction func(buffer []byte) (int, error)

func (f readFunction) Read(buffer []byte) (int, error) { return f(buffer) }

// startFailingCaches returns the URL of a cache for each kind of failure.
func (o *office) startFailingCaches(startCache func() *cacheProcess) map[string]string {
	t, healthy, dead, paused := o.t, startCache(), startCache(), startCache()
	require.NoError(t, paused.command.Process.Signal(syscall.SIGSTOP))
	urls := map[string]string{
		"dead": dead.url, "paused": paused.url,
		"lying": startProxy(t, healthy, func(body io.Reader) io.Reader {
			return readFunction(func(buffer []byte) (int, error) {
				count, err := body.Read(buffer)
				buffer[0] ^= 1
				return count, err
			})
		}),
		"slow": startProxy(t, healthy, func(body io.Reader) io.Reader {
			return readFunction(func(buffer []byte) (int, error) {
				time.Sleep(50 * time.Millisecond)
				return body.Read(buffer[:100])
			})
		}),
		"another server": startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			assert.NotContains(t, request.Header.Get("Authorization"), o.alice.Token)
			_, _ = io.WriteString(writer, "<html>")
		}),
		"silent after its header": startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			writer.Header().Set("Content-Type", api.MediaTypeEncryptedBlocks)
			writer.Header().Set(api.HeaderCacheShared, "true")
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}),
	}
	dead.kill()
	return urls
}

// Package client checks on a fake clock how much time each failure costs.
func TestFailingCacheIsLeftAndCostsNoSave(t *testing.T) {
	o, seed := startOffice(t, localcluster.Options{}), 0
	for name, cacheURL := range o.startFailingCaches(func() *cacheProcess { return o.startCache(t.TempDir()) }) {
		seed++
		sdk := o.connectWithCache(o.alice.Token, cacheURL)
		o.checkDownload(sdk, o.saveFile(sdk.Client, seed, 20))
		assert.NotEmpty(t, sdk.failures, name)
	}
}

func TestCacheWithAnUnwritableDiskStillServes(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 8), o.startCache(t.TempDir())
	obstacle := filepath.Join(cache.directory, "incoming")
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	o.downloadThroughCache(cache, file)
	testcluster.WaitUntil(t, "the writes have failed", func() bool { return cache.getMetric("tessera_cache_write_failures_total") >= 8 })
	assert.Empty(t, cache.listBlockFiles())

	require.NoError(t, os.Remove(obstacle))
	testcluster.WaitUntil(t, "the cache stores blocks again", func() bool {
		o.downloadThroughCache(cache, file)
		return cache.getMetric("tessera_cache_blocks") == 8
	})
}

func TestKillAtAnyPointLeavesAUsableCache(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, directory, random := o.saveFile(o.alice.Client, 1, 48), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	for range 6 {
		cache := o.startCache(directory, "--size", "6MiB") // It evicts during each download.
		sdk, killBytes := o.connectWithCache(o.alice.Token, cache.url), random.IntN(len(file.content)/2)
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			o.checkDownload(sdk, file)
		}()
		for isFinished := false; !isFinished && cache.getMetric("tessera_cache_fetched_bytes_total") <= killBytes; {
			select {
			case <-finished:
				isFinished = true
			default:
			}
		}
		cache.kill()
		<-finished
	}
	cache := o.startCache(directory)
	assert.LessOrEqual(t, cache.getMetric("tessera_cache_used_bytes"), 6<<20)
	assert.NoDirExists(t, filepath.Join(directory, "incoming"))
	o.downloadThroughCache(cache, file)
	cache.waitForBlockCount(48)
	assert.Zero(t, cache.getMetric("tessera_cache_discarded_blocks_total"))
}

func TestReadOutlastsItsGrant(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 96), o.startCache(t.TempDir())
	testcluster.WaitUntil(t, "a slow reader uses only the cache", func() bool {
		sdk := o.connectWithCache(o.alice.Token, cache.url)
		var content []byte
		pause := sync.OnceFunc(func() { time.Sleep(api.CacheGrantLifetime) })
		require.NoError(t, sdk.FetchBlocks(t.Context(), o.namespace, file.refs, func(_ int, data []byte) error {
			pause()
			content = append(content, data...)
			return nil
		}))
		require.True(t, bytes.Equal(file.content, content))
		return len(sdk.failures) == 0
	})
}
