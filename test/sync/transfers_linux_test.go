package sync

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/bandwidth"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const productionBlockSize = 4 << 20

func TestTransfersWithProductionBlocks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"block.size": "4MiB"}})
	for _, scenarios := range []map[string]scenario{slowLinkScenarios, chunkingScenarios, largeFileScenarios} {
		for name, run := range scenarios {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				ana, ben := createDevices(t, cluster)
				run(t, ana, ben)
			})
		}
	}
}

// slowLink is a TCP proxy in front of the gateway, whose connections share one rate in each direction.
type slowLink struct {
	url                            string
	uploadedBytes, downloadedBytes atomic.Int64
}

type countingWriter struct {
	io.Writer
	byteCount *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return w.Writer.Write(data)
}

// startSlowLink limits each direction to bytesPerSecond. Zero is unlimited.
func (d *device) startSlowLink(bytesPerSecond int64) *slowLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(d.t, err)
	d.t.Cleanup(func() { listener.Close() })
	link := &slowLink{url: "https://" + listener.Addr().String()}
	dial := bandwidth.LimitDialer(new(net.Dialer).DialContext, bytesPerSecond, bytesPerSecond)
	forward := func(destination, source net.Conn, byteCount *atomic.Int64) {
		_, _ = io.Copy(countingWriter{destination, byteCount}, source)
		_, _ = destination.Close(), source.Close()
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			_ = accepted.(*net.TCPConn).SetReadBuffer(64 << 10) // A link holds little data.
			dialed, err := dial(d.t.Context(), "tcp", strings.TrimPrefix(d.cluster.Gateways[0], "https://"))
			if err != nil {
				accepted.Close()
				continue
			}
			go forward(dialed, accepted, &link.uploadedBytes)
			go forward(accepted, dialed, &link.downloadedBytes)
		}
	}()
	return link
}

func (d *device) newCommandOver(link *slowLink, arguments ...string) *exec.Cmd {
	command := d.cluster.NewCommand(d.Token, arguments...)
	command.Env = append(command.Env, "TESSERA_URL="+link.url)
	return command
}

func (d *device) startOver(link *slowLink, arguments ...string) {
	process := d.newCommandOver(link, arguments...)
	require.NoError(d.t, process.Start())
	d.process = process
	d.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
}

func (d *device) runOver(link *slowLink, arguments ...string) {
	result := testcluster.RunCommand(d.t, d.newCommandOver(link, arguments...))
	require.Zero(d.t, result.ExitCode, result.Stderr)
}

func (d *device) saveByRename(name string, data []byte) {
	temporaryPath := filepath.Join(filepath.Dir(d.root), "saving")
	require.NoError(d.t, os.WriteFile(temporaryPath, data, 0o644))
	require.NoError(d.t, os.Rename(temporaryPath, filepath.Join(d.root, name)))
}

// saveRemotely commits data as the next revision of name, split by chunking.
func (d *device) saveRemotely(name string, data []byte, chunking block.Chunking) {
	tlsConfig, err := client.LoadTLSConfig(d.cluster.CAFile)
	require.NoError(d.t, err)
	writer, err := client.New(client.Config{Gateways: d.cluster.Gateways, Token: d.Token, TLS: tlsConfig, Chunking: chunking})
	require.NoError(d.t, err)
	defer writer.Close()
	current, _ := d.Stat(d.t.Context(), d.namespace, client.Query{Path: name}) // Zero for a new file.
	_, err = writer.WriteFile(d.t.Context(), d.namespace, name, current.Revision, data)
	require.NoError(d.t, err)
}

func (d *device) hasLocalContent(name string, expected []byte) bool {
	actual, _ := os.ReadFile(filepath.Join(d.root, name))
	return bytes.Equal(expected, actual)
}

func (d *device) requireRemoteContent(name string, expected []byte) {
	actual, err := d.ReadFile(d.t.Context(), d.namespace, name, 0)
	require.NoError(d.t, err)
	require.True(d.t, bytes.Equal(expected, actual), "%s has other content on the server", name)
}

