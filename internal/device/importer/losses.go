package importer

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/readat"
)

// lossUploadBytes of blocks share one request.
const lossUploadBytes = 1 << 20

// findLosses reports whether a current file in the destination has a block without a valid copy.
// The cluster records losses one by one, so any other block there may be lost too.
func (r *run) findLosses(ctx context.Context) (hasLosses bool, err error) {
	losses, err := r.Client.GetLossStatus(ctx)
	if err != nil || losses.Version == 0 {
		return false, err
	}
	prefix := strings.TrimPrefix(api.FoldName(r.RemotePath)+"/", "/")
	for next := new(api.FilePosition); next != nil && !hasLosses; {
		page, err := r.Client.ListLostRanges(ctx, r.Namespace, *next)
		if err != nil {
			return false, err
		}
		next, hasLosses = page.Next, slices.ContainsFunc(page.Ranges, func(lost api.LostRange) bool { return strings.HasPrefix(api.FoldName(lost.Path), prefix) })
	}
	return hasLosses, nil
}

// uploadAllBlocks sends each block of source, whose block list is list, although the namespace references it.
func (r *run) uploadAllBlocks(ctx context.Context, list block.List, source io.ReaderAt) error {
	var batch []block.Block
	var batchOffset, offset int64
	for index, ref := range list {
		data := make([]byte, ref.Size)
		if err := readat.ReadFull(source, data, offset); err != nil {
			return entryError{err}
		}
		batch, offset = append(batch, block.Block{Ref: ref, Data: data}), offset+int64(ref.Size)
		if offset-batchOffset >= lossUploadBytes || len(batch) == api.MaxBlocksPerRequest || index == len(list)-1 {
			if _, err := r.Client.UploadBlocks(ctx, r.Namespace, batch); err != nil {
				return err
			}
			batch, batchOffset = nil, offset
		}
	}
	return nil
}
