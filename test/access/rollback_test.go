package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestForcedRecoveryNamesTheRevocationsThatItMayUndo(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, MetadataNodeCount: 5})
	cluster.WaitUntilHealthy()
	forceRecover := func() string {
		result := cluster.RunCLI(cluster.AdminToken, "cluster", "force-recover", "--yes", "--json")
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stderr
	}
	require.NotContains(t, forceRecover(), "revoked")
	require.NoError(t, localcluster.ForEachNode(cluster.ListNodes(node.RoleMetadata)[:3], (*localcluster.Node).Kill))
	testcluster.WaitUntil(t, "no group has a leader", func() bool {
		status, err := cluster.Admin.GetCluster(t.Context())
		return err == nil && status.Groups[0].Leader+status.Groups[1].Leader+status.Groups[2].Leader == ""
	})
	require.Regexp(t, `(?s)revoked access may work again.*revoked devices.*removed members`, forceRecover())
}
