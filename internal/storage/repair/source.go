package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// Summarize installs the version in scope and returns the digest of the retained blocks.
func (r *Replica) Summarize(ctx context.Context, scope *repairpb.Scope) (*repairpb.Summary, error) {
	entry, err := r.installVersion(ctx, scope)
	if err != nil {
		return nil, err
	}
	summary, err := r.summarizePartition(entry.ID, heldCopies)
	return summary, cmp.Or(err, r.config.AnnounceDamage(ctx, entry.ID))
}

// ListDifference returns one page of the retained blocks in buckets that differ from the caller's,
// in the order of their records on disk.
func (r *Replica) ListDifference(ctx context.Context, request *repairpb.DifferenceRequest) (*repairpb.DifferenceResponse, error) {
	if bucketCount := len(request.Digests); int(request.FirstBucket) >= bucketCount || bucketCount > maxBucketCount {
		return nil, fmt.Errorf("first_bucket %d or bucket count %d is out of range", request.FirstBucket, bucketCount)
	}
	if request.Window >= request.WindowCount || request.WindowCount > maxWindowCount {
		return nil, fmt.Errorf("window %d or window_count %d is out of range", request.Window, request.WindowCount)
	}
	entry, err := r.installVersion(ctx, request.Scope)
	if err != nil {
		return nil, err
	}
	retained, _, err := r.listWindow(ctx, window{entry.ID, int(request.Window), int(request.WindowCount)}, heldCopies)
	if err != nil {
		return nil, err
	}
	page, nextBucket := listDifference(retained, request.Digests, int(request.FirstBucket), differencePageLength)
	return &repairpb.DifferenceResponse{Refs: page.Pack(), NextBucket: uint32(nextBucket)}, r.config.AnnounceDamage(ctx, entry.ID)
}

// Fetch returns the requested blocks of which this node has a valid copy.
func (r *Replica) Fetch(ctx context.Context, request *repairpb.FetchRequest) (*repairpb.FetchResponse, error) {
	refs, err := unpackBatch(request.Refs)
	if err != nil {
		return nil, err
	}
	class := throttle.Class(min(request.Class, uint32(throttle.Scrub)))
	readBlock := func(hash block.Hash) ([]byte, error) { return r.readVerified(hash, r.config.Store.Read) }
	if request.Class == uint32(throttle.WriteBack) {
		class, readBlock = throttle.WriteBack, r.config.Store.Read // The caller verifies the SHA-256, and has two more sources.
	}
	if err := r.config.Throttle.Acquire(ctx, class, computeCost(refs)); err != nil {
		return nil, err
	}
	response := &repairpb.FetchResponse{Blocks: make([][]byte, len(refs))}
	for index, ref := range refs {
		// An unreadable block stays empty, and the caller tries its next source.
		response.Blocks[index], err = readBlock(ref.Hash)
		response.HasUnreadableBlocks = response.HasUnreadableBlocks || errors.Is(err, segment.ErrUnreadable)
		if err != nil {
			if err := r.config.AnnounceDamage(ctx, r.config.Store.FindPartition(ref.Hash)); err != nil {
				return nil, err
			}
		}
	}
	return response, r.config.Store.GetIndexError()
}
