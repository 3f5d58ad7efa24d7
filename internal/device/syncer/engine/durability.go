package engine

import (
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Most applications do not fsync a save. If the state recorded one that a power loss then undid, the
// next scan would take the earlier bytes, or their absence, for an edit. The engine therefore fsyncs it first.

// runFsyncs calls fsync with each index below count. Concurrent calls share the flushes of the volume.
func (d *syncedDirectory) runFsyncs(count int, fsync func(index int)) {
	var group errgroup.Group
	group.SetLimit(d.config.MaxConcurrentFsyncs)
	for index := range count {
		if !group.TryGo(func() error { fsync(index); return nil }) {
			fsync(index)
		}
	}
	_ = group.Wait() // No function fails.
}

// syncDirectories returns the result of an fsync of each of directories, which is nil if it has left the local tree.
func (d *syncedDirectory) syncDirectories(directories []*tree.Node) []error {
	results := make([]error, len(directories))
	d.runFsyncs(len(directories), func(index int) {
		if directories[index].IsInLocalTree() {
			results[index] = d.config.Filesystem.SyncDirectory(directories[index].GetPath(tree.Local))
		}
	})
	return results
}

// syncHashedFiles runs in a hash job. It sets Err of each file that it cannot make durable.
func (d *syncedDirectory) syncHashedFiles(files []*transfer.File) {
	d.runFsyncs(len(files), func(index int) {
		file := files[index]
		if file.Err != nil {
			return
		}
		var source localfs.File
		if source, file.Err = localfs.OpenExpected(d.config.Filesystem, file.Path, file.Fingerprint); file.Err != nil {
			return
		}
		defer source.Close()
		if err := source.Sync(); !localfs.IsSyncUnsupported(err) {
			file.Err = err
		}
	})
}

// trackLocalChange schedules an fsync of the directories in which an application has created, moved or deleted node.
func (d *syncedDirectory) trackLocalChange(node *tree.Node) {
	d.isDirectorySyncDue = d.isDirectorySyncDue || node.Local == node.Synced
	if node.Local == node.Synced || node.NeedsHash() { // completeHash schedules it for a file.
		return
	}
	for _, entry := range [...]*tree.Entry{node.Local, node.Synced} {
		if entry != nil {
			d.editedDirectories[entry.Parent] = struct{}{}
		}
	}
}

// syncEditedDirectories precedes each write of the state that has a commit, or may call a local entry synced.
func (d *syncedDirectory) syncEditedDirectories() error {
	if !d.isDirectorySyncDue && d.state.Commit == nil {
		return nil
	}
	d.isDirectorySyncDue = false
	directories := tree.ListSortedNodes(d.editedDirectories)
	for index, err := range d.syncDirectories(directories) {
		if localfs.IsAbsent(err) {
			continue // It is retried at the path where a scan finds it.
		} else if err != nil && !localfs.IsSyncUnsupported(err) {
			return err
		}
		delete(d.editedDirectories, directories[index])
	}
	return nil
}
