package gateway

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/announcements"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// newAnnouncementRelay returns a relay that works until ctx ends.
func (g *Gateway) newAnnouncementRelay(ctx context.Context, shards *shard.Client) *announcements.Relay {
	return announcements.NewRelay(g.runtime, g.control.Map, announcements.NewTopics(ctx, announcements.TopicsConfig{
		ListMembers: func(ctx context.Context, namespace api.NamespaceID, user string) ([]api.Member, error) {
			members, err := shards.ListMembers(ctx, shard.Scope{Namespace: namespace, User: user})
			g.handler.VerifyStreams(ctx) // It ends the subscriptions of revoked devices, as before a page of entries.
			return members, err
		},
		IsBusy: func() bool { return g.admission.IsOverloaded() || g.hub.IsLate() },
	}))
}
