package engine

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// errCopyUnsettled means that the previous losing save of a file is not yet committed.
var errCopyUnsettled = errors.New("waiting for its conflict copy to sync")

// conflictWaitFormat wraps the reason why a package or group cannot yet be moved aside. Its application would go on writing to both versions.
const conflictWaitFormat = "conflicts with another device's change, and becomes a conflict copy once it is closed: %w"

// conflictResolver executes the resolutions of package conflict.
type conflictResolver struct {
	*syncedDirectory
	usage       *usageMonitor
	permissions *permissionKeeper
	jobs        *jobScheduler
	restoration *restoreDetector
	copies      *copyRegistry
	disk        *diskWriter
	downloads   *packageDownloader

	// waitCounts limits how often a losing save waits for the previous one to sync.
	waitCounts map[*tree.Node]int
}

// resolveEditConflict executes planner.CopyConflict, unless one version turns out to precede the other.
// That happens when the base is lost or stale: after a crash, or a restore of the client or the server.
func (r *conflictResolver) resolveEditConflict(ctx context.Context, node *tree.Node) error {
	if isFound, err := r.restoration.findLostBases(ctx, r.trees.ListSubtree(tree.Local, node)); isFound || err != nil {
		return err
	}
	return r.makeConflictCopy(ctx, node)
}

// resolveGroupConflict is resolveEditConflict for planner.CopyGroup.
func (r *conflictResolver) resolveGroupConflict(ctx context.Context, members []*tree.Node) error {
	if isFound, err := r.restoration.findLostBases(ctx, members); isFound || err != nil {
		return err
	}
	return r.makeGroupCopy(ctx, members)
}

// makeConflictCopy moves the local version of a file or package aside, and puts the remote one at its path.
// The version becomes the next revision of this device's unresolved copy if it continues that copy.
func (r *conflictResolver) makeConflictCopy(ctx context.Context, node *tree.Node) error {
	winner, err := r.stageWinner(ctx, node, r.trees.ListSubtree(tree.Remote, node))
	if err != nil {
		return err
	}
	if node.IsDirectory() || r.isLocalDatabase(node) {
		if err := r.usage.checkUnused(node); err != nil {
			return fmt.Errorf(conflictWaitFormat, err)
		}
	}
	// A file that was created while the name was vacant may be a new document.
	if (!node.Base.IsPinned() || node.Synced == nil) && !r.usage.isStaleLockHeld(node.Local.Location) {
		r.copies.releaseOwnCopy(node)
	}
	if _, err := localfs.StatExpected(r.config.Filesystem, node.GetPath(tree.Local), node.Fingerprint); err != nil {
		return err
	}
	if ownCopy := r.copies.findOwnCopy(node); ownCopy != nil && ownCopy.IsInSync() && !r.isBusy(ownCopy) && !r.supersedesCopy(ctx, node, ownCopy) {
		r.copies.releaseOwnCopy(node)
	}
	snapshot, err := r.getStagingArea(node.Local.Parent).TakeSnapshot(node.GetPath(tree.Local))
	if err != nil {
		return err
	}
	conflictCopy, location, err := r.vacateOwnCopy(node)
	if err != nil {
		return err
	}
	recordWinner, err := r.exchangeWithWinner(node, winner, location)
	if err != nil {
		return err
	}
	if conflictCopy != nil {
		for _, member := range r.trees.ListSubtree(tree.Remote, conflictCopy) {
			r.trees.SetSynced(member, member.Remote)
		}
	}
	if conflictCopy == nil {
		conflictCopy = r.trees.AddNode(node.Kind)
		conflictCopy.SetFlag(tree.OwnConflictCopy, true)
		r.copies.linkConflict(conflictCopy, node)
	}
	delete(r.waitCounts, node)
	r.copies.reportConflictCopy(node, location, "was changed here and on another device")
	if moved, err := r.getStagingArea(location.Parent).TakeSnapshot(location.GetPath(tree.Local)); err != nil || moved.ComputeChecksum() != snapshot.ComputeChecksum() {
		conflictCopy.SetFlag(tree.OwnConflictCopy, false)
	}
	r.transferToCopy(node, conflictCopy, location)
	r.copies.recordCopyChecksum(conflictCopy, snapshot.ComputeChecksum())
	delete(r.downloads.versions, node)
	recordWinner()
	return nil
}

