package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const stagingNamePrefix = ".#upload-"

// A save of a package may exceed the limits of one commit. The whole package is then built on the server in a
// staging directory, whose name every client ignores, and one commit puts that directory in the place of the package.
// Each pass commits what the staging directory lacks, so an interrupted upload needs no state of its own.

// getStagingPrefix differs between the synced directories of one device.
func (d *syncedDirectory) getStagingPrefix() string {
	hash := block.Sum(fmt.Append(nil, d.remote.identity.Device, d.trees.Root().Fingerprint.Identity))
	return fmt.Sprintf("%s%x-", stagingNamePrefix, hash[:8])
}

func (d *syncedDirectory) getStagingLocation(root *tree.Node) tree.Location {
	return tree.Location{Parent: d.trees.Root(), Name: fmt.Sprint(d.getStagingPrefix(), root.ID)}
}

// measureSave returns upper bounds of the operations and of the references in the commit of members, as far as they are uploaded.
func (u *uploader) measureSave(root *tree.Node, members []*tree.Node) (operationCount, refCount int) {
	for _, member := range members {
		if member.Local == nil && (member.Remote == nil || member.Remote.Parent.IsDeletedLocally()) {
			continue
		}
		if operationCount++; member.IsMoved(tree.Local) && member.Local.Content != member.Synced.Content {
			operationCount++
		}
		content := u.jobs.uploads[member].content
		refCount += len(content.Blocks) + len(content.Pages)
	}
	if root.Remote == nil {
		operationCount += len(u.listExcludedMembers(root))
	}
	return operationCount, refCount
}

// findPackageSource returns the remote package whose excluded members belong to the local package root, or nil.
func (d *syncedDirectory) findPackageSource(root *tree.Node) *tree.Node {
	if root.Remote != nil {
		return root
	}
	if original := d.trees.FindByFileID(root.ConflictOf); original != nil && original.Remote != nil && root.IsDirectory() && !d.isExcluded(original) {
		return original
	}
	return nil
}

// listExcludedMembers returns, by relative path, the entries that this device leaves out of the package root, or of the original of that new conflict copy.
func (u *uploader) listExcludedMembers(root *tree.Node) map[string]*tree.Node {
	excluded := map[string]*tree.Node{}
	if source := u.findPackageSource(root); source != nil {
		for _, member := range u.trees.ListSubtree(tree.Remote, source)[1:] {
			if relativePath := tree.GetRelativePath(tree.Remote, source, member); u.isExcluded(member) && u.isPathFree(root, relativePath) {
				excluded[relativePath] = member
			}
		}
	}
	return excluded
}

// listStagedMembers returns the entries that the staging directory of root needs, by relative path. Of names that collide, it takes one. The others sync afterwards.
func (u *uploader) listStagedMembers(root *tree.Node) map[string]*tree.Node {
	members := u.listExcludedMembers(root)
	for pending := []*tree.Node{root}; len(pending) > 0; pending = pending[1:] {
		byFoldedName := map[string]*tree.Node{}
		for _, child := range u.trees.ListChildren(tree.Local, pending[0]) {
			if name := api.FoldName(child.Local.Name); byFoldedName[name] == nil || child.Remote != nil && child.Remote.Location == child.Local.Location {
				byFoldedName[name] = child
			}
		}
		for _, child := range byFoldedName {
			members[tree.GetRelativePath(tree.Local, root, child)], pending = child, append(pending, child)
		}
	}
	return members
}

// checkReplaceable returns an error if a lock, or a deletion that is blocked, forbids replacing the remote package root.
func (u *uploader) checkReplaceable(root *tree.Node) error {
	for _, member := range u.trees.ListSubtree(tree.Remote, root)[1:] {
		if err := u.state.Locks.CheckWritable(member.FileID); err != nil {
			return fmt.Errorf("%q is %w", member.GetPath(tree.Remote), err)
		}
		if member.IsDeletedLocally() && !member.Remote.Parent.IsDeletedLocally() {
			if err := u.commits.destinations.checkDeletable(member); err != nil {
				return err
			}
		}
	}
	return nil
}

