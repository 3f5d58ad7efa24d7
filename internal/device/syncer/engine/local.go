package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// diskWriter creates, replaces, moves and deletes single local entries.
type diskWriter struct {
	*syncedDirectory
	commits *committer
	usage   *usageMonitor
	jobs    *jobScheduler
	copies  *copyRegistry
	saves   *saveChecker
}

// prepareLocation returns the path at which an entry is about to be created.
func (w *diskWriter) prepareLocation(location tree.Location) (string, error) {
	if err := w.verifyDirectory(location.Parent); err != nil {
		return "", err
	}
	w.unsyncedDirectories[location.Parent] = struct{}{}
	return location.GetPath(tree.Local), nil
}

// convertCreationError distinguishes a race with the user from an entry that the scanner leaves out.
func (w *diskWriter) convertCreationError(path string, err error) error {
	if !errors.Is(err, fs.ErrExist) && !errors.Is(err, localfs.ErrChanged) && !localfs.IsAbsent(err) {
		return err
	}
	if info, err := w.config.Filesystem.Stat(path); err == nil && !w.scanner.IsSyncable(path, info) {
		return errors.New("the name is taken by a local entry that is not synced")
	}
	return localfs.ErrChanged
}

// checkReplaceable returns the metadata of a local file or symlink that is unchanged and that no application has open.
func (w *diskWriter) checkReplaceable(node *tree.Node) (localfs.Info, error) {
	path := node.GetPath(tree.Local)
	info, err := localfs.StatExpected(w.config.Filesystem, path, node.Fingerprint)
	if err != nil || node.Kind != localfs.KindFile {
		return info, err
	}
	return info, w.usage.checkDisplaceable(node)
}

// downloadNode executes planner.Download. A file needs two passes: a job stages it first.
func (w *diskWriter) downloadNode(ctx context.Context, node *tree.Node) error {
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
		stagedPath, err := w.getStagingArea(node.Remote.Parent).StageSymlink(node.Remote.Target)
		if err != nil {
			return err
		}
		return w.installFile(node, node.Remote, stagedPath, "", current)
	}
	version, stagedPath := w.jobs.findInstallableDownload(node)
	if stagedPath == "" {
		return w.jobs.startJob(ctx, downloadJob, node)
	}
	inheritedPath := w.jobs.staged[node].InheritedPath
	delete(w.jobs.staged, node)
	return w.installFile(node, version, stagedPath, inheritedPath, current)
}

func (w *diskWriter) installFile(node *tree.Node, version *tree.Entry, stagedPath, inheritedPath string, current *localfs.Info) error {
	path, err := w.prepareLocation(node.Remote.Location)
	if err != nil {
		return err
	}
	area := w.copies.getReplacementArea(node, map[string]versionedNode{".": {node, version}})
	area.InheritedPath = inheritedPath
	fingerprint, err := area.InstallFile(stagedPath, path, current)
	if err != nil {
		return w.convertCreationError(path, err)
	}
	w.recordInstalledVersion(node, version, fingerprint)
	return nil
}

// recordInstalledVersion takes node.Remote as version, or an earlier content at its location.
func (w *diskWriter) recordInstalledVersion(node *tree.Node, version *tree.Entry, fingerprint localfs.Fingerprint) {
	w.accesses.applyEventsUntilRename(node.Remote.Location)
	w.setInstalledEntry(node, version, fingerprint)
}

// setInstalledEntry is recordInstalledVersion for a caller that has applied the events of the previous entry.
func (w *diskWriter) setInstalledEntry(node *tree.Node, version *tree.Entry, fingerprint localfs.Fingerprint) {
	w.accesses.recordReplacement(node)
	w.usage.recordStaleLock(version.Location)
	if node.Fingerprint.Identity != fingerprint.Identity { // A package keeps the inodes of its unchanged files.
		node.Verification = tree.Verified
	}
	node.Fingerprint, node.Device = fingerprint, version.Parent.Device
	node.SetFlag(tree.MountPoint|tree.OverwrittenByMove|tree.PresumedUnwritten, false)
	w.trees.SetEntries(node, version, version, node.Remote)
	if !node.IsDirectory() {
		w.predecessors.bindPathVersions(node)
	}
	if fingerprint.Stamp == 0 { // A directory, which needs a watch, or a file that has already changed.
		w.RequestScan(node.GetPath(tree.Local), true)
	}
}

