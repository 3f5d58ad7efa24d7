package client

import (
	"bytes"
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/flow"
)

// Download writes the content of file, a result of Stat or a listing, to output.
// It fetches in parallel and in bounded memory, and verifies every block before writing it.
func (c *Client) Download(ctx context.Context, namespace api.NamespaceID, file api.FileInfo, output io.Writer) error {
	if file.Kind != api.KindFile {
		return api.NewProblem(api.CodeInvalidRequest, "%q is a %s, expected a file", file.Path, file.Kind)
	}
	list, err := c.GetBlockList(ctx, namespace, file)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFetchCount)
	lastWritten := make(chan struct{})
	close(lastWritten)
	transferSize := file.Size
	for batch := range list.SplitBySize(batchSize) {
		// The size grows with each batch, so that the batches are scheduled in the order of output.
		transferSize += batch.Size()
		ctx := flow.WithTransferSize(ctx, transferSize)
		previousWritten, written := lastWritten, make(chan struct{})
		lastWritten = written
		group.Go(func() error {
			buffer := bufferpool.Get(int(batch.Size()))[:0]
			defer bufferpool.Put(buffer)
			err := c.FetchBlocks(ctx, namespace, batch, func(_ int, data []byte) error {
				buffer = append(buffer, data...)
				return nil
			})
			if err != nil {
				return err
			}
			select {
			case <-previousWritten:
			case <-ctx.Done():
				return ctx.Err()
			}
			if _, err := output.Write(buffer); err != nil {
				return err
			}
			close(written)
			return nil
		})
	}
	return group.Wait()
}

// ReadFile returns the verified content of the file at path as of seq, or as of now if seq is 0.
func (c *Client) ReadFile(ctx context.Context, namespace api.NamespaceID, path string, seq api.Seq) ([]byte, error) {
	file, err := c.Stat(ctx, namespace, Query{Path: path, Seq: seq})
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, file.Size))
	if err := c.Download(ctx, namespace, file, content); err != nil {
		return nil, err
	}
	return content.Bytes(), nil
}
