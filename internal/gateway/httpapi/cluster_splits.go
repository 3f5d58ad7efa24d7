package httpapi

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

func init() {
	registerEndpoint(endpoint{pattern: "POST /v1/cluster/splits", access: accessAdministrator, isLongRunning: true, handle: bindHandler(clusterEndpoints.splitShard)})
}

func (h clusterEndpoints) splitShard(ctx context.Context, call *call) error {
	var request api.SplitRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if request.Namespace == 0 {
		return api.NewProblem(api.CodeInvalidRequest, "namespace is missing")
	}
	current, err := h.control.Refresh(ctx)
	if err == nil {
		err = api.CheckClusterVersion(current.GetClusterVersion(), clustermap.SplitsClusterVersion, "a shard split")
	}
	if err == nil {
		err = h.shards.RequireNamespace(ctx, request.Namespace)
	}
	if err != nil {
		return err
	}
	return call.writeResult(h.admin.IsolateNamespace(ctx, request.Namespace, call.identity.NewEvent("cluster.split", request.Namespace.String(), "")))
}
