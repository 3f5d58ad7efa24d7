package client

import (
	"context"
	"iter"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

// SearchQuery selects the entries whose names contain every word of Text.
type SearchQuery struct {
	Text string
	// Namespace limits the search to one namespace. If it is nil, the search covers all that the caller can read.
	Namespace *api.NamespaceID
	PageToken string
	// Limit is the page size. Zero selects the server's default.
	Limit int
}

// SearchPage returns one page of matches. It may be empty although later pages are not.
func (c *Client) SearchPage(ctx context.Context, query SearchQuery) (api.SearchPage, error) {
	values := Query{PageToken: query.PageToken, Limit: query.Limit}.encode("")
	values.Set("query", query.Text)
	if query.Namespace != nil {
		values.Set("namespace", query.Namespace.String())
	}
	return callJSON[api.SearchPage](ctx, c, request{method: http.MethodGet, path: "/v1/search", query: values}, nil)
}

// Search yields the matches of all pages, and ends after the first error.
func (c *Client) Search(ctx context.Context, query SearchQuery) iter.Seq2[api.SearchMatch, error] {
	return func(yield func(api.SearchMatch, error) bool) {
		for remaining := query; ; {
			page, err := c.SearchPage(ctx, remaining)
			if err != nil {
				yield(api.SearchMatch{}, err)
				return
			}
			for _, match := range page.Matches {
				if !yield(match, nil) {
					return
				}
			}
			if remaining.PageToken = page.NextPageToken; remaining.PageToken == "" {
				return
			}
		}
	}
}
