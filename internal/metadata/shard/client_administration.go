package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

const (
	maxParallelShardQueries = 16
	// minSummariesPerShard is added to a shard's share of a page, so that one round usually fills the page.
	minSummariesPerShard = 16
	// A page ends early once its summaries have maxGroupsPerPage groups.
	maxGroupsPerPage = 10_000
)

func (c *Client) checkAdministrationVersion(feature string) error {
	return api.CheckClusterVersion(c.GetClusterVersion(), api.AdministrationClusterVersion, feature)
}

func decodeSummary(compact *journalpb.NamespaceSummary) api.NamespaceSummary {
	summary := api.NamespaceSummary{
		ID: api.NamespaceID(compact.Namespace), Name: compact.Name, Seq: api.Seq(compact.Seq), MemberCount: int(compact.MemberCount),
		Owners: append([]string{}, compact.Owners...), IsArchived: compact.IsArchived, QuotaBytes: compact.Accounting.GetQuotaBytes(),
	}
	summary.UserCount = summary.MemberCount - len(compact.GroupIds)
	for index, role := range compact.GroupRoles {
		if role != "" { // The membership has not expired.
			summary.Groups = append(summary.Groups, api.GroupMember{ID: api.GroupID(compact.GroupIds[index]), Role: api.Role(role)})
		}
	}
	summary.IsHome = api.DeriveHomeNamespaceID(summary.Name) == summary.ID
	if compact.TimeUnixNano != 0 {
		summary.ChangedAt = time.Unix(0, compact.TimeUnixNano).UTC()
	}
	if compact.Accounting != nil && compact.Accounting.CountPosition == nil {
		summary.StoredBytes = new(compact.Accounting.StoredBytes)
	}
	return summary
}

// GetSummary requires a member or Scope.IsAdministrator.
func (c *Client) GetSummary(ctx context.Context, scope Scope) (api.NamespaceSummary, error) {
	if err := c.checkAdministrationVersion("the administration of namespaces"); err != nil {
		return api.NamespaceSummary{}, err
	}
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_GET_SUMMARY})
	return getOnlyElement(convertAll(answer.GetSummaries(), decodeSummary), err)
}

// NamespaceFilter selects the namespaces that match each field that is set.
type NamespaceFilter struct {
	// Text is a part of the name, compared as api.FoldName does, or the ID.
	Text string
	// Member is a user with a role of their own or through a group.
	Member string
}

// ListAllNamespaces returns a page of the namespaces that match filter, in the order of IDs. The caller checks for an administrator.
func (c *Client) ListAllNamespaces(ctx context.Context, filter NamespaceFilter, pagination Pagination) (api.NamespaceSummaryPage, error) {
	page := api.NamespaceSummaryPage{Namespaces: []api.NamespaceSummary{}}
	if err := c.checkAdministrationVersion("the list of all namespaces"); err != nil {
		return page, err
	}
	nextID, err := strconv.ParseUint(cmp.Or(pagination.Token, "0"), 16, 64)
	if err != nil {
		return page, api.NewProblem(api.CodeInvalidRequest, "page_token is not the next_page_token of a list of namespaces")
	}
	limit, hasMore := cmp.Or(pagination.Limit, api.DefaultListLimit), true
	for groupCount := 0; hasMore && len(page.Namespaces) < limit && groupCount < maxGroupsPerPage; {
		firstID := nextID
		var summaries []*journalpb.NamespaceSummary
		err := c.CoverShards(ctx, func(ctx context.Context, routes routing.Table) (err error) {
			summaries, nextID, hasMore, err = c.listSummariesFrom(ctx, routes.ListShards(), filter, firstID, limit)
			return err
		})
		if err != nil {
			return page, err
		}
		for _, summary := range summaries {
			page.Namespaces, groupCount = append(page.Namespaces, decodeSummary(summary)), groupCount+len(summary.GroupIds)
		}
	}
	if len(page.Namespaces) > limit {
		page.Namespaces, nextID, hasMore = page.Namespaces[:limit], uint64(page.Namespaces[limit].ID), true
	}
	if hasMore {
		page.NextPageToken = strconv.FormatUint(nextID, 16)
	}
	return page, nil
}

// listSummariesFrom returns the matches from firstID up to, and excluding, the first ID that some shard has not examined.
func (c *Client) listSummariesFrom(ctx context.Context, shards []int, filter NamespaceFilter, firstID uint64, limit int) (
	summaries []*journalpb.NamespaceSummary, nextID uint64, hasMore bool, err error) {
	answers := make([]*journalpb.Answer, len(shards))
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(maxParallelShardQueries)
	for index, shard := range shards {
		queries.Go(func() (err error) {
			if err := c.passReplayGate(ctx, shard, c.getCluster().HistoryID); err != nil {
				return err
			}
			answers[index], err = c.queryWithCoverage(ctx, shard, &journalpb.Query{
				Type: journalpb.Query_LIST_ALL_NAMESPACES, Namespace: firstID, Path: filter.Text, Member: filter.Member,
				Limit: clampToUint32(limit*5/4/len(shards) + minSummariesPerShard),
			})
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, 0, false, err
	}
	nextID = math.MaxUint64
	for _, answer := range answers {
		if summaries = append(summaries, answer.Summaries...); answer.HasMore {
			nextID, hasMore = min(nextID, answer.Seq), true
		}
	}
	summaries = slices.DeleteFunc(summaries, func(summary *journalpb.NamespaceSummary) bool { return hasMore && summary.Namespace >= nextID })
	slices.SortFunc(summaries, func(left, right *journalpb.NamespaceSummary) int { return cmp.Compare(left.Namespace, right.Namespace) })
	return summaries, nextID, hasMore, nil
}

// UpdateNamespace requires an owner or Scope.IsAdministrator, and the latter for a quota. The first quota
// of a namespace is preceded by a count of its blocks, which a repeated call continues.
func (c *Client) UpdateNamespace(ctx context.Context, scope Scope, request api.UpdateNamespaceRequest) error {
	if err := c.checkAdministrationVersion("a change of a namespace"); err != nil {
		return err
	}
	for hasMore := request.QuotaBytes != nil && *request.QuotaBytes > 0; hasMore; {
		command := scope.newCommand("")
		command.IdempotencyId, command.Action = nil, &journalpb.Command_CountUsage{CountUsage: &journalpb.CountUsage{}}
		result, err := c.executeInNamespace(ctx, command)
		if err != nil {
			return err
		}
		hasMore = result.HasMore
	}
	update := &journalpb.UpdateNamespace{Name: request.Name, IsArchived: request.IsArchived, QuotaBytes: request.QuotaBytes}
	encoded, err := update.MarshalVT()
	if err != nil {
		return err
	}
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest, command.Action = computeRequestDigest(append([]byte("update:"), encoded...)), &journalpb.Command_UpdateNamespace{UpdateNamespace: update}
	_, err = c.executeInNamespace(ctx, command)
	return err
}
