package httpapi

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// revokeDormantLinks precedes a change of user's role. The links of a non-member or a viewer do not work,
// and it deletes them so that the new role does not make them work again. From cluster version 4 on, the role version does that.
func (h *Handler) revokeDormantLinks(ctx context.Context, call *call, user string) error {
	if h.shards.GetClusterVersion() >= 4 {
		return nil
	}
	namespace, err := h.shards.GetNamespace(ctx, call.scope)
	if api.GetCode(err) == api.CodeNamespaceNotFound {
		return nil // The shard refuses the change, or replays its result.
	}
	if err != nil || namespace.Role != api.RoleOwner {
		return err
	}
	namespace, err = h.shards.GetNamespace(ctx, shard.Scope{Namespace: call.scope.Namespace, User: user})
	if api.GetCode(err) != api.CodeNamespaceNotFound && namespace.Role != api.RoleViewer {
		return err
	}
	links, err := h.accounts.RevokeShareLinksOfUser(ctx, call.identity, call.scope.Namespace, user)
	if err != nil || len(links) == 0 {
		return err
	}
	grants := make([]accounts.Grant, len(links))
	for index, link := range links {
		grants[index] = accounts.Grant{Kind: accounts.GrantLink, Namespace: link.Namespace, ID: link.Id}
	}
	return h.revocations.CopyAccountRevocations(ctx, grants...)
}
