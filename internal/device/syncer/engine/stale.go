package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// errStaleSave makes a save wait until its base is durable. The planner then finds a conflict.
var errStaleSave = fmt.Errorf("based on an earlier revision; %w", errCopyUnsettled)

// discardBase makes the local version of node conflict with the remote one, and returns errStaleSave.
// If the file were renamed before that is durable, a crash would make the conflict copy look like a user's rename.
func (d *syncedDirectory) discardBase(node *tree.Node) error {
	content := node.Synced.Content
	content.ID = readbase.UnknownContentID
	d.trees.SetSynced(node, node.Synced.WithContent(content))
	d.unsyncedDirectories[node.Local.Parent] = struct{}{}
	return errStaleSave
}

// saveChecker finds the local saves that conflict although the server would accept them.
type saveChecker struct {
	*syncedDirectory
	commits     *committer
	usage       *usageMonitor
	permissions *permissionKeeper
	copies      *copyRegistry

	formerPaths map[api.FileID][]string // The keys of state.UnreadDepartures.
	// expiryCheckTime is when deleteExpiredSteps last did its work.
	expiryCheckTime time.Time
	// stagedChanges holds the refusals of dropCacheChange, by whether the change is local.
	stagedChanges map[*tree.Node]map[bool]stagedChange
}

// checkSave returns errStaleSave if the changes of members must become a conflict copy of document, and
// errPostponed until jobs have the evidence. Otherwise the classifier has their marks, and they are the base.
func (c *saveChecker) checkSave(ctx context.Context, document *tree.Node, members []*tree.Node) error {
	if err := c.checkResubmittedMarks(ctx, members); err != nil {
		return err
	}
	if err := c.checkEntries(members, func(member *tree.Node) error { return c.checkLostMark(ctx, member) }); err != nil || c.lostChanges.AreResubmitted(members) {
		return err
	}
	if err := c.checkLogs(document, members); err != nil {
		return err
	}
	if err := c.checkEntries(members, func(member *tree.Node) error { return c.checkMember(ctx, document, member) }); err != nil {
		return err
	}
	if err := c.checkDeletedMembers(ctx, document, members); err != nil {
		return err
	}
	for _, member := range members {
		if document.IsDirectory() {
			c.advanceBase(document, member)
		} else { // Each file of a group has its own base.
			c.advanceBase(member, member)
		}
	}
	return nil
}

// checkEntries calls check for each local file, symlink and package among nodes. It goes on after errPostponed, so that their jobs run together.
func (c *saveChecker) checkEntries(nodes []*tree.Node, check func(*tree.Node) error) (postponement error) {
	for _, node := range nodes {
		if node.Local == nil || node.IsDirectory() && !names.IsPackage(node.Local.Name) {
			continue
		}
		if err := check(node); errors.Is(err, errPostponed) {
			postponement = err
		} else if err != nil {
			return err
		}
	}
	return postponement
}

// checkLostMark gives a resubmitted save the mark that it had in the former history.
func (c *saveChecker) checkLostMark(ctx context.Context, node *tree.Node) error {
	superseded := c.marks.findLostMark(node)
	if superseded.Seq == 0 || !node.IsRewritten() || !c.lostChanges.IsResubmitted(node) {
		return nil
	}
	result, err := c.classifier.repeatMark(ctx, node, superseded)
	if result == copiedSave {
		return c.discardBase(node)
	}
	return err
}

func (c *saveChecker) checkMember(ctx context.Context, document, member *tree.Node) error {
	if c.lostChanges.IsResubmitted(member) {
		return nil
	}
	if member.Remote == nil || member.Synced == nil {
		return cmp.Or(c.checkReplacement(ctx, member), c.checkRecreatedMember(ctx, document, member))
	}
	if member.Kind != localfs.KindFile {
		return nil
	}
	isDerived := c.isDerivedCompanion(member)
	if isIndex := isDerived && !names.IsDatabaseLog(member.Local.Name); isIndex || member.Local.Content == member.Synced.Content || c.keepsPackedTags(ctx, member) {
		return nil
	}
	if !document.IsDirectory() {
		document = member
	}
	hasStaleEditor := c.usage.hasStaleEditor(member) || c.usage.hasStaleEditor(document)
	if hasStaleEditor && !isDerived && member.IsRewritten() && !member.Local.HasSameData(member.Remote.Content) {
		return c.discardBase(member)
	}
	reading := possiblyRead
	if document.HasUnreadRevision() && !isDerived && !member.HasFlag(tree.HashedWhileOpen) { // A writer that still has the file open may have mapped it.
		reading = certainlyUnread
	} else if c.accesses.isRead[member] {
		reading = certainlyRead
	}
	result, err := c.classifier.classifySave(ctx, member, reading)
	if result == copiedSave {
		return c.discardBase(member)
	}
	return err
}

