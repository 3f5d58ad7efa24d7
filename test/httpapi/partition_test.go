package httpapi

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// partitionFromControlGroup returns once the first of two gateways reaches no voter of the control group.
func partitionFromControlGroup(t *testing.T, cluster *testcluster.Cluster) {
	cluster.WaitUntilHealthy()
	partitioned, observer := cluster.ListNodes(node.RoleGateway)[0], cluster.Connect(cluster.AdminToken, cluster.Gateways[1])
	status, err := observer.GetCluster(t.Context())
	require.NoError(t, err)
	var conditions fault.Conditions
	for _, voterID := range status.Groups[0].Voters {
		conditions.BlockedAddresses = append(conditions.BlockedAddresses, cluster.FindNode(voterID).Address)
	}
	require.NoError(t, partitioned.SetConditions(conditions))
	testcluster.WaitUntil(t, "the gateway is down", func() bool {
		status, err := observer.GetCluster(t.Context())
		require.NoError(t, err)
		return slices.ContainsFunc(status.Nodes, func(member api.Node) bool { return member.ID == partitioned.ID && member.State == "down" })
	})
}

func TestRevocationReachesGatewayThatIsPartitionedFromControlGroup(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, MetadataNodeCount: 4, VoterCount: 3})
	administrator := newAdministrator(t, cluster)
	revoked := administrator.createUser()
	revoked.send("GET", "/v1/me", nil).requireStatus(200)
	partitionFromControlGroup(t, cluster)

	administrator.withGateway(1).send("DELETE", "/v1/users/"+revoked.user+"/devices/"+revoked.id, nil).requireStatus(204)
	revocationTime := time.Now()
	var acceptedDuration time.Duration
	testcluster.WaitUntil(t, "the partitioned gateway refuses the device", func() bool {
		acceptedDuration = time.Since(revocationTime)
		return revoked.send("GET", "/v1/me", nil).StatusCode != 200
	})
	t.Logf("the device was accepted for %s after its revocation", acceptedDuration)
	administrator.send("GET", "/v1/me", nil).requireStatus(200)
}

func TestDownloadEndsWhenItsAccessCannotBeVerified(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	owner := newAdministrator(t, cluster)
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "video", make([]byte, 60<<20)) // One page, and larger than the socket buffers.
	response, err := owner.startRequest(t.Context(), "GET", prefix+"/files/video", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 200, response.StatusCode)

	partitionFromControlGroup(t, cluster)
	time.Sleep(accessCheckInterval)
	_, err = io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
