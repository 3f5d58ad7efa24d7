package stale

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// ResolutionTrackerConfig holds the dependencies of a ResolutionTracker.
type ResolutionTrackerConfig struct {
	Trees        *tree.Tree
	State        *statedb.State
	Usage        interface{ HasStaleEditor(node *tree.Node) bool }
	Predecessors interface{ RecordKeptCopy(node *tree.Node) }
	Copies       interface {
		GetAuthor() names.Author
		HasOwnConflict(original *tree.Node) bool
	}
	Accesses interface {
		SetBase(document *tree.Node, base readbase.Base)
	}
}

// ResolutionTracker notices when this device's conflict copies are resolved.
type ResolutionTracker struct {
	ResolutionTrackerConfig
	// committedCopies holds the unresolved copies on the server.
	committedCopies map[*tree.Node]committedCopy
	// resolvedPackage is the original of the last resolved package, in the journal entry after resolutionCursor.
	resolvedPackage    *tree.Node
	resolutionCursor   api.Seq
	isApplyingOwnEntry bool
}

// NewResolutionTracker returns a ResolutionTracker that tracks no node yet.
func NewResolutionTracker(config ResolutionTrackerConfig) *ResolutionTracker {
	return &ResolutionTracker{ResolutionTrackerConfig: config, committedCopies: map[*tree.Node]committedCopy{}}
}

// SetOwnEntry says whether the changes that follow belong to a journal entry of this user, from any device.
func (r *ResolutionTracker) SetOwnEntry(isOwnEntry bool) { r.isApplyingOwnEntry = isOwnEntry }

type committedCopy struct {
	originalID api.FileID
	name       string
	// authoredID is the content of the copy if this device saved it, or zero.
	authoredID block.Hash
}

// TrackConflict resets the base of a document when this user resolves the conflict of this device's copy, or anyone keeps that copy.
func (r *ResolutionTracker) TrackConflict(node *tree.Node) {
	if node == r.resolvedPackage && node.Remote == nil && r.State.Cursor == r.resolutionCursor {
		r.resolvedPackage = nil
		r.Accesses.SetBase(node, readbase.Unused) // The kept copy takes its path, and has its own base.
	}
	if node.ConflictOf != 0 && node.Remote != nil {
		committed := committedCopy{originalID: node.ConflictOf, name: node.Remote.Name}
		if node.HasFlag(tree.AuthoredHere) {
			committed.authoredID = node.Remote.ID
		}
		r.committedCopies[node] = committed
	} else if resolved, wasCommitted := r.committedCopies[node]; wasCommitted {
		delete(r.committedCopies, node)
		original := r.Trees.FindByFileID(resolved.originalID)
		if original == nil || original.Remote == nil || !names.IsConflictName(resolved.name, r.Copies.GetAuthor()) {
			return
		}
		isCopyKept := !resolved.authoredID.IsZero() && resolved.authoredID == original.Remote.ID
		if isCopyKept {
			r.Predecessors.RecordKeptCopy(original)
		}
		if !original.Base.IsPinned() || !isCopyKept && !r.isApplyingOwnEntry {
			return
		}
		// The resolution says nothing about a save that is not yet a copy, or that is another copy.
		if !original.Local.DiffersFrom(original.Synced) && !r.Copies.HasOwnConflict(original) && !r.Usage.HasStaleEditor(original) {
			r.Accesses.SetBase(original, readbase.ApplyResolution(original.Remote.ID))
			if original.IsDirectory() {
				r.resolvedPackage, r.resolutionCursor = original, r.State.Cursor
			}
		}
	}
}
