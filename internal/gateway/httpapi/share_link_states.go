package httpapi

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const parallelLinkLookupCount = 16

// explainLinkRefusal returns why link does not work, or "". role and writeVersion are its creator's. A non-member's role is "".
func (h *Handler) explainLinkRefusal(link *accounts.ShareLink, role api.Role, writeVersion uint64) string {
	switch {
	case MaxLinkLifetime.Get(h.runtime.Settings) == 0:
		return "share links are disabled"
	case role != api.RoleEditor && role != api.RoleOwner:
		return "its creator is no longer an editor"
	case writeVersion != link.CreatorRoleVersion:
		return "its creator was not an editor for a time"
	}
	return ""
}

// describeShareLinks returns links with the current paths of their targets, and with the reason of each that does not work.
func (h linkEndpoints) describeShareLinks(ctx context.Context, scope shard.Scope, links []*accounts.ShareLink) ([]api.ShareLink, error) {
	members, err := h.shards.ListMembers(ctx, scope)
	if err != nil {
		return nil, err
	}
	roles := make(map[string]api.Role, len(members))
	for _, member := range members {
		roles[member.User] = member.Role
	}
	described := make([]api.ShareLink, len(links))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLinkLookupCount)
	for index, link := range links {
		described[index] = convertShareLink(link)
		group.Go(func() error { return h.updateLinkState(ctx, scope, link, &described[index], roles[link.User]) })
	}
	return described, group.Wait()
}

func (h linkEndpoints) updateLinkState(ctx context.Context, scope shard.Scope, stored *accounts.ShareLink, link *api.ShareLink, creatorRole api.Role) error {
	creator, err := h.accounts.GetUser(ctx, link.User)
	if err != nil {
		return err
	}
	_, versions, err := h.shards.GetRoleVersions(ctx, scope, link.User)
	if err != nil {
		return err
	}
	if link.InactiveReason = h.explainLinkRefusal(stored, creatorRole, versions.GetWriteVersion()); creator.IsDisabled {
		link.InactiveReason = "its creator is disabled"
	}
	target, err := h.shards.StatFile(ctx, scope, shard.Selector{FileID: link.FileID})
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		link.InactiveReason = "its target is deleted"
		return nil
	}
	link.Path = target.Path
	return err
}