// saveUntil calls save with new content twice a second until isDone, and returns every version.
func saveUntil(t *testing.T, save func(data []byte), isDone func() bool) (versions [][]byte) {
	for len(versions) == 0 || !isDone() {
		require.Less(t, len(versions), 90, "no revision arrived during the saves")
		versions = append(versions, testcluster.GenerateContent(len(versions), productionBlockSize+1000))
		save(versions[len(versions)-1])
		time.Sleep(500 * time.Millisecond)
	}
	return versions
}

var slowLinkScenarios = map[string]scenario{
	"a response outlasts the progress timeout while bytes move": func(t *testing.T, ana, _ *device) {
		expected := testcluster.GenerateContent(1, 3*productionBlockSize)
		ana.saveRemotely("clip", expected, block.Chunking{})
		tlsConfig, err := client.LoadTLSConfig(ana.cluster.CAFile)
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, ana.cluster.Gateways[0]+"/v1/namespaces/"+ana.namespace.String()+"/files/clip", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+ana.Token)
		response, err := (&http.Transport{TLSClientConfig: tlsConfig}).RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		var actual bytes.Buffer
		for range 36 {
			_, err = io.CopyN(&actual, response.Body, 24<<10)
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		_, err = io.Copy(&actual, response.Body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual.Bytes()))
	},
	"downloaded blocks survive a restart and a newer revision": func(t *testing.T, ana, ben *device) {
		data := testcluster.GenerateContent(2, 8*productionBlockSize)
		ana.saveRemotely("clip", data, block.Chunking{})
		slow, fast := ben.startSlowLink(4<<20), ben.startSlowLink(0)
		ben.startOver(slow, "sync", ben.namespace.String(), ben.root)
		testcluster.WaitUntil(t, "six blocks have crossed the link", func() bool { return slow.downloadedBytes.Load() > 6*productionBlockSize })
		ben.killSync()
		data = data[:len(data)-1]
		ana.saveRemotely("clip", data, block.Chunking{})
		ben.runOver(fast, "sync", "--once", ben.namespace.String(), ben.root)
		require.True(t, ben.hasLocalContent("clip", data))
		require.Less(t, fast.downloadedBytes.Load(), int64(7*productionBlockSize))
	},
	"uploaded blocks survive a restart of put": func(t *testing.T, ana, _ *device) {
		data := testcluster.GenerateContent(3, 8*productionBlockSize)
		ana.saveByRename("clip", data)
		slow, fast := ana.startSlowLink(2<<20), ana.startSlowLink(0)
		arguments := []string{"put", filepath.Join(ana.root, "clip"), ana.namespace.String() + ":clip"}
		ana.startOver(slow, arguments...)
		testcluster.WaitUntil(t, "five blocks have crossed the link", func() bool { return slow.uploadedBytes.Load() > 5*productionBlockSize })
		ana.killSync()
		ana.runOver(fast, arguments...)
		ana.requireRemoteContent("clip", data)
		require.Less(t, fast.uploadedBytes.Load(), int64(7*productionBlockSize))
	},
	"get writes the first block before the link has carried the whole file": func(t *testing.T, ana, _ *device) {
		data := testcluster.GenerateContent(4, 8*productionBlockSize)
		ana.saveRemotely("clip", data, block.Chunking{})
		link := ana.startSlowLink(4 << 20)
		process := ana.newCommandOver(link, "get", ana.namespace.String()+":clip", "-")
		output, err := process.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, process.Start())
		actual := make([]byte, len(data))
		_, err = io.ReadFull(output, actual[:1])
		require.NoError(t, err)
		require.Less(t, link.downloadedBytes.Load(), int64(5*productionBlockSize))
		_, err = io.ReadFull(output, actual[1:])
		require.NoError(t, err)
		require.NoError(t, process.Wait())
		require.True(t, bytes.Equal(data, actual))
	},
	"saves faster than the uplink are committed": func(t *testing.T, ana, _ *device) {
		ana.startSync("--upload-limit", "2MB")
		versions := saveUntil(t, func(data []byte) { ana.saveByRename("edit", data) }, func() bool { return ana.getSeq() >= 2 })
		first, err := ana.ReadFile(t.Context(), ana.namespace, "edit", 1)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(versions, func(version []byte) bool { return bytes.Equal(version, first) }))
		require.Zero(t, ana.waitForState(status.Synced).ConflictCount)
		ana.requireRemoteContent("edit", versions[len(versions)-1])
	},
	"saves in place that outpace the uplink are committed": func(t *testing.T, ana, _ *device) {
		const size = 16 * productionBlockSize // More than an upload reads ahead.
		link := ana.startSlowLink(8 << 20)
		ana.startOver(link, "sync", ana.namespace.String(), ana.root)
		savedHashes := map[block.Hash]bool{}
		for ana.getSeq() == 0 {
			require.Less(t, len(savedHashes), 40, "no revision arrived during the saves")
			data := testcluster.GenerateContent(100+len(savedHashes), size)
			savedHashes[block.Sum(data)] = true
			require.NoError(t, os.WriteFile(filepath.Join(ana.root, "edit"), data, 0o644))
			byteCount := link.uploadedBytes.Load()
			testcluster.WaitUntil(t, "a further block has crossed the link", func() bool {
				return link.uploadedBytes.Load() > byteCount+3*productionBlockSize/2 || ana.getSeq() > 0
			})
		}
		first, err := ana.ReadFile(t.Context(), ana.namespace, "edit", 1)
		require.NoError(t, err)
		require.True(t, savedHashes[block.Sum(first)])
	},
	"saves faster than the downlink are installed": func(t *testing.T, ana, ben *device) {
		ben.startSync("--download-limit", "1MB")
		installed := map[block.Hash]bool{}
		versions := saveUntil(t, func(data []byte) { ana.saveRemotely("edit", data, block.Chunking{}) }, func() bool {
			if data, err := os.ReadFile(filepath.Join(ben.root, "edit")); err == nil {
				installed[block.Sum(data)] = true
			}
			return len(installed) >= 2
		})
		// Polling the content would keep the file in use, and a file in use is not replaced.
		ben.waitForReport("the last version is installed", func(report status.Report) bool {
			return report.State == status.Synced && int(report.Cursor) >= len(versions)
		})
		require.True(t, ben.hasLocalContent("edit", versions[len(versions)-1]))
		require.EqualValues(t, len(versions), ben.getSeq(), "the receiver committed")
	},
	"a deletion cancels the transfer": func(t *testing.T, ana, ben *device) {
		ana.saveRemotely("download", testcluster.GenerateContent(5, 5*productionBlockSize), block.Chunking{})
		ben.saveByRename("upload", testcluster.GenerateContent(6, 5*productionBlockSize))
		link := ben.startSlowLink(1 << 20)
		ben.startOver(link, "sync", ben.namespace.String(), ben.root)
		testcluster.WaitUntil(t, "both transfers run", func() bool { return min(link.uploadedBytes.Load(), link.downloadedBytes.Load()) > 100_000 })
		ana.runCLI(0, "rm", ana.namespace.String()+":download")
		ben.runShell("rm upload")
		ben.waitForState(status.Synced)
		testcluster.WaitUntil(t, "the link is idle", func() bool {
			byteCount := link.uploadedBytes.Load() + link.downloadedBytes.Load()
			time.Sleep(time.Second)
			return link.uploadedBytes.Load()+link.downloadedBytes.Load() < byteCount+10_000
		})
		require.Less(t, max(link.uploadedBytes.Load(), link.downloadedBytes.Load()), int64(4*productionBlockSize))
		require.EqualValues(t, 2, ben.getSeq())
	},
}
