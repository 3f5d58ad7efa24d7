package engine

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
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const writePermissions fs.FileMode = 0o222

// permissionKeeper keeps the modes of local files in step with the server's locks and executable bits.
type permissionKeeper struct {
	*syncedDirectory

	// readOnlyIdentities holds the inode of each locked file that this run has made read-only.
	readOnlyIdentities map[*tree.Node]uint64
}

// listServerLocks fills the lock table once per history. The journal then keeps it current.
func (k *permissionKeeper) listServerLocks(ctx context.Context) error {
	if k.state.Locks != nil {
		return nil
	}
	listing, err := k.config.Server.ListLocks(ctx, k.config.Namespace)
	if err == nil {
		k.state.Locks = locks.NewTable(listing, k.remote.identity.User)
	}
	return err
}

// applyLockChange cancels the local deletion that a lock has blocked, so that the end of the lock does not replay it.
func (k *permissionKeeper) applyLockChange(entry api.JournalEntry, change api.Change) {
	holder, node := k.state.Locks.ApplyChange(change, entry.User, k.remote.identity.User), k.trees.FindByFileID(change.FileID)
	if holder != "" && node != nil && node.IsDeletedLocally() {
		for node.Remote.Parent.IsDeletedLocally() {
			node = node.Remote.Parent
		}
		k.addNotice(node.GetPath(tree.Remote), fmt.Sprintf("was deleted here while user %q held a lock, and is restored", holder))
		k.forgetLocalDeletions(k.trees.ListSubtree(tree.Remote, node))
	}
	if change.Op != api.ChangeLock {
		k.queue.requeueDelayed(never)
	}
}

// updateLockedPermissions makes each locked file read-only once, and restores its write permissions after the lock.
// The server enforces locks, so a file whose permissions this user cannot change is left as it is.
func (k *permissionKeeper) updateLockedPermissions() error {
	changes := map[*tree.Node]fs.FileMode{}
	for fileID := range k.state.Locks {
		switch node := k.trees.FindByFileID(fileID); {
		case node == nil || node.Remote == nil:
			delete(k.state.Locks, fileID) // A deletion by the holder ends the lock.
		case node.Local != nil && node.Kind == localfs.KindFile && k.readOnlyIdentities[node] != node.Fingerprint.Identity:
			changes[node] = 0
		}
	}
	for _, node := range tree.ListSortedNodes(changes) {
		info, err := localfs.StatExpected(k.config.Filesystem, node.GetPath(tree.Local), node.Fingerprint)
		if changes[node] = info.Permissions; err != nil {
			delete(changes, node)
			continue
		}
		if k.state.RemovedPermissions == nil {
			k.state.RemovedPermissions = map[tree.NodeID]fs.FileMode{}
		}
		k.state.RemovedPermissions[node.ID] |= info.Permissions & writePermissions
		k.readOnlyIdentities[node] = info.Identity
	}
	if len(changes) > 0 {
		if err := k.saveStateDurably(); err != nil {
			return err
		}
	}
	for _, node := range tree.ListSortedNodes(changes) {
		k.changePermissions(node, changes[node], changes[node]&^writePermissions)
	}
	k.restoreUnlockedPermissions()
	return nil
}

func (k *permissionKeeper) restoreUnlockedPermissions() {
	for _, id := range slices.Sorted(maps.Keys(k.state.RemovedPermissions)) {
		node := k.trees.FindByID(id)
		if node != nil && node.Local != nil && node.Kind == localfs.KindFile {
			if k.state.Locks.CheckWritable(node.FileID) != nil {
				continue
			}
			info, err := localfs.StatExpected(k.config.Filesystem, node.GetPath(tree.Local), node.Fingerprint)
			if err != nil {
				continue // It is retried after the scan.
			}
			k.changePermissions(node, info.Permissions, info.Permissions|k.state.RemovedPermissions[id])
		}
		delete(k.state.RemovedPermissions, id)
		delete(k.readOnlyIdentities, node)
	}
}

// restoreCopyPermissions runs when the local entry of root has become the conflict copy at location, which no lock covers.
func (k *permissionKeeper) restoreCopyPermissions(root *tree.Node, location tree.Location) {
	for _, member := range k.trees.ListSubtree(tree.Local, root) {
		if removed := k.state.RemovedPermissions[member.ID]; removed != 0 {
			copyPath := path.Join(location.GetPath(tree.Local), tree.GetRelativePath(tree.Local, root, member))
			if info, err := k.config.Filesystem.Stat(copyPath); err == nil {
				_ = k.config.Filesystem.SetPermissions(copyPath, info.Permissions|removed)
			}
		}
	}
}

func (k *permissionKeeper) changePermissions(node *tree.Node, current, expected fs.FileMode) {
	if path := node.GetPath(tree.Local); current != expected && k.config.Filesystem.SetPermissions(path, expected) == nil {
		k.RequestScan(path, false)
		k.trees.PresumeUnwritten(node)
	}
}

func (k *permissionKeeper) reportServerLocks(report *status.Report) {
	for _, fileID := range slices.Sorted(maps.Keys(k.state.Locks)) {
		if node := k.trees.FindByFileID(fileID); node != nil && node.Remote != nil {
			addItem(&report.Locked, &report.LockedCount, node, k.state.Locks.CheckWritable(fileID).Error())
		}
	}
}
