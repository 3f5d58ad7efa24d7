package engine

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// recordUnreadMembers is recordUnreadDeparture for the deletion of root from a package, whose base applies to its members.
func (c *saveChecker) recordUnreadMembers(root *tree.Node) {
	document := root.FindDocument()
	if document == root || root.Remote.Parent.Local == nil || !document.HasUnreadRevision() {
		return
	}
	isForeign := func(member *tree.Node) bool { return !member.IsDirectory() && !member.HasFlag(tree.AuthoredHere) }
	if slices.ContainsFunc(c.trees.ListSubtree(tree.Remote, root), isForeign) {
		c.recordFormerPath(root, root.Remote.GetPath(tree.Local))
	}
}

// releaseMemberPath precedes the commit of node. A member that is created after its package was read is no stale save.
func (c *saveChecker) releaseMemberPath(node *tree.Node) {
	if document := node.FindDocument(); document != node && node.Local != nil && !document.HasUnreadRevision() {
		c.state.UnreadDepartures.DeleteRecord(node.GetPath(tree.Local))
	}
}
