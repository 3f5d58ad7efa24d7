package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

func appendBlockFrames(body [][]byte, blocks []block.Block) [][]byte {
	headers := make([]byte, 0, len(blocks)*block.PackedRefSize)
	for _, frame := range blocks {
		headers = frame.AppendPacked(headers)
		body = append(body, headers[len(headers)-block.PackedRefSize:], frame.Data)
	}
	return body
}

// UploadBlocks stores blocks and returns an upload token for each. It makes one request, unless that is too large for a proxy.
func (c *Client) UploadBlocks(ctx context.Context, namespace api.NamespaceID, blocks []block.Block) ([]string, error) {
	call := newNamespaceRequest(http.MethodPost, namespace, "/blocks", nil)
	call.contentType, call.body = api.MediaTypeBlocks, appendBlockFrames(nil, blocks)
	if len(blocks) <= 1 || !c.isLikelyRefused(call.getBodySize()) {
		result, err := callCheckedJSON(ctx, c, call, nil, func(result api.UploadResult) error {
			return checkCount("upload tokens", len(result.Tokens), len(blocks))
		})
		if err == nil {
			c.fillCache(namespace, blocks, result.Tokens)
		}
		if len(blocks) <= 1 || api.GetCode(err) != api.CodeTooLarge || !c.isLikelyRefused(call.getBodySize()) {
			return result.Tokens, err
		}
	}
	firstTokens, err := c.UploadBlocks(ctx, namespace, blocks[:len(blocks)/2])
	if err != nil {
		return nil, err
	}
	lastTokens, err := c.UploadBlocks(ctx, namespace, blocks[len(blocks)/2:])
	return append(firstTokens, lastTokens...), err
}

// FindMissingBlocks returns, in one request, the blocks that the namespace does not reference.
func (c *Client) FindMissingBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List) ([]block.Hash, error) {
	call := newNamespaceRequest(http.MethodPost, namespace, "/blocks/missing", nil)
	result, err := callJSON[api.MissingBlocks](ctx, c, call, api.BlockQuery{Blocks: refs})
	return result.Missing, err
}

// FindLostBlocks makes the cluster read its copies of refs, and returns the blocks that the namespace references and that have
// no valid copy on a running node. UploadBlocks restores them. It requires api.VerificationClusterVersion.
func (c *Client) FindLostBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List) (lost []block.Hash, err error) {
	for len(refs) > 0 {
		count, size := 1, int64(refs[0].Size)
		for ; count < min(len(refs), api.MaxBlocksPerRequest) && size+int64(refs[count].Size) <= api.MaxBlockBytesPerBatch; count++ {
			size += int64(refs[count].Size)
		}
		call := newNamespaceRequest(http.MethodPost, namespace, "/blocks/missing", url.Values{"verify": {"true"}})
		call.verificationTime = time.Duration(size/minVerificationRate) * time.Second
		result, err := callJSON[api.MissingBlocks](ctx, c, call, api.BlockQuery{Blocks: refs[:count]})
		if err != nil {
			return nil, err
		}
		lost, refs = append(lost, result.Lost...), refs[count:]
	}
	return lost, nil
}

// StagePage stages one page of a block list and returns its hash.
func (c *Client) StagePage(ctx context.Context, namespace api.NamespaceID, claims []api.BlockClaim) (block.Hash, error) {
	call := newNamespaceRequest(http.MethodPost, namespace, "/pages", nil)
	call.addVerificationTime(claims, 0)
	result, err := callJSON[api.StagePageResult](ctx, c, call, api.StagePageRequest{Blocks: claims})
	return result.Page, err
}

// FetchBlocks downloads refs in one request, which resumes after a failure. It
// calls receive once for each index, in order, with verified bytes that are
// valid only during the call.
func (c *Client) FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(index int, data []byte) error) error {
	pushed := c.pushed.takeBlocks(ctx, refs, c.verifyBlock)
	var missing block.List
	for index, ref := range refs {
		if pushed[index] == nil {
			missing = append(missing, ref)
		}
	}
	nextIndex := 0
	receivePushed := func() (err error) {
		for ; err == nil && pushed[nextIndex] != nil; nextIndex++ {
			err = receive(nextIndex, pushed[nextIndex])
		}
		return err
	}
	if err := receivePushed(); err != nil {
		return err
	}
	return c.fetchRemoteBlocks(ctx, namespace, missing, func(data []byte) error {
		if err := receive(nextIndex, data); err != nil {
			return err
		}
		nextIndex++
		return receivePushed()
	})
}

// requestBlocks calls receive with the verified bytes of each of refs, in order.
func (c *Client) requestBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(data []byte) error) error {
	// After a failure the gateway hashes too, so that it finds a bad copy and reads another.
	hasFailed := false
	for nextIndex := 0; nextIndex < len(refs); {
		call := newNamespaceRequest(http.MethodPost, namespace, "/blocks/fetch", nil)
		call.accept, call.responseSize = api.MediaTypeBlocks, refs[nextIndex:].Size()
		call.verifiesHashes = !hasFailed
		if err := call.setJSONBody(api.BlockQuery{Blocks: refs[nextIndex:]}); err != nil {
			return err
		}
		err := c.send(ctx, call, func(response *http.Response) error {
			for firstIndex := nextIndex; nextIndex < len(refs); nextIndex++ {
				data, err := c.readVerifiedBlock(response, refs[nextIndex])
				if err != nil {
					hasFailed, call.verifiesHashes = true, false
				}
				if err != nil && nextIndex > firstIndex {
					return nil // The next request asks for the remainder.
				} else if err != nil {
					return err
				}
				if err := receive(data); err != nil {
					return permanentError{err}
				}
				bufferpool.Put(data)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) readVerifiedBlock(response *http.Response, expected block.Ref) ([]byte, error) {
	frame, err := api.ReadBlockFrame(response.Body, func(size int) ([]byte, error) { return bufferpool.Get(size), nil })
	if err != nil {
		return nil, fmt.Errorf("download block %s: %w", expected.Hash, err)
	}
	return frame.Data, c.verifyBlock(block.Block{Ref: expected, Data: frame.Data})
}

func (c *Client) verifyBlock(received block.Block) error {
	err := received.Verify()
	if err != nil && c.onCorruptBlock != nil {
		c.onCorruptBlock(err)
	}
	return err
}

// ErrContentMismatch means that a revision has other content than the caller expects, as when a restore of the cluster has reused its number.
var ErrContentMismatch = errors.New("the revision has other content")

// GetBlockList returns the whole block list of file as of file.Revision.
func (c *Client) GetBlockList(ctx context.Context, namespace api.NamespaceID, file api.FileInfo) (block.List, error) {
	if file.Blocks.Size() == file.Size {
		return file.Blocks, nil
	}
	var list block.List
	for {
		query := Query{FileID: file.FileID, Seq: file.Revision}.encode("revision")
		setIfNonzero(query, "offset", len(list))
		page, err := callJSON[api.BlockListPage](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/block-list", query), nil)
		if err != nil {
			return nil, err
		}
		if list = append(list, page.Blocks...); len(list) >= page.BlockCount || len(page.Blocks) == 0 {
			break
		}
	}
	if contentID := list.ContentID(); contentID != file.ContentID {
		return nil, fmt.Errorf("block list of %q at revision %d has content ID %s, expected %s: %w", file.Path, file.Revision, contentID, file.ContentID, ErrContentMismatch)
	}
	return list, nil
}
