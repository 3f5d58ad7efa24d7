// Package cache tests office caches as processes, between a real cluster and real clients.
package cache

import (
	"bytes"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const blockSize = 256 << 10

// office is a cluster with one namespace, whose owner is alice.
type office struct {
	*testcluster.Cluster
	t testing.TB
	// gatewayURL is the address that caches use.
	gatewayURL string
	alice      testcluster.Device
	namespace  api.NamespaceID
}

func startOffice(t *testing.T, options localcluster.Options) *office {
	t.Parallel()
	options.Settings = map[string]string{"purge.enabled": "true", "block.size": strconv.Itoa(blockSize)}
	return newOffice(t, options)
}

func newOffice(t testing.TB, options localcluster.Options) *office {
	options.StorageNodeCount, options.MetadataNodeCount, options.ShardCount = 3, 3, 1
	o := &office{Cluster: testcluster.Start(t, options), t: t}
	o.gatewayURL = o.Gateways[0]
	o.alice = o.CreateDevice("alice", "laptop")
	o.namespace = o.CreateNamespace(o.alice.Client, "project")
	return o
}

// savedFile is a committed file with its content.
type savedFile struct {
	api.FileInfo
	content []byte
	refs    block.List
}

func (o *office) saveFile(sdk *client.Client, seed, blockCount int) savedFile {
	path, content := "file-"+strconv.Itoa(seed), testcluster.GenerateContent(seed, blockCount*blockSize)
	_, err := sdk.WriteFile(o.t.Context(), o.namespace, path, 0, content)
	require.NoError(o.t, err)
	info, err := sdk.Stat(o.t.Context(), o.namespace, client.Query{Path: path})
	require.NoError(o.t, err)
	refs, err := sdk.GetBlockList(o.t.Context(), o.namespace, info)
	require.NoError(o.t, err)
	return savedFile{FileInfo: info, content: content, refs: refs}
}

// cacheClient records the failures for which it suspended its cache.
type cacheClient struct {
	*client.Client
	failures chan error
}

func (o *office) connectWithCache(token, cacheURL string) cacheClient {
	tlsConfig, err := client.LoadTLSConfig(o.CAFile)
	require.NoError(o.t, err)
	failures := make(chan error, 1000)
	sdk, err := client.New(client.Config{Gateways: o.Gateways, Token: token, TLS: tlsConfig, CacheURL: cacheURL, OnCacheFailure: func(err error) { failures <- err }})
	require.NoError(o.t, err)
	o.t.Cleanup(sdk.Close)
	return cacheClient{sdk, failures}
}

func (o *office) checkDownload(sdk cacheClient, file savedFile) {
	var output bytes.Buffer
	if assert.NoError(o.t, sdk.Download(o.t.Context(), o.namespace, file.FileInfo, &output)) {
		assert.True(o.t, bytes.Equal(file.content, output.Bytes()), "content of %s", file.Path)
	}
}

// downloadThroughCache checks downloads of file until one has used only the cache. On a busy machine, a device may leave a healthy cache.
func (o *office) downloadThroughCache(cache *cacheProcess, file savedFile) {
	testcluster.WaitUntil(o.t, "a download uses only the cache", func() bool {
		sdk := o.connectWithCache(o.alice.Token, cache.url)
		o.checkDownload(sdk, file)
		return len(sdk.failures) == 0
	})
}

// heldGrant is a grant with the encrypted list of its blocks.
type heldGrant struct {
	api.CacheGrant
	Blocks []byte
}

func (o *office) grantRead(sdk *client.Client, refs block.List) (heldGrant, error) {
	var input api.CacheGrantRequest
	for _, ref := range refs {
		input.Blocks = append(input.Blocks, api.BlockClaim{Ref: ref})
	}
	granted, err := sdk.GrantBlocks(o.t.Context(), o.namespace, input)
	return heldGrant{granted, granted.EncryptRefs(refs)}, err
}

type cacheProcess struct {
	t                             testing.TB
	command                       *exec.Cmd
	directory, url, monitoringURL string
	kill                          func()
}

// startCache runs "tessera serve cache" with directory, and waits until it is ready. A later flag overrides an earlier one.
func (o *office) startCache(directory string, flags ...string) *cacheProcess {
	cache := o.launchCache(directory, flags...)
	testcluster.WaitUntil(o.t, "the cache is ready", func() bool { return cache.getMetric(`tessera_node_ready`) == 1 })
	return cache
}

func (o *office) launchCache(directory string, flags ...string) *cacheProcess {
	logFile, err := os.Create(filepath.Join(o.t.TempDir(), "log"))
	require.NoError(o.t, err)
	defer logFile.Close()
	command := localcluster.NewChildCommand(o.t.Context(), o.Executable, append([]string{
		"serve", "cache", "--json", "--url", o.gatewayURL, "--ca-file", o.CAFile, "--data-directory", directory,
		"--size", "1GiB", "--listen", "127.0.0.1:0", "--monitoring-listen", "127.0.0.1:0",
	}, flags...)...)
	command.Stderr = logFile
	require.NoError(o.t, command.Start())
	cache := &cacheProcess{t: o.t, command: command, directory: directory}
	cache.kill = sync.OnceFunc(func() {
		_ = command.Process.Kill() // The end of the test may have killed it.
		_ = command.Wait()         // It reports the signal.
		log, err := os.ReadFile(logFile.Name())
		assert.NoError(o.t, err)
		assert.NotRegexp(o.t, `DATA RACE|panic|fatal error`, string(log))
	})
	o.t.Cleanup(cache.kill)
	testcluster.WaitUntil(o.t, "the cache logs its URLs", func() bool {
		log, _ := os.ReadFile(logFile.Name())
		urls := map[string]string{}
		for line := range bytes.Lines(log) {
			var record struct{ Msg, URL string }
			if json.Unmarshal(line, &record) == nil {
				urls[record.Msg] = record.URL
			}
		}
		cache.url, cache.monitoringURL = urls["serving devices"], urls["serving metrics"]
		return cache.url != "" && cache.monitoringURL != ""
	})
	return cache
}

// getMetric returns the first sample of the metric called name.
func (c *cacheProcess) getMetric(name string) int {
	response, err := http.Get(c.monitoringURL + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	for line := range strings.Lines(string(body)) {
		if fields := strings.Fields(line); fields[0] == name || strings.HasPrefix(line, name+"{") {
			value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
			require.NoError(c.t, err)
			return int(value)
		}
	}
	require.FailNow(c.t, "metric is missing", name)
	return 0
}

func (c *cacheProcess) waitForBlockCount(expectedCount int) {
	testcluster.WaitUntil(c.t, "the cache has "+strconv.Itoa(expectedCount)+" blocks", func() bool { return c.getMetric("tessera_cache_blocks") == expectedCount })
}

func (c *cacheProcess) listBlockFiles() (paths []string) {
	_ = filepath.WalkDir(filepath.Join(c.directory, "blocks"), func(path string, entry fs.DirEntry, err error) error { // The directory may be absent.
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// postGrant sends a request with the token and the block list of granted, followed by data. The status is 0 if the response was cut off.
func (c *cacheProcess) postGrant(path string, granted heldGrant, data []byte) (status int, body []byte) {
	target := c.url + path + "?count=" + strconv.Itoa(len(granted.Blocks)/block.PackedRefSize)
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, target, io.MultiReader(bytes.NewReader(granted.Blocks), bytes.NewReader(data)))
	require.NoError(c.t, err)
	request.Close = true
	request.Header.Set("Authorization", api.CacheGrantScheme+granted.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, body
	}
	return response.StatusCode, body
}
