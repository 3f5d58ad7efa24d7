package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxCutoffSkew is by how much the gateway that told a client the cluster's time may be ahead of this one.
const maxCutoffSkew = 5 * time.Second

func init() {
	registerEndpoint(endpoint{
		pattern: "GET " + namespacePath + "/superseded", parameters: []string{"path", "file_id", "before", "limit", "page_token"},
		access: accessAdministrator, isAdministrable: true, handle: bindHandler(fileEndpoints.listSuperseded),
	})
	registerEndpoint(endpoint{
		pattern: "POST " + namespacePath + "/superseded/purge",
		access:  accessAdministrator, isAdministrable: true, handle: bindHandler(fileEndpoints.purgeSuperseded),
	})
}

// checkCutoff refuses a time in the future, with which a repetition after a restore would purge later versions too.
func (h fileEndpoints) checkCutoff(before time.Time) error {
	if now := h.control.Clock.Now(); before.IsZero() || before.After(now.Add(maxCutoffSkew)) {
		return api.NewProblem(api.CodeInvalidRequest, "before must be an RFC 3339 time that is not after the cluster's time, %s", now.UTC().Format(time.RFC3339))
	}
	return nil
}

func (h fileEndpoints) listSuperseded(ctx context.Context, call *call) error {
	before, _ := time.Parse(time.RFC3339Nano, call.query.Get("before")) // checkCutoff refuses the zero time.
	limit, limitError := call.getLimit()
	fileID, idError := call.getUintParameter("file_id")
	if err := cmp.Or(limitError, idError, h.checkCutoff(before)); err != nil {
		return err
	}
	selector := shard.Selector{Path: call.query.Get("path"), FileID: api.FileID(fileID)}
	if selector.Path != "" && fileID != 0 {
		return api.NewProblem(api.CodeInvalidRequest, "the request has both path and file_id, expected at most one")
	}
	return call.writeResult(h.shards.ListSuperseded(ctx, call.scope, selector, before, shard.Pagination{Limit: limit, Token: call.query.Get("page_token")}))
}

func (h fileEndpoints) purgeSuperseded(ctx context.Context, call *call) error {
	var request api.PurgeSupersededRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	// A cached setting must not allow a purge after an operator has disabled it.
	if _, err := h.control.Refresh(ctx); err != nil {
		return err
	}
	result, err := h.executeSupersededPurge(ctx, call, request)
	if err != nil {
		return err
	}
	if err := h.flushAuditOutbox(ctx, call); err != nil {
		return err
	}
	// After a failure, the shard's leader releases the remaining blocks.
	if err := h.shards.FinishNamespacePurges(ctx, call.scope.Namespace); err != nil {
		return api.NewProblem(api.CodeUnavailable, "%d versions are purged, but some of their blocks are still referenced: %v", len(result.Purged), err)
	}
	return call.writeJSON(http.StatusOK, result)
}

func (h fileEndpoints) executeSupersededPurge(ctx context.Context, call *call, request api.PurgeSupersededRequest) (result api.PurgeSupersededResult, err error) {
	switch {
	case !PurgeEnabled.Get(h.runtime.Settings):
		result, isRetry, err := h.shards.FindRecordedSupersededPurge(ctx, call.scope, request.Versions, request.Before)
		if err == nil && !isRetry {
			err = errPurgeDisabled
		}
		return result, err
	case !request.IsConfirmed:
		return result, api.NewProblem(api.CodeInvalidRequest, "confirm is false; a purge irreversibly erases the content of the versions")
	case request.HistoryID == "":
		return result, api.NewProblem(api.CodeInvalidRequest, "history_id is empty, expected that of the list of superseded versions")
	}
	if err := cmp.Or(h.checkCutoff(request.Before), call.requireHistory(request.HistoryID)); err != nil {
		return result, err
	}
	var unreadableFiles []api.FileID
	// The shard refuses a request with too many versions.
	if h.shards.GetClusterVersion() >= api.VerificationClusterVersion && len(request.Versions) <= api.MaxVersionsPerPurge {
		if unreadableFiles, err = h.files.FindUnreadableFiles(ctx, call.newFileRequest(), request.Versions); err != nil {
			return result, err
		}
		// The verification can outlast the bound for a revocation.
		if err := call.reauthorizeCredential(); err != nil {
			return result, err
		}
	}
	return h.shards.PurgeSuperseded(ctx, call.scope, request.Versions, request.Before, unreadableFiles...)
}
