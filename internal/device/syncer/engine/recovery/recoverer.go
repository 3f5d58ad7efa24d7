// Package recovery gives users the displaced files that hold a change, after a late write or an interrupted replacement.
// It renames such a file instead of copying it, because an application may still have it open.
package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/copies"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/install"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Recoverer turns the displaced files that hold a change into conflict copies.
type Recoverer struct {
	Trees      *tree.Tree
	State      *statedb.State
	Scanner    *scanner.Scanner
	Transfers  *transfer.Manager
	Retained   *retention.Store
	Store      interface{ AddNotice(path, message string) }
	Copies     *copies.Registry
	Volumes    *volumes.Table
	Database   *statedb.Database
	Filesystem localfs.Filesystem
	Now        func() time.Time
	Inbox      inbox.ScanRequester
	Disk       interface {
		AddConflictCopy(displacedPath string, location tree.Location) (*tree.Node, error)
		AddDisplacedEntry(displacedPath string, location tree.Location) (*tree.Node, error)
	}

	// formerListTime is when DeleteFormerLists last ran.
	formerListTime time.Time
}

// orphanedLogSuffix keeps a log whose database is gone from being applied to another one.
const orphanedLogSuffix = ".orphaned"

// locateRetainedFile returns the node that file was a version of, if it is still on disk, and the location beside which its conflict copy belongs.
// That of a member is outside its package, which the copy would change.
func (r *Recoverer) locateRetainedFile(file retention.File) (original *tree.Node, location tree.Location) {
	location = tree.Location{Parent: r.Trees.Root(), Name: file.Name}
	for _, volume := range r.Volumes.ListMountPoints() {
		if volume.GetPath(tree.Local) == file.VolumePath {
			location.Parent = volume
		}
	}
	if file.HistoryKey != retention.GetHistoryKey(r.State.HistoryID) {
		return nil, location
	}
	isOnVolume := func(directory *tree.Node) bool { return r.Volumes.GetVolumePath(directory) == file.VolumePath }
	if original = r.Trees.FindByFileID(file.FileID); original != nil && original.Local != nil && isOnVolume(original.FindDocumentParent()) {
		return original, tree.Location{Parent: original.FindDocumentParent(), Name: original.Local.Name}
	}
	if parent := r.Trees.FindByFileID(file.ParentID); parent != nil && parent.IsDirectory() && parent.Local != nil && isOnVolume(parent) {
		location.Parent = parent
	}
	return nil, location
}

