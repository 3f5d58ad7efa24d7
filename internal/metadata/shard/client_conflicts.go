package shard

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// ListConflicts returns one page of the unresolved conflict copies, ordered by file ID.
func (c *Client) ListConflicts(ctx context.Context, scope Scope, pagination Pagination) (api.ConflictList, error) {
	return c.queryConflicts(ctx, scope, pagination, false)
}

// ListConflictsAndMarks is ListConflicts followed by the supersession marks, ordered by the superseded file ID and revision.
func (c *Client) ListConflictsAndMarks(ctx context.Context, scope Scope, pagination Pagination) (api.ConflictList, error) {
	return c.queryConflicts(ctx, scope, pagination, true)
}

func (c *Client) queryConflicts(ctx context.Context, scope Scope, pagination Pagination, includesMarks bool) (api.ConflictList, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{
		Type: journalpb.Query_LIST_CONFLICTS, IncludesMarks: includesMarks, PageToken: pagination.Token, Limit: clampToUint32(pagination.Limit),
	})
	if err != nil {
		return api.ConflictList{}, err
	}
	listing, err := (&wire.Listing{Files: answer.Entries, NextPageToken: answer.NextPageToken}).ToAPI()
	if err != nil {
		return api.ConflictList{}, err
	}
	conflicts := make([]api.Conflict, len(listing.Files)/2)
	copyCount := len(conflicts) - len(answer.SupersededSeqs)
	for index := range conflicts {
		conflict := api.Conflict{Kind: api.ConflictCopy, Copy: listing.Files[2*index], Original: listing.Files[2*index+1]}
		if index >= copyCount {
			conflict.Kind, conflict.SupersededRevision = api.ConflictSuperseded, conflict.Original.Revision
			conflict.SupersededSeq, conflict.MarkSeq = api.Seq(answer.SupersededSeqs[index-copyCount]), api.Seq(answer.MarkSeqs[index-copyCount])
		}
		conflicts[index] = conflict
	}
	return api.ConflictList{Conflicts: conflicts, NextPageToken: listing.NextPageToken}, nil
}
