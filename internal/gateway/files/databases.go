package files

import (
	"context"
	"errors"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// mayReplaceDatabase is false if every operation is a put whose first block is among attached and starts no database.
// The shard then looks for no logs.
func mayReplaceDatabase(operations []api.Operation, attached []chain.Block) bool {
	startsOtherFile := make(map[block.Hash]bool, len(attached))
	for _, received := range attached {
		startsOtherFile[received.Hash] = len(received.Data) >= api.DatabaseHeaderSize && !api.HasDatabaseSignature(received.Data)
	}
	for index := range operations {
		if operation := &operations[index]; operation.Op != api.OpPut || len(operation.Blocks) == 0 || !startsOtherFile[operation.Blocks[0].Hash] {
			return true
		}
	}
	return false
}

// proposeCommit commits s. If a replaced file has a sibling with the name of a database log,
// the shard refuses until s states whether the new content is a database.
func (s *save) proposeCommit(ctx context.Context) (api.CommitResult, error) {
	for {
		result, commitError := s.service.shards.Commit(ctx, s.request.Scope, s.commit)
		if s.commit.KeepLogs || !errors.Is(commitError, shard.ErrStalePins) {
			return result, commitError
		}
		preview, err := s.service.shards.PreviewCommit(ctx, s.request.Scope, s.commit)
		if err != nil || len(preview.Unclassified) == 0 {
			return result, commitError // The next attempt obtains the verdict.
		}
		if s.commit.IsDatabaseByContentID == nil {
			s.commit.IsDatabaseByContentID = map[block.Hash]bool{}
		}
		for _, content := range preview.Unclassified {
			header, err := s.service.readHeader(ctx, s.request, content)
			if err != nil {
				return api.CommitResult{}, err
			}
			if s.commit.IsDatabaseByContentID[content.ID] = api.HasDatabaseSignature(header); api.HasDuckDBSignature(header) {
				s.commit.DuckDBContentIDs = append(s.commit.DuckDBContentIDs, content.ID)
			}
		}
		if errors.Is(commitError, shard.ErrStalePinsAfterUnknownOutcome) {
			return result, commitError // retryStalePins must see it.
		}
	}
}

// readHeader returns the first api.DatabaseHeaderSize bytes of content, which is pinned or committed.
func (s *Service) readHeader(ctx context.Context, request Request, content shard.Content) ([]byte, error) {
	var header []byte
	err := s.SendRange(ctx, request, content, 0, api.DatabaseHeaderSize, Sink{
		CheckAccess: func(context.Context) error { return nil },
		Write: func(_ block.Ref, data []byte) error {
			header = append(header, data...)
			return nil
		},
	})
	return header, err
}
