// Package holds keeps back the local changes that may be one step of a save, a move to another directory, a mass change or a
// restored backup. While a change is held, the disk and the server both keep their versions.
package holds

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/siblings"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Config holds the dependencies of a Guard.
type Config struct {
	Trees            *tree.Tree
	State            *statedb.State
	Scanner          *scanner.Scanner
	Transfers        *transfer.Manager
	LostChanges      *fork.Tracker
	Queue            *workqueue.Queue
	Store            *checkpoint.Store
	Session          interface{ GetIdentity() api.Identity }
	Copies           interface{ ForceConflict(node *tree.Node) }
	Accesses         *access.Log
	Database         *statedb.Database
	Siblings         *siblings.Registry
	Now              func() time.Time
	Namespace        api.NamespaceID
	RemovalDelay     time.Duration
	MaxDeletionCount int
	IsStartConfirmed bool
	Inbox            interface {
		HasChanges() bool
		RequestScan(path string, isRecursive bool)
	}
	Volumes interface {
		GetStagingArea(parent *tree.Node) staging.Area
		ReadHeader(filePath string, header []byte) (count int)
	}
	Predecessors interface {
		ForgetVersions(node *tree.Node)
		RecordDeparture(root *tree.Node)
	}
}

// Guard holds back the local changes that may be one step of a save, or that need the user's confirmation.
type Guard struct {
	Config
	removals removalState
	// isConfirmationPending makes the next scan exempt what it finds.
	isConfirmationPending bool
	// rewrites also counts the files that have a new name.
	deletions, rewrites *masschange.Guard[*tree.Node]
	// confirmed nodes are exempt until their local change is committed.
	confirmed tree.Set
	// moveTargets holds, by identity, the files onto which another file was moved. An element may be out of date.
	moveTargets map[uint64]*tree.Node
	// deletionStartSeq is the cursor at the first pending deletion. Newer files may be encrypted copies of the deleted ones.
	deletionStartSeq api.Seq
	// census is computed at most once per step.
	census *census
}

// NewGuard returns a Guard that tracks no node yet.
func NewGuard(config Config) *Guard {
	guard := &Guard{
		Config: config, confirmed: tree.Set{}, moveTargets: map[uint64]*tree.Node{},
		isConfirmationPending: config.IsStartConfirmed, removals: removalState{
			startTimes: map[*tree.Node]time.Time{}, runByNode: map[*tree.Node]*deletionRun{}, openRuns: map[*tree.Node]*deletionRun{},
			packageByWrittenFile: map[*tree.Node]*tree.Node{}, writtenCounts: map[*tree.Node]int{},
		},
		deletions: masschange.NewGuard[*tree.Node](config.MaxDeletionCount, &config.State.HeldDeletionCount),
		rewrites:  masschange.NewGuard[*tree.Node](max(config.MaxDeletionCount, masschange.DefaultMaxCount), &config.State.HeldRewriteCount),
	}
	guard.deletions.Alarm, guard.rewrites.Alarm = &config.State.Alarm, &config.State.Alarm
	return guard
}

type census struct {
	syncedCount, olderCount int
	bytes                   int64
}

// trackDestructiveChange updates the guards. A commit's effects are applied while it is still the pending one.
func (g *Guard) trackDestructiveChange(node *tree.Node) {
	if identity := node.Fingerprint.Identity; node.HasFlag(tree.OverwrittenByMove) {
		g.moveTargets[identity] = node
	} else if g.moveTargets[identity] == node {
		delete(g.moveTargets, identity)
	}
	g.trackSuspectedChange(node)
	g.releaseReturnedAncestor(node)
	if node.Local == node.Synced {
		delete(g.confirmed, node)
	}
	if g.confirmed.Contains(node) || node.IsDirectory() {
		return
	}
	if node.Synced != nil && node.Synced == node.Remote && node.Local != node.Synced {
		g.Transfers.Monitor.RecordChange(g.State.Cursor, g.Now())
	}
	if node.IsDeletedLocally() && !isRepositoryInternal(node) && !g.LostChanges.IsResubmitted(node) {
		if g.deletions.CountPending() == 0 {
			g.deletionStartSeq = g.State.Cursor
		}
		g.deletions.AddPending(node, node.Synced.Size)
	} else if g.deletions.IsPending(node) {
		g.deletions.RemovePending(node, g.State.Commit != nil && node.Synced == nil, g.Now())
	}
	if g.isRewritten(node) && !isRepositoryInternal(node) && !g.LostChanges.IsResubmitted(node) {
		g.rewrites.AddPending(node, 0)
	} else if g.rewrites.IsPending(node) {
		g.rewrites.RemovePending(node, g.State.Commit != nil && node.Local != nil, g.Now())
	}
}

