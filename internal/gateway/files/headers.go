package files

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// ReadFileHeader returns the first api.DatabaseHeaderSize bytes of the revision file, or all of a shorter one.
func (s *Service) ReadFileHeader(ctx context.Context, request Request, file api.FileInfo) ([]byte, error) {
	_, content, err := s.shards.OpenFile(ctx, request.Scope, shard.Selector{FileID: file.FileID, Seq: file.Revision})
	if err != nil {
		return nil, err
	}
	return s.readHeader(ctx, request, content)
}
