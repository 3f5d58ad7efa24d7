package engine

import (
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A backup brings back entries that were since deleted or moved on the server. Such an
// entry is held only if the server has had the data of each of its files at the same path.

var errReturnedEntry = errors.New(`looks restored from a backup, and was since deleted or moved on the server; delete it, or run "tessera resolve" with --confirm-deletes to upload it`)

func getDataID(content tree.Content) block.Hash {
	if content.Target != "" {
		return block.Sum([]byte(content.Target))
	}
	return content.ID
}

// describeVacancy describes the remote entry of node as having left its path at removalTime.
func describeVacancy(node *tree.Node, removalTime int64) statedb.Vacancy {
	content := node.Remote.Content
	return statedb.Vacancy{RemovalTime: removalTime, ModifiedTime: content.ModifiedTime, FileID: node.FileID, Size: content.Size, DataID: getDataID(content)}
}

// findVacancy returns the entry that last left the path of the local entry node, by itself or with a moved ancestor.
func (d *syncedDirectory) findVacancy(node *tree.Node) (vacancy statedb.Vacancy, isFound bool) {
	parent, name := node.Local.Parent, node.Local.Name
	if vacancy, isFound = d.config.Database.FindVacancy(parent.FileID, name); isFound || parent.ID == tree.RootID {
		return vacancy, isFound
	}
	if vacancy, isFound = d.findVacancy(parent); !isFound {
		return vacancy, false
	}
	if moved := d.trees.FindByFileID(vacancy.FileID); moved != nil && moved.Remote != nil {
		if child := d.trees.FindChild(tree.Remote, tree.Location{Parent: moved, Name: name}); child != nil {
			return describeVacancy(child, vacancy.RemovalTime), true
		}
	}
	return d.config.Database.FindVacancy(vacancy.FileID, name)
}

// isPastVersion reports whether the local file or symlink node has data that the entry which left its path once had.
func (d *syncedDirectory) isPastVersion(node *tree.Node) bool {
	vacancy, isVacated := d.findVacancy(node)
	dataID := getDataID(node.Local.Content)
	return isVacated && (dataID == vacancy.DataID || d.config.Database.HasSupersededData(vacancy.FileID, dataID))
}

// mayHaveReturned reports whether holdReturnedEntries needs the hash of the local file node.
func (r *restoreDetector) mayHaveReturned(node *tree.Node) bool {
	_, isVacated := r.findVacancy(node)
	return isVacated
}

// describeReturnedEntry returns the key and the value of node in statedb.Metadata.ReturnedEntries. Neither a chmod nor a move of an ancestor changes them.
func describeReturnedEntry(node *tree.Node) (string, localfs.Fingerprint) {
	return fmt.Sprintf("%d/%s", node.Local.Parent.ID, node.Local.Name), localfs.Fingerprint{Identity: node.Fingerprint.Identity, Stamp: uint64(node.Local.ModifiedTime)}
}

// holdReturnedEntries blocks the new entries that would undo a deletion or move. With isRestored, there is other evidence
// of a backup. With isRecopied, there is evidence of one that was copied without its mtimes.
func (r *restoreDetector) holdReturnedEntries(isRestored, isRecopied bool) {
	returned := map[string]localfs.Fingerprint{}
	for node := range r.trees.All() {
		if !node.IsNew() || node.Local.Parent.Remote == nil || r.isRestoredEntry(node) || r.trees.IsOccupied(tree.Remote, node.Local.Location) {
			continue
		}
		vacancy, isVacated := r.findVacancy(node)
		isSuspected := r.isReturnedEntry(node)
		if _, isWatched := r.watchedEdits[node]; isVacated && !isSuspected && !isWatched {
			backupTime, isFound := r.findBackupTime(node.Local.Parent)
			isSuspected = isRecopied || isRestored && r.hasOldEntry(node) || isFound && backupTime < vacancy.RemovalTime && r.isCopiedAfter(node, vacancy.RemovalTime)
		}
		if isSuspected && r.hasOnlyPastVersions(node, isRecopied || r.isReturnedEntry(node)) {
			key, fingerprint := describeReturnedEntry(node)
			returned[key] = fingerprint
		}
	}
	r.state.ReturnedEntries = returned
}

// isCopiedAfter reports whether node got an earlier mtime after removalTime and after the previous run. Otherwise a rename may explain the ctime of its directory.
func (r *restoreDetector) isCopiedAfter(node *tree.Node, removalTime int64) bool {
	info, err := r.config.Filesystem.Stat(node.GetPath(tree.Local))
	return err == nil && info.ChangeTime > max(removalTime, info.ModifiedTime) && info.ChangeTime >= r.watchEndTime
}

// hasOnlyPastVersions reports whether the local subtree root has files or symlinks, and each is a version of the one that left its path.
func (r *restoreDetector) hasOnlyPastVersions(root *tree.Node, allowsNewerTimes bool) (hasVersion bool) {
	for _, node := range r.trees.ListSubtree(tree.Local, root) {
		if !node.IsNew() {
			return false
		}
		if node.IsDirectory() {
			continue
		}
		vacancy, _ := r.findVacancy(node)
		content := node.Local.Content
		isNewer := content.ModifiedTime > vacancy.ModifiedTime && !tree.IsRoundedTime(content.ModifiedTime, vacancy.ModifiedTime)
		hasVersion = r.isPastVersion(node)
		if !hasVersion || isNewer && !allowsNewerTimes {
			return false
		}
	}
	return hasVersion
}

// isReturnedEntry is false once a user has saved or moved node.
func (d *syncedDirectory) isReturnedEntry(node *tree.Node) bool {
	if len(d.state.ReturnedEntries) == 0 || node.Local == nil || node.Remote != nil {
		return false
	}
	key, actual := describeReturnedEntry(node)
	expected, isHeld := d.state.ReturnedEntries[key]
	return isHeld && actual == expected
}

// findReturnedAncestor returns the held directory above the local entry of node, or nil.
func (d *syncedDirectory) findReturnedAncestor(node *tree.Node) *tree.Node {
	if len(d.state.ReturnedEntries) == 0 || !node.IsInLocalTree() {
		return nil
	}
	for node.ID != tree.RootID {
		if node = node.Local.Parent; d.isReturnedEntry(node) {
			return node
		}
	}
	return nil
}

// releaseReturnedAncestor ends the hold of a directory when new data is saved in it, or a synced entry is moved into it.
func (d *syncedDirectory) releaseReturnedAncestor(node *tree.Node) {
	if d.state.IsRestoreCheckPending || node.Synced == nil && (node.NeedsHash() || node.IsDirectory()) {
		return
	}
	if ancestor := d.findReturnedAncestor(node); ancestor != nil && (node.Synced != nil || !d.isPastVersion(node)) {
		key, _ := describeReturnedEntry(ancestor)
		delete(d.state.ReturnedEntries, key)
		d.queue.cancelDelay(ancestor)
	}
}
