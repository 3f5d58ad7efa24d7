package fusefs

import (
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
)

// engineFilesystem is the engine's access to a backing directory. It applies the engine's changes to the nodes and the kernel's caches.
type engineFilesystem struct {
	localfs.Filesystem
	volume *Volume
	table  *nodeTable
}

// WrapFilesystem implements accesswatch.Tracker.
func (t *Tracker) WrapFilesystem(filesystem localfs.Filesystem) localfs.Filesystem {
	return engineFilesystem{filesystem, t.volume, t.volume.filesystem.table}
}

// findLocation returns a location without a parent if no node is the parent of entryPath.
func (e engineFilesystem) findLocation(entryPath string) location {
	if isStatePath(entryPath) {
		return location{}
	}
	return location{e.table.findNode(e.volume.root, path.Dir(entryPath)), path.Base(entryPath)}
}

func (e engineFilesystem) findNode(entryPath string) *node {
	return e.table.findNode(e.volume.root, entryPath)
}

// attachAncestors creates the nodes above entryPath, so that processes keep their files and working directories when those move there.
func (e engineFilesystem) attachAncestors(entryPath string) {
	parent, parentPath := e.volume.root, "."
	for name := range strings.SplitSeq(path.Dir(entryPath), "/") {
		parentPath = path.Join(parentPath, name)
		info, err := e.Stat(parentPath)
		if err != nil || parentPath == "." || isStatePath(parentPath) {
			return
		}
		parent = e.table.attachEntry(location{parent, name}, info, 0)
	}
}

// reportChange follows each change of the entry at entryPath, whose name had a node if wasKnown is set.
func (e engineFilesystem) reportChange(entryPath string, at location, wasKnown bool) {
	if isStatePath(entryPath) {
		return
	}
	if e.volume.requestScan(entryPath, true); at.parent == nil {
		return
	}
	if e.volume.filesystem.invalidations.addNode(at.parent); wasKnown {
		e.volume.filesystem.invalidations.addEntry(at)
	}
}

// reportArrival follows reportChange if entryPath has a new inode.
func (e engineFilesystem) reportArrival(entryPath string, at location) {
	if at.parent == nil {
		return // No process has used the directory, so there are no events to order.
	}
	if info, err := e.Stat(entryPath); err == nil && info.Kind != localfs.KindDirectory {
		e.volume.addEvent(at, readbase.Event{Kind: readbase.Written})
	}
}

func (e engineFilesystem) moveEntry(sourcePath, targetPath string, isExchange bool, move func(sourcePath, targetPath string) error) error {
	if isStatePath(sourcePath) && isStatePath(targetPath) {
		return move(sourcePath, targetPath)
	}
	e.volume.pathLock.Lock()
	defer e.volume.pathLock.Unlock()
	moved, replaced := e.findNode(sourcePath), e.findNode(targetPath)
	if isExchange && len(e.table.listHandles(replaced)) > 0 {
		return staging.ErrInUse // It was opened since the engine's probe.
	} else if err := e.volume.checkScannedLocked(sourcePath, targetPath); err != nil {
		return err
	} else if err := move(sourcePath, targetPath); err != nil {
		return err
	}
	if replaced != nil && isExchange {
		if info, err := e.Stat(targetPath); err == nil && e.table.findByIdentity(e.volume, info.Identity) == replaced { // An eviction keeps the identity and the content.
			e.reportChange(targetPath, location{}, false)
			return nil
		}
		if isStatePath(sourcePath) {
			defer e.detachOtherLinks(replaced)
		}
	}
	if moved != nil {
		e.attachAncestors(targetPath)
	}
	source, target := e.findLocation(sourcePath), e.findLocation(targetPath)
	e.table.moveEntry(source, target, isExchange)
	e.reportChange(sourcePath, source, moved != nil)
	e.reportChange(targetPath, target, replaced != nil)
	if e.reportArrival(targetPath, target); isExchange {
		e.reportArrival(sourcePath, source)
	}
	return nil
}

func (e engineFilesystem) Rename(oldPath, newPath string) error {
	return e.moveEntry(oldPath, newPath, false, e.Filesystem.Rename)
}

func (e engineFilesystem) Exchange(stagedPath, targetPath string) error {
	return e.moveEntry(stagedPath, targetPath, true, e.Filesystem.Exchange)
}

