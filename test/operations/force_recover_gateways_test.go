package operations

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestForceRecoverLearnsOfAGatewayThatJoinedWithoutItsSurvivor(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 3})
	voters, first := f.ListNodes(node.RoleMetadata), f.ListNodes(node.RoleGateway)[0]
	testcluster.WaitUntil(t, "the survivor has stored the gateway's address", func() bool {
		return strings.Contains(voters[0].ReadLogTail(1000), "stored the gateway addresses")
	})
	require.NoError(t, localcluster.ForEachNode([]*localcluster.Node{voters[0], first}, (*localcluster.Node).Kill))

	added, err := f.PlanNode(node.RoleGateway, "added")
	require.NoError(t, err)
	require.NoError(t, added.Start())
	testcluster.WaitUntil(t, "the new gateway waits", func() bool { return strings.Contains(added.ReadLogTail(1000), "this new gateway waits") })
	status, _ := f.readMonitoringEndpoint(added, "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, status)

	// One known gateway suffices, and it remembers the new one after a restart.
	f.StartNodes(first)
	testcluster.WaitUntil(t, "the new gateway serves", func() bool {
		status, _ := f.readMonitoringEndpoint(added, "/readyz")
		return status == http.StatusOK
	})
	require.NoError(t, localcluster.ForEachNode([]*localcluster.Node{voters[1], voters[2], first, added}, (*localcluster.Node).Kill))
	countFailures := func() int {
		return strings.Count(first.ReadLogTail(1000), "heartbeats to the control group are failing")
	}
	failureCount := countFailures()
	require.NoError(t, localcluster.ForEachNode([]*localcluster.Node{voters[0], first}, (*localcluster.Node).Start))
	testcluster.WaitUntil(t, "the known gateway runs", func() bool { return countFailures() > failureCount })
	f.requireRecoveryRefusal("and a gateway may be running behind a network partition", voters[0])

	require.NoError(t, added.Start())
	f.forceRecovery(voters[0])
	f.verifyFiles()
}
