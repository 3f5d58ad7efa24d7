package load

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/bench/content"
)

// parallelFetchCount is the number of requests, of maxBatchBytes each, that sync has in flight for one download.
const parallelFetchCount = 8

// extent is the position of a block in its file. expected is nil in a remote namespace, whose content this worker does not know.
type extent struct {
	expected *body
	offset   int64
}

func (e extent) verifyBlock(ref block.Ref, data []byte) error {
	if e.expected != nil {
		return e.expected.content.VerifyAt(data, e.offset)
	}
	if actual := block.New(data).Ref; actual != ref {
		return fmt.Errorf("%w: the block at offset %d has hash %s, expected %s", content.ErrMismatch, e.offset, actual.Hash, ref.Hash)
	}
	return nil
}

// batchVerifier requires each block of one fetch once, whole and in order, because the SDK is under test too.
type batchVerifier struct {
	refs      block.List
	extents   []extent
	nextIndex int
}

func (v *batchVerifier) verifyNext(index int, data []byte) error {
	if index != v.nextIndex || index >= len(v.refs) {
		return fmt.Errorf("%w: received block %d after %d of %d blocks", content.ErrMismatch, index, v.nextIndex, len(v.refs))
	}
	if len(data) != int(v.refs[index].Size) {
		return fmt.Errorf("%w: block %d has %d bytes, expected %d", content.ErrMismatch, index, len(data), v.refs[index].Size)
	}
	v.nextIndex++
	return v.extents[index].verifyBlock(v.refs[index], data)
}

func (v *batchVerifier) verifyComplete() error {
	if v.nextIndex < len(v.refs) {
		return fmt.Errorf("%w: received %d of %d blocks", content.ErrMismatch, v.nextIndex, len(v.refs))
	}
	return nil
}

// listBlocks returns the blocks of files in order, each with its extent.
func (n *namespace) listBlocks(ctx context.Context, sdk *client.Client, files []api.FileInfo) (refs block.List, extents []extent, err error) {
	for _, info := range files {
		var next extent
		if !n.IsRemote {
			if next.expected = n.findBody(info.ContentID); next.expected == nil {
				return nil, nil, fmt.Errorf("%w: no device wrote content ID %s", content.ErrMismatch, info.ContentID)
			}
		}
		list, err := sdk.GetBlockList(ctx, n.id, info)
		if err != nil {
			return nil, nil, err
		}
		if n.IsRemote && list.ContentID() != info.ContentID || !n.IsRemote && list.Size() != next.expected.content.Size() {
			return nil, nil, fmt.Errorf("%w: %d blocks of %d bytes are not those of content ID %s", content.ErrMismatch, len(list), list.Size(), info.ContentID)
		}
		for _, ref := range list {
			refs, extents = append(refs, ref), append(extents, next)
			next.offset += int64(ref.Size)
		}
	}
	return refs, extents, nil
}

// fetchFiles downloads files in shared requests, up to requestLimit at a time, and compares every byte with
// what their authors wrote. In a remote namespace, it checks that the bytes hash to the content IDs.
func (n *namespace) fetchFiles(ctx context.Context, sdk *client.Client, files []api.FileInfo, requestLimit int) error {
	refs, extents, err := n.listBlocks(ctx, sdk, files)
	if err != nil {
		return err
	}
	fetchBatch := func(ctx context.Context, batch block.List, extents []extent) error {
		verifier := batchVerifier{refs: batch, extents: extents}
		if err := sdk.FetchBlocks(ctx, n.id, batch, verifier.verifyNext); err != nil {
			return err
		}
		return verifier.verifyComplete()
	}
	byteCount := refs.Size()
	if byteCount <= maxBatchBytes && len(refs) <= block.PageLength { // Most downloads need no goroutine.
		return fetchBatch(ctx, refs, extents)
	}
	requests, ctx := errgroup.WithContext(flow.WithTransferSize(ctx, byteCount))
	requests.SetLimit(requestLimit)
	for batch := range refs.SplitBySize(maxBatchBytes) {
		batchExtents := extents[:len(batch)]
		extents = extents[len(batch):]
		requests.Go(func() error { return fetchBatch(ctx, batch, batchExtents) })
	}
	return requests.Wait()
}