// stagePackage adds the next operations on the staging directory of root to the commit.
func (u *uploader) stagePackage(ctx context.Context, root *tree.Node) error {
	if err := u.checkReplaceable(root); err != nil {
		return err
	}
	location, batch := u.getStagingLocation(root), u.commits
	staging := u.trees.FindChild(tree.Remote, location)
	if u.mayHaveStagedPackages = true; staging == nil {
		return batch.addStagingOperation(api.Operation{Op: api.OpMkdir, ParentID: location.Parent.FileID, Path: location.Name}, root)
	}
	missing := u.listStagedMembers(root)
	isComplete, err := u.deleteObsoleteEntries(root, staging, missing)
	if !isComplete || err != nil {
		return err
	}
	if len(missing) == 0 {
		return u.publishPackage(root, staging)
	}
	for _, relativePath := range slices.Sorted(maps.Keys(missing)) {
		if batch.isFull() {
			break
		}
		if err := u.stageMember(ctx, root, missing[relativePath], api.Operation{ParentID: staging.FileID, Path: relativePath}); err != nil {
			return err
		}
	}
	return nil
}

// deleteObsoleteEntries removes the entries of staging from missing, and deletes those that an earlier save has left. It reports whether there is none.
func (u *uploader) deleteObsoleteEntries(root, staging *tree.Node, missing map[string]*tree.Node) (hasNone bool, _ error) {
	entries, isNeeded := u.trees.ListSubtree(tree.Remote, staging)[1:], map[*tree.Node]bool{staging: true}
	pathsByFoldedPath := map[string]string{} // An excluded member may have another spelling of its directory.
	for relativePath, member := range missing {
		if !member.IsBeneath(root) {
			pathsByFoldedPath[api.FoldName(relativePath)] = relativePath
		}
	}
	for _, entry := range slices.Backward(entries) {
		relativePath := tree.GetRelativePath(tree.Remote, staging, entry)
		if missing[relativePath] == nil {
			relativePath = pathsByFoldedPath[api.FoldName(relativePath)]
		}
		if member := missing[relativePath]; member != nil && member.Kind == entry.Kind && entry.Remote.HasSameData(getStagedEntry(root, member).Content) {
			isNeeded[entry] = true
			delete(missing, relativePath)
		}
		isNeeded[entry.Remote.Parent] = isNeeded[entry.Remote.Parent] || isNeeded[entry]
	}
	hasNone = true
	for _, entry := range entries {
		if !isNeeded[entry] && isNeeded[entry.Remote.Parent] {
			hasNone = false
			deletion := api.Operation{Op: api.OpDelete, FileID: entry.FileID, BaseRevision: u.commits.getBaseRevision(entry)}
			if err := u.commits.addStagingOperation(deletion, root); err != nil || u.commits.isFull() {
				return false, err
			}
		}
	}
	return hasNone, nil
}

func getStagedEntry(root, member *tree.Node) *tree.Entry {
	if member.IsBeneath(root) {
		return member.Local
	}
	return member.Remote
}

// stageMember completes operation, which has the address of member in the staging directory.
func (u *uploader) stageMember(ctx context.Context, root, member *tree.Node, operation api.Operation) error {
	entry, uploaded := getStagedEntry(root, member), u.jobs.uploads[member]
	switch {
	case member.IsDirectory():
		operation.Op = api.OpMkdir
	case member.Kind == localfs.KindSymlink:
		operation.Op, operation.Target = api.OpSymlink, entry.Target
	case member.Remote != nil && member.Remote.HasSameData(entry.Content) && (entry.Content == member.Remote.Content || member.Synced != nil && entry.Content == member.Synced.Content):
		operation.Op, operation.SourceFileID, operation.SourceRevision = api.OpCopy, member.FileID, member.Revision
	case uploaded.contentID != entry.ID:
		return u.jobs.startJob(ctx, uploadJob, member)
	default:
		put := newPutOperation(entry, uploaded)
		put.ParentID, put.Path = operation.ParentID, operation.Path
		err := u.commits.addStagingOperation(put, member)
		if err == nil {
			u.commits.commit.AttachedBlocks = append(u.commits.commit.AttachedBlocks, uploaded.attachedBlocks...)
		}
		return err
	}
	return u.commits.addStagingOperation(operation, root)
}

