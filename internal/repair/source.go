package repair

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/internal/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/throttle"
)

// Summarize installs the version in scope and returns the digest of the retained blocks.
func (r *Replica) Summarize(ctx context.Context, scope *repairpb.Scope) (*repairpb.Summary, error) {
	entry, err := r.installVersion(ctx, scope)
	if err != nil {
		return nil, err
	}
	retained, _ := r.config.ListBlocks(entry.ID)
	return computeSummary(retained), nil
}

// ListDifference returns one page of the retained blocks in buckets that differ from the caller's.
func (r *Replica) ListDifference(ctx context.Context, request *repairpb.DifferenceRequest) (*repairpb.DifferenceResponse, error) {
	if bucketCount := len(request.Digests); int(request.FirstBucket) >= bucketCount || bucketCount > maxBucketCount {
		return nil, fmt.Errorf("first_bucket %d or bucket count %d is out of range", request.FirstBucket, bucketCount)
	}
	entry, err := r.installVersion(ctx, request.Scope)
	if err != nil {
		return nil, err
	}
	retained, _ := r.config.ListBlocks(entry.ID)
	page, nextBucket := listDifference(retained, request.Digests, int(request.FirstBucket), differencePageLength)
	return &repairpb.DifferenceResponse{Refs: page.Pack(), NextBucket: uint32(nextBucket)}, nil
}

// Fetch returns the requested blocks of which this node has a valid copy.
func (r *Replica) Fetch(ctx context.Context, request *repairpb.FetchRequest) (*repairpb.FetchResponse, error) {
	refs, err := unpackBatch(request.Refs)
	if err != nil {
		return nil, err
	}
	class := throttle.Class(min(request.Class, uint32(throttle.Scrub)))
	if err := r.config.Throttle.Acquire(ctx, class, int(refs.Size())); err != nil {
		return nil, err
	}
	response := &repairpb.FetchResponse{Blocks: make([][]byte, len(refs))}
	for index, ref := range refs {
		// An unreadable block stays empty, and the caller tries its next source.
		response.Blocks[index], _ = r.readVerified(ref.Hash)
	}
	return response, nil
}