// recoverRetainedGroup makes one conflict copy of files, of which one was written after, or unnoticed before, its replacement.
// It keeps the inodes, which may still be open. The primary file moves first; after a crash, findGroupPrimary finds it.
func (r *Recoverer) recoverRetainedGroup(files []retention.File) error {
	for _, file := range files {
		if r.isLinkToOriginal(file) {
			return r.Filesystem.RemoveFile(file.GetPath())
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
		sourcePath, err = r.Volumes.GetStagingArea(location.Parent).StageCopy(primary.GetPath(tree.Local))
	}
	if err != nil {
		return err
	}
	conflictCopy, err := r.Disk.AddConflictCopy(sourcePath, location)
	if err != nil {
		return err
	}
	r.registerRecoveredCopy(conflictCopy, first.Origin, original, location)
	for _, file := range followers {
		name := companions.RenameCompanion(file.Name, conflictCopy.Local.Name)
		if _, err := r.Disk.AddDisplacedEntry(file.GetPath(), tree.Location{Parent: location.Parent, Name: name}); err != nil {
			return err
		}
	}
	return nil
}

func isRetainedCompanion(file retention.File) bool {
	return file.GroupKey != 0 && companions.GetPrimaryName(file.Name) != file.Name
}

// isLinkToOriginal reports whether file is the inode that is still installed. A crash leaves such a link where a rename is a link and an unlink.
func (r *Recoverer) isLinkToOriginal(file retention.File) bool {
	original, _ := r.locateRetainedFile(file)
	if original == nil {
		return false
	}
	retained, retainedErr := r.Filesystem.Stat(file.GetPath())
	installed, installedErr := r.Filesystem.Stat(original.GetPath(tree.Local))
	return retainedErr == nil && installedErr == nil && retained.HasOtherLinks && retained.MatchesAfterRename(installed)
}

// findGroupPrimary returns the local file that companion accompanied, or nil. It remains if its replacement or recovery was interrupted.
func (r *Recoverer) findGroupPrimary(companion retention.File) *tree.Node {
	for node := range r.Trees.All() {
		if node.Local != nil && node.Kind == localfs.KindFile && install.GetGroupKey(node) == companion.GroupKey {
			return node
		}
	}
	return nil
}

// checkCopyLocation returns an error unless a conflict copy beside location would be uploaded.
func (r *Recoverer) checkCopyLocation(location tree.Location) error {
	if err := r.Volumes.VerifyDirectory(location.Parent); err != nil {
		r.Inbox.RequestScan(location.Parent.GetPath(tree.Local), true)
		return err
	}
	if copyPath := r.Copies.FindConflictLocation(location).GetPath(tree.Local); r.Scanner.IsIgnored(copyPath, false) {
		return fmt.Errorf("its conflict copy %q would not be synced on this device; move the file to a synced directory", copyPath)
	}
	return nil
}

// registerRecoveredCopy links and reports conflictCopy, which is beside location. original may be nil.
func (r *Recoverer) registerRecoveredCopy(conflictCopy *tree.Node, origin retention.Origin, original *tree.Node, location tree.Location) {
	if origin.HistoryKey == retention.GetHistoryKey(r.State.HistoryID) {
		conflictCopy.ConflictOf = origin.FileID
	}
	conflictCopy.SetFlag(tree.UnsentConflict, true) // Without the ID of its original, it is linked by name, or to itself.
	r.Trees.MarkChanged(conflictCopy)
	if original != nil {
		r.Copies.ReleaseOwnCopy(original)
	}
	r.Copies.ReportConflictCopy(conflictCopy, conflictCopy.Local.Location, "was changed here when sync replaced or deleted it")
	r.Store.AddNotice(location.GetPath(tree.Local), fmt.Sprintf("was changed here when sync replaced or deleted it; that version is %q", conflictCopy.Local.Name))
}

// formerListLifetime bounds how often the block lists of former versions are compared with the local tree.
const formerListLifetime = 10 * time.Minute

// LoadRetainedFiles is part of each full scan.
func (r *Recoverer) LoadRetainedFiles() {
	for _, area := range r.Volumes.ListStagingAreas() {
		if err := r.Retained.LoadVolume(area.VolumePath); err != nil {
			r.Store.AddNotice(area.VolumePath, fmt.Sprintf("cannot check whether replaced files were changed afterwards: %v", err))
		}
	}
}

// ExamineRetainedFiles waits for the restore check, which would take a recovered file for part of a backup.
func (r *Recoverer) ExamineRetainedFiles(ctx context.Context, maxIdleTime time.Duration) (idleTime time.Duration) {
	if r.State.IsRestoreCheckPending {
		return maxIdleTime
	}
	r.Retained.RunStep(ctx, r.Transfers.Chunking, r.recoverRetainedGroup)
	return r.Retained.GetIdleTime(maxIdleTime)
}

// ReportRetainedFiles adds the files that may hold a change.
func (r *Recoverer) ReportRetainedFiles(report *status.Report) {
	for _, problem := range r.Retained.ListProblems() {
		if _, location := r.locateRetainedFile(problem.File); problem.Err != nil {
			report.AddBlocked(location.GetPath(tree.Local), problem.Err.Error())
		} else {
			report.AddPending(location.GetPath(tree.Local), "checking that its replaced version has no unsynced change")
		}
	}
}

// DeleteFormerLists runs while no job can record a list.
func (r *Recoverer) DeleteFormerLists() {
	if r.Now().Sub(r.formerListTime).Abs() < formerListLifetime {
		return
	}
	r.formerListTime = r.Now()
	var isNeeded map[uint64]bool
	// The next Save reports a failure of the store.
	_ = r.Database.DeleteFormerLists(func(contentKey uint64) bool {
		if isNeeded == nil {
			isNeeded = r.Retained.ListContentKeys()
			for node := range r.Trees.All() {
				if node.Local != nil && node.Local.Size > 0 {
					if _, isCurrent := r.Database.FindBlockList(node.ID, tree.Local, node.Local.ID); !isCurrent { // Its successor is staged, or was abandoned.
						isNeeded[retention.GetContentKey(node.Local.ID)] = true
					}
				}
			}
		}
		return !isNeeded[contentKey]
	})
}

// RecoverDisplacedEntries precedes the first scan. It completes or undoes the replacements that a crash has interrupted.
func (r *Recoverer) RecoverDisplacedEntries() {
	for _, area := range r.Volumes.ListStagingAreas() {
		area.FindVacatedPath = r.findVacatedPath
		recoveredNames, err := area.RecoverDisplaced()
		if err != nil {
			r.Store.AddNotice(area.VolumePath, fmt.Sprintf("files of an interrupted replacement remain in the staging directory: %v", err))
		}
		for _, name := range recoveredNames {
			r.Store.AddNotice(localfs.JoinPath(area.VolumePath, name), "was being replaced when the client stopped; your version has \"recovered\" in its name")
		}
	}
}

// findVacatedPath implements staging.Area.FindVacatedPath before the first scan.
func (r *Recoverer) findVacatedPath(name string) (vacatedPath string) {
	for node := range r.Trees.All() {
		if !node.IsDirectory() || node.Local == nil || node.Local.Name != name {
			continue
		}
		if _, err := r.Filesystem.Stat(node.GetPath(tree.Local)); localfs.IsAbsent(err) {
			if vacatedPath != "" {
				return ""
			}
			vacatedPath = node.GetPath(tree.Local)
		}
	}
	return vacatedPath
}