// publishPackage replaces the remote package root, if there is one, with its complete staging directory.
func (u *uploader) publishPackage(root, staging *tree.Node) error {
	batch := u.commits
	if len(batch.commit.Operations) > 0 {
		return errPostponed // They may concern the package that is replaced.
	}
	u.saves.linkRecreatedDocument(root)
	if err := u.saves.linkSaveAtReadPath(root); err != nil {
		return err
	}
	move := api.Operation{Op: api.OpMove, FileID: staging.FileID, BaseRevision: u.state.Cursor, ConflictOf: root.ConflictOf}
	move.DestinationParentID, move.Destination = getRemoteAddress(root.Local.Location)
	addMark(&move, u.classifier.findDocumentMark(slices.Concat(u.trees.ListSubtree(tree.Local, root), u.trees.ListSubtree(tree.Remote, root))))
	batch.appendOperation(api.Operation{Op: api.OpCheck, FileID: staging.FileID, BaseRevision: u.state.Cursor}, root, nil)
	if root.Remote != nil {
		batch.appendOperation(api.Operation{Op: api.OpDelete, FileID: root.FileID, BaseRevision: u.state.Cursor}, u.trees.Root(), nil)
	}
	if err := batch.addOperation(planner.UploadPackage, root, move, root.Local); err != nil {
		return err
	}
	for _, linked := range tree.ListSortedNodes(u.saves.copies.linkedNodes) {
		if root.Remote != nil && linked.ConflictOf == root.FileID && linked.Remote != nil && tree.FindPackage(tree.Remote, linked) != root {
			relink := u.commits.newMoveOperation(linked, linked.Remote.Location)
			relink.ConflictOf = staging.FileID
			batch.appendOperation(relink, u.trees.Root(), nil)
		}
	}
	batch.isClosed = true
	return nil
}

// adoptStagedPackage follows the commit of publishPackage. It gives the local entries of root to the nodes of staging, which now has location.
func (c *committer) adoptStagedPackage(root, staging *tree.Node, location tree.Location) {
	isRemoteOnly := map[string]bool{}
	if source := c.findPackageSource(root); source != nil {
		for _, member := range c.trees.ListSubtree(tree.Remote, source) {
			isRemoteOnly[api.FoldName(tree.GetRelativePath(tree.Remote, source, member))] = member.Local == nil && member.Synced == nil || c.isExcluded(member)
		}
	}
	isUnchanged := map[*tree.Node]bool{}
	for _, member := range c.trees.ListSubtree(tree.Local, root) {
		if isUnchanged[member] = member.Local != nil && member.Synced != nil && member.Local.Content == member.Synced.Content; member.Remote == nil {
			c.trees.SetSynced(member, nil)
		}
	}
	for _, member := range c.trees.ListSubtree(tree.Remote, root) {
		c.trees.SetSynced(member, nil)
	}
	for _, target := range c.trees.ListSubtree(tree.Remote, staging) {
		source, synced := root, target.Remote.WithLocation(location)
		if target != staging {
			source, synced = c.trees.FindChild(tree.Local, target.Remote.Location), target.Remote
		}
		if source != nil && source.Local != nil && source.Kind == target.Kind {
			target.Base, target.Flags = source.Base, source.Flags&(tree.AuthoredHere|tree.HashedWhileOpen|tree.PresumedUnwritten)
			if source.Kind == localfs.KindFile && !isUnchanged[source] && (source.Remote == nil || !source.Remote.HasSameData(synced.Content)) {
				target.SetFlag(tree.AuthoredHere, true) // As applyEffect does for a put outside a staging directory.
			}
			if isUnchanged[source] && source.Local.HasSameData(synced.Content) {
				synced = synced.WithContent(source.Local.Content) // Another device may have changed its attributes.
			}
			c.transferLocal(source, target)
		} else if target != staging && isRemoteOnly[api.FoldName(tree.GetRelativePath(tree.Remote, staging, target))] {
			continue
		}
		c.trees.SetSynced(target, synced)
	}
}

// deleteAbandonedPackages follows each planning pass. Once no entry waits, no staging directory is needed.
func (u *uploader) deleteAbandonedPackages() {
	waitingCount := len(u.queue.stack) + len(u.queue.deferred) + len(u.queue.delays) + len(u.jobs.running) + len(u.uploads) + len(u.commits.commit.Operations)
	if !u.mayHaveStagedPackages && u.cleanedHistoryID == u.state.HistoryID || u.state.IsRestoreCheckPending || waitingCount > 0 {
		return
	}
	u.mayHaveStagedPackages, u.cleanedHistoryID = false, u.state.HistoryID
	prefix := u.getStagingPrefix()
	for _, child := range u.trees.ListChildren(tree.Remote, u.trees.Root()) {
		if child.IsDirectory() && strings.HasPrefix(child.Remote.Name, prefix) {
			u.commits.appendOperation(api.Operation{Op: api.OpDelete, FileID: child.FileID, BaseRevision: u.state.Cursor}, u.trees.Root(), nil)
		}
	}
}