// transferToCopy records that the local entry of node was renamed to location, where it belongs to conflictCopy.
func (r *conflictResolver) transferToCopy(node, conflictCopy *tree.Node, location tree.Location) {
	var previousID block.Hash
	if node.Synced != nil {
		previousID = node.Synced.ID
	}
	if r.predecessors.recordDeparture(node); node.FindDocument() == node {
		r.accesses.setBase(node, node.Base.ApplyConflict(previousID))
		r.accesses.recordDeparture(node) // The server may give its path to another entry before it is downloaded.
		if node.Remote != nil && node.Remote.Location != node.Local.Location {
			r.accesses.recordReadPaths(node, node.GetPath(tree.Local))
		}
	}
	r.usage.recordDisplacedEditor(node.Local.Location, location, node.Kind)
	r.excludeInCopy(node, location)
	r.permissions.restoreCopyPermissions(node, location)
	entry := node.Local.WithLocation(location)
	conflictCopy.Fingerprint = node.Fingerprint
	conflictCopy.SetFlag(tree.HashedWhileOpen, node.HasFlag(tree.HashedWhileOpen))
	// The requested scan finds the members of a package again as new entries. The copy waits for it.
	r.queue.delayNode(conflictCopy, delayBrief, "new conflict copy", r.config.Now())
	for _, member := range slices.Backward(r.trees.ListSubtree(tree.Local, node)) {
		member.Fingerprint = localfs.Fingerprint{}
		delete(r.state.RestoredEntries, member.ID)
		member.SetFlag(tree.HashedWhileOpen, false)
		r.trees.SetEntries(member, nil, nil, member.Remote)
	}
	r.forgetLocalDeletions(r.trees.ListSubtree(tree.Remote, node))
	r.trees.SetLocal(conflictCopy, entry)
}

// vacateOwnCopy returns the location for a losing version of node. If that is the location
// of an existing copy, it removes the copy's committed version from disk and returns its node.
func (r *conflictResolver) vacateOwnCopy(node *tree.Node) (*tree.Node, tree.Location, error) {
	ownCopy := r.copies.findOwnCopy(node)
	// Without an exclusive rename, reusing the name of ownCopy could destroy a save of that copy.
	if ownCopy == nil || r.queue.isDelayed(ownCopy) && r.queue.delays[ownCopy].class != delayBrief || r.checkExclusiveRename(ownCopy) != nil {
		return nil, r.copies.findConflictLocation(node.Local.Location), nil
	}
	if !ownCopy.IsInSync() || r.isBusy(ownCopy) {
		if r.waitCounts[node]++; r.waitCounts[node] < maxBriefAttempts || r.jobs.isRunning(ownCopy) {
			return nil, tree.Location{}, errCopyUnsettled
		}
		return nil, r.copies.findConflictLocation(node.Local.Location), nil
	}
	members := r.trees.ListSubtree(tree.Local, ownCopy)
	snapshot, err := r.downloads.takeVerifiedSnapshot(ownCopy)
	hasUncommittedData := len(snapshot) != len(members) || slices.ContainsFunc(members, func(member *tree.Node) bool { return !member.IsInSync() })
	if _, usageErr := r.usage.findUsage(ownCopy); err != nil || usageErr != nil || hasUncommittedData || snapshot.ComputeChecksum() != r.state.CopyChecksums[ownCopy.ID] {
		return nil, r.copies.findConflictLocation(node.Local.Location), nil // Someone is working on the copy.
	}
	location := ownCopy.Local.Location
	for _, member := range members {
		r.trees.SetSynced(member, nil) // Until its next version is in place, its absence is no deletion, even after a crash.
	}
	if err := r.saveStateDurably(); err != nil {
		return nil, tree.Location{}, err
	}
	if err := r.removeSubtree(ownCopy, snapshot); err != nil {
		return nil, tree.Location{}, err
	}
	for _, member := range slices.Backward(members) {
		r.trees.SetLocal(member, nil)
	}
	return ownCopy, location, nil
}

