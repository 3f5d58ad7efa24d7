package uploads

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/classifier"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/commits"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A save of a package may exceed the limits of one commit. The whole package is then built on the server in a
// staging directory, whose name every client ignores, and one commit puts that directory in the place of the package.
// Each pass commits what the staging directory lacks, so an interrupted upload needs no state of its own.

// getStagingPrefix differs between the synced directories of one device.
func (u *Uploader) getStagingPrefix() string {
	hash := block.Sum(fmt.Append(nil, u.Session.GetIdentity().Device, u.Trees.Root().Fingerprint.Identity))
	return fmt.Sprintf("%s%x-", commits.StagingNamePrefix, hash[:8])
}

func (u *Uploader) getStagingLocation(root *tree.Node) tree.Location {
	return tree.Location{Parent: u.Trees.Root(), Name: fmt.Sprint(u.getStagingPrefix(), root.ID)}
}

// measureSave returns upper bounds of the operations and of the references in the commit of members, as far as they are uploaded.
func (u *Uploader) measureSave(root *tree.Node, members []*tree.Node) (operationCount, refCount int) {
	for _, member := range members {
		if member.Local == nil && (member.Remote == nil || member.Remote.Parent.IsDeletedLocally()) {
			continue
		}
		if operationCount++; member.IsMoved(tree.Local) && member.Local.Content != member.Synced.Content {
			operationCount++
		}
		refCount += u.Jobs.GetUpload(member).CountRefs()
	}
	if root.Remote == nil {
		operationCount += len(u.listExcludedMembers(root))
	}
	return operationCount, refCount
}

// listExcludedMembers returns, by relative path, the entries that this device leaves out of the package root, or of the original of that new conflict copy.
func (u *Uploader) listExcludedMembers(root *tree.Node) map[string]*tree.Node {
	excluded := map[string]*tree.Node{}
	if source := u.Commits.FindPackageSource(root); source != nil {
		for _, member := range u.Trees.ListSubtree(tree.Remote, source)[1:] {
			if relativePath := tree.GetRelativePath(tree.Remote, source, member); u.Selection.IsExcluded(member) && u.isPathFree(root, relativePath) {
				excluded[relativePath] = member
			}
		}
	}
	return excluded
}

