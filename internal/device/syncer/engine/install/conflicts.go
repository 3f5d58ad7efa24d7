package install

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/copies"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/usage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// conflictWaitFormat wraps the reason why a package or group cannot yet be moved aside. Its application would go on writing to both versions.
const conflictWaitFormat = "conflicts with another device's change, and becomes a conflict copy once it is closed: %w"

// ConflictResolverConfig holds the dependencies of a ConflictResolver.
type ConflictResolverConfig struct {
	Trees        *tree.Tree
	State        *statedb.State
	Transfers    *transfer.Manager
	Queue        *workqueue.Queue
	Store        *checkpoint.Store
	Copies       *copies.Registry
	Accesses     *access.Log
	Volumes      *volumes.Table
	Usage        *usage.Monitor
	Predecessors interface{ RecordDeparture(root *tree.Node) }
	Jobs         *jobs.Scheduler
	Disk         *Writer
	Downloads    *PackageDownloader
	Database     *statedb.Database
	Filesystem   localfs.Filesystem
	IsBusy       func(*tree.Node) bool
	Inbox        inbox.ScanRequester
	Selection    interface {
		ExcludeInCopy(node *tree.Node, location tree.Location)
		IsExcluded(node *tree.Node) bool
	}
	Permissions interface {
		RestoreCopyPermissions(root *tree.Node, location tree.Location)
	}
	Restoration interface {
		FindLostBases(ctx context.Context, members []*tree.Node) (isFound bool, _ error)
		ForgetRestoredEntry(node *tree.Node)
	}
}

// ConflictResolver executes the resolutions of package conflict.
type ConflictResolver struct {
	ConflictResolverConfig
	// waitCounts limits how often a losing save waits for the previous one to sync.
	waitCounts map[*tree.Node]int
}

// NewConflictResolver returns a ConflictResolver that tracks no node yet.
func NewConflictResolver(config ConflictResolverConfig) *ConflictResolver {
	return &ConflictResolver{ConflictResolverConfig: config, waitCounts: map[*tree.Node]int{}}
}

// ResolveEditConflict executes planner.CopyConflict, unless one version turns out to precede the other.
// That happens when the base is lost or stale: after a crash, or a restore of the client or the server.
func (r *ConflictResolver) ResolveEditConflict(ctx context.Context, node *tree.Node) error {
	if isFound, err := r.Restoration.FindLostBases(ctx, r.Trees.ListSubtree(tree.Local, node)); isFound || err != nil {
		return err
	}
	return r.MakeConflictCopy(ctx, node)
}

// ResolveGroupConflict is ResolveEditConflict for planner.CopyGroup.
func (r *ConflictResolver) ResolveGroupConflict(ctx context.Context, members []*tree.Node) error {
	if isFound, err := r.Restoration.FindLostBases(ctx, members); isFound || err != nil {
		return err
	}
	return r.makeGroupCopy(ctx, members)
}

// MakeConflictCopy moves the local version of a file or package aside, and puts the remote one at its path.
// The version becomes the next revision of this device's unresolved copy if it continues that copy.
func (r *ConflictResolver) MakeConflictCopy(ctx context.Context, node *tree.Node) error {
	winner, err := r.stageWinner(ctx, node, r.Trees.ListSubtree(tree.Remote, node))
	if err != nil {
		return err
	}
	if node.IsDirectory() || r.Volumes.IsLocalDatabase(node) {
		if err := r.Usage.CheckUnused(node); err != nil {
			return fmt.Errorf(conflictWaitFormat, err)
		}
	}
	// A file that was created while the name was vacant may be a new document.
	if (!node.Base.IsPinned() || node.Synced == nil) && !r.Usage.IsStaleLockHeld(node.Local.Location) {
		r.Copies.ReleaseOwnCopy(node)
	}
	if _, err := r.Volumes.StatNode(node); err != nil {
		return err
	}
	if ownCopy := r.Copies.FindOwnCopy(node); ownCopy != nil && ownCopy.IsInSync() && !r.IsBusy(ownCopy) && !r.supersedesCopy(ctx, node, ownCopy) {
		r.Copies.ReleaseOwnCopy(node)
	}
	snapshot, err := r.Volumes.GetStagingArea(node.Local.Parent).TakeSnapshot(node.GetPath(tree.Local))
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
		for _, member := range r.Trees.ListSubtree(tree.Remote, conflictCopy) {
			r.Trees.SetSynced(member, member.Remote)
		}
	}
	if conflictCopy == nil {
		conflictCopy = r.Trees.AddNode(node.Kind)
		conflictCopy.SetFlag(tree.OwnConflictCopy, true)
		r.Copies.LinkConflict(conflictCopy, node)
	}
	delete(r.waitCounts, node)
	r.Copies.ReportConflictCopy(node, location, "was changed here and on another device")
	if moved, err := r.Volumes.GetStagingArea(location.Parent).TakeSnapshot(location.GetPath(tree.Local)); err != nil || moved.ComputeChecksum() != snapshot.ComputeChecksum() {
		conflictCopy.SetFlag(tree.OwnConflictCopy, false)
	}
	r.transferToCopy(node, conflictCopy, location)
	r.Copies.RecordCopyChecksum(conflictCopy, snapshot.ComputeChecksum())
	r.Downloads.ForgetVersion(node)
	recordWinner()
	return nil
}

