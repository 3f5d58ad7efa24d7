package engine

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// splitPackageSuccessor reports whether a committed directory has replaced the package root, which has excluded members.
// That move then becomes a deletion, and a save of root.
func (r *conflictResolver) splitPackageSuccessor(root *tree.Node) bool {
	if tree.FindPackage(tree.Remote, root) != root || !root.IsDeletedLocally() || r.hasRemoteChangeBeneath(root) {
		return false
	}
	successor := r.trees.FindChild(tree.Local, root.Remote.Location)
	if successor == nil || !successor.IsDirectory() || !successor.IsMoved(tree.Local) {
		return false
	}
	members := r.trees.ListSubtree(tree.Local, successor)
	if slices.ContainsFunc(members, r.isBatched) {
		return false
	}
	for _, member := range members {
		r.transferLocal(member, r.trees.AddNode(member.Kind))
	}
	return true
}
