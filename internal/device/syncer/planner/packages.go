package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// isPreparation reports whether an action only establishes what has changed.
func isPreparation(kind Kind) bool {
	return kind == Hash || kind == Verify || kind == Distrust || kind == SetBase || kind == Rebind
}

// decideWithPackage replaces the action of a package member with one for the whole package, and likewise for a group.
func (p *Planner) decideWithPackage(node *tree.Node) Action {
	action := p.decideNode(node)
	if action.Kind == None || action.Kind == Wait || action.Kind == Skip || isPreparation(action.Kind) {
		return action
	}
	if moved := findMovedAncestor(node); moved != nil {
		return p.cancelDeletion(KeepLocal, moved)
	}
	root := tree.FindPackage(tree.Local, node)
	if root == nil {
		root = tree.FindPackage(tree.Remote, node)
	}
	if root == nil {
		return p.decideWithGroup(node, action)
	}
	decision, isCached := p.packages[root]
	if !isCached {
		if p.needsLocation(root) {
			if node == root {
				return action
			}
			return Action{Kind: awaitPackage, Node: node, Other: root}
		}
		packageAction := p.decidePackage(root)
		if decision = packageAction.Kind; decision != None && decision != Wait {
			p.packages[root] = Wait // One attempt per pass.
			if decision == UploadPackage {
				p.packages[packageAction.Node] = Wait
			}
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
	isRemoval := kind == awaitDescendant && p.conditions.IsExcluded(root)
	return kind != None && kind != Skip && kind != Upload && kind != Download && !isRemoval
}

// decidePackage returns None if the members are to be planned one by one.
func (p *Planner) decidePackage(root *tree.Node) Action {
	if reused := p.findReusedDirectory(root); reused != nil {
		return Action{Kind: RecreateDirectory, Node: reused}
	}
	if successor := p.findSuccessor(root); successor != nil {
		if action := p.decideNode(successor); action.Kind == Rebind || action.Kind == Wait {
			return action
		}
	}
	action := p.decideChanges(root, p.findPackageChanges(root))
	if action.Kind != UploadPackage {
		return action
	}
	for _, other := range listPrecedingPackages(root, action.Members) {
		if !p.conditions.IsBusy(other) && p.needsLocation(other) {
			continue
		}
		if preceding := p.decideChanges(other, p.findPackageChanges(other)); preceding.Kind == UploadPackage && p.packages[other] != Wait && !p.conditions.IsBusy(other) {
			return preceding
		} else if preceding.Kind == UploadPackage || preceding.Kind == Wait {
			return Action{Kind: Wait, Node: root}
		}
	}
	return action
}

// findSuccessor returns the new directory with which the server has replaced the package root, or nil. The two then sync as versions of one package.
func (p *Planner) findSuccessor(root *tree.Node) *tree.Node {
	if root.Local == nil || root.Local != root.Synced || root.Remote != nil {
		return nil
	}
	if successor := p.trees.FindChild(tree.Remote, root.Local.Location); successor != nil && successor.IsDirectory() && successor.Local == nil && successor.Synced == nil {
		return successor
	}
	return nil
}

// listPrecedingPackages returns the packages whose saves commit the moves between them and root.
// That is the source, which would otherwise lack a file, unless the destination is new and would be a fragment.
func listPrecedingPackages(root *tree.Node, members []*tree.Node) (packages []*tree.Node) {
	for _, member := range members {
		source, destination := tree.FindPackage(tree.Remote, member), tree.FindPackage(tree.Local, member)
		if !member.IsMoved(tree.Local) || source == nil || destination == nil {
			continue
		}
		first := source
		if destination.Remote == nil {
			first = destination
		}
		if first != root && tree.FindPackage(tree.Local, first) == first && !slices.Contains(packages, first) {
			packages = append(packages, first)
		}
	}
	return packages
}

func (p *Planner) decideChanges(root *tree.Node, changes packageChanges) Action {
	action := Action{Node: root, Members: changes.members}
	switch isConcurrent := changes.isLocal && changes.isRemote; {
	case slices.ContainsFunc(changes.members, p.isMemberUnsettled):
		action.Kind = Wait
	case isConcurrent && isOnlyInverted(root, changes.members):
	case isConcurrent && (root.Synced != nil || root.Local != nil && root.Remote != nil):
		if action.Kind = resolveDocument(root.Local == nil, root.Remote == nil, CopyConflict); action.Kind == CopyConflict {
			if cacheAction, isFound := p.decideCacheChange(changes.members); isFound {
				return cacheAction
			}
		}
	case isConcurrent || changes.hasConcurrentArrival || changes.crossesBoundary && changes.isRemote && root.Remote == nil:
	case changes.isRemote && root.Remote == nil:
		action.Kind = DeletePackage
	case changes.isLocal && root.Local != nil:
		action.Kind = UploadPackage
	case changes.isRemote && root.Remote != nil && !p.conditions.IsExcluded(root):
		action.Kind = DownloadPackage
	}
	return action
}

// isOnlyInverted reports whether the package root is locally beneath one of its remote members, and differs only by entries that have left it here
// or have yet to be installed. That is the state after a conflict copy, which cannot split off such a member, so a further copy would repeat without end.
func isOnlyInverted(root *tree.Node, members []*tree.Node) (isInverted bool) {
	if root.Local == nil || root.Remote == nil {
		return false
	}
	for _, member := range members {
		if member.Local != nil && member != root && !member.IsBeneath(root) {
			isInverted = isInverted || root.IsBeneath(member)
		} else if member.Local.DiffersFrom(member.Synced) || member.Synced != nil && member.Remote.DiffersFrom(member.Synced) {
			return false
		}
	}
	return isInverted
}

func (p *Planner) isMemberUnsettled(member *tree.Node) bool {
	hasLeft := member.IsDeletedLocally() || member.IsMoved(tree.Local)
	return p.conditions.IsBusy(member) || hasLeft && p.conditions.IsRemovalHeld(member) || isPreparation(p.decideNode(member).Kind)
}

// packageChanges describes how a package differs between the trees.
type packageChanges struct {
	// members are the nodes that are not in sync, the package directory included.
	members           []*tree.Node
	isLocal, isRemote bool
	// crossesBoundary is set if an entry moves into or out of the package.
	crossesBoundary bool
	// hasConcurrentArrival is set if one side has changed an entry that the other has moved in.
	hasConcurrentArrival bool
}

func (p *Planner) findPackageChanges(root *tree.Node) (changes packageChanges) {
	subtrees := slices.Concat(p.trees.ListSubtree(tree.Local, root), p.trees.ListSubtree(tree.Remote, root))
	sideCounts := map[*tree.Node]int{}
	for _, node := range subtrees {
		if sideCounts[node]++; sideCounts[node] == 1 && !node.IsInSync() && (node.Local != nil || !p.conditions.IsExcluded(node)) && (root.Remote == nil || !p.isKeptDirectory(node)) {
			changes.members = append(changes.members, node)
		}
	}
	// What the other side did to an entry that one side moved in is no change to the package.
	isMovedIn := func(side tree.Side, node *tree.Node) bool {
		for ; node != root && sideCounts[node] == 1 && node.GetEntry(side) != nil; node = node.GetEntry(side).Parent {
			if node.IsMoved(side) && sideCounts[node.Synced.Parent] == 0 && sideCounts[node.GetEntry(side).Parent] > 0 {
				return true
			}
		}
		return false
	}
	for _, node := range changes.members {
		isMovedInLocally, isMovedInRemotely := isMovedIn(tree.Local, node), isMovedIn(tree.Remote, node)
		changes.isLocal = changes.isLocal || node.Local.DiffersFrom(node.Synced) && !isMovedInRemotely
		changes.isRemote = changes.isRemote || node.Remote.DiffersFrom(node.Synced) && !isMovedInLocally
		changes.hasConcurrentArrival = changes.hasConcurrentArrival || isMovedInLocally && node.Remote != node.Synced || isMovedInRemotely && node.Local != node.Synced
		changes.crossesBoundary = changes.crossesBoundary || isMovedInLocally || isMovedInRemotely ||
			node.Local != nil && node.Remote != nil && (sideCounts[node] == 1 || p.conditions.IsExcluded(node))
	}
	return changes
}