// transferToCopy records that the local entry of node was renamed to location, where it belongs to conflictCopy.
func (r *ConflictResolver) transferToCopy(node, conflictCopy *tree.Node, location tree.Location) {
	var previousID block.Hash
	if node.Synced != nil {
		previousID = node.Synced.ID
	}
	if r.Predecessors.RecordDeparture(node); node.FindDocument() == node {
		r.Accesses.SetBase(node, node.Base.ApplyConflict(previousID))
		r.Accesses.RecordDeparture(node) // The server may give its path to another entry before it is downloaded.
		if node.Remote != nil && node.Remote.Location != node.Local.Location {
			r.Accesses.RecordReadPaths(node, node.GetPath(tree.Local))
		}
	}
	r.Usage.RecordDisplacedEditor(node.Local.Location, location, node.Kind)
	r.Selection.ExcludeInCopy(node, location)
	r.Permissions.RestoreCopyPermissions(node, location)
	entry := node.Local.WithLocation(location)
	conflictCopy.Fingerprint = node.Fingerprint
	conflictCopy.SetFlag(tree.Placeholder, node.IsStub())
	conflictCopy.SetFlag(tree.HashedWhileOpen, node.HasFlag(tree.HashedWhileOpen))
	// The requested scan finds the members of a package again as new entries. The copy waits for it.
	r.Queue.DelayNode(conflictCopy, workqueue.DelayBrief, "new conflict copy")
	for _, member := range slices.Backward(r.Trees.ListSubtree(tree.Local, node)) {
		member.Fingerprint = localfs.Fingerprint{}
		r.Restoration.ForgetRestoredEntry(member)
		member.SetFlag(tree.HashedWhileOpen, false)
		r.Trees.SetEntries(member, nil, nil, member.Remote)
	}
	r.Accesses.ForgetLocalDeletions(r.Trees.ListSubtree(tree.Remote, node))
	r.Trees.SetLocal(conflictCopy, entry)
}

