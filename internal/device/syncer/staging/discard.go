package staging

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
)

// A process whose working directory is in a displaced package can still open and create files there. A package is
// therefore retained file by file, and a directory is removed only when it is empty. What remains is kept beside originalPath.

// discardEntry hands the entry at swapPath, which has passed its examination, to Retention. It reports whether it has kept a part of it.
func (a Area) discardEntry(swapPath, originalPath string, kind localfs.Kind) (isKept bool, err error) {
	if kind == localfs.KindDirectory {
		// Half removed, the package no longer has the checksum in its name.
		discardPath := a.getDirectory() + "/" + discardPrefix + strings.TrimPrefix(path.Base(swapPath), swapPrefix)
		if err := a.Filesystem.Rename(swapPath, discardPath); err != nil {
			return false, err
		}
		return a.discardPackage(discardPath, originalPath)
	}
	if origin, _, hasOrigin := retention.ParseName(splitDisplacedName(path.Base(swapPath))[3]); hasOrigin && kind == localfs.KindFile {
		return false, a.Retention.RetainFile(a.VolumePath, swapPath, path.Base(originalPath), origin)
	}
	return false, a.Filesystem.RemoveFile(swapPath) // A symlink, a further link to a file, or a leftover of format version 4.
}

// allowRemovals makes a read-only directory writable.
func (a Area) allowRemovals(entryPath string, info localfs.Info) {
	const ownerAccess, ownerWrite fs.FileMode = 0o700, 0o200
	if info.Kind == localfs.KindDirectory && info.Permissions&ownerWrite == 0 {
		_ = a.Filesystem.SetPermissions(entryPath, info.Permissions|ownerAccess) // The removal reports the error.
	}
}

// listParentsFirst returns the paths of s in order, although some names sort before ".".
func (s Snapshot) listParentsFirst() []string {
	return slices.Insert(slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(relativePath string) bool { return relativePath == "." }), 0, ".")
}

// discardPackage can be repeated after a crash.
func (a Area) discardPackage(rootPath, originalPath string) (isKept bool, err error) {
	snapshot, err := a.takeExaminedSnapshot(rootPath)
	if err != nil {
		return false, err
	}
	relativePaths := snapshot.listParentsFirst()
	for _, relativePath := range relativePaths {
		a.allowRemovals(path.Join(rootPath, relativePath), snapshot[relativePath])
	}
	for _, relativePath := range slices.Backward(relativePaths) {
		if info := snapshot[relativePath]; info.Kind != localfs.KindDirectory {
			err = errors.Join(err, a.discardMember(rootPath, relativePath, info))
		} else if removalErr := a.Filesystem.RemoveDirectory(path.Join(rootPath, relativePath)); removalErr == nil && relativePath == "." {
			_ = a.Filesystem.RemoveFile(getManifestPath(rootPath)) // Otherwise RemoveDownloads does.
			return false, err
		} else if !errors.Is(removalErr, fs.ErrExist) && !localfs.IsAbsent(removalErr) { // ENOTEMPTY matches fs.ErrExist.
			err = errors.Join(err, removalErr)
		}
	}
	if err != nil {
		return false, err // RecoverDisplaced continues.
	}
	return true, a.keepEntry(rootPath, originalPath)
}

// discardMember leaves an entry that the manifest does not know.
func (a Area) discardMember(rootPath, relativePath string, info localfs.Info) error {
	memberPath := path.Join(rootPath, relativePath)
	if a.manifest.isRedundant(relativePath, info) {
		return a.removeRedundantMember(memberPath, info)
	}
	origin, hasOrigin := a.manifest.Origins[hashPath(relativePath)]
	if !hasOrigin || info.Kind != localfs.KindFile {
		return nil
	}
	if err := a.Retention.RetainFile(a.VolumePath, memberPath, path.Base(relativePath), origin); !localfs.IsAbsent(err) {
		return err
	}
	return nil
}

// removeRedundantMember renames the entry first, because a save may replace it at any time.
func (a Area) removeRedundantMember(memberPath string, expected localfs.Info) error {
	swapPath := a.getSwapPath(memberPath, Snapshot{".": expected}, Snapshot{".": expected}, nil)
	if err := a.Filesystem.Rename(memberPath, swapPath); localfs.IsAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	if info, err := a.Filesystem.Stat(swapPath); err == nil && info.Identity == expected.Identity {
		return a.Filesystem.RemoveFile(swapPath)
	}
	if a.Filesystem.Rename(swapPath, memberPath) == nil {
		return nil
	}
	return a.keepEntry(swapPath, localfs.JoinPath(a.VolumePath, path.Base(memberPath)))
}

// moveCarriedEntries moves the carried entries of the displaced package at rootPath into its successor. One that cannot be moved stays.
func (a Area) moveCarriedEntries(rootPath string) {
	if len(a.manifest.CarriedPaths) == 0 {
		return
	}
	snapshot, _ := a.TakeSnapshot(rootPath)
	for _, relativePath := range snapshot.listParentsFirst() {
		if destinationPath := path.Join(a.manifest.TargetPath, relativePath); a.manifest.CarriedPaths[hashPath(relativePath)] {
			a.allowRemovals(path.Join(rootPath, path.Dir(relativePath)), snapshot[path.Dir(relativePath)])
			if err := a.Filesystem.Rename(path.Join(rootPath, relativePath), destinationPath); err == nil {
				_ = a.Filesystem.SyncDirectory(path.Dir(destinationPath)) // A power loss only undoes the rename.
			} else if errors.Is(err, fs.ErrExist) && names.IsSystemMetadata(path.Base(relativePath)) {
				_ = a.Filesystem.RemoveFile(path.Join(rootPath, relativePath)) // A file manager has written a new one since the exchange.
			}
		}
	}
}
