package httpapi

import "context"

func init() {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/forks", handle: bindHandler(fileEndpoints.listForks)})
}

func (h fileEndpoints) listForks(ctx context.Context, call *call) error {
	forks, err := h.shards.ListForks(ctx, call.scope)
	if err == nil && h.control.Map().GetHistoryNumber() > 0 {
		forks.PurgedFileIDs = h.revocations.ListPurgedFileIDs(call.scope.Namespace)
	}
	return call.writeResult(forks, err)
}