func (r *conflictResolver) renameCollision(node, occupant *tree.Node) error {
	err := r.giveConflictName(node, "has a name that another entry uses")
	if err == nil {
		r.copies.linkConflict(node, occupant)
		r.trees.MarkChanged(node)
	}
	return err
}

func (r *conflictResolver) giveConflictName(node *tree.Node, cause string) error {
	if node.IsDirectory() || r.isLocalDatabase(node) { // Lock files would move away, and a log would stay.
		if err := r.usage.checkUnused(node); err != nil {
			return fmt.Errorf(conflictWaitFormat, err)
		}
	}
	location := r.copies.findConflictLocation(node.Local.Location)
	r.excludeInCopy(node, location)
	if err := r.disk.renameEntry(node, location); err != nil {
		return err
	}
	r.usage.recordDisplacedEditor(node.Local.Location, location, node.Kind)
	r.predecessors.recordDeparture(node)
	for _, member := range r.trees.ListSubtree(tree.Local, node) {
		if member.Kind == localfs.KindFile && member.Local.DiffersFrom(member.Synced) {
			r.accesses.recordUse(member)
		}
		r.accesses.recordDeparture(member)
	}
	r.copies.reportConflictCopy(node, location, cause)
	node.SetFlag(tree.OwnConflictCopy, false)
	r.trees.SetLocal(node, node.Local.WithLocation(location))
	return nil
}

// renameRestoredEntry executes planner.CopyRestored. The entry may be in no revision, so it is kept.
func (r *conflictResolver) renameRestoredEntry(ctx context.Context, node *tree.Node) (err error) {
	if members := r.trees.FindGroup(node); members != nil {
		err = r.makeGroupCopy(ctx, members)
	} else if node.Remote != nil { // A package with such a member.
		err = r.makeConflictCopy(ctx, node)
	} else {
		err = r.giveConflictName(node, "came from a backup, and is no longer on the server")
	}
	if err == nil {
		delete(r.state.RestoredEntries, node.ID)
	}
	return err
}

// keepLocal executes planner.KeepLocal. The conflict link tells both users; of nested directories only the topmost gets one.
func (r *conflictResolver) keepLocal(node *tree.Node, members []*tree.Node) {
	if !node.IsDirectory() || node.Local.Parent.Remote != nil {
		node.SetFlag(tree.OwnConflictCopy, false)
		r.copies.linkConflict(node, node)
		r.addNotice(node.GetPath(tree.Local), conflict.KeptLocalNotice)
	}
	for _, member := range members {
		if member.Remote == nil {
			r.trees.SetFileID(member, 0)
			r.trees.SetSynced(member, nil)
		}
	}
}

// keepRemote executes planner.KeepRemote.
func (r *conflictResolver) keepRemote(node *tree.Node, members []*tree.Node) {
	if node.IsMoved(tree.Remote) && node.Synced.Parent.IsInLocalTree() {
		r.accesses.recordReadPath(node, node.Synced.GetPath(tree.Local)) // The deletion may be part of a save.
	}
	if !node.IsDirectory() || node.Remote.Parent.Local != nil {
		if node.ConflictOf == 0 && !node.IsMoved(tree.Remote) && r.trees.HasRemoteChange(node, r.isExcluded) {
			r.copies.linkConflict(node, node)
		}
		r.addNotice(node.GetPath(tree.Remote), conflict.KeptRemoteNotice)
	}
	r.forgetLocalDeletions(members)
}

