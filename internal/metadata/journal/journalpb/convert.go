// Package journalpb holds the stored records, commands and queries of a journal
// shard, and their conversions to and from the public types of package api.
package journalpb

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
)

// PackHashes returns the concatenation of hashes.
func PackHashes(hashes []block.Hash) []byte {
	packed := make([]byte, 0, len(hashes)*block.HashSize)
	for index := range hashes {
		packed = append(packed, hashes[index][:]...)
	}
	return packed
}

// UnpackHashes is the inverse of PackHashes. It ignores an incomplete last hash.
func UnpackHashes(packed []byte) []block.Hash {
	hashes := slices.Grow([]block.Hash(nil), len(packed)/block.HashSize)
	for ; len(packed) >= block.HashSize; packed = packed[block.HashSize:] {
		hashes = append(hashes, block.Hash(packed))
	}
	return hashes
}

// NewOperation converts operation to its compact form, without upload tokens.
func NewOperation(operation *api.Operation) *Operation {
	compact := &Operation{
		Op:                  string(operation.Op),
		FileId:              uint64(operation.FileID),
		ParentId:            uint64(operation.ParentID),
		Path:                operation.Path,
		BaseRevision:        uint64(operation.BaseRevision),
		Blocks:              make([]byte, 0, len(operation.Blocks)*block.PackedRefSize),
		PageHashes:          PackHashes(operation.Pages),
		ConflictOf:          uint64(operation.ConflictOf),
		DestinationParentId: uint64(operation.DestinationParentID),
		Destination:         operation.Destination,
		SourceFileId:        uint64(operation.SourceFileID),
		Source:              operation.Source,
		SourceRevision:      uint64(operation.SourceRevision),
		SupersededRevision:  uint64(operation.SupersededRevision),
		SupersededFileId:    uint64(operation.SupersededFileID),
	}
	for index := range operation.Blocks {
		compact.Blocks = operation.Blocks[index].AppendPacked(compact.Blocks)
	}
	if operation.Attributes != (api.Attributes{}) {
		compact.Attributes = &Attributes{IsExecutable: operation.IsExecutable, Target: operation.Target}
		compact.Attributes.MtimeSeconds, compact.Attributes.MtimeNanos = wire.EncodeTime(operation.ModifiedTime)
	}
	return compact
}

// ToAPI converts l to its public form.
func (l *Lock) ToAPI() api.Lock {
	return api.Lock{
		FileID: api.FileID(l.GetFileId()),
		Path:   l.GetPath(),
		User:   l.GetUser(),
		Device: l.GetDevice(),
		Time:   time.Unix(0, l.GetTimeUnixNano()).UTC(),
	}
}

// ToAPI converts r to its public form.
func (r *Refusal) ToAPI() *api.Problem {
	problem := api.NewProblem(api.Code(r.Code), "%s", r.Detail)
	problem.CurrentRevision = (*api.Seq)(r.CurrentRevision)
	problem.MissingBlocks = UnpackHashes(r.MissingBlocks)
	problem.MissingPages = UnpackHashes(r.MissingPages)
	for _, fileID := range r.FileIds {
		problem.FileIDs = append(problem.FileIDs, api.FileID(fileID))
	}
	if r.OperationIndex != nil {
		problem.OperationIndex = new(int(*r.OperationIndex))
	}
	if r.Lock != nil {
		problem.Lock = new(r.Lock.ToAPI())
	}
	return problem
}

// ToAPI converts the result of an accepted commit to its public form.
func (r *Result) ToAPI() api.CommitResult {
	files := make([]api.FileResult, min(len(r.FileIds), len(r.Revisions)))
	for index := range files {
		files[index] = api.FileResult{FileID: api.FileID(r.FileIds[index]), Revision: api.Seq(r.Revisions[index])}
	}
	return api.CommitResult{Seq: api.Seq(r.Seq), Files: files}
}
