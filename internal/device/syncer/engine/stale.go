package engine

import (
	"context"
	"fmt"
	"path"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func isRewritten(node *tree.Node) bool {
	return node.Kind == localfs.KindFile && node.Local != nil && node.Synced != nil && node.Remote != nil && !node.Local.HasSameData(node.Synced.Content)
}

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
	usage       *usageMonitor
	permissions *permissionKeeper
	copies      *copyRegistry

	formerPaths map[api.FileID][]string // The keys of state.UnreadDepartures.
	// expiryCheckTime is when deleteExpiredSteps last did its work.
	expiryCheckTime time.Time
	// stagedChanges holds the refusals of dropCacheChange, by whether the change is local.
	stagedChanges map[*tree.Node]map[bool]stagedChange
}

// checkFileSave is checkSave for a single file. The save of a package is checked as a whole.
func (c *saveChecker) checkFileSave(ctx context.Context, node *tree.Node) error {
	if findDocument(node) != node {
		return nil
	}
	return c.checkSave(ctx, node, []*tree.Node{node})
}

// checkSave returns errStaleSave if the changes of members would replace a revision
// of document that their application has not read. Otherwise it makes them the base.
func (c *saveChecker) checkSave(ctx context.Context, document *tree.Node, members []*tree.Node) error {
	if c.lostChanges.AreResubmitted(members) {
		return nil
	}
	if err := c.checkLogs(document, members); err != nil {
		return err
	}
	for _, member := range members {
		if isStale, err := c.isStaleSave(ctx, document, member); err != nil {
			return err
		} else if isStale {
			return c.discardBase(member)
		}
	}
	if document.IsDirectory() {
		if err := c.checkReplacedMembers(document, members); err != nil {
			return err
		}
		c.advanceBase(document, members)
		return nil
	}
	for index, member := range members { // Each file of a group has its own base.
		c.advanceBase(member, members[index:index+1])
	}
	return nil
}

// advanceBase follows a save that is not stale. A new file or an append says nothing about an unread revision.
func (c *saveChecker) advanceBase(document *tree.Node, members []*tree.Node) {
	_, wasRead := c.accesses.writesBeforeRead[document]
	hasNewData := false
	for _, member := range members {
		hasNewData = hasNewData || member.Synced == nil || isRewritten(member)
		wasRead = wasRead || isRewritten(member) && (c.accesses.overwritten[document][member] || member == document && c.isDerivedCompanion(member))
	}
	if wasRead || hasNewData && !hasUnreadRevision(document) {
		c.accesses.setBase(document, readbase.Current)
	}
}

// isDerivedCompanion reports whether node is the log of a database or the index of a shapefile, which are rewritten without being read.
func (c *saveChecker) isDerivedCompanion(node *tree.Node) bool {
	return (names.IsDatabaseLog(node.Local.Name) || path.Ext(node.Local.Name) == ".shx") && planner.FindGroup(c.trees, node) != nil
}

func (c *saveChecker) isStaleSave(ctx context.Context, document, member *tree.Node) (bool, error) {
	if !isRewritten(member) || c.isDerivedCompanion(member) || c.lostChanges.IsResubmitted(member) {
		return false, nil
	}
	if !document.IsDirectory() {
		document = member
	}
	if (c.usage.hasStaleEditor(member) || c.usage.hasStaleEditor(document)) && !member.Local.HasSameData(member.Remote.Content) {
		return true, nil
	}
	if !c.accesses.isWrittenUnread(document, member) || c.accesses.createdMembers[document][member] {
		return false, nil
	}
	isAppend, err := c.isPureAppend(ctx, member)
	return !isAppend, err
}

// isPureAppend reports whether the local file of node starts with its remote content. It reads only the blocks that differ.
func (c *saveChecker) isPureAppend(ctx context.Context, node *tree.Node) (bool, error) {
	if node.Local.Size <= node.Remote.Size {
		return false, nil
	}
	state := api.FileState{FileID: node.FileID, Size: node.Remote.Size, ContentID: node.Remote.ID}
	previous, err := c.config.Server.GetBlockList(ctx, c.config.Namespace, api.FileInfo{FileState: state, Revision: node.Revision})
	if err != nil {
		return false, err
	}
	saved, isFound := c.config.Database.FindBlockList(node.ID, tree.Local, node.Local.ID)
	if !isFound {
		saved = nil
	}
	file, err := c.openLocalFile(node)
	if err != nil {
		return false, err
	}
	defer file.Close()
	for offset, ref := range readbase.ListUnmatchedBlocks(previous, saved) {
		data := make([]byte, ref.Size)
		if count, _ := file.ReadAt(data, offset); block.Sum(data[:count]) != ref.Hash {
			return false, nil
		}
	}
	return true, nil
}

// setSyncedEntry executes planner.SetBase, which may find that this device wrote what the server already has.
func (c *saveChecker) setSyncedEntry(node *tree.Node, synced *tree.Entry) {
	if node.Local != nil && synced != nil && node.Local.HasSameData(synced.Content) && (node.Synced == nil || !node.Synced.HasSameData(synced.Content)) {
		node.SetFlag(tree.AuthoredHere, node.HasFlag(tree.AuthoredHere) || c.usage.isLockFile(node))
		if c.state.IsRestoreCheckPending && node.Synced != nil { // A crash may have left its installation unrecorded.
			c.usage.recordStaleLock(node.Local.Location)
		}
		isPinned := c.state.IsRestoreCheckPending && node.Local.Equal(node.Remote) && c.accesses.recordUnreadDownload(node)
		// Without a synced entry, the file may only have been matched again, as after an exclusion or a change of history.
		if document := findDocument(node); document.Base.IsPinned() && !isPinned && (node.Synced != nil || c.accesses.wasReadWithoutEvent(node)) {
			c.accesses.setBase(document, readbase.Current)
		}
	}
	if synced != nil && node.IsMoved(tree.Remote) && synced.Location == node.Remote.Location && node.Local != nil && isBeneath(node.Synced.Parent, c.trees.Root()) {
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
