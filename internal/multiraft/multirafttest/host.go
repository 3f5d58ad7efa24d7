// Package multirafttest starts a real multiraft.Host for tests of its users.
package multirafttest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/multiraft"
	"github.com/tessera-drive/tessera/internal/node"
)

// StartHost runs a host that is the only voter of the given groups until the
// test ends. It returns once the host leads all of them.
func StartHost(t testing.TB, runtime *node.Runtime, factory multiraft.StateMachineFactory, ids ...multiraft.GroupID) *multiraft.Host {
	t.Helper()
	host, err := multiraft.NewHost(runtime, factory)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- host.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-result)
	})

	placements := make(map[multiraft.GroupID]multiraft.Placement)
	for _, id := range ids {
		placements[id] = multiraft.Placement{Nodes: []multiraft.Peer{{NodeID: runtime.NodeID, Address: runtime.Address}}}
	}
	require.NoError(t, host.Bootstrap(ctx, placements))
	for _, id := range ids {
		group := host.Group(id)
		for changed := group.StatusChanged(); group.Status().Role != multiraft.RoleLeader; changed = group.StatusChanged() {
			<-changed
		}
	}
	return host
}
