package files

import (
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// ParseBlockFrames verifies the frames of api.MediaTypeBlocks. The blocks alias frames.
func ParseBlockFrames(frames []byte) ([]chain.Block, error) {
	var blocks []chain.Block
	for totalSize := int64(0); len(frames) > 0; {
		if len(frames) < block.PackedRefSize {
			return nil, api.NewProblem(api.CodeInvalidBlock, "header of frame %d ends after %d of %d bytes", len(blocks), len(frames), block.PackedRefSize)
		}
		ref, data := block.UnpackRef(frames), frames[block.PackedRefSize:]
		if err := ValidateRef(ref); err != nil {
			return nil, err
		}
		totalSize += int64(ref.Size)
		if err := CheckBatchLimits(len(blocks)+1, totalSize); err != nil {
			return nil, err
		}
		if len(data) < int(ref.Size) {
			return nil, api.NewProblem(api.CodeInvalidBlock, "block %s ends after %d of %d bytes", ref.Hash, len(data), ref.Size)
		}
		received := chain.NewBlock(data[:ref.Size:ref.Size])
		if received.Hash != ref.Hash {
			return nil, api.NewProblem(api.CodeInvalidBlock, "block declared as %s (%d bytes) has hash %s", ref.Hash, ref.Size, received.Hash)
		}
		blocks, frames = append(blocks, received), data[ref.Size:]
	}
	return blocks, nil
}

// ValidateRef refuses a reference with an impossible size.
func ValidateRef(ref block.Ref) error {
	if err := ref.Validate(); err != nil {
		return api.NewProblem(api.CodeInvalidBlock, "%v", err)
	}
	return nil
}

// CheckBatchLimits refuses more blocks or bytes than one request may have.
func CheckBatchLimits(blockCount int, totalSize int64) error {
	if blockCount > api.MaxBlocksPerRequest {
		return api.NewProblem(api.CodeTooLarge, "the request has more than %d blocks", api.MaxBlocksPerRequest)
	}
	if totalSize > api.MaxBlockBytesPerBatch {
		return api.NewProblem(api.CodeTooLarge, "the request's blocks have more than %d bytes", api.MaxBlockBytesPerBatch)
	}
	return nil
}

func getRef(stored chain.Block) block.Ref {
	return block.Ref{Hash: stored.Hash, Size: uint32(len(stored.Data))}
}

func sumBlockSizes(blocks []chain.Block) (size int64) {
	for _, stored := range blocks {
		size += int64(len(stored.Data))
	}
	return size
}

// writeBlocks stores three durable copies of blocks and returns their lowest GC epoch.
func (s *Service) writeBlocks(ctx context.Context, request Request, blocks []chain.Block) (uint64, error) {
	if err := s.requireRecentEditor(ctx, request.Scope); err != nil {
		return 0, err
	}
	if err := s.chargeUploadLink(ctx, request, blocks); err != nil {
		return 0, err
	}
	if err := s.chargeUpload(ctx, request, blocks); err != nil {
		return 0, err
	}
	size := sumBlockSizes(blocks)
	if size <= UnreservedBytes && workclass.FromContext(ctx) == workclass.Interactive {
		s.smallWrites.RecordStart(time.Since(s.startTime))
		defer func() { s.smallWrites.RecordEnd(time.Since(s.startTime)) }()
	}
	// The write waits for credit for as long as the disks make progress with other writes.
	request.Monitor.SuspendTimeout()
	defer request.Monitor.ResumeTimeout()
	epoch, err := s.blocks.Write(chain.WithTenant(ctx, uint64(request.Scope.Namespace)), blocks)
	if errors.Is(err, chain.ErrFull) {
		s.smallWrites.DiscardIntervals() // A gateway that still retries would otherwise look slow beside this one.
	}
	if err != nil {
		return 0, err
	}
	s.metrics.uploadedBytes.Add(float64(size))
	return epoch, nil
}

// UploadBlocks stores blocks and returns an upload token for each.
func (s *Service) UploadBlocks(ctx context.Context, request Request, blocks []chain.Block) ([]string, error) {
	if _, err := s.writeBlocks(ctx, request, blocks); err != nil {
		return nil, err
	}
	signer, tokens := s.control.Map().Secret.NewUploadTokenSigner(request.User), make([]string, len(blocks))
	for index, written := range blocks {
		tokens[index] = signer.SignRef(getRef(written))
	}
	return tokens, nil
}

// StagePage stages one page of a block list and returns its hash.
func (s *Service) StagePage(ctx context.Context, request Request, claims []api.BlockClaim) (block.Hash, error) {
	if count := len(claims); count == 0 || count > block.PageLength {
		return block.Hash{}, api.NewProblem(api.CodeInvalidRequest, "page has %d blocks, expected 1 to %d", count, block.PageLength)
	}
	proofs := s.newProofSet(request)
	if err := proofs.addClaims(claims); err != nil {
		return block.Hash{}, err
	}
	refs := make(block.List, len(claims))
	for index, claim := range claims {
		refs[index] = claim.Ref
	}
	return s.stagePage(ctx, request, refs, proofs.isProven)
}
