package httpapi

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	registerEndpoint(endpoint{
		pattern: "POST /v1/cluster/nodes/{node}/destroyed", handle: bindHandler(clusterEndpoints.removeDestroyedNode),
		access: accessAdministrator, isLongRunning: true, isUnlimited: true,
	})
}

func (h clusterEndpoints) removeDestroyedNode(ctx context.Context, call *call) error {
	var request api.RemoveDestroyedNodeRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	nodeID := call.request.PathValue("node")
	event := call.identity.NewEvent("node.remove", nodeID, fmt.Sprintf("force=%t destroyed=true", request.Force))
	if err := h.admin.RemoveDestroyedNode(ctx, nodeID, request.Force, event); err != nil {
		return err
	}
	return call.writeNoContent()
}
