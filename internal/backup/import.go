package backup

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

// importChunkTimeout ends an import into a group that has lost its quorum.
const importChunkTimeout = 2 * time.Minute

// ChunkSource passes all chunks of a backup to receive. Those of one group are in order, and those of different groups may be concurrent.
type ChunkSource func(receive func(*Chunk) error) error

// NewFileSource returns the chunks of a backup file.
func NewFileSource(input io.Reader) ChunkSource {
	return func(receive func(*Chunk) error) error {
		_, err := ReadFile(input, receive)
		return err
	}
}

// Import copies the backup that summary describes from source into empty groups,
// except for the keys that isExcluded selects. A group refuses all other commands
// until it is complete. After a failure, a call with the same backup resumes.
func Import(ctx context.Context, router *route.Router, source ChunkSource, summary Summary, isExcluded func(group uint32, key []byte) bool) error {
	chunkCounts := make([]uint64, summary.GroupCount)
	isIncluded := func(group uint32, key []byte) bool { return !isExcluded(group, key) }
	importChunk := func(chunk *Chunk) error {
		ctx, cancel := context.WithTimeout(ctx, importChunkTimeout)
		defer cancel()
		request := &backuppb.ImportRequest{BackupId: summary.BackupID, ChunkIndex: chunkCounts[chunk.Group], Chunk: FilterChunk(chunk, isIncluded)}
		if err := router.Call(ctx, chunk.Group, methodImport, request, nil); err != nil {
			return fmt.Errorf("import chunk %d of group %d: %w", request.ChunkIndex, chunk.Group, err)
		}
		chunkCounts[chunk.Group]++
		return nil
	}
	// An empty first chunk reserves each group before its own periodic commands can write to it.
	for group := range uint32(summary.GroupCount) {
		if err := importChunk(&Chunk{Group: group}); err != nil {
			return err
		}
	}
	return source(importChunk)
}

// FilterChunk returns a chunk with the pairs of chunk that isIncluded selects.
func FilterChunk(chunk *Chunk, isIncluded func(group uint32, key []byte) bool) *Chunk {
	selected := &Chunk{Group: chunk.Group, IsLast: chunk.IsLast}
	for index, key := range chunk.Keys {
		if isIncluded(chunk.Group, key) {
			selected.IsContinuation = selected.IsContinuation || (index == 0 && chunk.IsContinuation)
			selected.Keys, selected.Values = append(selected.Keys, key), append(selected.Values, chunk.Values[index])
		}
	}
	return selected
}

func encodeImportCommand(request *backuppb.ImportRequest) ([]byte, error) {
	encoded, err := request.MarshalVT()
	return append([]byte{importCommandPrefix}, encoded...), err
}

func proposeImport(ctx context.Context, group *multiraft.Group, request *backuppb.ImportRequest) error {
	command, err := encodeImportCommand(request)
	if err != nil {
		return err
	}
	result, err := group.Propose(ctx, command)
	if refusal, isRefused := result.(error); isRefused {
		return refusal
	}
	return multiraft.ToRPCError(err)
}
