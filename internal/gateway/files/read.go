package files

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// Sink receives the blocks of a download in order.
type Sink struct {
	// CheckAccess fails if the caller may no longer read the content. It tells a purged block from a lost one.
	CheckAccess func(context.Context) error
	// VerifiesHashes tells SendBlocks that the recipient verifies each SHA-256, so the checksums of the pieces suffice.
	VerifiesHashes bool
	// Write must not modify data, or use it after returning.
	Write func(ref block.Ref, data []byte) error
}

// CheckBlocksAreReferenced authorizes a read by hash. A hash is not a credential: the namespace must reference every block.
func (s *Service) CheckBlocksAreReferenced(ctx context.Context, scope shard.Scope, refs block.List) error {
	missing, err := s.shards.FindMissingBlocks(ctx, scope, refs)
	if err != nil || len(missing) == 0 {
		return err
	}
	problem := api.NewProblem(api.CodeNotFound, "namespace %s does not reference %d of the blocks, such as %s", scope.Namespace, len(missing), missing[0])
	problem.MissingBlocks = missing
	return problem
}

// SendBlocks writes refs to sink, reading ahead. The caller has authorized the read.
func (s *Service) SendBlocks(ctx context.Context, request Request, refs block.List, sink Sink) error {
	sender := s.newBlockSender(ctx, request, sink, block.MaxSize)
	defer sender.close()
	for _, ref := range refs {
		if err := sender.addSpan(ref, chain.Span{End: ref.Size}); err != nil {
			return err
		}
	}
	return sender.sendRemaining()
}

// SendRange writes the bytes of content from offset start up to end to sink. Of the first and last block,
// it reads only the pieces that the range needs. The caller has authorized the read.
func (s *Service) SendRange(ctx context.Context, request Request, content shard.Content, start, end int64, sink Sink) error {
	sender := s.newBlockSender(ctx, request, sink, end-start+2*chain.PieceSize)
	defer sender.close()
	isSelected := func(offset, size int64) bool { return offset < end && offset+size > start }
	queueBlocks := func(refs block.List, offset int64) error {
		for _, ref := range refs {
			if size := int64(ref.Size); isSelected(offset, size) {
				if err := sender.addSpan(ref, chain.Span{Start: uint32(max(start-offset, 0)), End: uint32(min(end-offset, size))}); err != nil {
					return err
				}
			}
			offset += int64(ref.Size)
		}
		return nil
	}
	if err := queueBlocks(content.Blocks, 0); err != nil {
		return err
	}
	var offset int64
	for _, page := range content.Pages {
		if isSelected(offset, page.Size) {
			refs, err := s.readCachedPage(ctx, request.Scope, page.Hash)
			if err == nil {
				err = queueBlocks(refs, offset)
			}
			if err != nil {
				return err
			}
		}
		offset += page.Size
	}
	return sender.sendRemaining()
}

// ReadBlockList returns the references of a file from index offset to the end of that page.
func (s *Service) ReadBlockList(ctx context.Context, scope shard.Scope, selector shard.Selector, offset uint64) (api.BlockListPage, error) {
	_, content, err := s.shards.OpenFile(ctx, scope, selector)
	result := api.BlockListPage{Blocks: block.List{}, BlockCount: content.BlockCount}
	if err != nil || offset >= uint64(content.BlockCount) {
		return result, err
	}
	page := content.Blocks
	if len(content.Pages) > 0 {
		if page, err = s.readContentPage(ctx, scope, content.Pages[offset/block.PageLength].Hash); err != nil {
			return result, err
		}
	}
	result.Blocks = page[offset%block.PageLength:]
	return result, nil
}
