package planner

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// applyExceptions replaces action, which the three entries of the nodes call for, where the conditions call for another.
func (p *Planner) applyExceptions(action Action) Action {
	if p.conditions.IsRestoreCheckPending() && !p.isAllowedBeforeRestoreCheck(action) {
		action.Kind = Wait
		return action
	}
	if removal, isFound := p.findPurgedMemberRemoval(action); isFound {
		return removal
	}
	node := action.Node
	if renamed := p.findRenamedFile(action); renamed != nil {
		action.Kind, action.Other = Rebind, renamed
	} else if owner := p.findAliasOwner(action); owner != nil {
		action.Kind, action.Other = AdoptAlias, owner
	} else if files := p.listComparisons(action); len(files) > 0 {
		action.Kind, action.Members = Compare, files
	}
	switch action.Kind {
	case Hash:
		if p.canCommitUpload(node) {
			action.Kind = CommitUploaded
		}
	case Upload, UploadPackage:
		if abandonment, isFound := p.decideAbandonment(action); isFound {
			return abandonment
		}
		if action.Reason = p.conditions.GetUploadHold(action.ListNodes()); action.Reason != nil {
			action.Kind = Hold
		} else if slices.ContainsFunc(action.ListNodes(), p.conditions.IsRestoredEntry) {
			action.Kind = CopyRestored
		}
	case DeleteRemote:
		action.Kind = p.selectDeletion(node)
	case MoveLocal:
		if p.isEditedPackage(node) && p.conditions.LacksExclusiveRename(node) {
			action.Kind = CopyUnmovable
		}
	case CopyConflict:
		changes := describeChanges(node)
		if changes.IsLockFile = p.conditions.IsLockFile(node); conflict.Resolve(changes) == conflict.KeepSeparate {
			action.Kind = KeepSeparate
		}
	case RenameCollision:
		if p.conditions.KeepsLocalNames() && action.Other.Local != nil {
			action.Kind = AliasCollision
		}
	case KeepRemote:
		if successor := p.findLocalSuccessor(node); successor != nil {
			action.Kind, action.Other = SplitSuccessor, successor
		}
	}
	return action
}

// findPurgedMemberRemoval returns what precedes action if its package or group has a purged member, which a conflict copy would upload again.
func (p *Planner) findPurgedMemberRemoval(action Action) (removal Action, isFound bool) {
	for _, member := range action.Members {
		if p.conditions.IsPurged(member) {
			if removal = p.decideNode(member); removal.Kind == DeleteLocal {
				return removal, true
			}
		}
	}
	return Action{}, false
}

// isAllowedBeforeRestoreCheck selects the actions that establish what changed while the client was stopped.
// They run against the stored remote tree, before newer journal entries are read. A download
// that a crash left unrecorded then matches its remote entry, and is not taken for a local change.
func (p *Planner) isAllowedBeforeRestoreCheck(action Action) bool {
	if action.Kind == Hash {
		return action.Node.Synced != nil || p.trees.FindChild(tree.Remote, action.Node.Local.Location) != nil || p.conditions.MayHaveReturned(action.Node)
	}
	return action.Kind == SetBase || action.Kind == Rebind || action.Kind == Distrust && action.Node.HasKnownData()
}

// findRenamedFile returns the file whose name a new or moved local file has taken, and whose next version that is, or nil.
func (p *Planner) findRenamedFile(action Action) *tree.Node {
	node := action.Node
	// The temporary file of a save may have been committed before the application renamed it.
	isMovedOnlyLocally := node.IsMoved(tree.Local) && node.Remote != nil && node.Remote.Equal(node.Synced)
	if action.Kind != Hash && action.Kind != Upload || node.Kind != localfs.KindFile || !node.IsNew() && !isMovedOnlyLocally {
		return nil
	}
	renamed := p.conditions.FindRenamedFile(node.Local.Location)
	if renamed == nil || p.trees.IsOccupied(tree.Remote, node.Local.Location) || p.conditions.HasJob(renamed) || p.isBatched(renamed) {
		return nil
	}
	return renamed
}

