// Package proxy runs the CLI through a forward proxy and through nginx.
package proxy

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// gatewayName is in every node's certificate. It does not resolve, so only the proxy can reach it.
const gatewayName = "node.tessera.internal"

func runCLI(t *testing.T, cluster *testcluster.Cluster, environment []string, arguments ...string) testcluster.CommandResult {
	command := cluster.NewCommand(cluster.AdminToken, arguments...)
	command.Env = append(command.Env, environment...)
	return testcluster.RunCommand(t, command)
}

func TestCommandsUseHTTPSProxy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{})
	namespace := cluster.CreateNamespace(cluster.Admin, "films")
	var tunnelCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != gatewayName+":443" || request.Header.Get("Proxy-Authorization") != "Basic YWRhOnNlY3JldA==" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		upstream, err := net.Dial("tcp", cluster.ListNodes(node.RoleGateway)[0].HTTPAddress)
		if !assert.NoError(t, err) {
			return
		}
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, err) {
			return
		}
		defer downstream.Close()
		tunnelCount.Add(1)
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(downstream, upstream) }()
		_, _ = io.Copy(upstream, downstream)
	}))
	defer proxy.Close()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cut.mov"), testcluster.GenerateContent(1, 3<<20), 0o600))
	environment := []string{"TESSERA_URL=https://" + gatewayName, "NO_PROXY=", "no_proxy=", "HTTPS_PROXY=" + strings.Replace(proxy.URL, "//", "//ada:secret@", 1)}
	result := runCLI(t, cluster, environment, "sync", "films", directory, "--once")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Positive(t, tunnelCount.Load())
	info, err := cluster.Admin.Stat(t.Context(), namespace, client.Query{Path: "cut.mov"})
	require.NoError(t, err)
	require.EqualValues(t, 3<<20, info.Size)
}

// startNginx returns the URL of a round-robin proxy with nginx's defaults, apart from directives.
func startNginx(t *testing.T, cluster *testcluster.Cluster, directives string) string {
	executable, err := exec.LookPath("nginx")
	if err != nil {
		prerequisite.ReportMissing(t, "nginx is not installed")
	}
	address, err := cluster.Ports.AllocateAddress()
	require.NoError(t, err)
	directory, servers := t.TempDir(), ""
	for _, gateway := range cluster.ListNodes(node.RoleGateway) {
		servers += "server " + gateway.HTTPAddress + "; "
	}
	configuration := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  upstream gateways { %s }
  server { listen %s; location / { proxy_pass https://gateways; %s } }
}`, servers, address, directives)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	command := localcluster.NewChildCommand(t.Context(), executable, "-p", directory, "-c", "nginx.conf", "-e", "error.log")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	testcluster.WaitUntil(t, "nginx listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return "http://" + address
}

func TestRequestsAdaptToTheBodyLimitOfNginx(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	environment := []string{"TESSERA_URL=" + startNginx(t, cluster, "")}
	writeFiles := func(seed int, sizes map[string]int) string {
		directory := t.TempDir()
		for index := range 100 {
			sizes[fmt.Sprintf("frame-%03d.exr", index)] = 50_000
		}
		for name, size := range sizes {
			seed++
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), testcluster.GenerateContent(seed, size), 0o600))
		}
		return directory
	}

	cluster.CreateNamespace(cluster.Admin, "small-blocks")
	directory := writeFiles(0, map[string]int{"note.txt": 3, "clip.mov": 20 << 20, "still.tif": 1 << 20})
	result := runCLI(t, cluster, environment, "sync", "small-blocks", directory, "--once")
	require.Zero(t, result.ExitCode, result.Stdout+result.Stderr)
	copyDirectory := t.TempDir()
	require.Zero(t, runCLI(t, cluster, environment, "sync", "small-blocks", copyDirectory, "--once").ExitCode)
	names, err := filepath.Glob(filepath.Join(copyDirectory, "[a-z]*"))
	require.NoError(t, err)
	require.Len(t, names, 103)
	result = runCLI(t, cluster, environment, "put", filepath.Join(writeFiles(1000, map[string]int{"one.tif": 1 << 20}), "one.tif"), "small-blocks:one.tif")
	require.Zero(t, result.ExitCode, result.Stderr)

	// A block of 4 MiB cannot pass. Only its file is blocked, and the message names the limit.
	_, err = cluster.Admin.UpdateSettings(t.Context(), map[string]string{"block.size": "4MiB"})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "every gateway has the block size", func() bool {
		for _, gatewayURL := range cluster.Gateways {
			if identity, err := cluster.Connect(cluster.AdminToken, gatewayURL).GetIdentity(t.Context()); err != nil || identity.Chunking.BlockSize != 4<<20 {
				return false
			}
		}
		return true
	})
	namespace := cluster.CreateNamespace(cluster.Admin, "large-blocks")
	result = runCLI(t, cluster, environment, "sync", "large-blocks", writeFiles(2000, map[string]int{"note.txt": 3, "clip.mov": 2 << 20}), "--once")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stdout+result.Stderr, "client_max_body_size")
	listing, err := cluster.Admin.ListPage(t.Context(), namespace, client.Children, client.Query{})
	require.NoError(t, err)
	require.Len(t, listing.Files, 101)
}