func (w *diskWriter) makeLocalDirectory(node *tree.Node) error {
	path, err := w.prepareLocation(node.Remote.Location)
	if err != nil {
		return err
	}
	var info localfs.Info
	if err = w.config.Filesystem.MakeDirectory(path); err == nil {
		info, err = w.config.Filesystem.Stat(path)
	}
	if err != nil {
		return w.convertCreationError(path, err)
	}
	w.recordInstalledVersion(node, node.Remote, info.Fingerprint())
	w.accesses.watchDirectory(path, info.GetWatchKey()) // A read may precede the scan.
	return nil
}

// updateAttributes keeps the old fingerprint, so the file is hashed again: setting the mtime may have hidden a write.
func (w *diskWriter) updateAttributes(node *tree.Node) error {
	path := node.GetPath(tree.Local)
	info, err := localfs.StatExpected(w.config.Filesystem, path, node.Fingerprint)
	if err != nil {
		return err
	}
	w.RequestScan(path, false)
	w.trees.PresumeUnwritten(node)
	if err := localfs.SetAttributes(w.config.Filesystem, path, info, node.Remote.ModifiedTime, node.Remote.IsExecutable); err != nil {
		return err
	}
	w.trees.SetEntries(node, node.Remote, node.Remote, node.Remote)
	return nil
}

// renameEntry moves node on disk and leaves the trees to the caller. A moved file is hashed again, because its ctime changes.
func (w *diskWriter) renameEntry(node *tree.Node, destination tree.Location) error {
	oldPath := node.GetPath(tree.Local)
	if _, err := localfs.StatExpected(w.config.Filesystem, oldPath, node.Fingerprint); err != nil {
		return err
	}
	newPath, err := w.prepareLocation(destination)
	if err != nil {
		return err
	}
	w.RequestScan(newPath, true)
	w.unsyncedDirectories[node.Local.Parent] = struct{}{}
	return w.convertCreationError(newPath, w.config.Filesystem.Rename(oldPath, newPath))
}

// moveLocal moves node on disk. The base follows, so the move does not count as a local change.
func (w *diskWriter) moveLocal(node *tree.Node, destination tree.Location) error {
	if err := w.usage.checkUnused(node); err != nil {
		return err // The application would save to the old path.
	}
	if err := w.removeExcludedDescendants(node); err != nil {
		return err
	}
	if err := w.renameEntry(node, destination); errors.Is(err, syscall.EXDEV) {
		w.accesses.recordReadPaths(node, node.GetPath(tree.Local))
		return w.splitSubtree(node, true)
	} else if err != nil {
		return err
	}
	if len(w.accesses.movedDocuments) > 0 {
		for _, descendant := range w.trees.ListSubtree(tree.Local, node) {
			_ = w.saves.linkSaveAtReadPath(descendant) // It is about to leave that path.
		}
	}
	w.accesses.recordMove(node, destination)
	w.usage.recordStaleLock(destination)
	w.trees.PresumeUnwritten(node)
	synced := node.Synced
	if synced != nil {
		synced = synced.WithLocation(destination)
	}
	w.trees.SetEntries(node, node.Local.WithLocation(destination), synced, node.Remote)
	w.predecessors.bindPathVersions(node)
	return nil
}

// removeTemporaryLinks precedes the first scan. Where a rename is a link and an unlink, a crash may have left its temporary name.
func (w *diskWriter) removeTemporaryLinks() {
	movedFiles := map[*tree.Node][]*tree.Node{} // By local parent.
	for node := range w.trees.All() {
		if !node.IsDirectory() && node.Local != nil && node.IsMoved(tree.Remote) && node.Remote.Parent.IsInLocalTree() {
			movedFiles[node.Local.Parent] = append(movedFiles[node.Local.Parent], node)
		}
	}
	for _, parent := range tree.ListSortedNodes(movedFiles) {
		entries, _ := w.config.Filesystem.ReadDirectory(parent.GetPath(tree.Local)) // The scan reports the error.
		for _, entry := range entries {
			isDestination := func(node *tree.Node) bool {
				info, err := w.config.Filesystem.Stat(node.Remote.GetPath(tree.Local))
				return err == nil && info.Name != entry.Name && info.MatchesAfterRename(entry)
			}
			if location := (tree.Location{Parent: parent, Name: entry.Name}); names.IsTemporaryName(entry.Name) && w.trees.IsFree(location) && slices.ContainsFunc(movedFiles[parent], isDestination) {
				_ = w.config.Filesystem.RemoveFile(location.GetPath(tree.Local)) // Otherwise it syncs as a duplicate.
			}
		}
	}
}

