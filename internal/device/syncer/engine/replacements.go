package engine

import (
	"path"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// An application may save by deleting a document and putting another entry at its path.
// If that document had an unread revision, the save is as stale as one in place.

// maxRecreationDelay is how long after a deletion a new entry at its path may belong to the same save.
const maxRecreationDelay = 10 * time.Minute

// unreadDeletion is the committed deletion of a document that had an unread revision.
type unreadDeletion struct {
	fileID api.FileID
	time   time.Time
}

func hasUnreadRevision(document *tree.Node) bool {
	return document.Synced != nil && document.Base.IsStale(document.Synced.ID)
}

// restoreReplacedDocument precedes the deletion of document. It reports whether it has canceled that, so that the two entries conflict.
func (c *saveChecker) restoreReplacedDocument(document *tree.Node) bool {
	if document.Remote.Parent.Local == nil {
		return false
	}
	successor := c.trees.FindChild(tree.Local, document.Remote.Location)
	_, wasSaved := c.accesses.overwritten[document][document] // That save may have another name by now.
	if hasUnreadRevision(document) && (wasSaved && !names.IsDatabaseLog(document.Remote.Name) || successor != nil && successor.Kind == document.Kind) {
		c.forgetLocalDeletions(c.trees.ListSubtree(tree.Remote, document))
		return true
	}
	c.recordUnreadDeparture(document)
	return false
}

// recordBackupRename precedes the move of document. An entry that takes its path is then listed as its conflict.
func (c *saveChecker) recordBackupRename(document *tree.Node) {
	if document.IsMoved(tree.Local) && document.Remote.Parent.Local != nil {
		c.recordUnreadDeparture(document)
	}
}

// checkReplacedMembers returns errStaleSave if a save writes files of an unread package and deletes another device's. It cancels the deletions, so the package conflicts.
func (c *saveChecker) checkReplacedMembers(document *tree.Node, members []*tree.Node) error {
	isWritten := func(member *tree.Node) bool {
		return member.Kind == localfs.KindFile && member.Local != nil && (member.Synced == nil || member.Local.Content != member.Synced.Content) && c.accesses.isWrittenUnread(document, member)
	}
	isForeignDeletion := func(member *tree.Node) bool {
		return !member.IsDirectory() && member.IsDeletedLocally() && !member.HasFlag(tree.AuthoredHere) && !c.accesses.removalsAfterRead[document][member]
	}
	if !slices.ContainsFunc(members, isWritten) || !slices.ContainsFunc(members, isForeignDeletion) {
		return nil
	}
	c.forgetLocalDeletions(members)
	return errStaleSave
}

func (c *saveChecker) recordUnreadDeparture(root *tree.Node) {
	now := c.config.Now()
	if now.Sub(c.lastDeletionTime) > maxRecreationDelay {
		clear(c.unreadDeletions)
		clear(c.formerPaths)
	}
	for _, document := range c.trees.ListSubtree(tree.Remote, root) {
		if hasUnreadRevision(document) {
			c.lastDeletionTime = now
			formerPath := path.Join(root.Remote.GetPath(tree.Local), getRelativePath(tree.Remote, root, document))
			c.unreadDeletions[formerPath] = unreadDeletion{document.FileID, now}
			if !slices.Contains(c.formerPaths[document.FileID], formerPath) {
				c.formerPaths[document.FileID] = append(c.formerPaths[document.FileID], formerPath)
			}
		}
	}
}

// releaseFormerPaths runs when the revision of document is read. An entry that already has one of its former paths may be a stale save.
func (c *saveChecker) releaseFormerPaths(document *tree.Node) {
	for _, formerPath := range c.formerPaths[document.FileID] {
		location, hasParent := c.usage.findLocalLocation(formerPath)
		if c.unreadDeletions[formerPath].fileID == document.FileID && (!hasParent || c.trees.FindChild(tree.Local, location) == nil) {
			delete(c.unreadDeletions, formerPath)
		}
	}
	delete(c.formerPaths, document.FileID)
}

// linkRecreatedDocument precedes the commit of root. Each of its entries is listed as the conflict of an unread document that has left its path.
func (c *saveChecker) linkRecreatedDocument(root *tree.Node) {
	if len(c.unreadDeletions) == 0 || root.Local == nil || root.Synced != nil && !root.IsMoved(tree.Local) {
		return
	}
	for _, node := range c.trees.ListSubtree(tree.Local, root) {
		if node.ConflictOf == 0 && !c.isBatched(node) {
			c.linkRecreatedEntry(node)
		}
	}
}

func (c *saveChecker) linkRecreatedEntry(node *tree.Node) {
	deletion := c.unreadDeletions[node.GetPath(tree.Local)]
	if delete(c.unreadDeletions, node.GetPath(tree.Local)); deletion.fileID != node.FileID && c.config.Now().Sub(deletion.time) <= maxRecreationDelay {
		node.ConflictOf = deletion.fileID
		node.SetFlag(tree.UnsentConflict, true)
		c.copies.reportConflictCopy(node, node.Local.Location, "was created in place of a revision that nothing here had read")
		c.trees.MarkChanged(node)
	}
}
