package httpapi

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// PurgeEnabled is off by default because a purge is the only operation that destroys acknowledged revisions.
var PurgeEnabled = settings.Bool("purge.enabled", false, "Whether administrators can irreversibly erase every revision of a file, or its superseded versions.")

var (
	errPurgeDisabled = api.NewProblem(api.CodeForbidden, "purging is disabled; the cluster setting purge.enabled is false")
	errPathAndFileID = api.NewProblem(api.CodeInvalidRequest, "the request has both path and file_id, expected one")
)

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/purge", access: accessAdministrator, handle: bindHandler(fileEndpoints.purgeFile)})
	registerEndpoint(endpoint{
		pattern: "GET " + namespacePath + "/purge", parameters: []string{"path", "file_id"}, access: accessAdministrator, handle: bindHandler(fileEndpoints.planPurge),
	})
}

func (h fileEndpoints) planPurge(ctx context.Context, call *call) error {
	fileID, err := call.getUintParameter("file_id")
	if err != nil {
		return err
	}
	path := call.query.Get("path")
	if _, err := h.control.Refresh(ctx); err != nil {
		return err
	}
	switch {
	case !PurgeEnabled.Get(h.runtime.Settings):
		return errPurgeDisabled
	case path != "" && fileID != 0:
		return errPathAndFileID
	}
	return call.writeResult(h.shards.PlanPurge(ctx, call.scope, path, api.FileID(fileID)))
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
	case request.FileID == 0 && request.Revision != 0:
		return api.FileResult{}, api.NewProblem(api.CodeInvalidRequest, "revision is %d, which requires file_id", request.Revision)
	case request.FileID == 0:
		return h.shards.Purge(ctx, call.scope, call.getIdempotencyKey(), request.Path)
	case request.Path == "":
		return h.shards.PurgeAtRevision(ctx, call.scope, call.getIdempotencyKey(), request.FileID, request.Revision)
	}
	return api.FileResult{}, errPathAndFileID
}