// splitSubtree turns a move into a download, and into the deletion (with isRemoteMove) or upload of the local entries.
// It saves the state, because after a crash that deletion would otherwise look like a user's.
func (w *diskWriter) splitSubtree(root *tree.Node, isRemoteMove bool) error {
	if slices.ContainsFunc(w.trees.ListSubtree(tree.Local, root), w.commits.isBatched) {
		return errPostponed // The operation relies on its local entry.
	}
	for _, node := range w.trees.ListSubtree(tree.Local, root) {
		leftover := w.trees.AddNode(node.Kind)
		if node.Synced != nil && isRemoteMove {
			w.trees.SetSynced(leftover, node.Synced.WithLocation(node.Local.Location))
		}
		w.transferLocal(node, leftover)
		w.trees.SetSynced(node, nil)
	}
	return w.saveStateDurably()
}

func (w *diskWriter) deleteLocal(node *tree.Node) error {
	remove := w.removeFile
	if node.IsDirectory() {
		remove = w.removeDirectory
	}
	if err := remove(node); err != nil {
		return err
	}
	if node.Remote != nil { // The journal has reported any other deletion.
		w.predecessors.recordDeparture(node)
	}
	if w.accesses.recordDeparture(node); node.IsMoved(tree.Remote) { // To a path that is excluded here.
		w.accesses.recordReadPaths(node, node.GetPath(tree.Local))
	}
	w.unsyncedDirectories[node.Local.Parent] = struct{}{}
	w.trees.SetEntries(node, nil, nil, node.Remote)
	return nil
}

func (w *diskWriter) removeFile(node *tree.Node) error {
	info, err := w.checkReplaceable(node)
	if err != nil {
		return err
	}
	return w.removeSubtree(node, staging.Snapshot{".": info})
}

// removeDownloadedLocks precedes the first scan, which ignores them. They would then pass for the locks of applications on this device.
func (w *diskWriter) removeDownloadedLocks() {
	for node := range w.trees.All() {
		if node.Local == nil || node.Local != node.Synced || node.IsDirectory() || node.HasFlag(tree.AuthoredHere) {
			continue
		}
		if lockPath := node.GetPath(tree.Local); names.IsDeviceLocalLock(lockPath) && w.jobs.verifyWithoutJob(node) {
			if err := w.deleteLocal(node); err != nil && !errors.Is(err, localfs.ErrChanged) {
				w.addNotice(lockPath, fmt.Sprintf("is another device's lock file; delete it: %v", err))
			}
		}
	}
}

// removeDirectory removes a directory that holds nothing but system metadata.
func (w *diskWriter) removeDirectory(node *tree.Node) error {
	if err := w.verifyDirectory(node); err != nil {
		return err
	}
	filesystem, path := w.config.Filesystem, node.GetPath(tree.Local)
	entries, err := filesystem.ReadDirectory(path)
	for _, entry := range entries {
		if w.scanner.IsSyncable(path+"/"+entry.Name, entry) {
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

func (w *diskWriter) hasOnlyAttributes(filePath string) bool {
	if !names.IsAppleDouble(filePath) {
		return false
	}
	file, err := w.config.Filesystem.Open(filePath)
	if err != nil {
		return false
	}
	defer file.Close()
	header := make([]byte, names.AppleDoubleHeaderSize)
	count, _ := file.ReadAt(header, 0) // A short header proves nothing.
	return names.LacksResourceFork(header[:count])
}

// removeExcludedDescendants precedes the move of a directory, after which they would look like files that the user
// has excluded and keeps. One that cannot be removed at once is kept in that way.
func (w *diskWriter) removeExcludedDescendants(directory *tree.Node) error {
	for _, node := range slices.Backward(w.trees.ListSubtree(tree.Local, directory)[1:]) {
		if w.jobs.isRunning(node) && w.isExcluded(node) {
			return errPostponed
		}
		if node.Local == node.Synced && w.isExcluded(node) && len(w.trees.ListChildren(tree.Local, node)) == 0 && !w.jobs.isRunning(node) && w.jobs.verifyWithoutJob(node) {
			_ = w.deleteLocal(node)
		}
	}
	return nil
}
