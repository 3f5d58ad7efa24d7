// Package install executes the planner's actions on the disk: downloads, moves, deletions and conflict copies.
//
//  1. An entry is replaced or removed only if it is as it was scanned, and not in use.
//  2. A displaced file goes to package retention, which hashes it before it is unlinked.
//  3. The trees change only after the disk has, and the directory is fsynced before the state is saved.
package install

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/copies"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/selection"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/storage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/usage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Writer creates, replaces, moves and deletes single local entries.
type Writer struct {
	Trees      *tree.Tree
	State      *statedb.State
	Scanner    *scanner.Scanner
	Store      *checkpoint.Store
	Selection  *selection.Selection
	Copies     *copies.Registry
	Accesses   *access.Log
	Volumes    *volumes.Table
	Usage      *usage.Monitor
	Jobs       *jobs.Scheduler
	Storage    *storage.Policy
	Commits    interface{ IsBatched(node *tree.Node) bool }
	Saves      interface{ LinkSaveAtReadPath(node *tree.Node) error }
	Filesystem localfs.Filesystem
	Inbox      inbox.ScanRequester
	Queue      interface {
		DelayNode(node *tree.Node, class workqueue.DelayClass, reason string)
	}
	Predecessors interface {
		BindPathVersions(root *tree.Node)
		RecordDeparture(root *tree.Node)
	}
}

// prepareLocation returns the path at which an entry is about to be created.
func (w *Writer) prepareLocation(location tree.Location) (string, error) {
	if err := w.Volumes.VerifyDirectory(location.Parent); err != nil {
		return "", err
	}
	w.Store.MarkUnsynced(location.Parent)
	return location.GetPath(tree.Local), nil
}

// convertCreationError distinguishes a race with the user from an entry that the scanner leaves out.
func (w *Writer) convertCreationError(path string, err error) error {
	if !errors.Is(err, fs.ErrExist) && !errors.Is(err, localfs.ErrChanged) && !localfs.IsAbsent(err) {
		return err
	}
	if info, err := w.Filesystem.Stat(path); err == nil && !w.Scanner.IsSyncable(path, info) {
		return errors.New("the name is taken by a local entry that is not synced")
	}
	return localfs.ErrChanged
}

// checkReplaceable returns the metadata of a local file or symlink that is unchanged and that no application has open.
func (w *Writer) checkReplaceable(node *tree.Node) (localfs.Info, error) {
	info, err := w.Volumes.StatNode(node)
	if err != nil || node.Kind != localfs.KindFile {
		return info, err
	}
	return info, w.Usage.CheckDisplaceable(node)
}

// DownloadNode executes planner.Download. A file needs two passes: a job stages it first.
func (w *Writer) DownloadNode(ctx context.Context, node *tree.Node) error {
	switch {
	case node.IsDirectory():
		return w.makeLocalDirectory(node)
	case node.Local != nil && node.Local.HasSameData(node.Remote.Content):
		return w.updateAttributes(node)
	}
	var current *localfs.Info
	if node.Local != nil {
		info, err := w.checkReplaceable(node)
		if err != nil {
			return err
		}
		current = &info
	}
	if node.Kind == localfs.KindSymlink {
		stagedPath, err := w.Volumes.GetStagingArea(node.Remote.Parent).StageSymlink(node.Remote.Target)
		if err != nil {
			return err
		}
		return w.installFile(node, node.Remote, stagedPath, "", current)
	}
	version, staged := w.Jobs.FindInstallableDownload(node)
	if staged == nil {
		return w.Jobs.StartJob(ctx, jobs.Download, node)
	}
	w.Jobs.DropDownloads(node)
	return w.installFile(node, version, staged.Path, staged.InheritedPath, current)
}

func (w *Writer) installFile(node *tree.Node, version *tree.Entry, stagedPath, inheritedPath string, current *localfs.Info) error {
	path, err := w.prepareLocation(node.Remote.Location)
	if err != nil {
		return err
	}
	area := w.getReplacementArea(node, map[string]versionedNode{".": {node, version}})
	area.InheritedPath = inheritedPath
	fingerprint, err := area.InstallFile(stagedPath, path, current)
	if err != nil {
		return w.convertCreationError(path, err)
	}
	w.recordInstalledVersion(node, version, fingerprint)
	return nil
}

// recordInstalledVersion takes node.Remote as version, or an earlier content at its location.
func (w *Writer) recordInstalledVersion(node *tree.Node, version *tree.Entry, fingerprint localfs.Fingerprint) {
	w.Accesses.ApplyEventsUntilRename(node.Remote.Location)
	w.setInstalledEntry(node, version, fingerprint)
}

