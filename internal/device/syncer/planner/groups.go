package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// decideWithGroup replaces action, which is that of node alone, with one for the whole group of node.
func (p *Planner) decideWithGroup(node *tree.Node, action Action) Action {
	members := p.trees.FindGroup(node)
	if members == nil {
		return action
	}
	primary := members[0]
	for _, member := range members {
		if p.needsVerification(member) { // It may be in sync, and so in no queue.
			return p.decideNode(member)
		}
	}
	isAwaited := func(member *tree.Node) bool {
		sharesCommit := action.Kind == MoveRemote && p.conditions.GetBatchedAction(member) == MoveRemote
		return !sharesCommit && p.isMemberUnsettled(member)
	}
	if p.groups[primary] || slices.ContainsFunc(members, isAwaited) {
		return Action{Kind: Wait, Node: node}
	}
	var isLocal, isRemote, isMoved, isOnDisk bool
	for _, member := range members {
		if member.Local == nil && p.conditions.IsExcluded(member) {
			continue
		}
		isLocal = isLocal || member.Local.DiffersFrom(member.Synced) && (member == primary || !isIncidentalChange(member))
		isRemote = isRemote || member.Remote.DiffersFrom(member.Synced)
		isMoved = isMoved || member.IsMoved(tree.Local) || member.IsMoved(tree.Remote)
		isOnDisk = isOnDisk || member.Local != nil
	}
	var kind Kind
	// The companions of a new primary file go nowhere without it, because the server may have another file under its name.
	var creation Action
	if primary.Local != nil && primary.Synced == nil && primary.Remote == nil {
		creation = p.decideNode(primary)
	}
	switch isConcurrent := isLocal && isRemote; {
	case creation.Kind == RenameCollision && creation.Other.Remote.Name == primary.Local.Name:
		kind = CopyGroup
	case !isConcurrent && (creation.Kind == Wait || creation.isDependency()):
		return creation
	case isConcurrent:
		isDeletedLocally := primary.IsDeletedLocally() || !isOnDisk
		kind = resolveDocument(isDeletedLocally, !isDeletedLocally && primary.Synced != nil && primary.Remote == nil, CopyGroup)
	case action.Kind == DeleteRemote && IsMovedAndEdited(primary), action.Kind == Upload && node != primary && primary.IsMoved(tree.Local):
		return Action{Kind: awaitNode, Node: node, Other: primary} // After the move, the changes of the group are one commit.
	case isMoved || action.isDependency() || !isLocal && !isRemote:
		return action
	case isLocal:
		kind = UploadPackage
	default:
		kind = DownloadGroup
	}
	p.groups[primary] = true // One attempt per pass.
	return Action{Kind: kind, Node: primary, Members: members}
}

// IsMovedAndEdited reports whether the local file of node has neither the location nor the data of its base.
func IsMovedAndEdited(node *tree.Node) bool {
	return node.Kind == localfs.KindFile && node.IsMoved(tree.Local) && !node.Local.HasSameData(node.Synced.Content)
}

// isIncidentalChange reports whether the local change of companion is no edit. Reading a database creates
// an empty log, and a download that was interrupted has removed the log that it was about to replace.
func isIncidentalChange(companion *tree.Node) bool {
	if companion.Local == nil {
		return companion.Remote.DiffersFrom(companion.Synced)
	}
	return companion.Synced == nil && companion.Remote == nil && companion.Local.Size == 0
}
