package client

import (
	"context"
	"io"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// UploadFile is UploadContent for a file that has not been hashed. With fixed-size blocks it reads
// a large source once. onProgress may be nil.
func (c *Client) UploadFile(ctx context.Context, namespace api.NamespaceID, source io.ReaderAt, size int64, onProgress func(byteCount int64)) (block.List, Content, error) {
	chunking, err := c.GetChunking(ctx)
	if err != nil {
		return nil, Content{}, err
	}
	if chunking.Chunker == block.Fixed && size > maxSectionSize {
		return c.uploadSections(ctx, namespace, SaveRequest{Source: source, Size: size, OnProgress: onProgress}, chunking)
	}
	list, err := chunking.HashFile(ctx, source, size)
	if err != nil {
		return nil, Content{}, err
	}
	content, err := c.UploadContent(ctx, namespace, list, source, onProgress)
	return list, content, err
}