// setInstalledEntry is recordInstalledVersion for a caller that has applied the events of the previous entry.
func (w *Writer) setInstalledEntry(node *tree.Node, version *tree.Entry, fingerprint localfs.Fingerprint) {
	w.Accesses.RecordReplacement(node)
	w.Usage.RecordStaleLock(version.Location)
	if node.Fingerprint.Identity != fingerprint.Identity { // A package keeps the inodes of its unchanged files.
		node.Verification = tree.Verified
	}
	node.Fingerprint, node.Device = fingerprint, version.Parent.Device
	node.SetFlag(tree.MountPoint|tree.OverwrittenByMove|tree.PresumedUnwritten, false)
	w.Trees.SetEntries(node, version, version, node.Remote)
	if node.SetPlaceholder(w.readPlaceholder(node)); !node.IsDirectory() {
		w.Predecessors.BindPathVersions(node)
	}
	if fingerprint.Stamp == 0 { // A directory, which needs a watch, or a file that has already changed.
		w.Inbox.RequestScan(node.GetPath(tree.Local), true)
	}
}

func (w *Writer) makeLocalDirectory(node *tree.Node) error {
	path, err := w.prepareLocation(node.Remote.Location)
	if err != nil {
		return err
	}
	var info localfs.Info
	if err = w.Filesystem.MakeDirectory(path); err == nil {
		info, err = w.Filesystem.Stat(path)
	}
	if err != nil {
		return w.convertCreationError(path, err)
	}
	w.recordInstalledVersion(node, node.Remote, info.Fingerprint())
	w.Accesses.WatchDirectory(path, info.GetWatchKey()) // A read may precede the scan.
	return nil
}

// updateAttributes keeps the old fingerprint, so the file is hashed again: setting the mtime may have hidden a write.
func (w *Writer) updateAttributes(node *tree.Node) error {
	path := node.GetPath(tree.Local)
	info, err := localfs.StatExpected(w.Filesystem, path, node.Fingerprint)
	if err != nil {
		return err
	}
	w.Inbox.RequestScan(path, false)
	w.Trees.PresumeUnwritten(node)
	if err := localfs.SetAttributes(w.Filesystem, path, info, node.Remote.ModifiedTime, node.Remote.IsExecutable); err != nil {
		return err
	}
	w.Trees.SetEntries(node, node.Remote, node.Remote, node.Remote)
	return nil
}

// renameEntry moves node on disk and leaves the trees to the caller. A moved file is hashed again, because its ctime changes.
func (w *Writer) renameEntry(node *tree.Node, destination tree.Location) error {
	oldPath := node.GetPath(tree.Local)
	if _, err := localfs.StatExpected(w.Filesystem, oldPath, node.Fingerprint); err != nil {
		return err
	}
	newPath, err := w.prepareLocation(destination)
	if err != nil {
		return err
	}
	w.Inbox.RequestScan(newPath, true)
	w.Store.MarkUnsynced(node.Local.Parent)
	return w.convertCreationError(newPath, w.Filesystem.Rename(oldPath, newPath))
}

// MoveLocal moves node on disk. The base follows, so the move does not count as a local change.
func (w *Writer) MoveLocal(node *tree.Node, destination tree.Location) error {
	if err := w.Usage.CheckUnused(node); err != nil {
		return err // The application would save to the old path.
	}
	if err := w.removeExcludedDescendants(node); err != nil {
		return err
	}
	if node.IsMoved(tree.Remote) { // A save since the journal entry of the move has replaced the record of that departure.
		w.Predecessors.RecordDeparture(node)
	}
	if err := w.renameEntry(node, destination); errors.Is(err, syscall.EXDEV) {
		w.Accesses.RecordReadPaths(node, node.GetPath(tree.Local))
		return w.splitSubtree(node, true)
	} else if err != nil {
		return err
	}
	if w.Accesses.HasMovedDocuments() {
		for _, descendant := range w.Trees.ListSubtree(tree.Local, node) {
			_ = w.Saves.LinkSaveAtReadPath(descendant) // It is about to leave that path.
		}
	}
	w.Accesses.RecordMove(node, destination)
	w.Usage.RecordStaleLock(destination)
	w.Trees.PresumeUnwritten(node)
	synced := node.Synced
	if synced != nil {
		synced = synced.WithLocation(destination)
	}
	w.Trees.SetEntries(node, node.Local.WithLocation(destination), synced, node.Remote)
	w.Predecessors.BindPathVersions(node)
	return nil
}

