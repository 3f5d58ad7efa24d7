package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// deployment follows docs/operators/deployment.md on the loopback interface.
type deployment struct {
	t         *testing.T
	directory string
	ports     localcluster.PortAllocator
	seeds     []string
}

func (d *deployment) getPath(elements ...string) string {
	return filepath.Join(append([]string{d.directory}, elements...)...)
}

func (d *deployment) allocateAddress() string {
	address, err := d.ports.AllocateAddress()
	require.NoError(d.t, err)
	return address
}

func (d *deployment) readSecret(name string) string {
	secret, err := os.ReadFile(d.getPath("cluster", name))
	require.NoError(d.t, err)
	return string(secret)
}

// startNode combines flags, the environment, and a config file with a BOM and CRLF line endings.
func (d *deployment) startNode(role string, index int, flags ...string) *localcluster.Node {
	nodeID := fmt.Sprint(role, "-", index)
	config := fmt.Sprintf("\ufeffid = '%s'\r\n\r\ndomain = 'rack-%d'\r\nhost = 'host-%[2]d'\r\nseeds = ['%s']\r\ncredentials-directory = '%s'\r\nlisten = '%s'\r\ncpus = 2",
		nodeID, index, strings.Join(d.seeds, "', '"), d.getPath(nodeID+"-credentials"), d.allocateAddress())
	member := &localcluster.Node{
		ID: nodeID, DataDirectory: d.getPath(nodeID), LogFile: d.getPath(nodeID + ".log"), MonitoringAddress: d.allocateAddress(),
		Environment: []string{"TESSERA_NODE_JOIN_TOKEN=" + d.readSecret("join-token")},
	}
	member.Command = append([]string{
		testcluster.BuildCommand(d.t, "tessera"), "serve", role, "--config", writeLocalFile(d.t, d.getPath(nodeID+".toml"), config),
		"--data-directory", member.DataDirectory, "--monitoring-listen", member.MonitoringAddress,
	}, flags...)
	require.NoError(d.t, member.Start())
	d.t.Cleanup(func() { assert.NoError(d.t, member.Kill()) })
	return member
}

func TestInitServeAndJoinFormAClusterWithProductionDefaults(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	t.Cleanup(d.ports.Release)
	d.seeds = []string{d.allocateAddress(), d.allocateAddress(), d.allocateAddress()}
	initialize := []string{"init", d.getPath("cluster"), "--voters", "3", "--shards", "2", "--partitions", "64"}
	require.Contains(t, runTessera(t, append(initialize, "--shards", "5000")...).Stderr, "shard count is 5000")
	require.Zero(t, runTessera(t, initialize...).ExitCode)
	require.Contains(t, runTessera(t, initialize...).Stderr, "already holds")

	gatewayAddress := d.allocateAddress()
	nodes := []*localcluster.Node{d.startNode("gateway", 0, "--http-listen", gatewayAddress)}
	for index, seed := range d.seeds {
		nodes = append(nodes, d.startNode("storage", index), d.startNode("metadata", index, "--listen", seed, "--credentials-directory", d.getPath("cluster")))
	}
	bootstrap := []string{"cluster", "bootstrap", d.getPath("cluster"), "--seeds", strings.Join(d.seeds, ",")}
	result := runTessera(t, bootstrap...)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, runTessera(t, bootstrap...).Stderr, "already bootstrapped")
	for _, member := range nodes {
		require.NoError(t, member.WaitUntilReady(t.Context()))
	}

	manifest := localcluster.Manifest{Gateways: []string{"https://" + gatewayAddress}, CAFile: d.getPath("cluster", "ca.pem")}
	sdk, err := manifest.NewClient(d.readSecret("admin-token"))
	require.NoError(t, err)
	defer sdk.Close()
	identity, err := sdk.GetIdentity(t.Context())
	require.NoError(t, err)
	require.Equal(t, 4<<20, identity.Chunking.BlockSize)
	saved, err := sdk.WriteFile(t.Context(), identity.HomeNamespace, "render.mov", 0, testcluster.GenerateContent(1, 9<<20))
	require.NoError(t, err)
	require.Equal(t, api.Seq(1), saved.Revision)

	require.NoError(t, nodes[1].Stop())
	for index, refusal := range []struct {
		expectedMessage string
		flags           []string
	}{
		{"in use", []string{"--data-directory", d.getPath("storage-1")}},
		{"belongs to storage node storage-0", []string{"--data-directory", d.getPath("storage-0")}},
		{"not a loopback address", []string{"--plaintext", "--listen", net.JoinHostPort("", "0")}},
		{"host-1", []string{"--host", "host-1"}},
		{"corrupt", []string{"--join-token", "tessera-join-1.AAAA"}},
		{"expired", []string{"--join-token", runTessera(t, "join-token", d.getPath("cluster"), "--lifetime", "-1h").Stdout}},
	} {
		require.ErrorContains(t, d.startNode("storage", 10+index, refusal.flags...).WaitUntilReady(t.Context()), refusal.expectedMessage)
	}
}
