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
	described := make([]api.ShareLink, len(links))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLinkLookupCount)
	for index, link := range links {
		described[index] = convertShareLink(link)
		group.Go(func() error { return h.updateLinkState(ctx, scope, link, &described[index]) })
	}
	return described, group.Wait()
}

func (h linkEndpoints) updateLinkState(ctx context.Context, scope shard.Scope, stored *accounts.ShareLink, link *api.ShareLink) error {
	creator, err := h.accounts.GetUser(ctx, link.User)
	if err != nil {
		return err
	}
	access, versions, err := h.shards.GetRoleVersions(ctx, shard.Scope{Namespace: scope.Namespace, User: link.User}, link.User)
	if err != nil && api.GetCode(err) != api.CodeNamespaceNotFound {
		return err
	}
	if link.InactiveReason = h.explainLinkRefusal(stored, access.Role, versions.GetWriteVersion()); creator.IsDisabled {
		link.InactiveReason = "its creator is disabled"
	}
	if link.InactiveReason == "" && link.UploadLimitBytes > 0 && access.IsArchived {
		link.InactiveReason = "its namespace is archived"
	}
	target, err := h.shards.StatFile(ctx, scope, shard.Selector{FileID: link.FileID})
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		link.InactiveReason = "its target is deleted"
		return nil
	}
	link.Path = target.Path
	return err
}