// RemoveTemporaryLinks precedes the first scan. Where a rename is a link and an unlink, a crash may have left its temporary name.
func (w *Writer) RemoveTemporaryLinks() {
	movedFiles := map[*tree.Node][]*tree.Node{} // By local parent.
	for node := range w.Trees.All() {
		if !node.IsDirectory() && node.Local != nil && node.IsMoved(tree.Remote) && node.Remote.Parent.IsInLocalTree() {
			movedFiles[node.Local.Parent] = append(movedFiles[node.Local.Parent], node)
		}
	}
	for _, parent := range tree.ListSortedNodes(movedFiles) {
		entries, _ := w.Filesystem.ReadDirectory(parent.GetPath(tree.Local)) // The scan reports the error.
		for _, entry := range entries {
			isDestination := func(node *tree.Node) bool {
				info, err := w.Filesystem.Stat(node.Remote.GetPath(tree.Local))
				return err == nil && info.Name != entry.Name && info.MatchesAfterRename(entry)
			}
			if location := (tree.Location{Parent: parent, Name: entry.Name}); names.IsTemporaryName(entry.Name) && w.Trees.IsFree(location) && slices.ContainsFunc(movedFiles[parent], isDestination) {
				_ = w.Filesystem.RemoveFile(location.GetPath(tree.Local)) // Otherwise it syncs as a duplicate.
			}
		}
	}
}

// splitSubtree turns a move into a download, and into the deletion (with isRemoteMove) or upload of the local entries.
// It saves the state, because after a crash that deletion would otherwise look like a user's.
func (w *Writer) splitSubtree(root *tree.Node, isRemoteMove bool) error {
	if slices.ContainsFunc(w.Trees.ListSubtree(tree.Local, root), w.Commits.IsBatched) {
		return workqueue.ErrPostponed // The operation relies on its local entry.
	}
	for _, node := range w.Trees.ListSubtree(tree.Local, root) {
		leftover := w.Trees.AddNode(node.Kind)
		if node.Synced != nil && isRemoteMove {
			w.Trees.SetSynced(leftover, node.Synced.WithLocation(node.Local.Location))
		}
		w.Store.TransferLocal(node, leftover)
		w.Trees.SetSynced(node, nil)
	}
	return w.Store.SaveStateDurably()
}

// DeleteLocal executes planner.DeleteLocal.
func (w *Writer) DeleteLocal(node *tree.Node) error {
	remove := w.removeFile
	if node.IsDirectory() {
		remove = w.removeDirectory
	}
	if err := remove(node); err != nil {
		return err
	}
	if node.Remote != nil { // The journal has reported any other deletion.
		w.Predecessors.RecordDeparture(node)
	}
	if w.Accesses.RecordDeparture(node); node.IsMoved(tree.Remote) { // To a path that is excluded here.
		w.Accesses.RecordReadPaths(node, node.GetPath(tree.Local))
	}
	w.Store.MarkUnsynced(node.Local.Parent)
	w.Trees.SetEntries(node, nil, nil, node.Remote)
	return nil
}

func (w *Writer) removeFile(node *tree.Node) error {
	info, err := w.checkReplaceable(node)
	if err != nil {
		return err
	}
	return w.removeSubtree(node, staging.Snapshot{".": info})
}

// RemoveDownloadedLocks precedes the first scan, which ignores them. They would then pass for the locks of applications on this device.
func (w *Writer) RemoveDownloadedLocks() {
	for node := range w.Trees.All() {
		if node.Local == nil || node.Local != node.Synced || node.IsDirectory() || node.HasFlag(tree.AuthoredHere) {
			continue
		}
		if lockPath := node.GetPath(tree.Local); names.IsDeviceLocalLock(lockPath) && w.Jobs.VerifyWithoutJob(node) {
			if err := w.DeleteLocal(node); err != nil && !errors.Is(err, localfs.ErrChanged) {
				w.Store.AddNotice(lockPath, fmt.Sprintf("is another device's lock file; delete it: %v", err))
			}
		}
	}
}

// removeDirectory removes a directory that holds nothing but system metadata.
func (w *Writer) removeDirectory(node *tree.Node) error {
	if err := w.Volumes.VerifyDirectory(node); err != nil {
		return err
	}
	filesystem, path := w.Filesystem, node.GetPath(tree.Local)
	entries, err := filesystem.ReadDirectory(path)
	for _, entry := range entries {
		if w.Scanner.IsSyncable(path+"/"+entry.Name, entry) {
			return localfs.ErrChanged
		}
	}
	for _, entry := range entries {
		if entry.Kind != localfs.KindFile || !names.IsSystemMetadata(entry.Name) && !w.hasOnlyAttributes(path+"/"+entry.Name) {
			w.vacateForSuccessor(node)
			return fmt.Errorf("deleted or excluded on the server, but kept because it holds the unsynced entry %q", entry.Name)
		}
		err = errors.Join(err, filesystem.RemoveFile(path+"/"+entry.Name))
	}
	return w.convertCreationError(path, errors.Join(err, filesystem.RemoveDirectory(path)))
}