// isRepositoryInternal exempts the files that git deletes and rewrites in bulk by itself. node has a remote entry.
func isRepositoryInternal(node *tree.Node) bool {
	return names.IsRepositoryInternal(node.GetPath(tree.Remote))
}

// isRewritten reports whether a synced file has a new name, or new content that is not the output of a render.
func (g *Guard) isRewritten(node *tree.Node) bool {
	switch {
	case node.Local == nil || node.Synced == nil || node.Remote == nil:
		return false
	case node.Local.Name != node.Synced.Name && node.Local.Name != node.Remote.Name:
		return true
	case node.NeedsHash():
		return g.rewrites.IsPending(node)
	case node.Local.HasSameData(node.Synced.Content) || node.Local.HasSameData(node.Remote.Content):
		return false
	}
	return g.State.IsAlarmed() || !g.isRenderOutput(node)
}

// isRenderOutput reports whether the local entry of node has the name and the signature of a media file.
func (g *Guard) isRenderOutput(node *tree.Node) bool {
	if node.Kind != localfs.KindFile || !masschange.IsMediaName(node.Local.Name) {
		return false
	}
	var header [masschange.HeaderBytes]byte
	g.Volumes.ReadHeader(g.Trees.LookupLocalPath(node.ID), header[:])
	return masschange.HasMediaSignature(node.Local.Name, header)
}

func (g *Guard) takeCensus() census {
	if g.census == nil {
		var result census
		for node := range g.Trees.All() {
			if node.Local != nil {
				result.bytes += node.Local.Size
			} else if node.IsDeletedLocally() {
				result.bytes += node.Synced.Size
			}
			if node.Synced != nil && !node.IsDirectory() {
				if result.syncedCount++; node.Revision <= g.deletionStartSeq || node.Local == nil {
					result.olderCount++
				}
			}
		}
		g.census = &result
	}
	return *g.census
}

// DiscardCensus precedes each scan.
func (g *Guard) DiscardCensus() { g.census = nil }

// IsConfirming reports whether the user has confirmed what the next scan finds.
func (g *Guard) IsConfirming() bool { return g.isConfirmationPending }

// isConfirmed reports whether the user has confirmed the local change of node.
func (g *Guard) isConfirmed(node *tree.Node) bool { return g.confirmed.Contains(node) }

// CountPendingDeletions returns the number of deleted files that count toward a mass deletion.
func (g *Guard) CountPendingDeletions() int { return g.deletions.CountPending() }

// CountHeldDeletions is 0 unless the pending deletions are a mass change.
func (g *Guard) CountHeldDeletions() int {
	return g.deletions.CountHeld(g.Now(), func() masschange.Totals {
		current, deleted := g.takeCensus(), g.deletions.GetCommitted()
		return masschange.Totals{FileCount: current.olderCount + deleted.FileCount, Bytes: current.bytes + deleted.Bytes}
	})
}

// CountHeldRewrites is 0 until the restore check has examined the files that were changed while the client was stopped.
func (g *Guard) CountHeldRewrites() int {
	if g.State.IsRestoreCheckPending {
		return 0
	}
	return g.rewrites.CountHeld(g.Now(), func() masschange.Totals { return masschange.Totals{FileCount: g.takeCensus().syncedCount} })
}

// IsRewriteHeld reports whether the rewrite or rename of node is part of a mass change.
func (g *Guard) IsRewriteHeld(node *tree.Node) bool {
	return g.rewrites.IsPending(node) && !node.NeedsHash() && g.CountHeldRewrites() > 0
}

// ConfirmLocalChanges follows each scan. After a confirmation, it exempts every change that scans have found so far.
func (g *Guard) ConfirmLocalChanges() {
	if !g.isConfirmationPending {
		return
	}
	g.isConfirmationPending = false
	g.Transfers.Monitor.Reset(&g.State.Alarm)
	for id := range g.State.SuspectedChanges { // The user has chosen them over the revisions that they replace.
		if node := g.Trees.FindByID(id); node != nil {
			g.Predecessors.ForgetVersions(node)
		}
	}
	g.State.ReturnedEntries, g.State.SuspectedChanges = nil, nil
	g.LostChanges.ReleaseHolds()
	g.deletions.Reset()
	g.rewrites.Reset()
	for node := range g.Trees.All() {
		g.confirmed.SetMembership(node, node.Local != node.Synced)
	}
	g.Queue.CancelDelays()
}