// finishGroupRename precedes the first scan. It lets the companions follow a primary file that was renamed just before a crash.
func (r *conflictResolver) finishGroupRename() {
	pending, filesystem := r.state.GroupRename, r.config.Filesystem
	if r.state.GroupRename = nil; pending == nil {
		return
	}
	_, oldErr := filesystem.Stat(pending.OldPath)
	if _, newErr := filesystem.Stat(pending.NewPath); newErr != nil || !localfs.IsAbsent(oldErr) {
		return
	}
	for _, name := range companions.ListCompanionNames(path.Base(pending.OldPath)) {
		directory := path.Dir(pending.OldPath)
		// Most do not exist. The planner handles one that stays.
		_ = filesystem.Rename(path.Join(directory, name), path.Join(directory, companions.RenameCompanion(name, path.Base(pending.NewPath))))
	}
}

// makeGroupCopy moves the local files of a group aside. The copies have names under which they are again a group.
// The primary file moves first. After a crash it counts as renamed, so the group still conflicts and is reunited.
func (r *conflictResolver) makeGroupCopy(ctx context.Context, members []*tree.Node) error {
	winner, err := r.stageWinner(ctx, members[0], members)
	if err != nil {
		return err
	}
	if err := r.downloads.checkGroupReplaceable(members); err != nil {
		return fmt.Errorf(conflictWaitFormat, err)
	}
	primary := members[0]
	onDisk := slices.DeleteFunc(slices.Clone(members), func(member *tree.Node) bool { return member.Local == nil })
	current := tree.Location{Parent: onDisk[0].Local.Parent, Name: companions.GetPrimaryName(onDisk[0].Local.Name)}
	copyLocation := current // After a crash, the primary file may have its conflict name already.
	if primary.Local == nil || r.trees.IsOccupied(tree.Remote, current) || !names.IsConflictName(current.Name, r.copies.getAuthor()) {
		copyLocation = r.copies.findConflictLocation(current)
	}
	r.state.GroupRename = &statedb.GroupRename{OldPath: current.GetPath(tree.Local), NewPath: copyLocation.GetPath(tree.Local)}
	defer func() { r.state.GroupRename = nil }()
	// After a crash, the saved state is what recognizes the renamed primary file.
	r.unsyncedDirectories[current.Parent] = struct{}{}
	if err := r.saveState(); err != nil {
		return err
	}
	if err := r.downloads.checkGroupReplaceable(members); err != nil { // A connection may have been opened during the fsync.
		return fmt.Errorf(conflictWaitFormat, err)
	}
	// A companion beside another primary file is valid with that one, whatever the server knows it as.
	onDisk = slices.DeleteFunc(onDisk, func(member *tree.Node) bool {
		owner := r.trees.FindChild(tree.Local, tree.Location{Parent: member.Local.Parent, Name: companions.GetPrimaryName(member.Local.Name)})
		isForeign := member != primary && owner != nil && owner != primary
		if isForeign {
			r.transferToCopy(member, r.trees.AddNode(member.Kind), member.Local.Location)
		}
		return isForeign
	})
	for _, member := range onDisk {
		location := copyLocation
		if member != primary {
			location.Name = companions.RenameCompanion(member.Local.Name, copyLocation.Name)
		}
		if location != member.Local.Location {
			if !r.trees.IsFree(location) { // The primary file moved, and has this companion under both names.
				location = r.copies.findConflictLocation(member.Local.Location)
			}
			if err := r.disk.renameEntry(member, location); err != nil {
				return err
			}
		}
		conflictCopy := r.trees.AddNode(member.Kind)
		if member == onDisk[0] {
			r.copies.linkConflict(conflictCopy, primary)
			r.copies.reportConflictCopy(member, location, "was changed here and on another device")
		}
		r.transferToCopy(member, conflictCopy, location)
	}
	r.forgetLocalDeletions(members)
	delete(r.downloads.versions, primary)
	return r.downloads.installStagedGroup(members, winner)
}
