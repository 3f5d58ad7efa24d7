package httpapi

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// checkContentAccess is checkFileAccess that also fails for a purged version.
func (h *Handler) checkContentAccess(ctx context.Context, call *call, selector shard.Selector) error {
	if call.access == accessPublic {
		if err := h.checkFileIsShared(ctx, call, selector.FileID); err != nil {
			return err
		}
	}
	return h.checkNotPurged(ctx, call, selector)
}

// checkNotPurged also fails if the user of call is no member.
func (h *Handler) checkNotPurged(ctx context.Context, call *call, selector shard.Selector) error {
	file, err := h.shards.StatFile(ctx, call.scope, selector)
	if err == nil && file.IsContentPurged {
		return api.NewProblem(api.CodePurged, "the content of revision %d of file ID %s was purged by an administrator", file.Revision, file.FileID)
	}
	return err
}
