package leader_test

import (
	"testing"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/control/leader"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestJobQueriesAreServedOnlyOnceTheServiceHasItsReplica(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		starting := h.NewRuntime(node.RoleMetadata, "starting", "starting")
		leader.NewService(starting)
		go starting.Server.Serve(t.Context(), h.Network.Listen(starting.Address))
		pool := h.Gateway.Runtime.NewPool()
		controltest.RequireCode(t, rpc.Unavailable, pool.Call(t.Context(), starting.Address, control.MethodListJobs, nil, nil))
		controltest.RequireCode(t, rpc.NotLeader, pool.Call(t.Context(), controltest.MetadataIDs[1], control.MethodListJobs, nil, nil))
	})
}
