package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/shard"
)

// MaxLinkLifetime limits new share links.
var MaxLinkLifetime = settings.Duration("sharing.max_link_lifetime", 90*24*time.Hour,
	"Longest lifetime of a new share link. 0 disables share links, existing ones included.")

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/links", handle: (*Gateway).createShareLink})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/links", handle: (*Gateway).listShareLinks})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/links/{link}", handle: (*Gateway).revokeShareLink})
}

func (g *Gateway) createShareLink(ctx context.Context, call *call) error {
	var request api.CreateShareLinkRequest
	if err := call.readStrictJSON(&request); err != nil {
		return err
	}
	if err := g.requireEditor(ctx, call.scope); err != nil {
		return err
	}
	maxLifetime := MaxLinkLifetime.Get(g.runtime.Settings)
	if maxLifetime == 0 {
		return api.NewProblem(api.CodeForbidden, "share links are disabled: %s is 0", MaxLinkLifetime.Key)
	}
	lifetime, err := parseLifetime(request.LifetimeSeconds, maxLifetime)
	if err != nil {
		return err
	}
	file, err := g.shards.StatFile(ctx, call.scope, shard.Selector{Path: request.Path})
	if err != nil {
		return err
	}
	if file.Kind == api.KindSymlink {
		return api.NewProblem(api.CodeInvalidRequest, "%q is a symlink, expected a file or directory", file.Path)
	}
	link, token, err := g.control.CreateShareLink(ctx, call.identity, call.scope.Namespace, file.FileState, lifetime, call.getRetrySecret())
	if err != nil {
		return err
	}
	created := convertShareLink(link)
	created.Token = token
	return call.writeJSON(http.StatusCreated, created)
}

func (g *Gateway) listShareLinks(ctx context.Context, call *call) error {
	if err := g.requireEditor(ctx, call.scope); err != nil {
		return err
	}
	links, err := g.control.ListShareLinks(ctx, call.scope.Namespace)
	list := api.ShareLinkList{Links: []api.ShareLink{}}
	for _, link := range links {
		list.Links = append(list.Links, convertShareLink(link))
	}
	return call.writeResult(list, err)
}

func (g *Gateway) revokeShareLink(ctx context.Context, call *call) error {
	linkID := call.request.PathValue("link")
	if err := api.ValidateName(linkID); err != nil {
		return err
	}
	namespace, err := g.shards.GetNamespace(ctx, call.scope)
	if err != nil {
		return err
	}
	if err := g.control.RevokeShareLink(ctx, call.identity, namespace, linkID, call.getIdempotencyKey()); err != nil {
		return err
	}
	return call.writeNoContent()
}

func convertShareLink(link *control.ShareLink) api.ShareLink {
	return api.ShareLink{
		ID: link.Id, User: link.User, FileID: api.FileID(link.FileId), Path: link.Path,
		CreatedAt: time.UnixMilli(link.CreatedUnixMs).UTC(), ExpiresAt: time.UnixMilli(link.CreatedUnixMs + link.LifetimeMs).UTC(),
	}
}
