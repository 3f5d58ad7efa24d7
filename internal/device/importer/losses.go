package importer

import (
	"context"
	"io"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/readat"
)

// listLostRanges returns the blocks of the namespace's current files that have no valid copy, by file.
func (r *run) listLostRanges(ctx context.Context) (map[api.FileID][]api.LostRange, error) {
	losses, err := r.Client.GetLossStatus(ctx)
	if err != nil || losses.Version == 0 {
		return nil, err
	}
	ranges := map[api.FileID][]api.LostRange{}
	for next := new(api.FilePosition); next != nil; {
		page, err := r.Client.ListLostRanges(ctx, r.Namespace, *next)
		if err != nil {
			return nil, err
		}
		for _, lost := range page.Ranges {
			ranges[lost.FileID] = append(ranges[lost.FileID], lost)
		}
		next = page.Next
	}
	return ranges, nil
}

// uploadLostBlocks takes a source that has the content of entry, whose block list is list.
func (r *run) uploadLostBlocks(ctx context.Context, entry api.FileInfo, list block.List, source io.ReaderAt) error {
	isLost := map[block.Hash]bool{}
	for _, lost := range r.lostRanges[entry.FileID] {
		isLost[lost.Hash] = true
	}
	var offset int64
	for _, ref := range list {
		if isLost[ref.Hash] && !r.IsDryRun {
			data := make([]byte, ref.Size)
			if err := readat.ReadFull(source, data, offset); err != nil {
				return entryError{err}
			}
			if _, err := r.Client.UploadBlocks(ctx, r.Namespace, []block.Block{{Ref: ref, Data: data}}); err != nil {
				return err
			}
			delete(isLost, ref.Hash)
		}
		offset += int64(ref.Size)
	}
	return nil
}
