package gateway

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/announcements"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// newAnnouncementRelay returns a relay that works until ctx ends.
func (g *Gateway) newAnnouncementRelay(ctx context.Context, shards *shard.Client) *announcements.Relay {
	return announcements.NewRelay(g.runtime, g.control.Map, announcements.NewTopics(ctx, announcements.TopicsConfig{
		ListMembers: func(ctx context.Context, namespace api.NamespaceID, user string) ([]api.Member, error) {
			list, err := shards.ListMembersAndGroups(ctx, shard.Scope{Namespace: namespace, User: user})
			g.handler.VerifyStreams(ctx) // It ends the subscriptions of revoked devices, as before a page of entries.
			return append(list.Members, g.listWatchingGroupUsers(namespace, list.Groups)...), err
		},
		IsBusy: func() bool { return g.admission.IsOverloaded() || g.hub.IsLate() },
	}))
}

// listWatchingGroupUsers returns the users of groups who watch namespace on this gateway. The size of a group thus costs nothing.
func (g *Gateway) listWatchingGroupUsers(namespace api.NamespaceID, groups []api.GroupMember) (members []api.Member) {
	if len(groups) == 0 {
		return nil
	}
	isMember := map[uint64]bool{}
	for _, group := range groups {
		isMember[uint64(group.ID)] = true
	}
	for _, user := range g.hub.ListWatchingUsers(namespace) {
		if groupIDs, _ := g.control.Accounts.GetUserGroups(user); slices.ContainsFunc(groupIDs, func(id uint64) bool { return isMember[id] }) {
			members = append(members, api.Member{User: user})
		}
	}
	return members
}
