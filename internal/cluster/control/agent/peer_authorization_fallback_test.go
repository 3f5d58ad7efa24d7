package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestLocalReplicaGivesRolesUntilALeaderSendsAMap(t *testing.T) {
	local := &clustermap.Map{Version: 1, Nodes: map[string]*clustermap.Node{
		"gateway": {Role: clustermap.RoleGateway},
		"removed": {Role: clustermap.RoleGateway, Node: placement.Node{State: placement.Removed}},
	}}
	var client Client
	client.current.Store(&clustermap.Map{})
	findRegistration := client.NewReplicaRegistry(func() *clustermap.Map { return local })
	require.Equal(t, node.Registration{Role: node.RoleGateway}, findRegistration("gateway"))
	require.Zero(t, findRegistration("removed"))

	client.current.Store(&clustermap.Map{Version: 2, Nodes: map[string]*clustermap.Node{"gateway": local.Nodes["removed"]}})
	require.True(t, findRegistration("gateway").IsRemoved)
}
