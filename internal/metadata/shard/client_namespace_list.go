package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// QuorumWaitTimeout is how long a partial list of namespaces waits for a shard. It exceeds an election.
const QuorumWaitTimeout = 3 * time.Second

var errSkippedShard = errors.New("the shard is unreachable")

// ListNamespaces returns the namespaces of which user or one of their groups is a member, ordered by name. It reads every shard.
func (c *Client) ListNamespaces(ctx context.Context, user string) ([]api.Namespace, error) {
	var namespaces []api.Namespace
	err := c.callWithCurrentRoutes(ctx, func(*cachedRoutes) (err error) {
		namespaces, err = c.listCurrentNamespaces(ctx, user, func(int) bool { return false }, func(_ routing.Table, _ int, err error) error { return err })
		return err
	})
	return sortNamespaces(namespaces), err
}

// ListAvailableNamespaces is ListNamespaces that reads any replica of a shard that does not answer in
// time, or for which isUnreachable is true. That read is not linearizable, and the result is marked.
func (c *Client) ListAvailableNamespaces(ctx context.Context, user string, isUnreachable func(shard int) bool) (list api.NamespaceList, err error) {
	err = c.callWithCurrentRoutes(ctx, func(*cachedRoutes) (err error) {
		list, err = c.tryListAvailableNamespaces(ctx, user, isUnreachable)
		return err
	})
	return list, err
}

func (c *Client) tryListAvailableNamespaces(ctx context.Context, user string, isUnreachable func(shard int) bool) (api.NamespaceList, error) {
	quorumContext, cancel := context.WithTimeout(ctx, QuorumWaitTimeout)
	defer cancel()
	var list api.NamespaceList
	var mutex sync.Mutex
	var staleReaders sync.WaitGroup
	current, err := c.listCurrentNamespaces(quorumContext, user, isUnreachable, func(routes routing.Table, shard int, err error) error {
		if errors.Is(err, errStaleRoutes) && c.GetRoutes().CountChildren(shard) > routes.CountChildren(shard) {
			return err
		}
		staleReaders.Go(func() {
			namespaces, err := c.listStaleNamespaces(ctx, routes, shard, user)
			mutex.Lock()
			defer mutex.Unlock()
			list.Namespaces, list.IsStale, list.IsIncomplete = append(list.Namespaces, namespaces...), true, list.IsIncomplete || err != nil
		})
		return nil
	})
	staleReaders.Wait()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return api.NamespaceList{}, err
	}
	list.Namespaces = sortNamespaces(append(current, list.Namespaces...))
	return list, nil
}

// listCurrentNamespaces calls handleFailure for each shard that is skipped, fails or has not answered when ctx ends. An error from it ends the list.
func (c *Client) listCurrentNamespaces(ctx context.Context, user string, isSkipped func(shard int) bool,
	handleFailure func(routes routing.Table, shard int, err error) error) ([]api.Namespace, error) {
	if err := c.checkShard(0); err != nil {
		return nil, err
	}
	principals := c.listPrincipals(user)
	batch, leave := c.joinMembershipBatch(principals...)
	defer leave()
	namespaces := []api.Namespace{}
	for index := range batch.reads {
		read, err := &batch.reads[index], errSkippedShard
		if !isSkipped(read.shard) {
			err = read.waitForResult(ctx)
		}
		if err != nil {
			if err := handleFailure(batch.routes, read.shard, err); err != nil {
				return nil, err
			}
		} else if len(read.membershipsByUser) > 0 {
			namespaces = append(namespaces, mergeMemberships(ctx, principals, read.membershipsByUser, read.historyID)...)
		}
	}
	return namespaces, nil
}

func (c *Client) listStaleNamespaces(ctx context.Context, routes routing.Table, shard int, user string) ([]api.Namespace, error) {
	if err := c.passReplayGate(ctx, shard, c.getCluster().HistoryID); err != nil {
		return nil, err
	}
	principals := c.listPrincipals(user)
	memberships, err := collectMemberships(routes, shard, principals, func(query *journalpb.Query) (*journalpb.Answer, error) {
		query.AllowsStale = true
		return c.queryShard(ctx, shard, query)
	})
	namespaces := mergeMemberships(ctx, principals, memberships, c.getCluster().HistoryID)
	for index := range namespaces {
		namespaces[index].IsUnavailable = true
	}
	return namespaces, err
}

// FindJoinTime returns when user joined namespace, or 0 if that was in format version 1.
func (c *Client) FindJoinTime(ctx context.Context, namespace api.NamespaceID, user string) (unixNano int64, isMember bool, err error) {
	var answer *journalpb.Answer
	err = c.callWithCurrentRoutes(ctx, func(routes *cachedRoutes) (err error) {
		shard := routes.FindShard(uint64(namespace))
		// A shard of the release of version 4 ignores Namespace, and lists all of them.
		query := &journalpb.Query{Type: journalpb.Query_LIST_NAMESPACES, Namespace: uint64(namespace), User: user, Coverage: NewCoverage(routes.Table, shard)}
		answer, err = c.queryInHistory(ctx, shard, query)
		return err
	})
	for _, membership := range answer.GetMemberships() {
		if api.NamespaceID(membership.Namespace) == namespace {
			return membership.Join.GetTimeUnixNano(), true, nil
		}
	}
	return 0, false, err
}

// decodeMemberships also marks a home namespace of format version 1, which has no record of its creator.
func decodeMemberships(answer *journalpb.Answer, historyID, user string) []api.Namespace {
	namespaces, homeID := decodeNamespaces(answer, historyID), api.DeriveHomeNamespaceID(user)
	for index := range namespaces {
		namespaces[index].IsCreator = namespaces[index].IsCreator || namespaces[index].ID == homeID
	}
	return namespaces
}

func sortNamespaces(namespaces []api.Namespace) []api.Namespace {
	slices.SortFunc(namespaces, func(a, b api.Namespace) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return namespaces
}
