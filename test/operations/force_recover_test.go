package operations

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (f *fixture) waitForStatusText(expected string, flags ...string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "cluster status prints "+expected, func() bool {
		return strings.Contains(f.RunCLI(f.AdminToken, append([]string{"cluster", "status"}, flags...)...).Stdout, expected)
	})
}

func TestForceRecoverRestoresServiceAfterQuorumLoss(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 5})
	oldHistoryID := runJSONCommand[api.Cluster](f, "cluster", "status").HistoryID
	f.requireRefusal(f.AdminToken, 2, "--yes", "cluster", "force-recover")
	require.Equal(t, oldHistoryID, runJSONCommand[api.ForceRecoverResult](f, "cluster", "force-recover", "--yes").HistoryID)

	lost := f.ListNodes(node.RoleMetadata)[:3]
	require.NoError(t, localcluster.ForEachNode(lost, (*localcluster.Node).Kill))
	f.waitForStatusText("groups [0 1 2] have no leader and wait for metadata-0, metadata-1, metadata-2\n")
	result := runJSONCommand[api.ForceRecoverResult](f, "cluster", "force-recover", "--yes")
	require.Equal(t, []uint32{0, 1, 2}, result.Groups)
	require.NotEqual(t, oldHistoryID, result.HistoryID)

	_, err := f.Admin.ReadJournal(t.Context(), api.Cursor{Namespace: f.namespace, Seq: 1, HistoryID: oldHistoryID}, 1)
	require.Equal(t, api.CodeHistoryMismatch, api.GetCode(err))
	f.requireRefusal(f.AdminToken, 1, "suspended", "gc", "run")
	require.NoError(t, f.saveNextFile())

	// The returning nodes are a majority of the old configuration and must not revive its history.
	f.runUnderLoad(func() {
		f.StartNodes(lost...)
		f.WaitUntilHealthy()
	})
	require.Equal(t, result.HistoryID, runJSONCommand[api.Cluster](f, "cluster", "status").HistoryID)
}

func TestForceRecoverWorksWithoutGatewayAfterWholeClusterRestart(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 5})
	require.NoError(t, localcluster.ForEachNode(f.Nodes, (*localcluster.Node).Kill))
	survivors := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *localcluster.Node) bool { return node.ID == "metadata-4" })
	require.NoError(t, localcluster.ForEachNode(survivors, (*localcluster.Node).Start))

	flags := []string{"--seeds", f.FindNode("metadata-1").Address, "--credentials", filepath.Dir(f.CAFile)}
	f.waitForStatusText("wait for metadata-4;", flags...)
	require.Contains(t, f.runCommand(append([]string{"cluster", "force-recover", "--yes"}, flags...)...), "Recovered groups [0 1 2]")
	require.NoError(t, f.saveNextFile())
	f.verifyFiles()
}

func TestForceRecoverIncludesGroupsWhoseLeaderHasJustLostItsQuorum(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 5})
	f.WaitUntilHealthy()
	status := runJSONCommand[api.Cluster](f, "cluster", "status")
	var lost []*localcluster.Node
	for _, nodeID := range status.Groups[1].Voters {
		if nodeID != status.Groups[1].Leader && len(lost) < 3 {
			lost = append(lost, f.FindNode(nodeID))
		}
	}
	require.NoError(t, localcluster.ForEachNode(lost, (*localcluster.Node).Kill))
	require.Equal(t, []uint32{0, 1, 2}, runJSONCommand[api.ForceRecoverResult](f, "cluster", "force-recover", "--yes", "--seeds", f.FindNode(status.Groups[1].Leader).Address, "--credentials", filepath.Dir(f.CAFile)).Groups)
	require.NoError(t, f.saveNextFile())
	f.verifyFiles()
}
