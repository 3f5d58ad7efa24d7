package httpapi

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// PurgeEnabled is off by default because a purge is the only operation that destroys acknowledged revisions.
var PurgeEnabled = settings.Bool("purge.enabled", false, "Whether administrators can irreversibly erase every revision of a file, or its superseded versions.")

var errPurgeDisabled = api.NewProblem(api.CodeForbidden, "purging is disabled; the cluster setting purge.enabled is false")

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/purge", access: accessAdministrator, handle: bindHandler(fileEndpoints.purgeFile)})
}

func (h fileEndpoints) purgeFile(ctx context.Context, call *call) error {
	var request api.PurgeRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	// A cached setting must not allow a purge after an operator has disabled it.
	if _, err := h.control.Refresh(ctx); err != nil {
		return err
	}
	result, err := h.executePurge(ctx, call, request)
	if err != nil {
		return err
	}
	if err := h.flushAuditOutbox(ctx, call); err != nil {
		return err
	}
	// After a failure, the shard's leader continues the erasure.
	if err := h.shards.FinishNamespacePurges(ctx, call.scope.Namespace); err != nil {
		return api.NewProblem(api.CodeUnavailable, "file ID %s is purged, but some of its blocks are still referenced: %v", result.FileID, err)
	}
	return call.writeJSON(http.StatusOK, result)
}

func (h fileEndpoints) executePurge(ctx context.Context, call *call, request api.PurgeRequest) (api.FileResult, error) {
	switch {
	case !PurgeEnabled.Get(h.runtime.Settings):
		result, isRetry, err := h.shards.FindRecordedPurge(ctx, call.scope, call.getIdempotencyKey(), request.Path, request.FileID)
		if err == nil && !isRetry {
			err = errPurgeDisabled
		}
		return result, err
	case !request.IsConfirmed:
		return api.FileResult{}, api.NewProblem(api.CodeInvalidRequest, "confirm is false; a purge irreversibly erases every revision of the file")
	case request.FileID == 0:
		return h.shards.Purge(ctx, call.scope, call.getIdempotencyKey(), request.Path)
	case request.Path == "":
		return h.shards.PurgeByID(ctx, call.scope, call.getIdempotencyKey(), request.FileID)
	}
	return api.FileResult{}, api.NewProblem(api.CodeInvalidRequest, "the request has both path and file_id, expected one")
}
