package planner

import (
	"cmp"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// cancelDeletion returns KeepLocal or KeepRemote for one node, or for the subtree of a directory that the surviving side has moved.
func (p *Planner) cancelDeletion(kind Kind, node *tree.Node) Action {
	node = cmp.Or(findMovedAncestor(node), node)
	if p.conditions.IsBusy(node) || kind == KeepRemote && p.conditions.IsRemovalHeld(node) {
		return Action{Kind: Wait, Node: node}
	}
	side := tree.Local
	if kind == KeepRemote {
		side = tree.Remote
	}
	if node.IsMoved(side) {
		return Action{Kind: kind, Node: node, Members: p.trees.ListSubtree(side, node)}
	}
	return Action{Kind: kind, Node: node, Members: []*tree.Node{node}}
}

// findMovedAncestor returns a directory outside any package that was moved here, and that the server has deleted along with node, or nil.
func findMovedAncestor(node *tree.Node) (moved *tree.Node) {
	for ancestor := node; ancestor.Local != nil && ancestor.Synced != nil && ancestor.Remote == nil; ancestor = ancestor.Local.Parent {
		if ancestor != node && ancestor.IsMoved(tree.Local) && tree.FindPackage(tree.Local, ancestor) == nil {
			moved = ancestor
		}
	}
	return moved
}

func (p *Planner) decideRemotelyDeleted(node *tree.Node) Action {
	if resolveNode(node) == conflict.KeepLocal {
		return p.cancelDeletion(KeepLocal, node)
	}
	return p.decideLocalRemoval(node)
}

// decideLocalRemoval waits until a directory is empty. A child that stays cancels the deletion itself.
func (p *Planner) decideLocalRemoval(node *tree.Node) Action {
	if children := p.trees.ListChildren(tree.Local, node); len(children) > 0 {
		// A child that is in sync is in no queue, so a kept directory must not hide it.
		index := slices.IndexFunc(children, func(child *tree.Node) bool { return !p.isKeptDirectory(child) || !p.isSubtreeBusy(child) })
		return Action{Kind: awaitDescendant, Node: node, Other: children[max(index, 0)]}
	}
	return Action{Kind: DeleteLocal, Node: node}
}

// decideLocallyDeleted deletes the topmost deleted directory in one operation.
func (p *Planner) decideLocallyDeleted(node *tree.Node) Action {
	switch parent := node.Remote.Parent; {
	case p.conditions.IsRemovalHeld(node):
		// Downloading now would also be wrong: an application that is between the
		// steps of a save would replace the newer revision without a conflict.
		return Action{Kind: Wait, Node: node}
	case resolveNode(node) == conflict.KeepRemote:
		return p.cancelDeletion(KeepRemote, node)
	case parent.IsDeletedLocally():
		return Action{Kind: awaitNode, Node: node, Other: parent}
	}
	if action, isWaiting := p.waiting[node]; isWaiting && (action.Other == nil || action.Other.Local != nil && !action.Other.IsInSync()) {
		return action
	}
	action := p.decideSubtreeDeletion(node)
	if action.Kind == Wait || action.Kind == awaitDescendant {
		p.waiting[node] = action
	}
	return action
}

func (p *Planner) decideSubtreeDeletion(node *tree.Node) Action {
	for _, descendant := range p.trees.ListSubtree(tree.Remote, node)[1:] {
		switch {
		case descendant.Local != nil:
			return Action{Kind: awaitDescendant, Node: node, Other: descendant}
		case !descendant.IsDirectory() && names.IsDisposable(descendant.GetPath(tree.Remote), descendant.Remote.Size):
			// No device downloads it, and it holds no data.
		case resolveNode(descendant) == conflict.KeepRemote:
			return p.cancelDeletion(KeepRemote, node)
		case p.conditions.IsBusy(descendant), p.conditions.IsRemovalHeld(descendant):
			return Action{Kind: Wait, Node: node}
		}
	}
	return Action{Kind: DeleteRemote, Node: node}
}
