package engine

import (
	"context"
	"path"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// An application may save by deleting a document and putting another entry at its path.
// If that document had an unread revision, the save is as stale as one in place.

// maxRecreationDelay is how long after a deletion a new entry at its path may belong to the same save.
const maxRecreationDelay = 10 * time.Minute

func (c *saveChecker) isExpiredStep(stepTime time.Time) bool {
	return c.config.Now().Sub(stepTime).Abs() > maxRecreationDelay
}

// deleteExpiredSteps also builds formerPaths. It does its work at start-up, and then at most once in maxRecreationDelay.
func (c *saveChecker) deleteExpiredSteps() {
	if !c.isExpiredStep(c.expiryCheckTime) {
		return
	}
	c.state.BackupRenames.DeleteRecords(func(rename statedb.BackupRename) bool { return c.isExpiredStep(rename.Time) })
	c.state.UnreadDepartures.DeleteRecords(func(departure statedb.UnreadDeparture) bool { return c.isExpiredStep(departure.Time) })
	c.expiryCheckTime, c.formerPaths = c.config.Now(), map[api.FileID][]string{}
	for formerPath, departure := range c.state.UnreadDepartures.All() {
		c.formerPaths[departure.FileID] = append(c.formerPaths[departure.FileID], formerPath)
	}
}

// recordDeletion precedes the deletion of document, which may be the first step of a save.
func (c *saveChecker) recordDeletion(document *tree.Node) {
	if document.Remote.Parent.Local != nil {
		c.recordUnreadDeparture(document)
		c.predecessors.recordOwnDeparture(document)
	}
}

// recordBackupRename precedes the move of document. An entry that takes its path is then listed as its conflict.
func (c *saveChecker) recordBackupRename(document *tree.Node) {
	if document.IsMoved(tree.Local) && document.Remote.Parent.Local != nil {
		c.recordUnreadDeparture(document)
	}
}

// checkDeletedMembers returns errStaleSave if a save writes files of a document and deletes another device's, and either
// the package is unread or the cluster has no mark for that. It cancels the deletions, so the document conflicts.
func (c *saveChecker) checkDeletedMembers(ctx context.Context, document *tree.Node, members []*tree.Node) (err error) {
	isForeignDeletion := func(member *tree.Node) bool {
		return !member.IsDirectory() && member.IsDeletedLocally() && !member.HasFlag(tree.AuthoredHere)
	}
	result := cleanSave
	switch {
	case !slices.ContainsFunc(members, (*tree.Node).IsWrittenFile):
	case document.IsDirectory() && document.HasUnreadRevision() && slices.ContainsFunc(members, isForeignDeletion):
		result = copiedSave
	case c.classifier.findDeletedRevision(members).Seq != 0:
		result, err = c.classifier.selectMarkOrCopy(ctx)
	}
	if result != copiedSave {
		return err
	}
	c.forgetLocalDeletions(members)
	return errStaleSave
}

func (c *saveChecker) recordUnreadDeparture(root *tree.Node) {
	for _, document := range c.trees.ListSubtree(tree.Remote, root) {
		if document.HasUnreadRevision() {
			c.recordFormerPath(document, path.Join(root.Remote.GetPath(tree.Local), tree.GetRelativePath(tree.Remote, root, document)))
		}
	}
}

func (c *saveChecker) recordFormerPath(node *tree.Node, formerPath string) {
	c.deleteExpiredSteps()
	c.state.UnreadDepartures.SetRecord(formerPath, statedb.UnreadDeparture{HistoryID: c.state.HistoryID, FileID: node.FileID, Time: c.config.Now()})
	if !slices.Contains(c.formerPaths[node.FileID], formerPath) {
		c.formerPaths[node.FileID] = append(c.formerPaths[node.FileID], formerPath)
	}
}

// releaseFormerPaths runs when the revision of document is read. An entry that already has one of its former paths may be a stale save.
func (c *saveChecker) releaseFormerPaths(document *tree.Node) {
	for _, formerPath := range c.formerPaths[document.FileID] {
		location, hasParent := c.trees.FindLocalLocation(formerPath)
		departure, _ := c.state.UnreadDepartures.FindRecord(formerPath)
		if departure.FileID == document.FileID && (!hasParent || c.trees.FindChild(tree.Local, location) == nil) {
			c.state.UnreadDepartures.DeleteRecord(formerPath)
		}
	}
	delete(c.formerPaths, document.FileID)
}

// linkRecreatedDocument precedes the commit of root. Each of its entries is listed as the conflict of an unread document that has left its path.
func (c *saveChecker) linkRecreatedDocument(root *tree.Node) {
	if c.state.UnreadDepartures.Len() == 0 || root.Local == nil || root.Synced != nil && !root.IsMoved(tree.Local) {
		return
	}
	for _, node := range c.trees.ListSubtree(tree.Local, root) {
		if node.ConflictOf == 0 && !c.commits.isBatched(node) {
			c.linkRecreatedEntry(node)
		}
	}
}

// linkStaleSave precedes the upload or move of node. It lists node as a conflict if it has taken the path of an unread or moved document.
func (c *saveChecker) linkStaleSave(node *tree.Node) error {
	if c.lostChanges.IsResubmitted(node) {
		return nil
	}
	c.releaseMemberPath(node)
	c.linkRecreatedDocument(node)
	return c.linkSaveAtReadPath(node)
}

func (c *saveChecker) linkRecreatedEntry(node *tree.Node) {
	departure, _ := c.state.UnreadDepartures.FindRecord(node.GetPath(tree.Local))
	c.state.UnreadDepartures.DeleteRecord(node.GetPath(tree.Local))
	if departure.FileID != node.FileID && departure.HistoryID == c.state.HistoryID && !c.isExpiredStep(departure.Time) {
		c.linkReplacement(node, departure.FileID)
	}
}

func (c *saveChecker) linkReplacement(node *tree.Node, replacedID api.FileID) {
	node.ConflictOf = replacedID
	node.SetFlag(tree.UnsentConflict, true)
	c.copies.reportConflictCopy(node, node.Local.Location, "was created in place of a revision whose change it may lack")
	c.trees.MarkChanged(node)
}
