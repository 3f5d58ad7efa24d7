// Package permissions keeps the modes of local files in step with the server's locks and executable bits.
// The permissions that a lock removes are durable before the file becomes read-only.
package permissions

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/locks"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const writePermissions fs.FileMode = 0o222

// Config holds the dependencies of a Keeper.
type Config struct {
	Trees      *tree.Tree
	State      *statedb.State
	Queue      interface{ CancelDelays() }
	Store      *checkpoint.Store
	Accesses   interface{ ForgetLocalDeletions(nodes []*tree.Node) }
	Filesystem localfs.Filesystem
	Inbox      inbox.ScanRequester
	Session    interface {
		GetIdentity() api.Identity
		ListLocks(ctx context.Context) ([]api.Lock, error)
	}
	Volumes interface {
		StatNode(node *tree.Node) (localfs.Info, error)
	}
}

// Keeper keeps the modes of local files in step with the server's locks and executable bits.
type Keeper struct {
	Config
	// readOnlyIdentities holds the inode of each locked file that this run has made read-only.
	readOnlyIdentities map[*tree.Node]uint64
}

// NewKeeper returns a Keeper that tracks no node yet.
func NewKeeper(config Config) *Keeper {
	return &Keeper{Config: config, readOnlyIdentities: map[*tree.Node]uint64{}}
}

// ListServerLocks fills the lock table once per history. The journal then keeps it current.
func (k *Keeper) ListServerLocks(ctx context.Context) error {
	if k.State.Locks != nil && k.State.OmittedLocks != nil {
		return nil
	}
	listing, err := k.Session.ListLocks(ctx)
	if err == nil {
		k.State.Locks, k.State.OmittedLocks = locks.NewTable(listing, k.Session.GetIdentity().User), map[api.FileID]bool{}
	}
	return err
}

// DiscardLocks makes the next ListServerLocks fill the table again.
func (k *Keeper) DiscardLocks() { k.State.Locks = nil }

// TrackArrival takes each entry that is added to the remote tree.
func (k *Keeper) TrackArrival(fileID api.FileID) {
	if k.State.OmittedLocks[fileID] {
		k.State.OmittedLocks = nil
	}
}

// ApplyLockChange cancels the local deletion that a lock has blocked, so that the end of the lock does not replay it.
func (k *Keeper) ApplyLockChange(entry api.JournalEntry, change api.Change) {
	delete(k.State.OmittedLocks, change.FileID)
	holder, node := k.State.Locks.ApplyChange(change, entry.User, k.Session.GetIdentity().User), k.Trees.FindByFileID(change.FileID)
	if holder != "" && node != nil && node.IsDeletedLocally() {
		for node.Remote.Parent.IsDeletedLocally() {
			node = node.Remote.Parent
		}
		k.Store.AddNotice(node.GetPath(tree.Remote), fmt.Sprintf("was deleted here while user %q held a lock, and is restored", holder))
		k.Accesses.ForgetLocalDeletions(k.Trees.ListSubtree(tree.Remote, node))
	}
	if change.Op != api.ChangeLock {
		k.Queue.CancelDelays()
	}
}

// UpdateLockedPermissions makes each locked file read-only once, and restores its write permissions after the lock.
// The server enforces locks, so a file whose permissions this user cannot change is left as it is.
func (k *Keeper) UpdateLockedPermissions() error {
	changes := map[*tree.Node]fs.FileMode{}
	for fileID := range k.State.Locks {
		switch node := k.Trees.FindByFileID(fileID); {
		case node == nil || node.Remote == nil:
			delete(k.State.Locks, fileID) // A deletion by the holder ends the lock.
			if k.State.OmittedLocks != nil {
				k.State.OmittedLocks[fileID] = true
			}
		case node.Local != nil && node.Kind == localfs.KindFile && k.readOnlyIdentities[node] != node.Fingerprint.Identity:
			changes[node] = 0
		}
	}
	for _, node := range tree.ListSortedNodes(changes) {
		info, err := k.Volumes.StatNode(node)
		if changes[node] = info.Permissions; err != nil {
			delete(changes, node)
			continue
		}
		if k.State.RemovedPermissions == nil {
			k.State.RemovedPermissions = map[tree.NodeID]fs.FileMode{}
		}
		k.State.RemovedPermissions[node.ID] |= info.Permissions & writePermissions
		k.readOnlyIdentities[node] = info.Identity
	}
	if len(changes) > 0 {
		if err := k.Store.SaveStateDurably(); err != nil {
			return err
		}
	}
	for _, node := range tree.ListSortedNodes(changes) {
		k.changePermissions(node, changes[node], changes[node]&^writePermissions)
	}
	k.restoreUnlockedPermissions()
	return nil
}