// vacateOwnCopy returns the location for a losing version of node. If that is the location
// of an existing copy, it removes the copy's committed version from disk and returns its node.
func (r *ConflictResolver) vacateOwnCopy(node *tree.Node) (*tree.Node, tree.Location, error) {
	ownCopy := r.Copies.FindOwnCopy(node)
	// Without an exclusive rename, reusing the name of ownCopy could destroy a save of that copy.
	if ownCopy == nil || r.Queue.IsDelayed(ownCopy) && !r.Queue.IsTransient(ownCopy) || r.Volumes.CheckExclusiveRename(ownCopy) != nil {
		return nil, r.Copies.FindConflictLocation(node.Local.Location), nil
	}
	if !ownCopy.IsInSync() || r.IsBusy(ownCopy) {
		if r.waitCounts[node]++; r.waitCounts[node] < workqueue.MaxBriefAttempts || r.Jobs.IsRunning(ownCopy) {
			return nil, tree.Location{}, workqueue.ErrCopyUnsettled
		}
		return nil, r.Copies.FindConflictLocation(node.Local.Location), nil
	}
	members := r.Trees.ListSubtree(tree.Local, ownCopy)
	snapshot, err := r.Downloads.takeVerifiedSnapshot(ownCopy)
	hasUncommittedData := len(snapshot) != len(members) || slices.ContainsFunc(members, func(member *tree.Node) bool { return !member.IsInSync() })
	if _, usageErr := r.Usage.FindUsage(ownCopy); err != nil || usageErr != nil || hasUncommittedData || snapshot.ComputeChecksum() != r.Copies.GetCopyChecksum(ownCopy) {
		return nil, r.Copies.FindConflictLocation(node.Local.Location), nil // Someone is working on the copy.
	}
	location := ownCopy.Local.Location
	for _, member := range members {
		r.Trees.SetSynced(member, nil) // Until its next version is in place, its absence is no deletion, even after a crash.
	}
	if err := r.Store.SaveStateDurably(); err != nil {
		return nil, tree.Location{}, err
	}
	if err := r.Disk.removeSubtree(ownCopy, snapshot); err != nil {
		return nil, tree.Location{}, err
	}
	for _, member := range slices.Backward(members) {
		r.Trees.SetLocal(member, nil)
	}
	return ownCopy, location, nil
}

// RenameCollision executes planner.RenameCollision.
func (r *ConflictResolver) RenameCollision(node, occupant *tree.Node) error {
	err := r.giveConflictName(node, "has a name that another entry uses")
	if err == nil {
		r.Copies.LinkConflict(node, occupant)
		r.Trees.MarkChanged(node)
	}
	return err
}

func (r *ConflictResolver) giveConflictName(node *tree.Node, cause string) error {
	if node.IsDirectory() || r.Volumes.IsLocalDatabase(node) { // Lock files would move away, and a log would stay.
		if err := r.Usage.CheckUnused(node); err != nil {
			return fmt.Errorf(conflictWaitFormat, err)
		}
	}
	location := r.Copies.FindConflictLocation(node.Local.Location)
	r.Selection.ExcludeInCopy(node, location)
	if err := r.Disk.renameEntry(node, location); err != nil {
		return err
	}
	r.Usage.RecordDisplacedEditor(node.Local.Location, location, node.Kind)
	r.Predecessors.RecordDeparture(node)
	for _, member := range r.Trees.ListSubtree(tree.Local, node) {
		if member.Kind == localfs.KindFile && member.Local.DiffersFrom(member.Synced) {
			r.Accesses.RecordUse(member)
		}
		r.Accesses.RecordDeparture(member)
	}
	r.Copies.ReportConflictCopy(node, location, cause)
	node.SetFlag(tree.OwnConflictCopy, false)
	r.Trees.SetLocal(node, node.Local.WithLocation(location))
	return nil
}

// RenameRestoredEntry executes planner.CopyRestored. The entry may be in no revision, so it is kept.
func (r *ConflictResolver) RenameRestoredEntry(ctx context.Context, node *tree.Node) error {
	err := r.RenameDocument(ctx, node, "came from a backup, and is no longer on the server")
	if err == nil {
		r.Restoration.ForgetRestoredEntry(node)
	}
	return err
}

// RenameDocument gives a conflict name to the local version of node, or of its group. cause is reported if the server has no such entry.
func (r *ConflictResolver) RenameDocument(ctx context.Context, node *tree.Node, cause string) error {
	if members := r.Trees.FindGroup(node); members != nil {
		return r.makeGroupCopy(ctx, members)
	} else if node.Remote != nil { // A package.
		return r.MakeConflictCopy(ctx, node)
	}
	return r.giveConflictName(node, cause)
}

// KeepLocal executes planner.KeepLocal. The conflict link tells both users; of nested directories only the topmost gets one.
func (r *ConflictResolver) KeepLocal(node *tree.Node, members []*tree.Node) {
	if !node.IsDirectory() || node.Local.Parent.Remote != nil {
		node.SetFlag(tree.OwnConflictCopy, false)
		r.Copies.LinkConflict(node, node)
		r.Store.AddNotice(node.GetPath(tree.Local), conflict.KeptLocalNotice)
	}
	for _, member := range members {
		if member.Remote == nil {
			r.Trees.SetFileID(member, 0)
			r.Trees.SetSynced(member, nil)
		}
	}
}

