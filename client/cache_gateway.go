package client

import (
	"context"
	"io"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// GrantBlocks returns a grant for an office cache. FetchBlocks and UploadBlocks call it when the device has a cache.
func (c *Client) GrantBlocks(ctx context.Context, namespace api.NamespaceID, input api.CacheGrantRequest) (api.CacheGrant, error) {
	call := newNamespaceRequest(http.MethodPost, namespace, "/blocks/grant", nil)
	return callCheckedJSON(ctx, c, call, input, func(granted api.CacheGrant) error {
		return checkCount("keys", len(granted.Keys)/api.CacheKeySize, len(input.Blocks))
	})
}

// GetCacheVerifier returns what an office cache needs to check grants. It needs no token.
func (c *Client) GetCacheVerifier(ctx context.Context) (api.CacheVerifier, error) {
	return callJSON[api.CacheVerifier](ctx, c, request{method: http.MethodGet, path: "/v1/cache/verifier"}, nil)
}

// FetchEncryptedBlocks is the download of an office cache, whose client has no token. It calls readBlock, which must read
// exactly one block, for each of query.Indexes in order. After a failure, it calls readBlock again for the same block.
func (c *Client) FetchEncryptedBlocks(ctx context.Context, namespace api.NamespaceID, grantToken string, query api.EncryptedBlockQuery, readBlock func(io.Reader) error) error {
	granted, err := block.UnpackList(query.Blocks)
	for err == nil && len(query.Indexes) > 0 {
		call := newNamespaceRequest(http.MethodPost, namespace, "/blocks/encrypted", nil)
		call.accept, call.grantToken = api.MediaTypeEncryptedBlocks, grantToken
		for _, index := range query.Indexes {
			if index < 0 || index >= len(granted) {
				return api.NewProblem(api.CodeInvalidRequest, "index is %d, expected 0 to %d", index, len(granted)-1)
			}
			call.responseSize += int64(granted[index].Size)
		}
		if err := call.setJSONBody(query); err != nil {
			return err
		}
		err = c.send(ctx, call, func(response *http.Response) error {
			for requestedCount := len(query.Indexes); len(query.Indexes) > 0; query.Indexes = query.Indexes[1:] {
				if err := readBlock(response.Body); err != nil && len(query.Indexes) == requestedCount {
					return err
				} else if err != nil {
					break // The next request asks for the remainder.
				}
			}
			return nil
		})
	}
	return err
}

func (c *Client) getAuthorization(call *request) string {
	if call.grantToken != "" {
		return api.CacheGrantScheme + call.grantToken
	}
	return c.login.Load().authorization
}
