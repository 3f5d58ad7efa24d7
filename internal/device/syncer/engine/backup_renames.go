package engine

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A slow save renames a document to a backup name, writes its successor, and deletes the backup. Another
// device's edit follows the committed rename. It wins over that deletion even if it was downloaded meanwhile.

// backupRename describes a document when this device moved it.
type backupRename struct {
	formerPath string
	time       time.Time
	contentIDs map[block.Hash]bool
}

// backupRenames holds the moves of about the last maxRecreationDelay.
type backupRenames struct {
	byFileID map[api.FileID]backupRename
	lastTime time.Time
}

// recordRenamedContents precedes the move of document.
func (x *executor) recordRenamedContents(document *tree.Node) {
	if !document.IsMoved(tree.Local) || document.Remote.Parent.Local == nil || findDocument(document) != document ||
		document.IsDirectory() && findPackagePath(tree.Remote, document) == "" {
		return
	}
	rename := backupRename{document.Remote.GetPath(tree.Local), x.config.Now(), map[block.Hash]bool{}}
	for _, member := range x.trees.ListSubtree(tree.Local, document) {
		if member.Synced != nil {
			rename.contentIDs[member.Synced.ID] = true
		}
	}
	if rename.time.Sub(x.backups.lastTime) > maxRecreationDelay {
		x.backups.byFileID = map[api.FileID]backupRename{}
	}
	x.backups.byFileID[document.FileID], x.backups.lastTime = rename, rename.time
}

// restoreEditedBackup precedes the deletion of document. It reports whether it has canceled that, and listed document as a conflict.
func (x *executor) restoreEditedBackup(document *tree.Node) bool {
	rename, isRenamed := x.backups.byFileID[document.FileID]
	if !isRenamed || x.config.Now().Sub(rename.time) > maxRecreationDelay || x.findByPath(tree.Local, rename.formerPath) == nil {
		return false
	}
	members := x.trees.ListSubtree(tree.Remote, document)
	if !slices.ContainsFunc(members, func(member *tree.Node) bool {
		return member.Kind == localfs.KindFile && !rename.contentIDs[member.Remote.ID] && !member.HasFlag(tree.AuthoredHere) &&
			!x.isExcluded(member) && findDocument(member).Base != readbase.Current
	}) {
		return false
	}
	delete(x.backups.byFileID, document.FileID)
	if document.ConflictOf == 0 {
		x.conflicts.copies.linkConflict(document, document)
	}
	x.addNotice(document.GetPath(tree.Remote), conflict.KeptRemoteNotice)
	x.forgetLocalDeletions(members)
	return true
}
