package staging

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"syscall"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// A process whose working directory is in a displaced package can still save there. A package is therefore
// removed file by file, and a directory only when it is empty. What remains is kept beside originalPath.

// discardEntry removes the examined entries at swapPath. successor may have hard links to them.
func (a Area) discardEntry(swapPath, originalPath string, examined, successor Snapshot) error {
	if examined["."].Kind != localfs.KindDirectory {
		return a.Filesystem.RemoveFile(swapPath)
	}
	name := names.TruncateName(path.Base(originalPath), maxDisplacedNameBytes)
	discardPath := fmt.Sprintf("%s/%s%x-%x-%s", a.getDirectory(), discardPrefix, examined.ComputeChecksum(), examined["."].Identity, name)
	if err := a.writeManifest(getManifestPath(discardPath), examined); err != nil {
		return err
	}
	if err := a.Filesystem.Rename(swapPath, discardPath); err != nil {
		return err
	}
	isShared := successor.indexIdentities()
	_, err := a.removeExamined(discardPath, originalPath, examined, func(info localfs.Info) bool { return isShared[info.Identity] })
	return err
}

// getManifestPath returns the file with the checksum of each examined entry. Half removed, the package no longer matches its own.
func getManifestPath(discardPath string) string {
	return path.Dir(discardPath) + "/" + manifestPrefix + path.Base(discardPath)
}

func (a Area) writeManifest(manifestPath string, examined Snapshot) error {
	var checksums []byte
	for relativePath, info := range examined {
		checksums = binary.BigEndian.AppendUint64(checksums, Snapshot{relativePath: info}.ComputeChecksum())
	}
	file, err := a.Filesystem.OpenWritable(manifestPath)
	if err == nil {
		_, err = file.WriteAt(checksums, 0)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil // The removal frees space. Without a manifest, a crash keeps what remains.
	}
	return err
}

func (a Area) readManifest(manifestPath string) (map[uint64]bool, error) {
	checksums := map[uint64]bool{}
	file, err := a.Filesystem.Open(manifestPath)
	if localfs.IsAbsent(err) {
		return checksums, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	for ; len(data) >= 8; data = data[8:] {
		checksums[binary.BigEndian.Uint64(data)] = true
	}
	return checksums, err
}

// resumeDiscard completes an interrupted discardEntry.
func (a Area) resumeDiscard(discardPath, originalPath string) (isKept bool, err error) {
	examined, err := a.TakeSnapshot(discardPath)
	checksums, manifestErr := a.readManifest(getManifestPath(discardPath))
	if err = errors.Join(err, manifestErr); err != nil {
		return false, err
	}
	maps.DeleteFunc(examined, func(relativePath string, info localfs.Info) bool {
		return info.Kind != localfs.KindDirectory && !checksums[Snapshot{relativePath: info}.ComputeChecksum()] && !info.HasOtherLinks
	})
	return a.removeExamined(discardPath, originalPath, examined, func(info localfs.Info) bool { return info.HasOtherLinks })
}

// allowRemovals makes a read-only directory writable.
func (a Area) allowRemovals(entryPath string, info localfs.Info) {
	const ownerAccess, ownerWrite fs.FileMode = 0o700, 0o200
	if info.Kind == localfs.KindDirectory && info.Permissions&ownerWrite == 0 {
		_ = a.Filesystem.SetPermissions(entryPath, info.Permissions|ownerAccess) // The removal reports the error.
	}
}

func (a Area) removeExamined(rootPath, originalPath string, examined Snapshot, isShared func(localfs.Info) bool) (isKept bool, err error) {
	relativePaths := slices.DeleteFunc(slices.Sorted(maps.Keys(examined)), func(relativePath string) bool { return relativePath == "." })
	relativePaths = slices.Insert(relativePaths, 0, ".") // Parents come first, although some names sort before ".".
	for _, relativePath := range relativePaths {
		a.allowRemovals(path.Join(rootPath, relativePath), examined[relativePath])
	}
	for _, relativePath := range slices.Backward(relativePaths) {
		if entryPath, info := path.Join(rootPath, relativePath), examined[relativePath]; info.Kind != localfs.KindDirectory {
			err = errors.Join(err, a.removeUnchangedFile(entryPath, info, isShared))
		} else if removalErr := a.Filesystem.RemoveDirectory(entryPath); removalErr == nil && relativePath == "." {
			_ = a.Filesystem.RemoveFile(getManifestPath(rootPath)) // Otherwise RemoveDownloads does.
			return false, err
		} else if !errors.Is(removalErr, fs.ErrExist) && !localfs.IsAbsent(removalErr) { // ENOTEMPTY matches fs.ErrExist.
			err = errors.Join(err, removalErr)
		}
	}
	remaining, snapshotErr := a.TakeSnapshot(rootPath)
	maps.DeleteFunc(remaining, func(relativePath string, info localfs.Info) bool {
		return info.Kind == localfs.KindDirectory || info.MatchesAfterRename(examined[relativePath])
	})
	if err = errors.Join(err, snapshotErr); err != nil && len(remaining) == 0 {
		return false, err
	}
	return true, a.keepEntry(rootPath, originalPath)
}

// removeUnchangedFile leaves a file that differs from expected, or is open for writing, unless it has another name.
func (a Area) removeUnchangedFile(filePath string, expected localfs.Info, isShared func(localfs.Info) bool) error {
	snapshot := Snapshot{".": expected}
	swapPath := a.getSwapPath(filePath, snapshot, snapshot)
	if err := a.Filesystem.Rename(filePath, swapPath); localfs.IsAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	if info, err := a.Filesystem.Stat(swapPath); err == nil && isShared(info) || a.matchesSnapshot(swapPath, snapshot) {
		return a.Filesystem.RemoveFile(swapPath)
	}
	if a.Filesystem.Rename(swapPath, filePath) == nil {
		return nil
	}
	return a.keepEntry(swapPath, localfs.JoinPath(a.VolumePath, path.Base(filePath)))
}
