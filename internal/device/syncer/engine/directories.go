package engine

import (
	"context"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// With Config.ListsOnDemand, whoever serves the directory to applications calls these methods, on any goroutine.
// directoryPath is relative to the root, and identity is the localfs.Info.Identity of the directory there.

// EnsureListed returns nil once the children of the directory are on disk. If they already are, it does not wait for a step.
// It returns an error while the server is unreachable, and localfs.ErrChanged if directoryPath no longer has identity.
func (e *Engine) EnsureListed(ctx context.Context, directoryPath string, identity uint64) error {
	_, err := listings.WaitForResult(ctx, e.RequestListing(directoryPath, identity, listings.Installed))
	return err
}

// EnsureSubtreeListed is EnsureListed for the directory and all directories beneath it. It precedes a move to another namespace.
func (e *Engine) EnsureSubtreeListed(ctx context.Context, directoryPath string, identity uint64) error {
	_, err := listings.WaitForResult(ctx, e.RequestListing(directoryPath, identity, listings.SubtreeInstalled))
	return err
}

// ListDirectory returns as soon as the children are known, with those that are not yet on disk. The others are on disk from then on.
func (e *Engine) ListDirectory(ctx context.Context, directoryPath string, identity uint64) (pendingEntries []listings.Entry, err error) {
	return listings.WaitForResult(ctx, e.RequestListing(directoryPath, identity, listings.Listed))
}

// RequestListing is the form of these calls that does not block. The channel receives one result.
func (e *Engine) RequestListing(directoryPath string, identity uint64, goal listings.Goal) <-chan listings.Result {
	return e.gate.PostRequest(directoryPath, identity, goal)
}

// IsListed reports whether EnsureListed would return nil at once. It starts nothing, and works on a stopped engine.
func (e *Engine) IsListed(identity uint64) bool { return e.gate.IsListed(identity) }

// RecordNewDirectory takes a directory that an application has just created, so that EnsureListed need not wait for its scan.
func (e *Engine) RecordNewDirectory(identity uint64) { e.gate.RecordNewDirectory(identity) }