// RejectHeldChanges undoes the uncommitted deletions and the held rewrites and renames.
func (g *Guard) RejectHeldChanges() error {
	defer g.Transfers.Monitor.Reset(&g.State.Alarm)
	g.RestoreDeletions()
	g.rejectLostDeletions()
	g.Queue.CancelDelays()
	g.keepEditedDocuments()
	areRewritesHeld := g.CountHeldRewrites() > 0
	if !areRewritesHeld && len(g.State.SuspectedChanges) == 0 {
		return nil
	}
	var rewritten []*tree.Node
	for node := range g.Trees.All() {
		switch {
		case (!areRewritesHeld || !g.rewrites.IsPending(node)) && (!g.hasSuspectedChange(node) || !node.HasNewData()):
		case node.Local.HasSameData(node.Synced.Content):
			g.Trees.SetSynced(node, node.Synced.WithLocation(node.Local.Location))
		default:
			g.Trees.SetSynced(node, nil) // After a crash the file becomes a conflict copy, and its absence is no deletion.
			rewritten = append(rewritten, node)
		}
	}
	if areRewritesHeld {
		g.rewrites.Reset()
	}
	if err := g.Store.SaveStateDurably(); err != nil {
		return err
	}
	g.Accesses.ApplyEventsBeforeScan()
	label := g.Now().UTC().Format("2006-01-02T150405Z")
	for _, node := range rewritten {
		if directory, err := g.Volumes.GetStagingArea(node.Local.Parent).RejectFile(node.GetPath(tree.Local), label); err == nil {
			g.Store.MarkUnsynced(node.Local.Parent)
			if node.FindDocument() == node { // An application may have loaded the rejected version. The download pins a package.
				g.Accesses.SetBase(node, node.Base.ApplyReplacement(node.Local.ID))
			}
			g.Predecessors.RecordDeparture(node)
			g.Trees.SetLocal(node, nil)
			g.Store.AddNotice(directory, "holds the rejected versions of the files that are downloaded again; delete it when you no longer need them")
		}
	}
	return nil
}

// CheckDeletable returns an error if a locally deleted subtree has a file that another user has
// locked, or an entry that was only moved to a path that is blocked or not synced.
func (g *Guard) checkDeletable(root *tree.Node) error {
	if !g.confirmed.Contains(root) {
		link := g.Trees.FindChild(tree.Local, root.Remote.Location)
		if link != nil && link.Kind == localfs.KindSymlink && root.Kind != localfs.KindSymlink && pointsOutsideRoot(link) {
			return newMoveError(root, link.Local.Target)
		}
	}
	for _, node := range g.Trees.ListSubtree(tree.Remote, root) {
		if err := g.State.Locks.CheckWritable(node.FileID); err != nil {
			return fmt.Errorf("deleted here, but %q is %w; it is restored when the lock ends", node.GetPath(tree.Remote), err)
		}
		if g.LostChanges.IsHeld(node) {
			return errLostDeletion
		}
		if g.confirmed.Contains(node) || !node.IsDeletedLocally() {
			continue
		}
		if g.hasSuspectedChange(node) {
			return errSuspectedChange
		}
		if target := g.findBlockedMoveTarget(node); target != nil {
			return fmt.Errorf("%q was moved to %q, which is blocked, so the server keeps it", node.GetPath(tree.Remote), target.GetPath(tree.Local))
		}
		if omittedPath := cmp.Or(g.Scanner.FindOmittedPath(node), g.Siblings.TakeOmittedPath(g.Namespace, node)); omittedPath != "" {
			return newMoveError(node, omittedPath)
		}
		if unreadablePath := g.Scanner.FindUnreadableDirectory(g.State.PresenceTime); unreadablePath != "" {
			return fmt.Errorf("%q may have been moved into %q, which cannot be read, so the server keeps it; make that directory readable, "+
				"or run \"tessera resolve\" with --confirm-deletes or --restore-deletes", node.GetPath(tree.Remote), unreadablePath)
		}
	}
	return nil
}

func newMoveError(node *tree.Node, newPath string) error {
	return fmt.Errorf("%q was moved to %q, which is not synced, so the server keeps it; move it back, "+
		"or run \"tessera resolve\" with --confirm-deletes or --restore-deletes", node.GetPath(tree.Remote), newPath)
}

