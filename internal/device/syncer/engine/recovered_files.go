package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// This file turns retained files that have changed into conflict copies.

// orphanedLogSuffix keeps a log whose database is gone from being applied to another one.
const orphanedLogSuffix = ".orphaned"

// locateRetainedFile returns the node that file was a version of, if it is still on disk, and the location beside which its conflict copy belongs.
// That of a member is outside its package, which the copy would change.
func (d *syncedDirectory) locateRetainedFile(file retention.File) (original *tree.Node, location tree.Location) {
	location = tree.Location{Parent: d.trees.Root(), Name: file.Name}
	for volume := range d.mountPoints {
		if volume.GetPath(tree.Local) == file.VolumePath {
			location.Parent = volume
		}
	}
	if file.HistoryKey != retention.GetHistoryKey(d.state.HistoryID) {
		return nil, location
	}
	isOnVolume := func(directory *tree.Node) bool { return d.getStagingArea(directory).VolumePath == file.VolumePath }
	if original = d.trees.FindByFileID(file.FileID); original != nil && original.Local != nil && isOnVolume(original.FindDocumentParent()) {
		return original, tree.Location{Parent: original.FindDocumentParent(), Name: original.Local.Name}
	}
	if parent := d.trees.FindByFileID(file.ParentID); parent != nil && parent.IsDirectory() && parent.Local != nil && isOnVolume(parent) {
		location.Parent = parent
	}
	return nil, location
}

// recoverRetainedGroup makes one conflict copy of files, of which one was written after, or unnoticed before, its replacement.
// It keeps the inodes, which may still be open. The primary file moves first; after a crash, findGroupPrimary finds it.
func (r *copyRegistry) recoverRetainedGroup(files []retention.File) error {
	for _, file := range files {
		if r.isLinkToOriginal(file) {
			return r.config.Filesystem.RemoveFile(file.GetPath())
		}
	}
	// first describes the file that gets the conflict name and link.
	first, followers, sourcePath := files[0], files[1:], files[0].GetPath()
	var primary *tree.Node
	if last := files[len(files)-1]; isRetainedCompanion(last) {
		if primary = r.findGroupPrimary(last); primary != nil { // A retained primary file is then a successor that was never installed.
			followers = slices.DeleteFunc(slices.Clone(files), func(file retention.File) bool { return !isRetainedCompanion(file) })
			first.Name, first.FileID = primary.Local.Name, cmp.Or(primary.ConflictOf, primary.FileID)
		} else if isRetainedCompanion(first) {
			if first, followers, sourcePath = last, nil, last.GetPath(); names.IsDatabaseLog(first.Name) {
				first.Name, first.FileID = first.Name+orphanedLogSuffix, 0
			}
		}
	}
	original, location := r.locateRetainedFile(first)
	err := r.checkCopyLocation(location)
	if err == nil && primary != nil {
		sourcePath, err = r.getStagingArea(location.Parent).StageCopy(primary.GetPath(tree.Local))
	}
	if err != nil {
		return err
	}
	conflictCopy, err := r.addConflictCopy(sourcePath, location)
	if err != nil {
		return err
	}
	r.registerRecoveredCopy(conflictCopy, first.Origin, original, location)
	for _, file := range followers {
		name := companions.RenameCompanion(file.Name, conflictCopy.Local.Name)
		if _, err := r.addDisplacedEntry(file.GetPath(), tree.Location{Parent: location.Parent, Name: name}); err != nil {
			return err
		}
	}
	return nil
}

func isRetainedCompanion(file retention.File) bool {
	return file.GroupKey != 0 && companions.GetPrimaryName(file.Name) != file.Name
}

// isLinkToOriginal reports whether file is the inode that is still installed. A crash leaves such a link where a rename is a link and an unlink.
func (d *syncedDirectory) isLinkToOriginal(file retention.File) bool {
	original, _ := d.locateRetainedFile(file)
	if original == nil {
		return false
	}
	retained, retainedErr := d.config.Filesystem.Stat(file.GetPath())
	installed, installedErr := d.config.Filesystem.Stat(original.GetPath(tree.Local))
	return retainedErr == nil && installedErr == nil && retained.HasOtherLinks && retained.MatchesAfterRename(installed)
}

// findGroupPrimary returns the local file that companion accompanied, or nil. It remains if its replacement or recovery was interrupted.
func (d *syncedDirectory) findGroupPrimary(companion retention.File) *tree.Node {
	for node := range d.trees.All() {
		if node.Local != nil && node.Kind == localfs.KindFile && getGroupKey(node) == companion.GroupKey {
			return node
		}
	}
	return nil
}

// checkCopyLocation returns an error unless a conflict copy beside location would be uploaded.
func (r *copyRegistry) checkCopyLocation(location tree.Location) error {
	if err := r.verifyDirectory(location.Parent); err != nil {
		r.RequestScan(location.Parent.GetPath(tree.Local), true)
		return err
	}
	if copyPath := r.findConflictLocation(location).GetPath(tree.Local); r.scanner.IsIgnored(copyPath, false) {
		return fmt.Errorf("its conflict copy %q would not be synced on this device; move the file to a synced directory", copyPath)
	}
	return nil
}

// registerRecoveredCopy links and reports conflictCopy, which is beside location. original may be nil.
func (r *copyRegistry) registerRecoveredCopy(conflictCopy *tree.Node, origin retention.Origin, original *tree.Node, location tree.Location) {
	if origin.HistoryKey == retention.GetHistoryKey(r.state.HistoryID) {
		conflictCopy.ConflictOf = origin.FileID
	}
	conflictCopy.SetFlag(tree.UnsentConflict, true) // Without the ID of its original, it is linked by name, or to itself.
	r.trees.MarkChanged(conflictCopy)
	if original != nil {
		r.releaseOwnCopy(original)
	}
	r.reportConflictCopy(conflictCopy, conflictCopy.Local.Location, "was changed here when sync replaced or deleted it")
	r.addNotice(location.GetPath(tree.Local), fmt.Sprintf("was changed here when sync replaced or deleted it; that version is %q", conflictCopy.Local.Name))
}
