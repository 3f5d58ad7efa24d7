package client

import (
	"bytes"
	"context"
	"errors"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// BlockFetcher is the download interface of *Client.
type BlockFetcher interface {
	FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(index int, data []byte) error) error
}

// NewFetchFunc returns the function through which block.Chunking.HashRevision reads blocks of namespace.
func NewFetchFunc(fetcher BlockFetcher, namespace api.NamespaceID) block.FetchFunc {
	return func(ctx context.Context, ref block.Ref) (data []byte, err error) {
		err = fetcher.FetchBlocks(ctx, namespace, block.List{ref}, func(_ int, received []byte) error {
			data = bytes.Clone(received)
			return nil
		})
		if isFinalRefusal(err) {
			return nil, nil
		}
		return data, err
	}
}

// isFinalRefusal reports whether a repetition of the read that gave err would fail too.
func isFinalRefusal(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && (problem.Code == api.CodeBlockLost || problem.Status < http.StatusInternalServerError && problem.Status != http.StatusTooManyRequests)
}

// hashRevision returns the block list of save. It depends only on the source and the base revision, so a repeated save is the same request.
func (c *Client) hashRevision(ctx context.Context, namespace api.NamespaceID, save SaveRequest, chunking block.Chunking) (block.List, error) {
	var previous block.List
	if save.BaseRevision != 0 && chunking.CanRealign(save.Size) {
		base, err := c.Stat(ctx, namespace, Query{Path: save.Path, Seq: save.BaseRevision})
		if err == nil {
			previous, err = c.GetBlockList(ctx, namespace, base)
		}
		if err != nil && !isFinalRefusal(err) { // The commit reports a refusal.
			return nil, err
		}
	}
	return chunking.HashRevision(ctx, save.Source, save.Size, previous, NewFetchFunc(c, namespace))
}
