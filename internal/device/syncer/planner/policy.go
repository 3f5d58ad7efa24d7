package planner

import (
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// describeChanges compares the local and the remote entry of node with the synced one.
func describeChanges(node *tree.Node) conflict.Changes {
	return conflict.Changes{
		Local:          describeChange(node, tree.Local, tree.OverwrittenByMove),
		Remote:         describeChange(node, tree.Remote, tree.RewrittenRemotely),
		HasSameContent: node.Local != nil && node.Remote != nil && node.Local.HasSameData(node.Remote.Content),
	}
}

// describeChange counts editFlag as an edit even if the content is the same.
func describeChange(node *tree.Node, side tree.Side, editFlag tree.Flags) conflict.Change {
	entry := node.GetEntry(side)
	if entry == nil {
		return conflict.Change{IsDeleted: true}
	}
	return conflict.Change{IsEdited: node.Synced == nil || !entry.HasSameData(node.Synced.Content) || node.HasFlag(editFlag), IsMoved: node.IsMoved(side)}
}

func resolveNode(node *tree.Node) conflict.Resolution { return conflict.Resolve(describeChanges(node)) }

// resolveDocument returns the action for a package or group that both sides changed, of which at most one deleted it.
func resolveDocument(isDeletedLocally, isDeletedRemotely bool, copyKind Kind) Kind {
	local, remote := conflict.Change{IsEdited: true, IsDeleted: isDeletedLocally}, conflict.Change{IsEdited: true, IsDeleted: isDeletedRemotely}
	switch conflict.Resolve(conflict.Changes{Local: local, Remote: remote}) {
	case conflict.KeepLocal:
		return KeepLocal
	case conflict.KeepRemote:
		return KeepRemote
	}
	return copyKind
}
