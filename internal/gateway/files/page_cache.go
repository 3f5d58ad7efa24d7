package files

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxCachedPageCount pages take 36 MiB, and describe 4 TiB of blocks of 4 MiB.
const maxCachedPageCount = 1024

// pageCache holds pages of block lists by their hash, so an entry never becomes stale.
type pageCache = lru.Cache[block.Hash, block.List]

func newPageCache() *pageCache {
	cache, _ := lru.New[block.Hash, block.List](maxCachedPageCount) // Only a size below 1 fails.
	return cache
}

// readCachedPage is readContentPage for a caller whose access to a content with that page has been checked.
func (s *Service) readCachedPage(ctx context.Context, scope shard.Scope, page block.Hash) (block.List, error) {
	if refs, isCached := s.pages.Get(page); isCached {
		return refs, nil
	}
	refs, err := s.readContentPage(ctx, scope, page)
	if err == nil {
		s.pages.Add(page, refs)
	}
	return refs, err
}

// readContentPage reads a page of a committed revision, which only a purge removes.
func (s *Service) readContentPage(ctx context.Context, scope shard.Scope, page block.Hash) (block.List, error) {
	refs, err := s.shards.ReadPage(ctx, scope, page)
	if api.GetCode(err) == api.CodeMissingBlocks {
		return nil, api.NewProblem(api.CodePurged, "the file was purged during the request")
	}
	return refs, err
}
