package httpapi

import "context"

func init() {
	registerEndpoint(endpoint{
		pattern: "POST /v1/cluster/nodes/{node}/import", access: accessAdministrator, hasNoBody: true, handle: bindHandler(clusterEndpoints.importNode),
	})
}

func (h clusterEndpoints) importNode(ctx context.Context, call *call) error {
	nodeID := call.request.PathValue("node")
	if err := h.admin.ImportNode(ctx, nodeID, call.identity.NewEvent("node.import", nodeID, "")); err != nil {
		return err
	}
	return call.writeNoContent()
}
