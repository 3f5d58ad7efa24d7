//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestClusterPageOpensWhileAShardHasNoQuorum(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.ShardOutageOptions)
	outage := cluster.PlanShardOutage()
	namespace, err := cluster.Admin.ResolveNamespace(t.Context(), cluster.CreateNamespaceInShard(cluster.Admin, "films", outage.UnavailableShard))
	require.NoError(t, err)
	require.NoError(t, localcluster.ForEachNode(outage.Nodes, (*localcluster.Node).Kill))

	administrator := openPage(t, cluster.Gateways[0])
	administrator.submitField("credential", cluster.AdminToken)
	administrator.activateControl("Cluster")
	administrator.waitForText(outage.Nodes[0].ID)
	administrator.openRoute("n/" + namespace.ID.String())
	administrator.waitForText("Namespace unavailable")
}
