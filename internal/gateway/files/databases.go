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
			if s.commit.IsDatabaseByContentID[content.ID], err = s.service.detectDatabase(ctx, s.request, content); err != nil {
				return api.CommitResult{}, err
			}
		}
	}
}

// detectDatabase reports whether content, which is pinned or committed, starts with the signature of a database.
func (s *Service) detectDatabase(ctx context.Context, request Request, content shard.Content) (bool, error) {
	var header []byte
	err := s.SendRange(ctx, request, content, 0, api.DatabaseHeaderSize, Sink{
		CheckAccess: func(context.Context) error { return nil },
		Write: func(_ block.Ref, data []byte) error {
			header = append(header, data...)
			return nil
		},
	})
	return api.HasDatabaseSignature(header), err
}
