// Package copies names conflict copies, links them to their originals, and knows which of them are this device's.
// It does not change the disk. A discarded base is durable before the file gets its conflict name.
package copies

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Config holds the dependencies of a Registry.
type Config struct {
	Trees   *tree.Tree
	State   *statedb.State
	Store   interface{ MarkUnsynced(directory *tree.Node) }
	Session interface{ GetIdentity() api.Identity }
	Logger  *slog.Logger
	Now     func() time.Time
	Queue   interface {
		HandleFailure(node *tree.Node, err error)
		IsTransient(node *tree.Node) bool
	}
}

// Registry names conflict copies, and knows which of them are this device's.
type Registry struct {
	Config
	// linkedNodes have a conflict link.
	linkedNodes  tree.Set
	createdCount int
}

// NewRegistry returns a Registry that tracks no node yet.
func NewRegistry(config Config) *Registry {
	return &Registry{Config: config, linkedNodes: tree.Set{}}
}

// ListOwnCopies returns this device's unresolved conflict copies of original in ID order, except those that a user has moved or renamed.
func (r *Registry) ListOwnCopies(original *tree.Node) (ownCopies []*tree.Node) {
	for node := range r.linkedNodes {
		isDeleted := node.Local == nil || node.Remote == nil && node.Synced != nil
		isMatch := node != original && node.ConflictOf == original.FileID && !isDeleted && original.Local != nil
		if isMatch && node.Local.Parent == original.Local.Parent && names.IsConflictName(node.Local.Name, r.GetAuthor()) {
			ownCopies = append(ownCopies, node)
		}
	}
	tree.SortNodes(ownCopies)
	return ownCopies
}

// HasOwnConflict reports whether ListOwnCopies has any copy of original.
func (r *Registry) HasOwnConflict(original *tree.Node) bool {
	return len(r.ListOwnCopies(original)) > 0
}

// TrackNode follows every change of node.
func (r *Registry) TrackNode(node *tree.Node) {
	r.linkedNodes.SetMembership(node, node.ConflictOf != 0 && (node.Local != nil || node.Remote != nil))
}

// ListLinkedNodes returns the nodes that have a conflict link, in ID order.
func (r *Registry) ListLinkedNodes() []*tree.Node { return tree.ListSortedNodes(r.linkedNodes) }

// CountCreatedCopies returns the number of conflicts that this run has reported.
func (r *Registry) CountCreatedCopies() int { return r.createdCount }

// GetCopyChecksum returns the checksum that conflictCopy had when this device made it.
func (r *Registry) GetCopyChecksum(conflictCopy *tree.Node) uint64 {
	return r.State.CopyChecksums[conflictCopy.ID]
}

// FindOwnCopy returns the copy that receives the next losing save of original, or nil.
func (r *Registry) FindOwnCopy(original *tree.Node) *tree.Node {
	for _, node := range slices.Backward(r.ListOwnCopies(original)) {
		if node.HasFlag(tree.OwnConflictCopy) {
			return node
		}
	}
	return nil
}

// ReleaseOwnCopy makes the next losing save of original a new copy, because it does not continue the previous one.
func (r *Registry) ReleaseOwnCopy(original *tree.Node) {
	for node := range r.linkedNodes {
		if node.ConflictOf == original.FileID && node.HasFlag(tree.OwnConflictCopy) {
			node.SetFlag(tree.OwnConflictCopy, false)
			r.Trees.MarkChanged(node)
		}
	}
}

// GetAuthor returns the user and device in the names of this device's copies.
func (r *Registry) GetAuthor() names.Author { return conflict.GetAuthor(r.Session.GetIdentity()) }

// FindConflictLocation returns a free conflict name beside current.
func (r *Registry) FindConflictLocation(current tree.Location) tree.Location {
	isTaken := func(name string) bool { return !r.Trees.IsFree(tree.Location{Parent: current.Parent, Name: name}) }
	return tree.Location{Parent: current.Parent, Name: conflict.FindCopyName(current.Name, r.Session.GetIdentity(), r.Now(), isTaken)}
}

// LinkConflict makes the next operation on node record it as a conflict of original.
func (r *Registry) LinkConflict(node, original *tree.Node) {
	node.ConflictOf = original.FileID
	node.SetFlag(tree.UnsentConflict, original.FileID != 0)
}

// ReportConflictCopy counts and logs that the local entry of node is kept at location.
func (r *Registry) ReportConflictCopy(node *tree.Node, location tree.Location, cause string) {
	r.createdCount++
	r.Logger.Warn("conflict: entry "+cause, "path", node.GetPath(tree.Local), "copy", location.Name)
}

// RecordCopyChecksum also drops the checksums of resolved copies.
func (r *Registry) RecordCopyChecksum(conflictCopy *tree.Node, checksum uint64) {
	checksums := map[tree.NodeID]uint64{conflictCopy.ID: checksum}
	for node := range r.linkedNodes {
		if node != conflictCopy && node.HasFlag(tree.OwnConflictCopy) {
			checksums[node.ID] = r.State.CopyChecksums[node.ID]
		}
	}
	r.State.CopyChecksums = checksums
}

// DescribeConflict returns the reason that status shows for the linked node.
func (r *Registry) DescribeConflict(node *tree.Node) string {
	if original := r.Trees.FindByFileID(node.ConflictOf); original != nil && original != node && original.Remote != nil {
		return fmt.Sprintf("conflict copy of %q", original.GetPath(tree.Remote))
	}
	return "changed on one device and deleted on another"
}

// RelinkConflict precedes the upload of node. A conflict copy that a change of history has undone finds its original by name.
func (r *Registry) RelinkConflict(node *tree.Node) error {
	if !node.HasFlag(tree.UnsentConflict) || node.ConflictOf != 0 || node.Local == nil {
		return nil
	}
	original := r.Trees.FindChild(tree.Local, tree.Location{Parent: node.Local.Parent, Name: names.RemoveConflictLabels(node.Local.Name)})
	switch {
	case original == nil || original == node || node.FindDocument() != node:
	case original.Remote != nil:
		r.LinkConflict(node, original)
	case original.Synced == nil && r.Queue.IsTransient(original):
		// original is about to get its file ID, unless it waits for the name of an entry that was moved into node.
		if occupant := r.Trees.FindChild(tree.Remote, original.Local.Location); occupant == nil || !occupant.IsBeneath(node) {
			return workqueue.ErrPostponed
		}
	}
	return nil
}

// ErrStaleSave makes a save wait until its base is durable. The planner then finds a conflict.
var ErrStaleSave = fmt.Errorf("based on an earlier revision; %w", workqueue.ErrCopyUnsettled)

// DiscardBase makes the local version of node conflict with the remote one, and returns ErrStaleSave.
// If the file were renamed before that is durable, a crash would make the conflict copy look like a user's rename.
func (r *Registry) DiscardBase(node *tree.Node) error {
	content := node.Synced.Content
	content.ID = readbase.UnknownContentID
	r.Trees.SetSynced(node, node.Synced.WithContent(content))
	r.Store.MarkUnsynced(node.Local.Parent)
	return ErrStaleSave
}

// ForceConflict is DiscardBase outside the execution of an action.
func (r *Registry) ForceConflict(node *tree.Node) {
	r.Queue.HandleFailure(node, r.DiscardBase(node))
}
