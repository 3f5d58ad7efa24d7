package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// decideLocalMove first applies the remote moves and deletions of entries in the subdirectories of node that
// the move excludes. Afterwards scans omit those entries, so they would stay on disk. A busy entry does not delay the move.
func (p *Planner) decideLocalMove(node *tree.Node) Action {
	action := p.decideLocalLocation(node, MoveLocal)
	if action.Kind != MoveLocal {
		return action
	}
	for _, descendant := range p.trees.ListSubtree(tree.Local, node)[1:] {
		isLeaving := descendant.IsMoved(tree.Remote) || descendant.Synced != nil && descendant.Remote == nil
		if isLeaving && !p.conditions.IsBusy(descendant) && p.conditions.IsExcluded(descendant.Local.Parent) {
			return Action{Kind: awaitDescendant, Node: node, Other: descendant}
		}
	}
	return action
}

// decideLocalLocation returns kind (Download or MoveLocal) once the remote location of node is free on the disk.
func (p *Planner) decideLocalLocation(node *tree.Node, kind Kind) Action {
	location := node.Remote.Location
	if location.Parent.IsDeletedLocally() {
		return p.cancelDeletion(KeepRemote, location.Parent)
	}
	if missing := location.Parent; missing.Local == nil {
		for missing.Remote.Parent.Local == nil && missing.Remote.Parent.Synced == nil { // Each of these waits only for its parent.
			missing = missing.Remote.Parent
		}
		return Action{Kind: awaitNode, Node: node, Other: missing}
	}
	if blocker := findCycleBlocker(node, location.Parent, func(ancestor *tree.Node) *tree.Node { return ancestor.Local.Parent }); blocker != nil {
		return Action{Kind: awaitNode, Node: node, Other: blocker}
	}
	occupant := p.findOccupant(tree.Local, location, node)
	switch {
	case occupant == nil:
		return Action{Kind: kind, Node: node}
	case p.conditions.IsBusy(occupant) && !p.isLeftoverDirectory(occupant):
		return Action{Kind: Wait, Node: node, Other: occupant}
	case kind == Download && occupant.Remote == nil && occupant.Kind == node.Kind:
		if occupant.IsDirectory() && occupant.IsMoved(tree.Local) && tree.FindPackage(tree.Local, occupant) == nil {
			return p.cancelDeletion(KeepLocal, occupant) // The merge would hide the move, which keeps its entries.
		}
		return Action{Kind: Rebind, Node: occupant, Other: node}
	}
	return Action{Kind: awaitLocalName, Node: node, Other: occupant}
}

// isLeftoverDirectory reports whether the server has deleted node, and only unsynced entries can keep it on disk. It then waits for retries without end.
func (p *Planner) isLeftoverDirectory(node *tree.Node) bool {
	return node.IsDirectory() && node.Remote == nil && node.Local == node.Synced &&
		!slices.ContainsFunc(p.trees.ListChildren(tree.Local, node), func(child *tree.Node) bool { return !p.isLeftoverDirectory(child) })
}

// decideRemoteLocation returns kind (Upload or MoveRemote) once the local location of node is free on the server.
func (p *Planner) decideRemoteLocation(node *tree.Node, kind Kind) Action {
	location := node.Local.Location
	if parent := location.Parent; parent.Remote == nil && p.conditions.GetBatchedAction(parent) != Upload {
		if parent.Synced != nil {
			return p.cancelDeletion(KeepLocal, parent)
		}
		return Action{Kind: awaitNode, Node: node, Other: parent}
	}
	if blocker := findCycleBlocker(node, location.Parent, p.getParentAfterCommit); blocker != nil {
		return Action{Kind: awaitNode, Node: node, Other: blocker}
	}
	if occupant := p.findOccupant(tree.Remote, location, node); occupant != nil {
		if batched := p.conditions.GetBatchedAction(occupant); batched != DeleteRemote && batched != VacateRemote {
			return p.decideRemoteCollision(node, occupant)
		}
	}
	// Of several new spellings of one name, the smallest takes it.
	for sibling := range p.trees.FindOccupants(tree.Local, location) {
		if sibling != node && p.conditions.GetBatchedAction(sibling) != None {
			return Action{Kind: Wait, Node: node}
		}
		if sibling.Local.Name < location.Name && p.findOccupant(tree.Remote, location, nil) != node {
			return Action{Kind: awaitNode, Node: node, Other: sibling}
		}
	}
	if kind == MoveRemote && (!node.IsDirectory() || names.IsPackage(node.Remote.Name)) && p.conditions.IsRemovalHeld(node) {
		return Action{Kind: Wait, Node: node} // A new version may yet take the old name, and with it the history.
	}
	return Action{Kind: kind, Node: node}
}

// decideRemoteCollision handles a local entry whose location occupant holds on the server.
func (p *Planner) decideRemoteCollision(node, occupant *tree.Node) Action {
	if p.conditions.IsBusy(occupant) {
		return Action{Kind: Wait, Node: node, Other: occupant}
	}
	isLeaving := occupant.IsDeletedLocally() || occupant.IsMoved(tree.Local) && !occupant.IsMoved(tree.Remote)
	if occupant.Kind == node.Kind {
		// Prefer the exact spelling if several local entries could be the occupant.
		match := p.findOccupant(tree.Local, occupant.Remote.Location, nil)
		isMatchNew := occupant.Local == nil && match.Remote == nil
		isSameEntry := isMatchNew && match == node
		isSaveByRename := isLeaving && !node.IsDirectory() && occupant.Remote.Name == node.Local.Name
		if isSameEntry || isSaveByRename {
			return Action{Kind: Rebind, Node: node, Other: occupant}
		}
		if isMatchNew && match.Synced == nil && match.Kind == node.Kind && !isLeaving {
			return Action{Kind: awaitNode, Node: node, Other: match} // It then shows that two local names collide.
		}
	}
	if isLeaving {
		return Action{Kind: awaitRemoteName, Node: node, Other: occupant}
	}
	return Action{Kind: RenameCollision, Node: node, Other: occupant}
}

// findOccupant returns a node other than excluded at location: the exact spelling, or else the smallest.
func (p *Planner) findOccupant(side tree.Side, location tree.Location, excluded *tree.Node) *tree.Node {
	var best *tree.Node
	for occupant := range p.trees.FindOccupants(side, location) {
		switch name := occupant.GetEntry(side).Name; {
		case occupant == excluded:
		case name == location.Name:
			return occupant
		case excluded != nil && tree.IsCherokeePair(occupant, excluded):
		case best == nil || name < best.GetEntry(side).Name:
			best = occupant
		}
	}
	return best
}

// getParentAfterCommit returns the remote parent of node once the commit being assembled is applied.
func (p *Planner) getParentAfterCommit(node *tree.Node) *tree.Node {
	if node.Remote == nil || p.conditions.GetBatchedAction(node) == MoveRemote {
		return node.Local.Parent
	}
	return node.Remote.Parent
}

// findCycleBlocker returns nil unless newParent is beneath node. It then returns
// the nearest directory between them about whose parent the two sides disagree.
func findCycleBlocker(node, newParent *tree.Node, getParent func(*tree.Node) *tree.Node) *tree.Node {
	if !node.IsDirectory() {
		return nil
	}
	var blocker *tree.Node
	for ancestor := newParent; ancestor.ID != tree.RootID; ancestor = getParent(ancestor) {
		if ancestor == node {
			return blocker
		}
		if blocker == nil && (ancestor.Local == nil || ancestor.Remote == nil || ancestor.Local.Parent != ancestor.Remote.Parent) {
			blocker = ancestor
		}
	}
	return nil
}