func (p *Planner) isBatched(node *tree.Node) bool { return p.conditions.GetBatchedAction(node) != None }

// findAliasOwner returns the new local entry whose alias is the name that a download would create, or nil.
func (p *Planner) findAliasOwner(action Action) *tree.Node {
	node := action.Node
	if action.Kind != Download && action.Kind != DownloadPackage || !p.conditions.KeepsLocalNames() ||
		node.Local != nil || node.Remote == nil || !names.IsSpellingAlias(node.Remote.Name) || p.trees.IsOccupied(tree.Local, node.Remote.Location) {
		return nil
	}
	for _, sibling := range p.trees.ListChildren(tree.Local, node.Remote.Parent) {
		if sibling.Remote == nil && names.FormatSpellingAlias(sibling.Local.Name) == node.Remote.Name {
			return sibling
		}
	}
	return nil
}

// listComparisons returns the files that must be compared before a conflict or a download.
func (p *Planner) listComparisons(action Action) (files []*tree.Node) {
	var nodes []*tree.Node
	switch action.Kind {
	case CopyConflict:
		nodes = p.trees.ListSubtree(tree.Local, action.Node)
	case Download:
		nodes = []*tree.Node{action.Node}
	case CopyGroup, DownloadGroup, DownloadPackage:
		nodes = action.Members
	}
	for _, node := range nodes {
		if node.Kind == localfs.KindFile && node.Local != nil && !node.NeedsHash() && p.conditions.NeedsComparison(node) {
			files = append(files, node)
		}
	}
	return files
}

// canCommitUpload reports whether node was only saved again since its upload began. Otherwise
// saves that come faster than the link would never produce a revision.
func (p *Planner) canCommitUpload(node *tree.Node) bool {
	start, isUploaded := p.conditions.FindCommittableUpload(node)
	if !isUploaded {
		return false
	}
	isRewritten := node.Local.Size != start.Local.Size || node.Local.ModifiedTime != start.Local.ModifiedTime
	if !isRewritten || node.Local.Location != start.Local.Location || !node.Synced.Equal(start.Synced) || node.Revision != start.Revision {
		return false
	}
	return node.Remote != nil || node.Synced == nil && node.Local.Parent.Remote != nil && !p.trees.IsOccupied(tree.Remote, node.Local.Location)
}

// selectDeletion returns DeleteRemote unless the deletion of document is a step of a stale save.
func (p *Planner) selectDeletion(document *tree.Node) Kind {
	if p.conditions.IsResubmitted(document) {
		return DeleteRemote
	}
	if document.Remote.Parent.Local != nil && document.HasUnreadRevision() {
		successor := p.trees.FindChild(tree.Local, document.Remote.Location)
		wasSaved := p.conditions.HasUncommittedWrite(document) && !names.IsDatabaseLog(document.Remote.Name) // That save may have another name by now.
		if wasSaved || successor != nil && successor.Kind == document.Kind {
			return RestoreReplaced
		}
	}
	if p.conditions.IsEditedBackup(document) {
		return RestoreBackup
	}
	return DeleteRemote
}

// isEditedPackage reports whether node is a package whose local version has a change that the server lacks.
func (p *Planner) isEditedPackage(node *tree.Node) bool {
	return tree.FindPackage(tree.Local, node) == node && slices.ContainsFunc(p.trees.ListSubtree(tree.Local, node), func(member *tree.Node) bool {
		return !member.NeedsHash() && member.Local.DiffersFrom(member.Synced)
	})
}

// findLocalSuccessor returns the committed directory that has replaced the package root, which has excluded members, or nil.
func (p *Planner) findLocalSuccessor(root *tree.Node) *tree.Node {
	if tree.FindPackage(tree.Remote, root) != root || !root.IsDeletedLocally() || p.trees.HasRemoteChange(root, p.conditions.IsExcluded) {
		return nil
	}
	successor := p.trees.FindChild(tree.Local, root.Remote.Location)
	if successor == nil || !successor.IsDirectory() || !successor.IsMoved(tree.Local) || slices.ContainsFunc(p.trees.ListSubtree(tree.Local, successor), p.isBatched) {
		return nil
	}
	return successor
}
