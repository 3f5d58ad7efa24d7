package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/names"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// errCopyUnsettled means that the previous losing save of a file is not yet committed.
var errCopyUnsettled = errors.New("waiting for its conflict copy to sync")

type conflictState struct {
	// copies are the nodes with a conflict link.
	copies map[*tree.Node]struct{}
	// staleLocks holds the identity of a lock file; see isSavedByStaleEditor.
	staleLocks map[*tree.Node]uint64
	// waitCounts limits how often a losing save waits for the previous one to sync.
	waitCounts   map[*tree.Node]int
	createdCount int
}

func newConflictState() conflictState {
	return conflictState{copies: map[*tree.Node]struct{}{}, staleLocks: map[*tree.Node]uint64{}, waitCounts: map[*tree.Node]int{}}
}

func (s *conflictState) trackNode(node *tree.Node) {
	setMembership(s.copies, node, node.ConflictOf != 0 && (node.Local != nil || node.Remote != nil))
}

// findOwnCopy returns this device's unresolved conflict copy of original, unless a user has moved or renamed it.
func (e *Engine) findOwnCopy(original *tree.Node) (ownCopy *tree.Node) {
	for node := range e.conflicts.copies {
		isDeleted := node.Local == nil || node.Remote == nil && node.Synced != nil
		isMatch := node != original && node.ConflictOf == original.FileID && node.HasFlag(tree.OwnConflictCopy) && !isDeleted
		isMatch = isMatch && node.Local.Parent == original.Local.Parent && names.IsConflictName(node.Local.Name, e.getAuthor())
		if isMatch && (ownCopy == nil || node.ID > ownCopy.ID) {
			ownCopy = node
		}
	}
	return ownCopy
}

// resolveEditConflict executes planner.CopyConflict, unless one version turns out to precede the other.
// That happens when the base is lost or stale: after a crash, or a restore of the client or the server.
func (e *Engine) resolveEditConflict(ctx context.Context, node *tree.Node) error {
	if node.Kind != localfs.KindFile {
		return e.makeConflictCopy(node)
	}
	base := node.Local
	if node.Synced != nil {
		base = node.Synced
	} else if e.config.Database.IsFormerVersion(node.GetPath(tree.Local), node.Remote.Content) {
		e.trees.SetSynced(node, base.WithContent(node.Remote.Content))
		return nil
	}
	if isDownloaded, err := e.isUnrecordedDownload(ctx, node); err != nil {
		return err
	} else if isDownloaded {
		e.trees.SetSynced(node, base.WithContent(node.Local.Content))
		return nil
	}
	return e.makeConflictCopy(node)
}

// isUnrecordedDownload reports whether a local file that predates this run is a revision newer than its base.
func (e *Engine) isUnrecordedDownload(ctx context.Context, node *tree.Node) (bool, error) {
	if !e.predatesTracking(node) {
		return false, nil
	}
	versions, err := e.listPastVersions(ctx, node)
	if node.Synced != nil {
		if baseIndex := slices.Index(versions, node.Synced.Content); baseIndex >= 0 {
			versions = versions[:baseIndex]
		}
	}
	return slices.Contains(versions, node.Local.Content), err
}

// makeConflictCopy moves the local version of a file or package aside, and leaves node to be downloaded.
// The version becomes the next revision of this device's unresolved copy, if there is one.
func (e *Engine) makeConflictCopy(node *tree.Node) error {
	if _, err := localfs.StatExpected(e.config.Filesystem, node.GetPath(tree.Local), node.Fingerprint); err != nil {
		return err
	}
	snapshot, err := e.getStagingArea(node.Local.Parent).TakeSnapshot(node.GetPath(tree.Local))
	if err != nil {
		return err
	}
	conflictCopy, location, err := e.vacateOwnCopy(node)
	if err != nil {
		return err
	}
	if err := e.renameEntry(node, location); err != nil {
		return err
	}
	if conflictCopy == nil {
		conflictCopy = e.trees.AddNode(node.Kind)
		conflictCopy.SetFlag(tree.OwnConflictCopy, true)
		e.linkConflict(conflictCopy, node)
	}
	delete(e.conflicts.waitCounts, node)
	e.rememberStaleEditor(node)
	e.reportConflictCopy(node, location, "was changed here and on another device")
	entry := node.Local.WithLocation(location)
	conflictCopy.Fingerprint = node.Fingerprint
	// The requested scan finds the members of a package again as new entries. The copy waits for it.
	e.queue.delayNode(conflictCopy, delayBrief, "new conflict copy", e.config.Now())
	for _, member := range slices.Backward(e.trees.ListSubtree(tree.Local, node)) {
		member.Fingerprint = localfs.Fingerprint{}
		e.trees.SetEntries(member, nil, nil, member.Remote)
	}
	e.forgetLocalDeletions(e.trees.ListSubtree(tree.Remote, node))
	e.trees.SetLocal(conflictCopy, entry)
	e.recordCopyChecksum(conflictCopy, snapshot.ComputeChecksum())
	return nil
}

// recordCopyChecksum also drops the checksums of resolved copies.
func (e *Engine) recordCopyChecksum(conflictCopy *tree.Node, checksum uint64) {
	checksums := map[tree.NodeID]uint64{conflictCopy.ID: checksum}
	for node := range e.conflicts.copies {
		if node != conflictCopy && node.HasFlag(tree.OwnConflictCopy) {
			checksums[node.ID] = e.state.CopyChecksums[node.ID]
		}
	}
	e.state.CopyChecksums = checksums
}

