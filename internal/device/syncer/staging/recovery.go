package staging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
)

// keepEntry moves an entry with unsynced changes back into the synced directory, beside originalPath if possible.
func (a Area) keepEntry(swapPath, originalPath string) error {
	a.separateFromSuccessor(swapPath, originalPath)
	directory := path.Dir(originalPath)
	for attempt := 1; ; attempt++ {
		name := names.FormatRecoveredName(path.Base(originalPath), attempt)
		switch err := a.Filesystem.Rename(swapPath, localfs.JoinPath(directory, name)); {
		case err == nil:
			return a.Filesystem.SyncDirectory(directory)
		case errors.Is(err, fs.ErrExist):
		case directory != a.VolumePath:
			directory = a.VolumePath
		default:
			return err
		}
	}
}

// separateFromSuccessor replaces the files of a displaced package with copies, because its successor
// shares their inodes. A file that cannot be copied stays linked: keeping it matters more.
func (a Area) separateFromSuccessor(swapPath, originalPath string) {
	snapshot, _ := a.TakeSnapshot(swapPath)
	for _, relativePath := range slices.Sorted(maps.Keys(snapshot)) {
		filePath, info := path.Join(swapPath, relativePath), snapshot[relativePath]
		if relativePath != "." && info.Kind == localfs.KindFile && !a.Filesystem.IsOpen(filePath, localfs.OpenForWriting) {
			a.replaceWithCopy(filePath, relativePath, info)
		}
	}
	if snapshot["."].Kind == localfs.KindDirectory && !a.isRenewing {
		_ = a.renewDirectories(swapPath, originalPath)
	}
}

// replaceWithCopy retains the inode of the member at filePath, unless the successor has it.
func (a Area) replaceWithCopy(filePath, relativePath string, info localfs.Info) {
	copyPath, contentKey, err := a.stageHashedCopy(filePath, info)
	if err != nil {
		return
	}
	area := Area{Filesystem: a.Filesystem, VolumePath: a.VolumePath, Retention: a.Retention}
	if origin, hasOrigin := a.manifest.Origins[hashPath(relativePath)]; !a.manifest.isRedundant(relativePath, info) {
		if !hasOrigin {
			return // It may be ignored, so it must not become a conflict copy.
		}
		origin.ContentKeys = [2]uint64{contentKey}
		area.Origins = map[string]retention.Origin{".": origin}
	}
	_, _ = area.InstallFile(copyPath, filePath, &info)
}

// renewDirectories gives the directories of a displaced package new identities.
// After a crash, a scan would otherwise take the kept package for a user's rename of its successor.
func (a Area) renewDirectories(swapPath, originalPath string) error {
	snapshot, snapshotErr := a.TakeSnapshot(swapPath)
	assemblyPath, err := a.prepareStagedPath("renewed")
	if err = errors.Join(err, snapshotErr); err != nil {
		return err
	}
	entries := []PackageEntry{{Path: ".", Kind: localfs.KindDirectory}}
	for _, relativePath := range slices.Sorted(maps.Keys(snapshot)) {
		entry := PackageEntry{Path: relativePath, Kind: snapshot[relativePath].Kind, Source: path.Join(swapPath, relativePath)}
		if entry.Kind == localfs.KindSymlink {
			if entry.Source, err = a.Filesystem.ReadLink(entry.Source); err != nil {
				return err
			}
		}
		if relativePath != "." {
			entries = append(entries, entry)
		}
	}
	if _, err = a.assemblePackage(entries, assemblyPath, swapPath, snapshot); err == nil {
		err = a.Filesystem.Exchange(assemblyPath, swapPath)
	}
	// A process with a descriptor of a directory may have changed its entries meanwhile.
	isSameEntry := func(left, right localfs.Info) bool { return left.Identity == right.Identity }
	if previous, _ := a.TakeSnapshot(assemblyPath); err == nil && !maps.EqualFunc(previous, snapshot, isSameEntry) {
		if err := a.Filesystem.Exchange(assemblyPath, swapPath); err != nil {
			return err
		}
	} else if err == nil {
		a.isRenewing, a.manifest = true, newManifest(nil, entries, swapPath, previous, nil)
		_, err := a.discardPackage(assemblyPath, originalPath)
		return err
	}
	return errors.Join(err, a.removeRecursively(assemblyPath))
}

// StageCopy returns the path of a durable copy of the file at sourcePath.
func (a Area) StageCopy(sourcePath string) (copyPath string, err error) {
	info, err := a.Filesystem.Stat(sourcePath)
	if err == nil {
		copyPath, _, err = a.stageHashedCopy(sourcePath, info)
	}
	return copyPath, err
}

