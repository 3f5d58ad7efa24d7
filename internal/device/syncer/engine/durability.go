package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Most applications do not fsync a save. If the state recorded one that a power loss then undid, the
// next scan would take the earlier bytes, or their absence, for an edit. The engine therefore fsyncs it first.

// syncHashedFiles runs in a hash job. It sets Err of each file that it cannot make durable.
func syncHashedFiles(filesystem localfs.Filesystem, files []*transfer.File) {
	for _, file := range files {
		if file.Err != nil {
			continue
		}
		var source localfs.File
		if source, file.Err = localfs.OpenExpected(filesystem, file.Path, file.Fingerprint); file.Err != nil {
			continue
		}
		if err := source.Sync(); !localfs.IsSyncUnsupported(err) {
			file.Err = err
		}
		source.Close()
	}
}

// trackLocalChange schedules an fsync of the directories in which an application has created, moved or deleted node.
func (d *syncedDirectory) trackLocalChange(node *tree.Node) {
	if node.Local == node.Synced || node.NeedsHash() { // completeHash schedules it for a file.
		return
	}
	for _, entry := range [...]*tree.Entry{node.Local, node.Synced} {
		if entry != nil {
			d.editedDirectories[entry.Parent] = struct{}{}
		}
	}
}

// syncEditedDirectories precedes each write of the state.
func (d *syncedDirectory) syncEditedDirectories() error {
	for _, directory := range listSortedNodes(d.editedDirectories) {
		if isBeneath(directory, d.trees.Root()) {
			if err := d.config.Filesystem.SyncDirectory(directory.GetPath(tree.Local)); localfs.IsAbsent(err) {
				continue // It is retried at the path where a scan finds it.
			} else if err != nil && !localfs.IsSyncUnsupported(err) {
				return err
			}
		}
		delete(d.editedDirectories, directory)
	}
	return nil
}
