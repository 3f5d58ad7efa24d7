package shard

import (
	"cmp"
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// PlanUndeletion returns one page of the operations that return root, whose Seq precedes its deletion, with its descendants.
func (c *Client) PlanUndeletion(ctx context.Context, scope Scope, root Selector, pagination Pagination) (api.UndeletionPage, error) {
	query := root.newQuery(journalpb.Query_PLAN_UNDELETION)
	query.PageToken, query.Limit = pagination.Token, clampToUint32(pagination.Limit)
	answer, err := c.queryNamespace(ctx, scope, query)
	if err != nil {
		return api.UndeletionPage{}, err
	}
	page := api.UndeletionPage{
		Seq: api.Seq(answer.Seq), NextPageToken: answer.NextPageToken, Steps: []api.UndeletionStep{}, EarlierDeletionCount: int(answer.EarlierDeletionCount),
	}
	for _, step := range answer.UndeletionSteps {
		compact := step.Operation
		if compact == nil {
			page.OmittedPaths = append(page.OmittedPaths, step.Path)
			continue
		}
		page.Steps = append(page.Steps, api.UndeletionStep{Path: step.Path, Kind: api.Kind(step.Kind), Operation: api.Operation{
			Op: api.Op(compact.Op), FileID: api.FileID(compact.FileId), ParentID: api.FileID(compact.ParentId), Path: cmp.Or(compact.Destination, compact.Path),
			ConflictOf: api.FileID(compact.ConflictOf), SourceFileID: api.FileID(compact.SourceFileId), SourceRevision: api.Seq(compact.SourceRevision),
		}})
	}
	return page, nil
}

// ListRestorable is ListDeleted with the path to which each entry would return, and without the directories whose entries have all returned.
func (c *Client) ListRestorable(ctx context.Context, scope Scope, pagination Pagination) (api.Listing, error) {
	return c.queryListing(ctx, scope, &journalpb.Query{Type: journalpb.Query_LIST_DELETED, ListsRestorable: true}, pagination)
}
