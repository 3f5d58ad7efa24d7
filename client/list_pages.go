package client

import (
	"cmp"
	"context"
	"iter"
	"net/http"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

const prefetchPageCount = 2

// List yields every entry of a listing, and ends after the first error. It
// fetches pages while earlier ones are decoded. query.Limit is the page size; if
// it is zero, pages after the first have the maximum size.
func (c *Client) List(ctx context.Context, namespace api.NamespaceID, kind ListingKind, query Query) iter.Seq2[api.FileInfo, error] {
	return func(yield func(api.FileInfo, error) bool) {
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		fetchContext, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan pageDecoder, prefetchPageCount)
		var fetchError error
		goroutines.Go(func() {
			defer close(pages)
			fetchError = c.fetchPages(fetchContext, namespace, kind, query, func(decodePage pageDecoder) error {
				goroutines.Go(func() { _, _ = decodePage() }) // The consumer receives the cached result.
				select {
				case pages <- decodePage:
					return nil
				case <-fetchContext.Done():
					return fetchContext.Err()
				}
			})
		})
		for decodePage := range pages {
			page, err := decodePage()
			if err != nil {
				yield(api.FileInfo{}, err)
				return
			}
			for _, file := range page.Files {
				if !yield(file, nil) {
					return
				}
			}
		}
		if fetchError != nil {
			yield(api.FileInfo{}, fetchError)
		}
	}
}

// pageDecoder decodes a fetched page at its first call. It is safe for concurrent use.
type pageDecoder func() (api.Listing, error)

// fetchPages passes each page to receive, in order.
func (c *Client) fetchPages(ctx context.Context, namespace api.NamespaceID, kind ListingKind, query Query, receive func(pageDecoder) error) error {
	for {
		decodePage, nextPageToken, err := c.fetchPage(ctx, namespace, kind, query)
		if err != nil {
			return err
		}
		if err := receive(decodePage); err != nil || nextPageToken == "" {
			return err
		}
		query.PageToken, query.Limit = nextPageToken, cmp.Or(query.Limit, api.MaxListLimit)
	}
}

// fetchPage uses the compact encoding for the kinds of listing that have one.
func (c *Client) fetchPage(ctx context.Context, namespace api.NamespaceID, kind ListingKind, query Query) (decodePage pageDecoder, nextPageToken string, err error) {
	call := newNamespaceRequest(http.MethodGet, namespace, "/"+string(kind), query.encode("seq"))
	if kind != Children && kind != Tree {
		page, err := callJSON[api.Listing](ctx, c, call, nil)
		return func() (api.Listing, error) { return page, nil }, page.NextPageToken, err
	}
	call.accept = api.MediaTypeListing
	var page *wire.Listing
	err = c.send(ctx, call, func(response *http.Response) error {
		encoded, err := readBody(response)
		if err != nil {
			return err
		}
		if page = new(wire.Listing); page.UnmarshalVTUnsafe(encoded) != nil || page.HistoryId == "" {
			return newForeignResponseError(response, "has %d bytes that are no listing", len(encoded))
		}
		return nil
	})
	return sync.OnceValues(page.ToAPI), page.GetNextPageToken(), err
}
