package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/syncer/names"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// findPackage returns the outermost package that is or contains node on side, or nil.
func findPackage(side tree.Side, node *tree.Node) *tree.Node {
	var outermost *tree.Node
	for ; node.ID != tree.RootID && node.GetEntry(side) != nil; node = node.GetEntry(side).Parent {
		if node.IsDirectory() && names.IsPackage(node.GetEntry(side).Name) {
			outermost = node
		}
	}
	return outermost
}

// isPreparation reports whether an action only establishes what has changed.
func isPreparation(kind Kind) bool { return kind == Hash || kind == SetBase || kind == Rebind }

// decideWithPackage replaces the action of a package member with one for the whole package.
func (p *Planner) decideWithPackage(node *tree.Node) Action {
	action := p.decideNode(node)
	if action.Kind == None || action.Kind == Wait || action.Kind == Skip || isPreparation(action.Kind) {
		return action
	}
	root := findPackage(tree.Local, node)
	if root == nil {
		root = findPackage(tree.Remote, node)
	}
	if root == nil {
		return action
	}
	decision, isCached := p.packages[root]
	if !isCached {
		if p.needsLocation(root) {
			if node == root {
				return action
			}
			return Action{Kind: awaitNode, Node: node, Other: root}
		}
		packageAction := p.decidePackage(root)
		if decision = packageAction.Kind; decision != None && decision != Wait {
			p.packages[root] = Wait // One attempt per pass.
			return packageAction
		}
		p.packages[root] = decision
	}
	if decision == Wait {
		return Action{Kind: Wait, Node: node}
	}
	return action
}

// needsLocation reports whether the package directory must be moved, or its location freed, before its contents sync.
func (p *Planner) needsLocation(root *tree.Node) bool {
	if root.Synced != nil && (root.Local == nil || root.Remote == nil) {
		return false
	}
	kind := p.decideNode(root).Kind
	return kind != None && kind != Upload && kind != Download && kind != awaitDescendant
}

// decidePackage returns None if the members are to be planned one by one.
func (p *Planner) decidePackage(root *tree.Node) Action {
	members, crossesBoundary := p.listChangedMembers(root)
	var hasLocalChange, hasRemoteChange bool
	for _, member := range members {
		if p.isMemberUnsettled(member) {
			return Action{Kind: Wait, Node: root}
		}
		hasLocalChange = hasLocalChange || member.Local.DiffersFrom(member.Synced)
		hasRemoteChange = hasRemoteChange || member.Remote.DiffersFrom(member.Synced)
	}
	action := Action{Node: root, Members: members}
	switch {
	case hasLocalChange && hasRemoteChange && root.Local != nil && root.Remote != nil:
		action.Kind = CopyConflict
	case hasLocalChange && hasRemoteChange && root.IsDeletedLocally():
		action.Kind = KeepRemote
	case hasLocalChange && hasRemoteChange && root.Synced != nil:
		action.Kind = KeepLocal
	case crossesBoundary || hasLocalChange && hasRemoteChange:
	case hasLocalChange && root.Local != nil:
		action.Kind = UploadPackage
	case hasRemoteChange && root.Remote != nil && !p.conditions.IsExcluded(root):
		action.Kind = DownloadPackage
	}
	return action
}

func (p *Planner) isMemberUnsettled(member *tree.Node) bool {
	hasLeft := member.IsDeletedLocally() || member.IsMoved(tree.Local)
	return p.conditions.IsBusy(member) || hasLeft && p.conditions.IsRemovalHeld(member) || isPreparation(p.decideNode(member).Kind)
}

// listChangedMembers returns the nodes beneath root on either side that are not in
// sync, root included, and whether one of them moves into or out of the package.
func (p *Planner) listChangedMembers(root *tree.Node) (members []*tree.Node, crossesBoundary bool) {
	sideCounts := map[*tree.Node]int{}
	for _, node := range slices.Concat(p.trees.ListSubtree(tree.Local, root), p.trees.ListSubtree(tree.Remote, root)) {
		if node.IsInSync() || node.Local == nil && p.conditions.IsExcluded(node) {
			continue
		}
		if sideCounts[node]++; sideCounts[node] == 1 {
			members = append(members, node)
		}
	}
	return members, slices.ContainsFunc(members, func(node *tree.Node) bool {
		return node.Local != nil && node.Remote != nil && (sideCounts[node] == 1 || p.conditions.IsExcluded(node))
	})
}
