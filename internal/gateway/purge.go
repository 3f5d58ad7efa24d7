package gateway

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/settings"
)

// PurgeEnabled is off by default because a purge is the only operation that destroys acknowledged revisions.
var PurgeEnabled = settings.Bool("purge.enabled", false, "Whether administrators can irreversibly erase every revision of a file.")

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/purge", access: accessAdministrator, handle: (*Gateway).purgeFile})
}

func (g *Gateway) purgeFile(ctx context.Context, call *call) error {
	var request api.PurgeRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	// A cached setting must not allow a purge after an operator has disabled it.
	if _, err := g.control.Refresh(ctx); err != nil {
		return err
	}
	if !PurgeEnabled.Get(g.runtime.Settings) {
		return api.NewProblem(api.CodeForbidden, "purging is disabled; the cluster setting purge.enabled is false")
	}
	if !request.IsConfirmed {
		return api.NewProblem(api.CodeInvalidRequest, "confirm is false; a purge irreversibly erases every revision of %q", request.Path)
	}
	result, err := g.shards.Purge(ctx, call.scope, call.getIdempotencyKey(), request.Path)
	if err != nil {
		return err
	}
	g.flushAuditOutbox(ctx, call)
	// After a failure, a retry or the next GC cycle continues the erasure.
	if err := g.shards.FinishPurges(ctx, g.shards.GetShard(call.scope.Namespace)); err != nil {
		return api.NewProblem(api.CodeUnavailable, "%q is purged, but some of its blocks are still referenced: %v", request.Path, err)
	}
	return call.writeJSON(http.StatusOK, result)
}
