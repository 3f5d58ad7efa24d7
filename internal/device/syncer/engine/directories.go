package engine

import (
	"context"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// With Config.ListsOnDemand, whoever serves the directory to applications calls these methods, on any goroutine.

// WaitForListing returns once the directory of request has reached its goal. For a complete directory it does not wait for a step.
// It returns an error while the server is unreachable, and localfs.ErrChanged if request.Path no longer has request.Identity.
func (e *Engine) WaitForListing(ctx context.Context, request listings.Request) (pendingEntries []listings.Entry, err error) {
	select {
	case result := <-e.RequestListing(request):
		return result.PendingEntries, result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// RequestListing is the form of WaitForListing that does not block. The channel receives one result.
func (e *Engine) RequestListing(request listings.Request) <-chan listings.Result {
	return e.gate.PostRequest(request)
}

// IsListed reports whether all children of the directory with identity are on disk. It starts nothing, and works on a stopped engine.
func (e *Engine) IsListed(identity uint64) bool { return e.gate.IsListed(identity) }

// RecordNewDirectory takes a directory that an application has just created, so that no request has to wait for its scan.
func (e *Engine) RecordNewDirectory(identity uint64) { e.gate.RecordNewDirectory(identity) }