func pointsOutsideRoot(link *tree.Node) bool {
	return filepath.IsAbs(link.Local.Target) || !filepath.IsLocal(filepath.Join(link.Local.Parent.GetPath(tree.Local), link.Local.Target))
}

// findBlockedMoveTarget returns the file onto which source was moved, if that file cannot be committed.
func (g *Guard) findBlockedMoveTarget(source *tree.Node) *tree.Node {
	target := g.moveTargets[source.Fingerprint.Identity]
	if target == nil || target.Local == nil || target.Fingerprint.Identity != source.Fingerprint.Identity {
		return nil
	}
	// One package has one commit, so the retry of target includes the deletion of source.
	root := tree.FindPackage(tree.Local, target)
	isRetriedTogether := root != nil && root == tree.FindPackage(tree.Remote, source) && !g.Queue.IsDelayed(target)
	if g.Queue.IsBlocked(target) && !isRetriedTogether || g.IsRewriteHeld(target) || g.State.Locks.CheckWritable(target.FileID) != nil {
		return target
	}
	return nil
}

// AwaitsBlockedDeletion reports whether node is deleted with, or needs the name of, an entry whose deletion is blocked.
func (g *Guard) AwaitsBlockedDeletion(node *tree.Node) bool {
	if node.Local != nil {
		occupant := g.Trees.FindChild(tree.Remote, node.Local.Location)
		return occupant != nil && occupant.IsDeletedLocally() && g.Queue.IsBlocked(occupant)
	}
	for node.IsDeletedLocally() {
		if node = node.Remote.Parent; node.IsDeletedLocally() && g.Queue.IsBlocked(node) {
			return true
		}
	}
	return false
}

// GetUploadHold returns the reason why the upload of one of nodes waits for a user's decision, or nil.
func (g *Guard) GetUploadHold(nodes []*tree.Node) error {
	switch {
	case slices.ContainsFunc(nodes, g.LostChanges.IsHeld):
		return errLostDeletion
	case slices.ContainsFunc(nodes, g.IsReturnedEntry):
		return errReturnedEntry
	case slices.ContainsFunc(nodes, g.hasSuspectedChange):
		return errSuspectedChange
	}
	return nil
}

// DescribeOriginal sets the revision that the local file of node may be an encryption of: its own, or that of "a.mov" for a new "a.mov.locked".
func (g *Guard) DescribeOriginal(file *transfer.File, node *tree.Node) {
	if g.confirmed.Contains(node) || g.State.IsAlarmed() {
		return
	}
	original := node
	for name := range masschange.ListOriginalNames(node.Local.Name) {
		if original == nil || original.Remote == nil {
			original = g.Trees.FindChild(tree.Remote, tree.Location{Parent: node.Local.Parent, Name: name})
		}
	}
	if original != nil && original.Remote != nil && original.Synced != nil && original.Kind == localfs.KindFile && !isRepositoryInternal(original) {
		g.Transfers.Monitor.RecordChange(g.State.Cursor, g.Now())
		file.OriginalName = original.Remote.Name
		file.Original = transfer.Version{Content: original.Remote.Content, FileID: original.FileID, Revision: original.Revision, NodeID: original.ID}
	}
}

func (g *Guard) isHolding() bool { return g.State.HeldDeletionCount+g.State.HeldRewriteCount > 0 }

// UpdateAlarm runs after the results of jobs are applied, and before anything is planned.
func (g *Guard) UpdateAlarm() {
	wasAlarmed := g.State.IsAlarmed()
	if g.Transfers.Monitor.UpdateAlarm(&g.State.Alarm, g.isHolding(), g.Now()); wasAlarmed || !g.State.IsAlarmed() {
		return
	}
	g.Store.AddNotice(".", masschange.AlarmNotice)
	for node := range g.Trees.All() {
		g.trackDestructiveChange(node)
	}
}

// ReportMassChange names the command that undoes the committed part of a mass change.
func (g *Guard) ReportMassChange() {
	commits := masschange.Commits{Namespace: g.Namespace, Device: g.Session.GetIdentity().Device, LastSeq: g.State.CommittedSeq}
	if notice := g.Transfers.Monitor.TakeNotice(commits, g.isHolding() || g.State.IsAlarmed(), g.Now()); notice != "" {
		g.Store.AddNotice(".", notice)
	}
}
