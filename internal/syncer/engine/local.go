package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/names"
	"github.com/tessera-drive/tessera/internal/syncer/staging"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// verifyDirectory returns localfs.ErrChanged unless the directory is where the local tree has it.
func (e *Engine) verifyDirectory(directory *tree.Node) error {
	_, err := localfs.StatExpected(e.config.Filesystem, directory.GetPath(tree.Local), directory.Fingerprint)
	return err
}

// prepareLocation returns the path at which an entry is about to be created.
func (e *Engine) prepareLocation(location tree.Location) (string, error) {
	if err := e.verifyDirectory(location.Parent); err != nil {
		return "", err
	}
	e.unsyncedDirectories[location.Parent] = struct{}{}
	return location.GetPath(tree.Local), nil
}

// convertCreationError distinguishes a race with the user from an entry that the scanner leaves out.
func (e *Engine) convertCreationError(path string, err error) error {
	if !errors.Is(err, fs.ErrExist) && !errors.Is(err, localfs.ErrChanged) && !localfs.IsAbsent(err) {
		return err
	}
	if info, err := e.config.Filesystem.Stat(path); err == nil && !e.scanner.IsSyncable(path, info) {
		return errors.New("the name is taken by a local entry that is not synced")
	}
	return localfs.ErrChanged
}

// checkReplaceable returns the metadata of a local file or symlink that is unchanged and that no application has open.
func (e *Engine) checkReplaceable(node *tree.Node) (localfs.Info, error) {
	path := node.GetPath(tree.Local)
	info, err := localfs.StatExpected(e.config.Filesystem, path, node.Fingerprint)
	if err != nil || node.Kind != localfs.KindFile {
		return info, err
	}
	return info, e.checkUnused(node)
}

// downloadNode executes planner.Download. A file needs two passes: a job stages it first.
func (e *Engine) downloadNode(ctx context.Context, node *tree.Node) error {
	switch {
	case node.IsDirectory():
		return e.makeLocalDirectory(node)
	case node.Local != nil && node.Local.HasSameData(node.Remote.Content):
		return e.updateAttributes(node)
	}
	var current *localfs.Info
	if node.Local != nil {
		info, err := e.checkReplaceable(node)
		if err != nil {
			return err
		}
		current = &info
	}
	if node.Kind == localfs.KindSymlink {
		stagedPath, err := e.getStagingArea(node.Remote.Parent).StageSymlink(node.Remote.Target)
		if err != nil {
			return err
		}
		return e.installFile(node, stagedPath, current)
	}
	stagedPath := e.jobs.findStagedPath(node)
	if stagedPath == "" {
		return e.startJob(ctx, downloadJob, node)
	}
	delete(e.jobs.staged, node)
	if current != nil && !e.config.Filesystem.Traits().LacksExecutableBit {
		// A file that the user made private stays private.
		if err := e.config.Filesystem.SetPermissions(stagedPath, localfs.ApplyExecutableBit(current.Permissions, node.Remote.IsExecutable)); err != nil {
			return err
		}
	}
	return e.installFile(node, stagedPath, current)
}

func (e *Engine) installFile(node *tree.Node, stagedPath string, current *localfs.Info) error {
	path, err := e.prepareLocation(node.Remote.Location)
	if err != nil {
		return err
	}
	fingerprint, err := e.getStagingArea(node.Remote.Parent).InstallFile(stagedPath, path, current)
	if err != nil {
		return e.convertCreationError(path, err)
	}
	e.recordInstallation(node, fingerprint)
	return nil
}

func (e *Engine) recordInstallation(node *tree.Node, fingerprint localfs.Fingerprint) {
	node.Fingerprint = fingerprint
	node.SetFlag(tree.MountPoint|tree.OverwrittenByMove, false)
	e.trees.SetEntries(node, node.Remote, node.Remote, node.Remote)
	if fingerprint.Stamp == 0 { // A directory, which needs a watch, or a file that has already changed.
		e.RequestScan(node.GetPath(tree.Local), true)
	}
}

func (e *Engine) makeLocalDirectory(node *tree.Node) error {
	path, err := e.prepareLocation(node.Remote.Location)
	if err != nil {
		return err
	}
	var info localfs.Info
	if err = e.config.Filesystem.MakeDirectory(path); err == nil {
		info, err = e.config.Filesystem.Stat(path)
	}
	if err != nil {
		return e.convertCreationError(path, err)
	}
	e.recordInstallation(node, info.Fingerprint())
	return nil
}

