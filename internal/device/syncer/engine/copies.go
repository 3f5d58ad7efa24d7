package engine

import (
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// copyRegistry names conflict copies, and knows which of them are this device's.
type copyRegistry struct {
	*syncedDirectory
	usage *usageMonitor

	// linkedNodes have a conflict link.
	linkedNodes tree.Set
	// committedCopies holds the unresolved copies on the server.
	committedCopies map[*tree.Node]committedCopy
	createdCount    int
	// resolvedPackage is the original of the last resolved package, in the journal entry after resolutionCursor.
	resolvedPackage  *tree.Node
	resolutionCursor api.Seq
}

type committedCopy struct {
	originalID api.FileID
	name       string
	// authoredID is the content of the copy if this device saved it, or zero.
	authoredID block.Hash
}

func newCopyRegistry(directory *syncedDirectory, usage *usageMonitor) *copyRegistry {
	return &copyRegistry{
		syncedDirectory: directory, usage: usage,
		linkedNodes: tree.Set{}, committedCopies: map[*tree.Node]committedCopy{},
	}
}

// trackConflict resets the base of a document when this user resolves the conflict of this device's copy, or anyone keeps that copy.
func (r *copyRegistry) trackConflict(node *tree.Node) {
	r.linkedNodes.SetMembership(node, node.ConflictOf != 0 && (node.Local != nil || node.Remote != nil))
	if node == r.resolvedPackage && node.Remote == nil && r.state.Cursor == r.resolutionCursor {
		r.resolvedPackage = nil
		r.accesses.setBase(node, readbase.Unused) // The kept copy takes its path, and has its own base.
	}
	if node.ConflictOf != 0 && node.Remote != nil {
		committed := committedCopy{originalID: node.ConflictOf, name: node.Remote.Name}
		if node.HasFlag(tree.AuthoredHere) {
			committed.authoredID = node.Remote.ID
		}
		r.committedCopies[node] = committed
	} else if resolved, wasCommitted := r.committedCopies[node]; wasCommitted {
		delete(r.committedCopies, node)
		original := r.trees.FindByFileID(resolved.originalID)
		if original == nil || original.Remote == nil || !names.IsConflictName(resolved.name, r.getAuthor()) {
			return
		}
		isCopyKept := !resolved.authoredID.IsZero() && resolved.authoredID == original.Remote.ID
		if isCopyKept {
			r.predecessors.recordKeptCopy(original)
		}
		if !original.Base.IsPinned() || !isCopyKept && !r.accesses.isApplyingOwnEntry {
			return
		}
		// The resolution says nothing about a save that is not yet a copy, or that is another copy.
		if !original.Local.DiffersFrom(original.Synced) && !r.hasOwnConflict(original) && !r.usage.hasStaleEditor(original) {
			r.accesses.setBase(original, readbase.ApplyResolution(original.Remote.ID))
			if original.IsDirectory() {
				r.resolvedPackage, r.resolutionCursor = original, r.state.Cursor
			}
		}
	}
}

// listOwnCopies returns this device's unresolved conflict copies of original in ID order, except those that a user has moved or renamed.
func (r *copyRegistry) listOwnCopies(original *tree.Node) (ownCopies []*tree.Node) {
	for node := range r.linkedNodes {
		isDeleted := node.Local == nil || node.Remote == nil && node.Synced != nil
		isMatch := node != original && node.ConflictOf == original.FileID && !isDeleted && original.Local != nil
		if isMatch && node.Local.Parent == original.Local.Parent && names.IsConflictName(node.Local.Name, r.getAuthor()) {
			ownCopies = append(ownCopies, node)
		}
	}
	tree.SortNodes(ownCopies)
	return ownCopies
}

func (r *copyRegistry) hasOwnConflict(original *tree.Node) bool {
	return len(r.listOwnCopies(original)) > 0
}

// findOwnCopy returns the copy that receives the next losing save of original, or nil.
func (r *copyRegistry) findOwnCopy(original *tree.Node) *tree.Node {
	for _, node := range slices.Backward(r.listOwnCopies(original)) {
		if node.HasFlag(tree.OwnConflictCopy) {
			return node
		}
	}
	return nil
}

// releaseOwnCopy makes the next losing save of original a new copy, because it does not continue the previous one.
func (r *copyRegistry) releaseOwnCopy(original *tree.Node) {
	for node := range r.linkedNodes {
		if node.ConflictOf == original.FileID && node.HasFlag(tree.OwnConflictCopy) {
			node.SetFlag(tree.OwnConflictCopy, false)
			r.trees.MarkChanged(node)
		}
	}
}

func (r *copyRegistry) getAuthor() names.Author { return conflict.GetAuthor(r.remote.identity) }

func (r *copyRegistry) findConflictLocation(current tree.Location) tree.Location {
	isTaken := func(name string) bool { return !r.trees.IsFree(tree.Location{Parent: current.Parent, Name: name}) }
	return tree.Location{Parent: current.Parent, Name: conflict.FindCopyName(current.Name, r.remote.identity, r.config.Now(), isTaken)}
}

// linkConflict makes the next operation on node record it as a conflict of original.
func (r *copyRegistry) linkConflict(node, original *tree.Node) {
	node.ConflictOf = original.FileID
	node.SetFlag(tree.UnsentConflict, original.FileID != 0)
}

func (r *copyRegistry) reportConflictCopy(node *tree.Node, location tree.Location, cause string) {
	r.createdCount++
	r.config.Logger.Warn("conflict: entry "+cause, "path", node.GetPath(tree.Local), "copy", location.Name)
}

// recordCopyChecksum also drops the checksums of resolved copies.
func (r *copyRegistry) recordCopyChecksum(conflictCopy *tree.Node, checksum uint64) {
	checksums := map[tree.NodeID]uint64{conflictCopy.ID: checksum}
	for node := range r.linkedNodes {
		if node != conflictCopy && node.HasFlag(tree.OwnConflictCopy) {
			checksums[node.ID] = r.state.CopyChecksums[node.ID]
		}
	}
	r.state.CopyChecksums = checksums
}

func (r *copyRegistry) describeConflict(node *tree.Node) string {
	if original := r.trees.FindByFileID(node.ConflictOf); original != nil && original != node && original.Remote != nil {
		return fmt.Sprintf("conflict copy of %q", original.GetPath(tree.Remote))
	}
	return "changed on one device and deleted on another"
}
