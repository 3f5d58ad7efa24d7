package shard

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// QuorumWaitTimeout is how long a partial list of namespaces waits for a shard. It exceeds an election.
const QuorumWaitTimeout = 3 * time.Second

// ListNamespaces returns the namespaces of which user is a member, ordered by name. It reads every shard.
func (c *Client) ListNamespaces(ctx context.Context, user string) ([]api.Namespace, error) {
	list, err := c.mergeNamespaceLists(ctx, func(ctx context.Context, shard int) (api.NamespaceList, error) {
		namespaces, err := c.listShardNamespaces(ctx, shard, user)
		return api.NamespaceList{Namespaces: namespaces}, err
	})
	return list.Namespaces, err
}

// ListAvailableNamespaces is ListNamespaces that reads any replica of a shard that does not answer in
// time, or for which isUnreachable is true. That read is not linearizable, and the result is marked.
func (c *Client) ListAvailableNamespaces(ctx context.Context, user string, isUnreachable func(shard int) bool) (api.NamespaceList, error) {
	return c.mergeNamespaceLists(ctx, func(ctx context.Context, shard int) (api.NamespaceList, error) {
		if !isUnreachable(shard) {
			quorumContext, cancel := context.WithTimeout(ctx, QuorumWaitTimeout)
			defer cancel()
			if namespaces, err := c.listShardNamespaces(quorumContext, shard, user); err == nil {
				return api.NamespaceList{Namespaces: namespaces}, nil
			}
		}
		var answer *journalpb.Answer
		err := c.passReplayGate(ctx, shard, c.getCluster().HistoryID)
		if err == nil {
			answer, err = c.queryShard(ctx, shard, &journalpb.Query{Type: journalpb.Query_LIST_NAMESPACES, User: user, AllowsStale: true})
		}
		list := api.NamespaceList{Namespaces: decodeMemberships(answer, c.getCluster().HistoryID, user), IsStale: true, IsIncomplete: err != nil}
		for index := range list.Namespaces {
			list.Namespaces[index].IsUnavailable = true
		}
		return list, ctx.Err()
	})
}

// FindJoinTime returns when user joined namespace, or 0 if that was in format version 1.
func (c *Client) FindJoinTime(ctx context.Context, namespace api.NamespaceID, user string) (unixNano int64, isMember bool, err error) {
	answer, err := c.queryInHistory(ctx, c.GetShard(namespace), &journalpb.Query{Type: journalpb.Query_LIST_NAMESPACES, User: user})
	for _, membership := range answer.GetMemberships() {
		if api.NamespaceID(membership.Namespace) == namespace {
			return membership.Join.GetTimeUnixNano(), true, nil
		}
	}
	return 0, false, err
}

func (c *Client) listShardNamespaces(ctx context.Context, shard int, user string) ([]api.Namespace, error) {
	query := &journalpb.Query{Type: journalpb.Query_LIST_NAMESPACES, User: user}
	answer, err := c.queryInHistory(ctx, shard, query)
	return decodeMemberships(answer, query.HistoryId, user), err
}

// decodeMemberships also marks a home namespace of format version 1, which has no record of its creator.
func decodeMemberships(answer *journalpb.Answer, historyID, user string) []api.Namespace {
	namespaces, homeID := decodeNamespaces(answer, historyID), api.DeriveHomeNamespaceID(user)
	for index := range namespaces {
		namespaces[index].IsCreator = namespaces[index].IsCreator || namespaces[index].ID == homeID
	}
	return namespaces
}

// mergeNamespaceLists calls listShard for all shards concurrently.
func (c *Client) mergeNamespaceLists(ctx context.Context, listShard func(context.Context, int) (api.NamespaceList, error)) (api.NamespaceList, error) {
	if err := c.checkShard(0); err != nil {
		return api.NamespaceList{}, err
	}
	lists := make([]api.NamespaceList, c.ShardCount())
	readers, ctx := errgroup.WithContext(ctx)
	for shard := range lists {
		readers.Go(func() (err error) {
			lists[shard], err = listShard(ctx, shard)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return api.NamespaceList{}, err
	}
	merged := api.NamespaceList{Namespaces: []api.Namespace{}}
	for _, list := range lists {
		merged.Namespaces = append(merged.Namespaces, list.Namespaces...)
		merged.IsStale, merged.IsIncomplete = merged.IsStale || list.IsStale, merged.IsIncomplete || list.IsIncomplete
	}
	slices.SortFunc(merged.Namespaces, func(a, b api.Namespace) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	return merged, nil
}