func (w *Writer) hasOnlyAttributes(filePath string) bool {
	header := make([]byte, names.AppleDoubleHeaderSize)
	return names.IsAppleDouble(filePath) && names.LacksResourceFork(header[:w.Volumes.ReadHeader(filePath, header)])
}

// removeExcludedDescendants precedes the move of a directory, after which they would look like files that the user
// has excluded and keeps. One that cannot be removed at once is kept in that way.
func (w *Writer) removeExcludedDescendants(directory *tree.Node) error {
	for _, node := range slices.Backward(w.Trees.ListSubtree(tree.Local, directory)[1:]) {
		if w.Jobs.IsRunning(node) && w.Selection.IsExcluded(node) {
			return workqueue.ErrPostponed
		}
		if node.Local == node.Synced && w.Selection.IsExcluded(node) && len(w.Trees.ListChildren(tree.Local, node)) == 0 && !w.Jobs.IsRunning(node) && w.Jobs.VerifyWithoutJob(node) {
			_ = w.DeleteLocal(node)
		}
	}
	return nil
}

// VacateName moves node to destination, a name that the engine has chosen in the same directory.
// It records that durably first, because after a crash the move would look like a user's.
func (w *Writer) VacateName(node *tree.Node, destination tree.Location) error {
	if err := w.Usage.CheckUnused(node); err != nil {
		return err
	}
	w.State.PendingRename = &statedb.PendingRename{NodeID: node.ID, Name: destination.Name}
	defer func() { w.State.PendingRename = nil }()
	if err := w.Store.SaveStateDurably(); err != nil {
		return err
	}
	return w.MoveLocal(node, destination)
}

// IsPendingRename reports whether info is the entry that VacateName has renamed before a crash.
func (w *Writer) IsPendingRename(info localfs.Info) bool {
	pending := w.State.PendingRename
	if pending == nil || pending.Name != info.Name {
		return false
	}
	node := w.Trees.FindByID(pending.NodeID)
	return node != nil && node.Fingerprint.Identity == info.Identity
}

// FinishPendingRename follows each scan. After a crash in VacateName, it lets the base follow the entry.
func (w *Writer) FinishPendingRename() {
	pending := w.State.PendingRename
	if w.State.PendingRename = nil; pending == nil {
		return
	}
	if node := w.Trees.FindByID(pending.NodeID); node != nil && node.IsMoved(tree.Local) && node.Local.Name == pending.Name {
		w.Trees.SetSynced(node, node.Synced.WithLocation(node.Local.Location))
	}
}

// vacateForSuccessor renames the removed directory around leftover if the server has given its name to a file or
// a moved directory. A new directory takes it over instead. After a failure, the retry of the removal repeats it.
func (w *Writer) vacateForSuccessor(leftover *tree.Node) {
	for leftover.Local.Parent.IsRemovedDirectory(w.Selection.IsExcluded) {
		leftover = leftover.Local.Parent
	}
	successors := slices.DeleteFunc(slices.Collect(w.Trees.FindOccupants(tree.Remote, leftover.Local.Location)), w.Selection.IsExcluded)
	if len(successors) == 0 || !w.Selection.IsEmptiedDirectory(leftover) {
		return
	}
	location := leftover.Local.Location
	if w.unbindExcludedDirectories(leftover) != nil || successors[0].IsDirectory() && successors[0].Local == nil {
		return
	}
	leftover = w.Trees.FindChild(tree.Local, location)
	recovered := w.Trees.FindFreeLocation(location.Parent, func(attempt int) string { return names.FormatRecoveredName(location.Name, attempt) })
	w.Selection.ExcludeInCopy(leftover, recovered)
	_ = w.VacateName(leftover, recovered)
}

// unbindExcludedDirectories makes the directories of the subtree root count as deleted instead of moved.
// The exclusions that have followed their moves then apply to the local paths too.
func (w *Writer) unbindExcludedDirectories(root *tree.Node) error {
	moved := slices.DeleteFunc(w.Trees.ListSubtree(tree.Local, root), func(node *tree.Node) bool { return node.Remote == nil })
	for _, directory := range moved {
		localPath, remotePath := directory.GetPath(tree.Local), directory.GetPath(tree.Remote)
		entries, err := w.Filesystem.ReadDirectory(localPath)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if w.Scanner.Rules.HasExclusion(remotePath+"/"+entry.Name) && !w.Scanner.Rules.HasExclusion(localPath+"/"+entry.Name) {
				w.Selection.AddExclusion(localPath + "/" + entry.Name)
			}
		}
	}
	if len(moved) == 0 || w.Selection.GetStoreError() != nil {
		return w.Selection.GetStoreError()
	}
	w.Inbox.RequestScan(root.GetPath(tree.Local), true)
	return w.splitSubtree(root, true)
}
