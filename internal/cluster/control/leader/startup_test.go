package control

import (
	"testing"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestJobQueriesAreServedOnlyOnceTheServiceHasItsReplica(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		starting := NewService(h.newRuntime(node.RoleMetadata, "starting", "starting")).runtime
		go starting.Server.Serve(t.Context(), h.network.Listen(starting.Address))
		pool := h.gateway.runtime.NewPool()
		requireCode(t, rpc.Unavailable, pool.Call(t.Context(), starting.Address, methodListJobs, nil, nil))
		requireCode(t, rpc.NotLeader, pool.Call(t.Context(), metadataIDs[1], methodListJobs, nil, nil))
	})
}
