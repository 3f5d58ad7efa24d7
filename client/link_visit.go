package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

const (
	sharedPath             = "/v1/shared/"
	linkBatchBytes         = 4 << 20
	parallelLinkBatchCount = 16
)

// LinkVisit acts as the holder of one share link. It is safe for concurrent use.
type LinkVisit struct {
	client     *Client
	token, key string
}

// OpenShareLink takes the token or the URL of a link, and its password or "". The client needs no token of its own.
func (c *Client) OpenShareLink(ctx context.Context, link, password string) (*LinkVisit, error) {
	visit := &LinkVisit{client: c, token: link[strings.LastIndexByte(link, '/')+1:]}
	if password == "" {
		return visit, nil
	}
	result, err := callJSON[api.LinkKey](ctx, c, visit.newRequest(http.MethodPost, "/unlock"), api.UnlockLinkRequest{Password: password})
	if err != nil {
		return nil, err
	}
	visit.key = result.Key
	return visit, nil
}

func (v *LinkVisit) newRequest(method, suffix string) request {
	return request{method: method, path: sharedPath + v.token + suffix, linkKey: v.key}
}

// DownloadArchive is Client.DownloadArchive for the directory at path within a read-only link.
func (v *LinkVisit) DownloadArchive(ctx context.Context, path string, output io.Writer) error {
	call := v.newRequest(http.MethodGet, "/archive")
	call.query = Query{Path: path}.encode("")
	return v.client.downloadArchive(ctx, call, output)
}

// DescribeUploadLink returns the label and the limits of an upload link.
func (v *LinkVisit) DescribeUploadLink(ctx context.Context) (api.UploadLinkInfo, error) {
	return callCheckedJSON(ctx, v.client, v.newRequest(http.MethodGet, "/upload"), nil, func(info api.UploadLinkInfo) error {
		return block.Ref{Size: uint32(info.BlockSize)}.Validate()
	})
}

// UploadFile adds the first file.Size bytes of source, which must not change, to the directory of an upload link.
// A failure repeats only the batches in transfer. If file.Name is in use, the file gets another name.
func (v *LinkVisit) UploadFile(ctx context.Context, file api.LinkUploadCheck, source io.ReaderAt) error {
	info, err := v.DescribeUploadLink(ctx)
	if err != nil {
		return err
	}
	if _, err := callJSON[struct{}](ctx, v.client, v.newRequest(http.MethodPost, "/upload"), file); err != nil {
		return err
	}
	commit := api.LinkCommitRequest{Name: file.Name, Sender: file.Sender, FileSet: file.FileSet}
	if commit.Blocks, err = v.uploadBlocks(ctx, source, file.Size, int64(info.BlockSize)); err != nil {
		return err
	}
	if len(commit.Blocks) > block.PageLength {
		for claims := range slices.Chunk(commit.Blocks, block.PageLength) {
			staged, err := callJSON[api.LinkPage](ctx, v.client, v.newRequest(http.MethodPost, "/pages"), api.StagePageRequest{Blocks: claims})
			if err != nil {
				return err
			}
			commit.Pages = append(commit.Pages, staged.Page)
		}
		commit.Blocks = nil
	}
	_, err = callJSON[struct{}](ctx, v.client, v.newRequest(http.MethodPost, "/commits"), commit)
	return err
}

func (v *LinkVisit) uploadBlocks(ctx context.Context, source io.ReaderAt, size, blockSize int64) ([]api.BlockClaim, error) {
	claims := make([]api.BlockClaim, (size+blockSize-1)/blockSize)
	batchSize := blockSize * min(max(linkBatchBytes/blockSize, 1), api.MaxBlocksPerRequest)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelLinkBatchCount)
	for offset := int64(0); offset < size; offset += batchSize {
		if err := groupContext.Err(); err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error {
			data := bufferpool.Get(int(min(batchSize, size-offset)))
			defer bufferpool.Put(data)
			if count, err := source.ReadAt(data, offset); count < len(data) {
				return fmt.Errorf("read %d bytes at offset %d: %w", len(data), offset, err)
			}
			return v.uploadBatch(groupContext, data, int(blockSize), claims[offset/blockSize:])
		})
	}
	return claims, group.Wait()
}

// uploadBatch sends the blocks of data, and stores their claims at the start of claims.
func (v *LinkVisit) uploadBatch(ctx context.Context, data []byte, blockSize int, claims []api.BlockClaim) error {
	var blocks []block.Block
	for part := range slices.Chunk(data, blockSize) {
		blocks = append(blocks, block.New(part))
	}
	call := v.newRequest(http.MethodPost, "/blocks")
	call.contentType, call.body = api.MediaTypeBlocks, appendBlockFrames(nil, blocks)
	result, err := callCheckedJSON(ctx, v.client, call, nil, func(result api.UploadResult) error {
		return checkCount("upload tokens", len(result.Tokens), len(blocks))
	})
	for index, token := range result.Tokens {
		claims[index] = api.BlockClaim{Ref: blocks[index].Ref, Token: token}
	}
	return err
}
