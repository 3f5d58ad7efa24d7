package api

import (
	"errors"
	"fmt"
	"io"

	"github.com/tessera-drive/tessera/block"
)

// BlockClaim references a block in a commit or page. A hash alone grants
// nothing: the request must carry the block's frame or its Token, or the
// namespace must already reference the block.
type BlockClaim struct {
	block.Ref
	// Token is from an UploadResult, and proves that this user sent the bytes.
	Token string `json:"token,omitempty"`
}

// UploadResult has one upload token for each uploaded frame, in order.
type UploadResult struct {
	Tokens []string `json:"tokens"`
}

// BlockQuery names blocks to look up or fetch.
type BlockQuery struct {
	Blocks block.List `json:"blocks"`
}

// MissingBlocks holds the queried blocks that the namespace does not reference.
type MissingBlocks struct {
	Missing []block.Hash `json:"missing"`
	// Lost holds, after a verification, the referenced blocks that have no valid copy on a running node.
	Lost []block.Hash `json:"lost,omitempty"`
}

// VerificationClusterVersion is the first cluster version at which every gateway verifies stored blocks for a client or a purge.
const VerificationClusterVersion = 5

// StagePageRequest stages 1 to block.PageLength references. The namespace
// references them until the page expires, so an interrupted upload can resume.
type StagePageRequest struct {
	Blocks []BlockClaim `json:"blocks"`
}

// StagePageResult holds the block.List.PageHash of a staged page.
type StagePageResult struct {
	Page block.Hash `json:"page"`
}

// BlockListPage is part of a revision's block list, from the requested block offset.
type BlockListPage struct {
	Blocks     block.List `json:"blocks"`
	BlockCount int        `json:"block_count"` // Length of the whole list.
}

// ReadBlockFrame reads one frame of MediaTypeBlocks, without verifying its
// hash. It returns io.EOF only between frames. allocate returns a buffer of
// exactly size bytes; if it is nil, the buffer comes from the heap.
func ReadBlockFrame(reader io.Reader, allocate func(size int) ([]byte, error)) (block.Block, error) {
	var header [block.PackedRefSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return block.Block{}, err
	}
	frame := block.Block{Ref: block.UnpackRef(header[:])}
	err := frame.Validate()
	if err != nil {
		return block.Block{}, NewProblem(CodeInvalidBlock, "%v", err)
	}
	if allocate == nil {
		frame.Data = make([]byte, frame.Size)
	} else if frame.Data, err = allocate(int(frame.Size)); err != nil {
		return block.Block{}, err
	}
	if count, err := io.ReadFull(reader, frame.Data); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return block.Block{}, fmt.Errorf("block %s ends after %d of %d bytes: %w", frame.Hash, count, frame.Size, err)
	}
	return frame, nil
}
