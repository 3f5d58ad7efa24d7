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

// Import copies the backup that summary describes from input into empty groups,
// except for the keys that isExcluded selects. A group refuses all other commands
// until it is complete. After a failure, a call with the same backup resumes.
func Import(ctx context.Context, router *route.Router, input io.Reader, summary Summary, isExcluded func(group uint32, key []byte) bool) error {
	chunkCounts := map[uint32]uint64{}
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
	_, err := ReadFile(input, importChunk)
	return err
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