// updateAttributes keeps the old fingerprint, so the file is hashed again: setting the mtime may have hidden a write.
func (e *Engine) updateAttributes(node *tree.Node) error {
	path := node.GetPath(tree.Local)
	info, err := localfs.StatExpected(e.config.Filesystem, path, node.Fingerprint)
	if err != nil {
		return err
	}
	e.RequestScan(path, false)
	if err := localfs.SetAttributes(e.config.Filesystem, path, info, node.Remote.ModifiedTime, node.Remote.IsExecutable); err != nil {
		return err
	}
	e.trees.SetEntries(node, node.Remote, node.Remote, node.Remote)
	return nil
}

// renameEntry moves node on disk and leaves the trees to the caller. A moved file is hashed again, because its ctime changes.
func (e *Engine) renameEntry(node *tree.Node, destination tree.Location) error {
	oldPath := node.GetPath(tree.Local)
	if _, err := localfs.StatExpected(e.config.Filesystem, oldPath, node.Fingerprint); err != nil {
		return err
	}
	newPath, err := e.prepareLocation(destination)
	if err != nil {
		return err
	}
	e.RequestScan(newPath, true)
	e.unsyncedDirectories[node.Local.Parent] = struct{}{}
	return e.convertCreationError(newPath, e.config.Filesystem.Rename(oldPath, newPath))
}

// moveLocal moves node on disk. The base follows, so the move does not count as a local change.
func (e *Engine) moveLocal(node *tree.Node, destination tree.Location) error {
	if err := e.renameEntry(node, destination); errors.Is(err, syscall.EXDEV) {
		e.splitSubtree(node)
		return nil
	} else if err != nil {
		return err
	}
	synced := node.Synced
	if synced != nil {
		synced = synced.WithLocation(destination)
	}
	e.trees.SetEntries(node, node.Local.WithLocation(destination), synced, node.Remote)
	return nil
}

// splitSubtree turns a remote move between two volumes into a download and a deletion.
func (e *Engine) splitSubtree(root *tree.Node) {
	for _, node := range e.trees.ListSubtree(tree.Local, root) {
		leftover := e.trees.AddNode(node.Kind)
		if node.Synced != nil {
			e.trees.SetSynced(leftover, node.Synced.WithLocation(node.Local.Location))
		}
		e.trees.TransferLocal(node, leftover, node.Local.Location)
		e.trees.SetSynced(node, nil)
	}
}

func (e *Engine) deleteLocal(node *tree.Node) error {
	remove := e.removeFile
	if node.IsDirectory() {
		remove = e.removeDirectory
	}
	if err := remove(node); err != nil {
		return err
	}
	e.unsyncedDirectories[node.Local.Parent] = struct{}{}
	e.trees.SetEntries(node, nil, nil, node.Remote)
	return nil
}

func (e *Engine) removeFile(node *tree.Node) error {
	info, err := e.checkReplaceable(node)
	if err != nil {
		return err
	}
	area := e.getStagingArea(node.Local.Parent)
	return area.RemoveEntry(node.GetPath(tree.Local), staging.Snapshot{".": info})
}

// removeDirectory removes a directory that holds nothing but system metadata.
func (e *Engine) removeDirectory(node *tree.Node) error {
	if err := e.verifyDirectory(node); err != nil {
		return err
	}
	filesystem, path := e.config.Filesystem, node.GetPath(tree.Local)
	entries, err := filesystem.ReadDirectory(path)
	for _, entry := range entries {
		if e.scanner.IsSyncable(path+"/"+entry.Name, entry) {
			return localfs.ErrChanged
		}
	}
	for _, entry := range entries {
		if entry.Kind != localfs.KindFile || !names.IsSystemMetadata(entry.Name) {
			return fmt.Errorf("deleted or excluded on the server, but kept because it holds the unsynced entry %q", entry.Name)
		}
		err = errors.Join(err, filesystem.RemoveFile(path+"/"+entry.Name))
	}
	return e.convertCreationError(path, errors.Join(err, filesystem.RemoveDirectory(path)))
}
