package httpapi

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// searchPageTimeout ends a page that is not full, so that a client shows the first matches while an index is built.
const searchPageTimeout = time.Second

func init() {
	registerEndpoint(endpoint{
		pattern: "GET /v1/search", allowsLimitedDevice: true, parameters: []string{"query", "namespace", "page_token", "limit"}, class: workclass.Bulk,
		handle: bindHandler(listingEndpoints.searchNames),
	})
}

func (h listingEndpoints) searchNames(ctx context.Context, call *call) error {
	limit, err := call.getLimit()
	if err != nil {
		return err
	}
	namespaces, err := h.selectSearchedNamespaces(ctx, call)
	if err != nil {
		return err
	}
	page, err := h.shards.SearchNames(ctx, shard.SearchRequest{
		Query: call.query.Get("query"), Namespaces: namespaces, Deadline: time.Now().Add(searchPageTimeout),
		GetScope:   func(namespace api.NamespaceID) shard.Scope { return newScope(call.identity, namespace) },
		Pagination: shard.Pagination{Token: call.query.Get("page_token"), Limit: limit},
	})
	if err != nil {
		return err
	}
	// The wait for a shard can exceed the bound for a revocation.
	return call.writeResult(page, call.reauthorizeCredential())
}

func (h listingEndpoints) selectSearchedNamespaces(ctx context.Context, call *call) ([]api.Namespace, error) {
	if !call.query.Has("namespace") {
		return h.shards.ListNamespaces(ctx, call.identity.User)
	}
	if err := h.resolveScope(ctx, call, call.query.Get("namespace")); err != nil {
		return nil, err
	}
	namespace, err := h.shards.GetNamespace(ctx, call.scope)
	return []api.Namespace{namespace}, err
}
