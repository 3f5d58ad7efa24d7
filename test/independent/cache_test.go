package independent

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// startCache runs an office cache, and makes it the cache of every device on this machine.
func (c *cluster) startCache(t *testing.T) {
	c.cache = &node{ID: "cache", Address: findFreeAddress(t), DataDirectory: filepath.Join(c.directory, "cache")}
	c.cache.Command = []string{*binaryPath, "serve", "cache", "--url", strings.Join(c.Gateways, ","), "--ca-file", c.CAFile, "--size", "128MiB",
		"--data-directory", c.cache.DataDirectory, "--listen", c.cache.Address, "--monitoring-listen", findFreeAddress(t)}
	c.startNodes(t, []*node{c.cache})
	c.admin.requireStatus(t, 200, "PATCH", "/v1/cluster/settings", object{"cache.offices": "127.0.0.0/8=http://" + c.cache.Address})
}

// findFreeAddress returns an address on 127.0.0.2, where no outgoing connection takes the port during a restart.
func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// waitUntilCacheServes returns once the current cache process has sent bytes to a device.
func (f *faultInjector) waitUntilCacheServes() {
	waitUntil(f.t, "the cache served a block", func() bool {
		reply, err := http.Get("http://" + *f.cluster.cache.findArgument("--monitoring-listen") + "/metrics")
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		metrics, _ := io.ReadAll(reply.Body) // The pattern does not match after an error.
		return regexp.MustCompile(`(?m)^tessera_cache_served_bytes_total\S* [1-9]`).Match(metrics)
	})
}

// restartCache kills the cache, searches its disk for plaintext, and calls modifyDisk.
func (f *faultInjector) restartCache(modifyDisk func(directory string)) {
	f.waitUntilCacheServes()
	f.restartNodes([]*node{f.cluster.cache}, func(directory string) {
		scan, err := scanDomain([]string{directory})
		require.NoError(f.t, err)
		f.updateRecord(func(r *record) { r.Media.CacheMarkerCounts = append(r.Media.CacheMarkerCounts, len(scan.Markers)) })
		modifyDisk(directory)
	})
	f.waitUntilCacheServes()
}

func (f *faultInjector) listCacheScenarios() []scenario {
	return []scenario{
		{"cache crash with bit rot", func() { f.restartCache(f.flipBits) }},
		{"cache crash with an empty disk", func() { f.restartCache(func(directory string) { require.NoError(f.t, os.RemoveAll(directory)) }) }},
		{"cache pause", func() {
			f.waitUntilCacheServes()
			signalNodes(f.t, syscall.SIGSTOP, []*node{f.cluster.cache})
			f.waitForSaves(f.t, 50)
			f.holdFault()
			signalNodes(f.t, syscall.SIGCONT, []*node{f.cluster.cache})
		}},
	}
}
