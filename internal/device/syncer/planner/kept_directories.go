package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// isKeptDirectory reports whether the removal of node is applied as far as omitted entries allow. It is then no pending change of its package.
func (p *Planner) isKeptDirectory(node *tree.Node) bool {
	return p.isEmptiedDirectory(node) && slices.ContainsFunc(p.trees.ListSubtree(tree.Local, node), p.conditions.HasOmittedEntries)
}

// isEmptiedDirectory reports whether every synced entry of the subtree node is a removed directory.
func (p *Planner) isEmptiedDirectory(node *tree.Node) bool {
	return node.IsRemovedDirectory(p.conditions.IsExcluded) &&
		!slices.ContainsFunc(p.trees.ListChildren(tree.Local, node), func(child *tree.Node) bool { return !child.IsNew() && !p.isEmptiedDirectory(child) })
}

func (p *Planner) isSubtreeBusy(node *tree.Node) bool {
	return slices.ContainsFunc(p.trees.ListSubtree(tree.Local, node), p.conditions.IsBusy)
}

// findReusedDirectory returns a deleted and kept directory of the package root into which an application has saved, or nil.
// Had the directory been removed, the application would have created it.
func (p *Planner) findReusedDirectory(root *tree.Node) *tree.Node {
	if root.Remote == nil {
		return nil
	}
	for _, node := range p.trees.ListSubtree(tree.Local, root) {
		if node.Remote == nil && p.isKeptDirectory(node) && slices.ContainsFunc(p.trees.ListSubtree(tree.Local, node), (*tree.Node).IsNew) {
			return node
		}
	}
	return nil
}