func (e engineFilesystem) removeEntry(entryPath string, remove func(string) error) error {
	if isStatePath(entryPath) {
		return remove(entryPath)
	}
	e.volume.pathLock.Lock()
	defer e.volume.pathLock.Unlock()
	at, removed := e.findLocation(entryPath), e.findNode(entryPath)
	if err := e.volume.checkScannedLocked(entryPath); err != nil {
		return err
	} else if err := remove(entryPath); err != nil {
		return err
	}
	if e.reportChange(entryPath, at, removed != nil); removed != nil {
		e.table.detachEntry(at)
		e.detachOtherLinks(removed)
	}
	return nil
}

// detachOtherLinks follows the replacement or removal of one name of target. Until its invalidation, the kernel still resolves that name
// to target, and an open would reach another hard link. A node without a name gives ESTALE instead, and the kernel looks up the name again.
func (e engineFilesystem) detachOtherLinks(target *node) {
	if target.kind != localfs.KindFile || len(e.table.listHandles(target)) > 0 { // The writes of a handle are reported by name.
		return
	}
	for _, at := range e.table.listLocations(target) {
		e.table.detachEntry(at)
		e.volume.filesystem.invalidations.addEntry(at)
	}
}

func (e engineFilesystem) RemoveFile(filePath string) error {
	return e.removeEntry(filePath, e.Filesystem.RemoveFile)
}

func (e engineFilesystem) RemoveDirectory(directoryPath string) error {
	return e.removeEntry(directoryPath, e.Filesystem.RemoveDirectory)
}

func (e engineFilesystem) createEntry(entryPath string, create func() error) error {
	e.volume.pathLock.RLock()
	defer e.volume.pathLock.RUnlock()
	if err := e.volume.checkScannedLocked(entryPath); err != nil {
		return err
	} else if err := create(); err != nil {
		return err
	}
	at := e.findLocation(entryPath)
	e.reportChange(entryPath, at, false)
	e.reportArrival(entryPath, at)
	return nil
}

func (e engineFilesystem) MakeDirectory(directoryPath string) error {
	return e.createEntry(directoryPath, func() error { return e.Filesystem.MakeDirectory(directoryPath) })
}

func (e engineFilesystem) MakeSymlink(target, linkPath string) error {
	return e.createEntry(linkPath, func() error { return e.Filesystem.MakeSymlink(target, linkPath) })
}

func (e engineFilesystem) MakeHardLink(oldPath, newPath string) error {
	return e.createEntry(newPath, func() error { return e.Filesystem.MakeHardLink(oldPath, newPath) })
}

// reportAttributes passes on err, the result of setting attributes of entryPath.
func (e engineFilesystem) reportAttributes(entryPath string, err error) error {
	if changed := e.findNode(entryPath); changed != nil {
		e.volume.filesystem.invalidations.addNode(changed)
		e.volume.reportAccess(changed, readbase.AttributesChanged)
	} else if !isStatePath(entryPath) {
		e.volume.requestScan(entryPath, false)
	}
	return err
}

func (e engineFilesystem) SetModifiedTime(entryPath string, modifiedTime int64) error {
	return e.reportAttributes(entryPath, e.Filesystem.SetModifiedTime(entryPath, modifiedTime))
}

func (e engineFilesystem) SetPermissions(entryPath string, permissions fs.FileMode) error {
	e.volume.modeMutex.Lock()
	defer e.volume.modeMutex.Unlock()
	if info, _ := e.Stat(entryPath); isMarkedIncomplete(info) { // SetPermissions reports the error.
		permissions |= fs.ModeSticky
	}
	return e.reportAttributes(entryPath, e.Filesystem.SetPermissions(entryPath, permissions))
}

// IsOpen answers OpenForUpdate from the handles. The search of all processes would send requests to this process.
func (e engineFilesystem) IsOpen(filePath string, usage localfs.Usage) bool {
	e.volume.pathLock.RLock()
	defer e.volume.pathLock.RUnlock()
	if usage != localfs.OpenForUpdate {
		return e.Filesystem.IsOpen(filePath, usage)
	}
	return slices.ContainsFunc(e.table.listHandles(e.findNode(filePath)), (*handle).isMappable)
}
