package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestForcedRecoveryKeepsTheRevocationsThatAGatewayHasSeen(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 3})
	stolen, disabled, valid := f.CreateDevice("alice", "laptop"), f.CreateDevice("bob", "laptop"), f.CreateDevice("alice", "desktop")
	voters := f.ListNodes(node.RoleMetadata)
	// A restart copies every commit to the node, and a clean stop stores its map.
	require.NoError(t, voters[0].Stop())
	f.StartNodes(voters[0])
	f.WaitUntilHealthy()
	require.NoError(t, voters[0].Stop())
	f.runCommand("device", "revoke", stolen.ID, "--user", "alice")
	f.runCommand("user", "disable", "bob")
	require.NoError(t, localcluster.ForEachNode(voters[1:], (*localcluster.Node).Kill))
	require.NoError(t, voters[0].Start())
	f.forceRecovery(voters[0])

	for _, device := range []testcluster.Device{stolen, disabled} {
		_, err := device.ListNamespaces(t.Context())
		require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
	}
	_, err := valid.ListNamespaces(t.Context())
	require.NoError(t, err)
}
