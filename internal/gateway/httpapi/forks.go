package httpapi

import "context"

func init() {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/forks", handle: bindHandler(fileEndpoints.listForks)})
}

func (h fileEndpoints) listForks(ctx context.Context, call *call) error {
	return call.writeResult(h.shards.ListForks(ctx, call.scope))
}
