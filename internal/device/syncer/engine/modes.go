package engine

import (
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// The planner lets the side with new data win as a whole. If the other side has changed
// the executable bit, that change is made again on the winner, and then syncs like any other.

// recordModeChange runs before the change that one side has made to the executable bit of node is dropped.
func (k *permissionKeeper) recordModeChange(node *tree.Node, isExecutable bool) {
	if node.Local == nil || node.Synced == nil || node.Remote == nil || isExecutable == node.Synced.IsExecutable {
		return
	}
	if node.Local.IsExecutable == node.Remote.IsExecutable {
		delete(k.state.PendingModes, node.FileID)
		return
	}
	if k.state.PendingModes == nil {
		k.state.PendingModes = map[api.FileID]bool{}
	}
	k.state.PendingModes[node.FileID] = isExecutable
	k.unsyncedDirectories[node.Local.Parent] = struct{}{} // The record must be durable before a download replaces the file.
}

// applyPendingModes sets the executable bit of each file that has the data that won.
func (k *permissionKeeper) applyPendingModes() {
	for _, fileID := range slices.Sorted(maps.Keys(k.state.PendingModes)) {
		node := k.trees.FindByFileID(fileID)
		if node == nil || node.Remote == nil || node.Synced == nil && node.Local == nil {
			delete(k.state.PendingModes, fileID)
		} else if node.IsInSync() && k.setExecutable(node, k.state.PendingModes[fileID]) {
			delete(k.state.PendingModes, fileID)
		}
	}
}

// setExecutable returns false if node must be scanned first. A file whose permissions this user cannot change is left as it is.
func (k *permissionKeeper) setExecutable(node *tree.Node, isExecutable bool) (isDone bool) {
	info, err := localfs.StatExpected(k.config.Filesystem, node.GetPath(tree.Local), node.Fingerprint)
	switch {
	case err != nil:
		return false
	case k.config.Filesystem.Traits().LacksExecutableBit:
		content := node.Local.Content
		content.IsExecutable = isExecutable
		k.trees.SetLocal(node, node.Local.WithContent(content))
	case info.IsExecutable() != isExecutable:
		k.changePermissions(node, info.Permissions, localfs.ApplyExecutableBit(info.Permissions, isExecutable))
	}
	return true
}
