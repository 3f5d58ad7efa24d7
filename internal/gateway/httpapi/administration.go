package httpapi

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxConcurrentMeasurements bounds the memory and the temporary files that the usage requests of one gateway take.
const maxConcurrentMeasurements = 4

func init() {
	registerEndpoint(endpoint{
		pattern: "GET /v1/cluster/namespaces", parameters: []string{"query", "member", "limit", "page_token"},
		access: accessAdministrator, handle: bindHandler(namespaceEndpoints.listAllNamespaces),
	})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/summary", isAdministrable: true, handle: bindHandler(namespaceEndpoints.getSummary)})
	registerEndpoint(endpoint{pattern: "PATCH " + namespacePath, isAdministrable: true, isLongRunning: true, handle: bindHandler(namespaceEndpoints.updateNamespace)})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/usage", isAdministrable: true, isLongRunning: true, handle: bindHandler(namespaceEndpoints.measureUsage)})
}

func (h namespaceEndpoints) listAllNamespaces(ctx context.Context, call *call) error {
	limit, err := call.getLimit()
	if err != nil {
		return err
	}
	filter := shard.NamespaceFilter{Text: call.query.Get("query"), Member: call.query.Get("member")}
	if len(filter.Text) > api.MaxNameBytes {
		return api.NewProblem(api.CodeInvalidRequest, "parameter query has %d bytes, the limit is %d", len(filter.Text), api.MaxNameBytes)
	}
	if call.query.Has("member") {
		if _, err := h.accounts.GetUser(ctx, filter.Member); err != nil {
			return err
		}
	}
	page, err := h.shards.ListAllNamespaces(ctx, filter, shard.Pagination{Limit: limit, Token: call.query.Get("page_token")})
	for index := 0; index < len(page.Namespaces) && err == nil; index++ {
		err = h.addAccountDetails(ctx, &page.Namespaces[index])
	}
	return call.writeResult(page, err)
}

func (h namespaceEndpoints) getSummary(ctx context.Context, call *call) error {
	summary, err := h.shards.GetSummary(ctx, call.scope)
	if err == nil {
		err = h.addAccountDetails(ctx, &summary)
	}
	return call.writeResult(summary, err)
}

// addAccountDetails adds to summary what only the control group knows of its owners and groups.
func (h namespaceEndpoints) addAccountDetails(ctx context.Context, summary *api.NamespaceSummary) (err error) {
	for _, owner := range summary.Owners {
		if h.accounts.IsUserDisabled(owner) {
			summary.DisabledOwners = append(summary.DisabledOwners, owner)
		}
	}
	summary.Groups, err = h.nameGroupMembers(ctx, summary.Groups, true)
	return err
}

func (h namespaceEndpoints) updateNamespace(ctx context.Context, call *call) error {
	var request api.UpdateNamespaceRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if request == (api.UpdateNamespaceRequest{}) {
		return api.NewProblem(api.CodeInvalidRequest, "the request has no field, expected name, archived or quota_bytes")
	}
	if request.Name != nil {
		if err := api.ValidateNamespaceName(*request.Name); err != nil {
			return err
		}
	}
	if err := h.shards.UpdateNamespace(ctx, call.scope, request); err != nil {
		return err
	}
	_ = h.flushAuditOutbox(ctx, call) // A failure concerns the revocation of another request.
	return h.getSummary(ctx, call)
}

func (h namespaceEndpoints) measureUsage(ctx context.Context, call *call) error {
	select {
	case h.measurementSlots <- struct{}{}:
		defer func() { <-h.measurementSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	return call.writeResult(h.shards.MeasureUsage(ctx, call.scope))
}
