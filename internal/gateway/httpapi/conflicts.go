package httpapi

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/resolution"
)

func init() {
	registerRead("/conflicts", listingEndpoints.listConflicts, "include", "page_token", "limit")
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/resolution-plans", handle: bindHandler(listingEndpoints.planResolution)})
}

func (h listingEndpoints) newResolutionNamespace(call *call) resolution.Namespace {
	return resolution.Namespace{Shards: h.shards, Scope: call.scope, ReadHeader: func(ctx context.Context, file api.FileInfo) ([]byte, error) {
		return h.files.ReadFileHeader(ctx, call.newFileRequest(), file)
	}}
}

func (h listingEndpoints) listConflicts(ctx context.Context, call readCall) (any, error) {
	if !call.query.Has("limit") {
		call.pagination.Limit = api.MaxListLimit // For programs that read only one page.
	}
	// Marks are listed only on request: a program that takes one for a conflict copy would delete the file itself.
	switch include := api.ConflictKind(call.query.Get("include")); include {
	case "":
		return h.shards.ListConflicts(ctx, call.scope, call.pagination)
	case api.ConflictSuperseded:
		page, err := h.shards.ListConflictsAndMarks(ctx, call.scope, call.pagination)
		h.newResolutionNamespace(call.call).SetDocuments(ctx, page.Conflicts)
		return page, err
	default:
		return nil, api.NewProblem(api.CodeInvalidRequest, "parameter include is %.50q, expected %q", include, api.ConflictSuperseded)
	}
}

func (h listingEndpoints) planResolution(ctx context.Context, call *call) error {
	var request api.ResolutionRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if err := call.requireHistory(request.HistoryID); err != nil {
		return err
	}
	if _, err := h.shards.GetNamespace(ctx, call.scope); err != nil { // A plan that keeps the current version reads nothing else.
		return err
	}
	plan, err := h.newResolutionNamespace(call).Plan(ctx, request)
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusOK, plan)
}