func (k *Keeper) restoreUnlockedPermissions() {
	for _, id := range slices.Sorted(maps.Keys(k.State.RemovedPermissions)) {
		node := k.Trees.FindByID(id)
		if node != nil && node.Local != nil && node.Kind == localfs.KindFile {
			if k.State.Locks.CheckWritable(node.FileID) != nil {
				continue
			}
			info, err := k.Volumes.StatNode(node)
			if err != nil {
				continue // It is retried after the scan.
			}
			k.changePermissions(node, info.Permissions, info.Permissions|k.State.RemovedPermissions[id])
		}
		delete(k.State.RemovedPermissions, id)
		delete(k.readOnlyIdentities, node)
	}
}

// RestoreCopyPermissions runs when the local entry of root has become the conflict copy at location, which no lock covers.
func (k *Keeper) RestoreCopyPermissions(root *tree.Node, location tree.Location) {
	for _, member := range k.Trees.ListSubtree(tree.Local, root) {
		if removed := k.State.RemovedPermissions[member.ID]; removed != 0 {
			copyPath := path.Join(location.GetPath(tree.Local), tree.GetRelativePath(tree.Local, root, member))
			if info, err := k.Filesystem.Stat(copyPath); err == nil {
				_ = k.Filesystem.SetPermissions(copyPath, info.Permissions|removed)
			}
		}
	}
}

func (k *Keeper) changePermissions(node *tree.Node, current, expected fs.FileMode) {
	if path := node.GetPath(tree.Local); current != expected && k.Filesystem.SetPermissions(path, expected) == nil {
		k.Inbox.RequestScan(path, false)
		k.Trees.PresumeUnwritten(node)
	}
}

// ReportServerLocks adds the files that other users have locked.
func (k *Keeper) ReportServerLocks(report *status.Report) {
	for _, fileID := range slices.Sorted(maps.Keys(k.State.Locks)) {
		if node := k.Trees.FindByFileID(fileID); node != nil && node.Remote != nil {
			report.AddLocked(node.GetDisplayPath(), k.State.Locks.CheckWritable(fileID).Error())
		}
	}
}

// The planner lets the side with new data win as a whole. If the other side has changed
// the executable bit, that change is made again on the winner, and then syncs like any other.

// RecordModeChange runs before the change that one side has made to the executable bit of node is dropped.
func (k *Keeper) RecordModeChange(node *tree.Node, isExecutable bool) {
	if node.Local == nil || node.Synced == nil || node.Remote == nil || isExecutable == node.Synced.IsExecutable {
		return
	}
	if node.Local.IsExecutable == node.Remote.IsExecutable {
		delete(k.State.PendingModes, node.FileID)
		return
	}
	if k.State.PendingModes == nil {
		k.State.PendingModes = map[api.FileID]bool{}
	}
	k.State.PendingModes[node.FileID] = isExecutable
	k.Store.MarkUnsynced(node.Local.Parent) // The record must be durable before a download replaces the file.
}

// ApplyPendingModes sets the executable bit of each file that has the data that won.
func (k *Keeper) ApplyPendingModes() {
	for _, fileID := range slices.Sorted(maps.Keys(k.State.PendingModes)) {
		node := k.Trees.FindByFileID(fileID)
		if node == nil || node.Remote == nil || node.Synced == nil && node.Local == nil {
			delete(k.State.PendingModes, fileID)
		} else if node.IsInSync() && k.setExecutable(node, k.State.PendingModes[fileID]) {
			delete(k.State.PendingModes, fileID)
		}
	}
}

// setExecutable returns false if node must be scanned first. A file whose permissions this user cannot change is left as it is.
func (k *Keeper) setExecutable(node *tree.Node, isExecutable bool) (isDone bool) {
	info, err := k.Volumes.StatNode(node)
	switch {
	case err != nil:
		return false
	case k.Filesystem.Traits().LacksExecutableBit:
		content := node.Local.Content
		content.IsExecutable = isExecutable
		k.Trees.SetLocal(node, node.Local.WithContent(content))
	case info.IsExecutable() != isExecutable:
		k.changePermissions(node, info.Permissions, localfs.ApplyExecutableBit(info.Permissions, isExecutable))
	}
	return true
}