// stageHashedCopy returns a durable copy of the file at sourcePath, and the content key of its bytes.
func (a Area) stageHashedCopy(sourcePath string, info localfs.Info) (copyPath string, contentKey uint64, err error) {
	if copyPath, err = a.prepareStagedPath("copy"); err != nil {
		return "", 0, err
	}
	source, err := a.Filesystem.Open(sourcePath)
	if err != nil {
		return "", 0, err
	}
	defer source.Close()
	output, err := a.Filesystem.OpenWritable(copyPath)
	if err != nil {
		return "", 0, err
	}
	_, err = io.Copy(io.NewOffsetWriter(output, 0), io.NewSectionReader(source, 0, info.Size))
	contentKey, hashErr := retention.ComputeContentKey(context.Background(), output, info.Size)
	err = errors.Join(err, hashErr, a.Filesystem.SetPermissions(copyPath, info.Permissions), a.Filesystem.SetModifiedTime(copyPath, info.ModifiedTime))
	return copyPath, contentKey, errors.Join(err, output.Sync(), output.Close())
}

func (a Area) listEntries() ([]localfs.Info, error) {
	entries, err := a.Filesystem.ReadDirectory(a.getDirectory())
	if localfs.IsAbsent(err) {
		return nil, nil
	}
	return entries, err
}

// splitDisplacedName returns the prefix, the two numbers and the original name of a displaced entry, or nil for any other name.
func splitDisplacedName(name string) []string {
	if fields := strings.SplitN(name, "-", 4); len(fields) == 4 && (fields[0]+"-" == swapPrefix || fields[0]+"-" == discardPrefix) {
		return fields
	}
	return nil
}

// RecoverDisplaced examines the entries that a crash left displaced. It discards those that are unchanged
// and unused, moves the others to the root of the volume, and returns their original names.
func (a Area) RecoverDisplaced() (recoveredNames []string, err error) {
	entries, err := a.listEntries()
	for _, entry := range entries {
		if fields := splitDisplacedName(entry.Name); fields != nil {
			_, fields[3], _ = retention.ParseName(fields[3])
			name := strings.TrimSuffix(fields[3], localfs.ExchangeSuffix)
			isKept, recoveryErr := a.recoverEntry(a.getDirectory()+"/"+entry.Name, localfs.JoinPath(a.VolumePath, cmp.Or(name, fields[3])))
			if err = errors.Join(err, recoveryErr); isKept {
				recoveredNames = append(recoveredNames, name)
			}
		}
	}
	return recoveredNames, err
}

// recoverEntry reports whether it has kept the entry at displacedPath beside originalPath.
func (a Area) recoverEntry(displacedPath, originalPath string) (isKept bool, err error) {
	fields := splitDisplacedName(path.Base(displacedPath))
	if a.manifest, err = a.readManifest(displacedPath); err != nil {
		return false, err
	}
	if !strings.HasSuffix(displacedPath, localfs.ExchangeSuffix) { // An assembly has no carried entry, so this does nothing before the exchange.
		a.moveCarriedEntries(displacedPath)
	}
	if fields[0]+"-" == discardPrefix {
		return a.discardPackage(displacedPath, originalPath)
	}
	snapshot, err := a.takeExaminedSnapshot(displacedPath)
	checksum := fmt.Sprintf("%x", snapshot.ComputeChecksum())
	isDisposable := err == nil && (checksum == fields[1] || checksum == fields[2])
	for relativePath, info := range snapshot {
		if info.Kind == localfs.KindFile && !a.manifest.isRedundant(relativePath, info) && a.Filesystem.IsOpen(path.Join(displacedPath, relativePath), localfs.OpenForWriting) {
			isDisposable = false
		}
	}
	if origin, _, _ := retention.ParseName(fields[3]); err == nil && snapshot["."].Kind == localfs.KindFile && origin.ContentKeys[0] != 0 {
		isDisposable = true // Retention finds a change to a synced file, and returns it with its group.
	}
	if snapshot["."].Kind == localfs.KindDirectory && strings.HasSuffix(displacedPath, localfs.ExchangeSuffix) {
		// The exchange has not ended, so no installed package may have the ignored files of this one.
		if a.FindVacatedPath != nil {
			if vacatedPath := a.FindVacatedPath(path.Base(originalPath)); vacatedPath != "" && a.Filesystem.Rename(displacedPath, vacatedPath) == nil {
				return false, a.Filesystem.SyncDirectory(path.Dir(vacatedPath))
			}
		}
	} else if isDisposable {
		return a.discardEntry(displacedPath, originalPath, snapshot["."].Kind)
	}
	return true, a.keepEntry(displacedPath, originalPath)
}

// RemoveDownloads removes all temporary files of downloads. None may be in progress.
func (a Area) RemoveDownloads() error {
	entries, err := a.listEntries()
	for _, entry := range entries {
		isOwner := func(other localfs.Info) bool {
			return splitDisplacedName(other.Name) != nil && path.Base(getManifestPath(other.Name)) == entry.Name
		}
		if strings.HasPrefix(entry.Name, manifestPrefix) && slices.ContainsFunc(entries, isOwner) {
			continue
		}
		if splitDisplacedName(entry.Name) == nil && !strings.Contains(entry.Name, localfs.ExchangeSuffix) {
			err = errors.Join(err, a.removeRecursively(a.getDirectory()+"/"+entry.Name))
		}
	}
	return err
}