// vacateOwnCopy returns the location for a losing version of node. If that is the location
// of an existing copy, it removes the copy's committed version from disk and returns its node.
func (e *Engine) vacateOwnCopy(node *tree.Node) (*tree.Node, tree.Location, error) {
	ownCopy := e.findOwnCopy(node)
	if ownCopy == nil || e.queue.isDelayed(ownCopy) && e.queue.delays[ownCopy].class != delayBrief {
		return nil, e.findConflictLocation(node), nil
	}
	if !ownCopy.IsInSync() || (conditions{e}).IsBusy(ownCopy) {
		if e.conflicts.waitCounts[node]++; e.conflicts.waitCounts[node] < maxBriefAttempts || e.jobs.running[ownCopy] != "" {
			return nil, tree.Location{}, errCopyUnsettled
		}
		return nil, e.findConflictLocation(node), nil
	}
	members := e.trees.ListSubtree(tree.Local, ownCopy)
	snapshot, err := e.takeVerifiedSnapshot(ownCopy)
	hasUncommittedData := len(snapshot) != len(members) || slices.ContainsFunc(members, func(member *tree.Node) bool { return !member.IsInSync() })
	if err != nil || hasUncommittedData || snapshot.ComputeChecksum() != e.state.CopyChecksums[ownCopy.ID] {
		return nil, e.findConflictLocation(node), nil // Someone is working on the copy.
	}
	location := ownCopy.Local.Location
	if err := e.getStagingArea(location.Parent).RemoveEntry(ownCopy.GetPath(tree.Local), snapshot); err != nil {
		return nil, tree.Location{}, err
	}
	for _, member := range slices.Backward(members) {
		e.trees.SetLocal(member, nil)
	}
	return ownCopy, location, nil
}

func (e *Engine) getAuthor() names.Author {
	return names.Author{User: e.remote.identity.User, Device: e.remote.identity.DeviceName}
}

func (e *Engine) findConflictLocation(node *tree.Node) tree.Location {
	return e.findFreeLocation(node.Local.Parent, func(attempt int) string {
		return names.FormatConflictName(node.Local.Name, e.getAuthor(), e.config.Now(), attempt)
	})
}

// linkConflict makes the next operation on node record it as a conflict of original.
func (e *Engine) linkConflict(node, original *tree.Node) {
	node.ConflictOf = original.FileID
	node.SetFlag(tree.UnsentConflict, original.FileID != 0)
}

func (e *Engine) reportConflictCopy(node *tree.Node, location tree.Location, cause string) {
	e.conflicts.createdCount++
	e.config.Logger.Warn("conflict: entry "+cause, "path", node.GetPath(tree.Local), "copy", location.Name)
}

func (e *Engine) renameCollision(node, occupant *tree.Node) error {
	location := e.findConflictLocation(node)
	if err := e.renameEntry(node, location); err != nil {
		return err
	}
	e.reportConflictCopy(node, location, "has a name that another entry uses")
	node.SetFlag(tree.OwnConflictCopy, false)
	e.linkConflict(node, occupant)
	e.trees.SetLocal(node, node.Local.WithLocation(location))
	return nil
}

// keepLocal executes planner.KeepLocal. The conflict link tells both users; of nested directories only the topmost gets one.
func (e *Engine) keepLocal(node *tree.Node, members []*tree.Node) {
	if !node.IsDirectory() || node.Local.Parent.Remote != nil {
		node.SetFlag(tree.OwnConflictCopy, false)
		e.linkConflict(node, node)
		e.addNotice(node.GetPath(tree.Local), "was deleted on another device, and is kept because it changed here")
	}
	for _, member := range members {
		if member.Remote == nil {
			e.trees.SetFileID(member, 0)
			e.trees.SetSynced(member, nil)
		}
	}
}

// keepRemote executes planner.KeepRemote.
func (e *Engine) keepRemote(node *tree.Node, members []*tree.Node) {
	if !node.IsDirectory() || node.Remote.Parent.Local != nil {
		if node.ConflictOf == 0 && !node.IsMoved(tree.Remote) && e.hasRemoteChangeBeneath(node) {
			e.linkConflict(node, node)
		}
		e.addNotice(node.GetPath(tree.Remote), "was deleted here, and is restored because the server has changes that this device lacked")
	}
	e.forgetLocalDeletions(members)
}

func (e *Engine) hasRemoteChangeBeneath(node *tree.Node) bool {
	return slices.ContainsFunc(e.trees.ListSubtree(tree.Remote, node), func(member *tree.Node) bool {
		return member.Remote.DiffersFrom(member.Synced) && !(conditions{e}).IsExcluded(member)
	})
}

// forgetLocalDeletions makes the locally deleted ones among nodes download again.
func (e *Engine) forgetLocalDeletions(nodes []*tree.Node) {
	for _, node := range nodes {
		if node.IsDeletedLocally() {
			e.trees.SetSynced(node, nil)
		}
	}
}

func (e *Engine) describeConflict(node *tree.Node) string {
	if original := e.trees.FindByFileID(node.ConflictOf); original != nil && original != node && original.Remote != nil {
		return fmt.Sprintf("conflict copy of %q", original.GetPath(tree.Remote))
	}
	return "changed on one device and deleted on another"
}