// listStagedMembers returns the entries that the staging directory of root needs, by relative path. Of names that collide, it takes one. The others sync afterwards.
func (u *Uploader) listStagedMembers(root *tree.Node) map[string]*tree.Node {
	members := u.listExcludedMembers(root)
	for pending := []*tree.Node{root}; len(pending) > 0; pending = pending[1:] {
		byFoldedName := map[string]*tree.Node{}
		for _, child := range u.Trees.ListChildren(tree.Local, pending[0]) {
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
func (u *Uploader) checkReplaceable(root *tree.Node) error {
	for _, member := range u.Trees.ListSubtree(tree.Remote, root)[1:] {
		if err := u.State.Locks.CheckWritable(member.FileID); err != nil {
			return fmt.Errorf("%q is %w", member.GetPath(tree.Remote), err)
		}
		if member.IsDeletedLocally() && !member.Remote.Parent.IsDeletedLocally() {
			if err := u.Destinations.CheckDeletable(member); err != nil {
				return err
			}
		}
	}
	return nil
}

// stagePackage adds the next operations on the staging directory of root to the commit.
func (u *Uploader) stagePackage(ctx context.Context, root *tree.Node) error {
	if err := u.checkReplaceable(root); err != nil {
		return err
	}
	location := u.getStagingLocation(root)
	staging := u.Trees.FindChild(tree.Remote, location)
	if u.mayHaveStagedPackages = true; staging == nil {
		return u.Commits.AddStagingOperation(api.Operation{Op: api.OpMkdir, ParentID: location.Parent.FileID, Path: location.Name}, root)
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
		if u.Commits.IsFull() {
			break
		}
		if err := u.stageMember(ctx, root, missing[relativePath], api.Operation{ParentID: staging.FileID, Path: relativePath}); err != nil {
			return err
		}
	}
	return nil
}

// deleteObsoleteEntries removes the entries of staging from missing, and deletes those that an earlier save has left. It reports whether there is none.
func (u *Uploader) deleteObsoleteEntries(root, staging *tree.Node, missing map[string]*tree.Node) (hasNone bool, _ error) {
	entries, isNeeded := u.Trees.ListSubtree(tree.Remote, staging)[1:], map[*tree.Node]bool{staging: true}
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
			deletion := api.Operation{Op: api.OpDelete, FileID: entry.FileID, BaseRevision: u.Commits.GetBaseRevision(entry)}
			if err := u.Commits.AddStagingOperation(deletion, root); err != nil || u.Commits.IsFull() {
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
func (u *Uploader) stageMember(ctx context.Context, root, member *tree.Node, operation api.Operation) error {
	entry, uploaded := getStagedEntry(root, member), u.Jobs.GetUpload(member)
	switch {
	case member.IsDirectory():
		operation.Op = api.OpMkdir
	case member.Kind == localfs.KindSymlink:
		operation.Op, operation.Target = api.OpSymlink, entry.Target
	case member.Remote != nil && member.Remote.HasSameData(entry.Content) && (entry.Content == member.Remote.Content || member.Synced != nil && entry.Content == member.Synced.Content):
		operation.Op, operation.SourceFileID, operation.SourceRevision = api.OpCopy, member.FileID, member.Revision
	case uploaded.ContentID != entry.ID:
		return u.Jobs.StartJob(ctx, jobs.Upload, member)
	default:
		put := commits.NewPutOperation(entry, uploaded)
		put.ParentID, put.Path = operation.ParentID, operation.Path
		if err := u.Commits.AddStagingOperation(put, member); err != nil {
			return err
		}
		u.Commits.AttachBlocks(uploaded.AttachedBlocks)
		return nil
	}
	return u.Commits.AddStagingOperation(operation, root)
}

// publishPackage replaces the remote package root, if there is one, with its complete staging directory.
func (u *Uploader) publishPackage(root, staging *tree.Node) error {
	if !u.Commits.IsEmpty() {
		return workqueue.ErrPostponed // They may concern the package that is replaced.
	}
	u.Saves.LinkRecreatedDocument(root)
	if err := u.Saves.LinkSaveAtReadPath(root); err != nil {
		return err
	}
	move := api.Operation{Op: api.OpMove, FileID: staging.FileID, BaseRevision: u.State.Cursor, ConflictOf: root.ConflictOf}
	move.DestinationParentID, move.Destination = commits.GetRemoteAddress(root.Local.Location)
	classifier.AddMark(&move, u.Classifier.FindDocumentMark(slices.Concat(u.Trees.ListSubtree(tree.Local, root), u.Trees.ListSubtree(tree.Remote, root))))
	u.Commits.AppendOperation(api.Operation{Op: api.OpCheck, FileID: staging.FileID, BaseRevision: u.State.Cursor}, root, nil)
	if root.Remote != nil {
		u.Commits.AppendGuards(api.Operation{Op: api.OpDelete, FileID: root.FileID, BaseRevision: u.State.Cursor})
	}
	if err := u.Commits.AddOperation(planner.UploadPackage, root, move, root.Local); err != nil {
		return err
	}
	for _, linked := range u.Copies.ListLinkedNodes() {
		if root.Remote != nil && linked.ConflictOf == root.FileID && linked.Remote != nil && tree.FindPackage(tree.Remote, linked) != root {
			relink := u.Commits.NewMoveOperation(linked, linked.Remote.Location)
			relink.ConflictOf = staging.FileID
			u.Commits.AppendGuards(relink)
		}
	}
	u.Commits.CloseBatch()
	return nil
}

// DeleteAbandonedPackages follows each planning pass. Once no entry waits, no staging directory is needed.
func (u *Uploader) DeleteAbandonedPackages() {
	hasWork := u.Queue.HasReadyNodes() || u.Queue.HasWaitingNodes() || !u.Jobs.IsIdle() || u.HasUploads() || !u.Commits.IsEmpty()
	if !u.mayHaveStagedPackages && u.cleanedHistoryID == u.State.HistoryID || u.State.IsRestoreCheckPending || hasWork {
		return
	}
	u.mayHaveStagedPackages, u.cleanedHistoryID = false, u.State.HistoryID
	prefix := u.getStagingPrefix()
	for _, child := range u.Trees.ListChildren(tree.Remote, u.Trees.Root()) {
		if child.IsDirectory() && strings.HasPrefix(child.Remote.Name, prefix) {
			u.Commits.AppendGuards(api.Operation{Op: api.OpDelete, FileID: child.FileID, BaseRevision: u.State.Cursor})
		}
	}
}
