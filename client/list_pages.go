package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"iter"
	"net/http"
	"sync"

	"github.com/tessera-drive/tessera/api"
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
		pages := make(chan func() (api.Listing, error), prefetchPageCount)
		var fetchError error
		goroutines.Go(func() {
			defer close(pages)
			fetchError = c.fetchPages(fetchContext, namespace, kind, query, func(encoded []byte) {
				decodePage := sync.OnceValues(func() (page api.Listing, err error) {
					err = json.Unmarshal(encoded, &page)
					return page, err
				})
				goroutines.Go(func() { _, _ = decodePage() }) // The consumer receives the cached result.
				select {
				case pages <- decodePage:
				case <-fetchContext.Done():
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

// fetchPages passes the JSON of each page to receive, in order.
func (c *Client) fetchPages(ctx context.Context, namespace api.NamespaceID, kind ListingKind, query Query, receive func(encoded []byte)) error {
	for {
		var encoded []byte
		err := c.send(ctx, newListingRequest(namespace, kind, query), func(response *http.Response) (err error) {
			encoded, err = io.ReadAll(response.Body)
			return err
		})
		if err != nil {
			return err
		}
		receive(encoded)
		if query.PageToken, err = findNextPageToken(encoded); err != nil || query.PageToken == "" {
			return err
		}
		query.Limit = cmp.Or(query.Limit, api.MaxListLimit)
	}
}

// findNextPageToken reads an encoded api.Listing only as far as its next_page_token.
func findNextPageToken(encoded []byte) (pageToken string, err error) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	for _, err = decoder.Token(); err == nil && decoder.More(); err = decoder.Decode(new(json.RawMessage)) {
		key, err := decoder.Token()
		if err != nil {
			return "", err
		}
		if key == "next_page_token" {
			err = decoder.Decode(&pageToken)
			return pageToken, err
		}
	}
	return "", err
}
