package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"

	"github.com/tessera-drive/tessera/api"
)

// ListConflicts returns every unresolved conflict copy of a namespace.
func (c *Client) ListConflicts(ctx context.Context, namespace api.NamespaceID) ([]api.Conflict, error) {
	return c.listConflictPages(ctx, namespace, url.Values{})
}

// ListConflictsAndMarks is ListConflicts followed by every open supersession mark.
func (c *Client) ListConflictsAndMarks(ctx context.Context, namespace api.NamespaceID) ([]api.Conflict, error) {
	conflicts, err := c.listConflictPages(ctx, namespace, url.Values{"include": {string(api.ConflictSuperseded)}})
	if api.GetCode(err) == api.CodeInvalidRequest { // A gateway without the parameter runs only in a cluster without marks.
		return c.ListConflicts(ctx, namespace)
	}
	return conflicts, err
}

func (c *Client) listConflictPages(ctx context.Context, namespace api.NamespaceID, query url.Values) ([]api.Conflict, error) {
	conflicts := []api.Conflict{}
	for {
		page, err := callJSON[api.ConflictList](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/conflicts", query), nil)
		if err != nil {
			return nil, err
		}
		for index := range page.Conflicts {
			page.Conflicts[index].Kind = cmp.Or(page.Conflicts[index].Kind, api.ConflictCopy)
		}
		if conflicts = append(conflicts, page.Conflicts...); page.NextPageToken == "" {
			return conflicts, nil
		}
		query.Set("page_token", page.NextPageToken)
	}
}

// ResolveMarks ends request.Marks in one commit, and returns the paths of the copies that api.KeepBoth has made. It gives
// api.CodeConflict if a mark has ended or a document has changed since request.Seq, and api.CodeTooLarge if one commit cannot end them all.
func (c *Client) ResolveMarks(ctx context.Context, namespace api.NamespaceID, request api.ResolutionRequest) (result api.CommitResult, copyPaths []string, err error) {
	if len(request.Marks) > api.MaxOperationsPerCommit { // The gateway would refuse it after a long upload.
		return result, nil, request.Validate()
	}
	plan, err := callJSON[api.ResolutionPlan](ctx, c, newNamespaceRequest(http.MethodPost, namespace, "/resolution-plans", nil), request)
	if err != nil {
		return result, nil, err
	}
	if result, err = c.Commit(ctx, namespace, Commit{Operations: plan.Operations, HistoryID: request.HistoryID}); err != nil {
		return result, nil, err
	}
	return result, plan.CopyPaths, nil
}