// checkRecreatedMember lists a new file as a conflict if it undoes another device's deletion from the package document.
func (c *saveChecker) checkRecreatedMember(ctx context.Context, document, member *tree.Node) error {
	if member.Kind != localfs.KindFile || member.ConflictOf != 0 || !document.IsDirectory() || document.Remote == nil || names.IsRewrittenByGit(member.GetPath(tree.Local)) {
		return nil
	}
	fileID := c.predecessors.findDeletedVersion(member)
	if fileID == 0 {
		return nil
	}
	// A restored cluster may lack the file.
	_, err := c.config.Server.ListPage(ctx, c.config.Namespace, client.History, client.Query{FileID: fileID, Limit: 1})
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		return nil
	}
	if err == nil {
		c.linkReplacement(member, fileID)
	}
	return err
}

// checkReplacement takes an entry that is new at its path. Without marks, it is listed as a conflict of the deleted file that had the path.
func (c *saveChecker) checkReplacement(ctx context.Context, node *tree.Node) error {
	result, err := c.classifier.classifyReplacement(ctx, node)
	if result == copiedSave {
		c.linkReplacement(node, c.classifier.saves[node].Revision.FileID)
	}
	return err
}

// advanceBase follows a save that is no conflict copy. A new file or an append says nothing about an unread revision.
func (c *saveChecker) advanceBase(document, member *tree.Node) {
	isUnread := document.HasUnreadRevision()
	if member.Synced == nil && !isUnread || member.IsRewritten() && (!isUnread || member == document && !c.classifier.isAppend(member)) {
		c.accesses.setBase(document, readbase.Current)
	}
}

// isDerivedCompanion reports whether node is the log of a database or the index of a shapefile, which are rewritten without being read.
func (c *saveChecker) isDerivedCompanion(node *tree.Node) bool {
	return (names.IsDatabaseLog(node.Local.Name) || path.Ext(node.Local.Name) == ".shx") && c.trees.FindGroup(node) != nil
}

// setSyncedEntry executes planner.SetBase, which may find that this device wrote what the server already has.
func (c *saveChecker) setSyncedEntry(node *tree.Node, synced *tree.Entry) {
	if node.Local != nil && synced != nil && node.Local.HasSameData(synced.Content) && (node.Synced == nil || !node.Synced.HasSameData(synced.Content)) {
		node.SetFlag(tree.AuthoredHere, node.HasFlag(tree.AuthoredHere) || c.usage.isLockFile(node))
		if c.state.IsRestoreCheckPending && node.Synced != nil { // A crash may have left its installation unrecorded.
			c.usage.recordStaleLock(node.Local.Location)
		}
		if node.Kind == localfs.KindFile && node.Synced == nil {
			c.predecessors.recordUnknownPast(node)
		}
		if document := node.FindDocument(); document.Base.IsPinned() && node.Synced != nil { // Otherwise it was only matched again, as after an exclusion.
			c.accesses.setBase(document, readbase.Current)
		}
	}
	if synced != nil && node.IsMoved(tree.Remote) && synced.Location == node.Remote.Location && node.Local != nil && node.Synced.Parent.IsInLocalTree() {
		c.accesses.recordReadPaths(node, node.Synced.GetPath(tree.Local)) // A crash may have left a planner.MoveLocal unrecorded.
	}
	if synced != nil && node.IsMoved(tree.Local) && synced.Location == node.Local.Location && node.Remote != nil && synced.Location != node.Remote.Location && !names.IsTemporaryName(synced.Name) {
		c.addNotice(node.GetPath(tree.Local), fmt.Sprintf("was moved here, and goes to %q because of another device's move", node.GetPath(tree.Remote)))
	}
	if synced != nil {
		c.permissions.recordModeChange(node, synced.IsExecutable)
	}
	c.trees.SetSynced(node, synced)
}