// KeepRemote executes planner.KeepRemote.
func (r *ConflictResolver) KeepRemote(node *tree.Node, members []*tree.Node) {
	if node.IsMoved(tree.Remote) && node.Synced.Parent.IsInLocalTree() {
		r.Accesses.RecordReadPath(node, node.Synced.GetPath(tree.Local)) // The deletion may be part of a save.
	}
	if !node.IsDirectory() || node.Remote.Parent.Local != nil {
		if node.ConflictOf == 0 && !node.IsMoved(tree.Remote) && r.Trees.HasRemoteChange(node, r.Selection.IsExcluded) {
			r.Copies.LinkConflict(node, node)
		}
		r.Store.AddNotice(node.GetPath(tree.Remote), conflict.KeptRemoteNotice)
	}
	r.Accesses.ForgetLocalDeletions(members)
}

// FinishGroupRename precedes the first scan. It lets the companions follow a primary file that was renamed just before a crash.
func (r *ConflictResolver) FinishGroupRename() {
	pending, filesystem := r.State.GroupRename, r.Filesystem
	if r.State.GroupRename = nil; pending == nil {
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
func (r *ConflictResolver) makeGroupCopy(ctx context.Context, members []*tree.Node) error {
	winner, err := r.stageWinner(ctx, members[0], members)
	if err != nil {
		return err
	}
	if err := r.Downloads.checkGroupReplaceable(members); err != nil {
		return fmt.Errorf(conflictWaitFormat, err)
	}
	primary := members[0]
	onDisk := slices.DeleteFunc(slices.Clone(members), func(member *tree.Node) bool { return member.Local == nil })
	current := tree.Location{Parent: onDisk[0].Local.Parent, Name: companions.GetPrimaryName(onDisk[0].Local.Name)}
	copyLocation := current // After a crash, the primary file may have its conflict name already.
	if primary.Local == nil || r.Trees.IsOccupied(tree.Remote, current) || !names.IsConflictName(current.Name, r.Copies.GetAuthor()) {
		copyLocation = r.Copies.FindConflictLocation(current)
	}
	r.State.GroupRename = &statedb.GroupRename{OldPath: current.GetPath(tree.Local), NewPath: copyLocation.GetPath(tree.Local)}
	defer func() { r.State.GroupRename = nil }()
	// After a crash, the saved state is what recognizes the renamed primary file.
	r.Store.MarkUnsynced(current.Parent)
	if err := r.Store.SaveState(); err != nil {
		return err
	}
	if err := r.Downloads.checkGroupReplaceable(members); err != nil { // A connection may have been opened during the fsync.
		return fmt.Errorf(conflictWaitFormat, err)
	}
	// A companion beside another primary file is valid with that one, whatever the server knows it as.
	onDisk = slices.DeleteFunc(onDisk, func(member *tree.Node) bool {
		owner := r.Trees.FindChild(tree.Local, tree.Location{Parent: member.Local.Parent, Name: companions.GetPrimaryName(member.Local.Name)})
		isForeign := member != primary && owner != nil && owner != primary
		if isForeign {
			r.transferToCopy(member, r.Trees.AddNode(member.Kind), member.Local.Location)
		}
		return isForeign
	})
	for _, member := range onDisk {
		location := copyLocation
		if member != primary {
			location.Name = companions.RenameCompanion(member.Local.Name, copyLocation.Name)
		}
		if location != member.Local.Location {
			if !r.Trees.IsFree(location) { // The primary file moved, and has this companion under both names.
				location = r.Copies.FindConflictLocation(member.Local.Location)
			}
			if err := r.Disk.renameEntry(member, location); err != nil {
				return err
			}
		}
		conflictCopy := r.Trees.AddNode(member.Kind)
		if member == onDisk[0] {
			r.Copies.LinkConflict(conflictCopy, primary)
			r.Copies.ReportConflictCopy(member, location, "was changed here and on another device")
		}
		r.transferToCopy(member, conflictCopy, location)
	}
	r.Accesses.ForgetLocalDeletions(members)
	r.Downloads.ForgetVersion(primary)
	return r.Downloads.installStagedGroup(members, winner)
}
