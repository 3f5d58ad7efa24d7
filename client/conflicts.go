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
