// Package staging replaces and removes local entries without destroying a
// concurrent write.
//
// A check followed by a rename would lose a write that falls between the two. The old entry is therefore first displaced
// into the staging directory, where no application can open it. If its metadata shows a change, it is kept at once.
// Otherwise its files go to package retention, which finds the writes that metadata does not show, and those that come later.
// Its name in the staging directory has checksums of the two states that count as unchanged, and the origin of a file,
// so that RecoverDisplaced can continue after a crash.
package staging

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
)

const (
	downloadSuffix = ".partial"
	swapPrefix     = "swap-"
	discardPrefix  = "discard-"
	manifestPrefix = "manifest-"
)

// ErrInUse means that an application holds the entry open.
var ErrInUse = errors.New("open in an application")

// Area is the staging directory of one volume.
type Area struct {
	Filesystem localfs.Filesystem
	// VolumePath is "." or the path of a nested mount point.
	VolumePath string
	// Retention receives the displaced files.
	Retention *retention.Store
	// Origins has an element for each synced file of the displaced entry and of its successor, by relative path.
	Origins map[string]retention.Origin
	// KeepChangedEntry, if set, moves an entry that changed just before its replacement out of the staging directory.
	// The replacement then stands. Undoing it would let an application that has just loaded the new entry save over the old one.
	KeepChangedEntry func(displacedPath string) error
	// InheritedPath, if set, is a target path whose attributes the staged file has already inherited.
	InheritedPath string
	// CopyPath, if set, receives the replaced entry in whatever state it is, as a conflict copy.
	CopyPath string
	// FindVacatedPath, if set, returns the path of the only package called name that is missing from the disk, or "".
	FindVacatedPath func(name string) string
	// WatchDirectory, if set, is called for each directory of an assembled package before an application can open it.
	WatchDirectory func(path string, identity uint64)

	// manifest is that of the package that is being displaced.
	manifest manifest
	// isRenewing is set while renewDirectories discards the old directories. What it must keep of those is not renewed again.
	isRenewing bool
}

func (a Area) getDirectory() string {
	return localfs.JoinPath(a.VolumePath, names.StateDirectory+"/staging")
}

// StageSymlink creates a symlink for InstallFile and returns its path.
func (a Area) StageSymlink(target string) (string, error) {
	stagedPath, err := a.prepareStagedPath("symlink")
	if err != nil {
		return "", err
	}
	return stagedPath, a.Filesystem.MakeSymlink(target, stagedPath)
}

// prepareStagedPath returns an unoccupied path in the staging directory.
func (a Area) prepareStagedPath(name string) (string, error) {
	stagedPath := a.getDirectory() + "/" + name + downloadSuffix
	if err := a.removeRecursively(stagedPath); err != nil && !localfs.IsAbsent(err) {
		return "", err
	}
	return stagedPath, localfs.MakeDirectories(a.Filesystem, a.getDirectory())
}

// GetDownloadPath returns the temporary file of a download. It is the same after a restart and for a newer revision, so downloads resume.
func (a Area) GetDownloadPath(nodeID uint32, fileID api.FileID) string {
	return fmt.Sprintf("%s/%d-%d%s", a.getDirectory(), nodeID, fileID, downloadSuffix)
}

// getSwapPath encodes the element of origins for a single file, if there is one.
func (a Area) getSwapPath(targetPath string, current, staged Snapshot, origins map[string]retention.Origin) string {
	name := retention.TruncateName(path.Base(targetPath))
	if origin, isFile := origins["."]; isFile {
		name = origin.FormatName(name)
	}
	return fmt.Sprintf("%s/%s%x-%x-%s", a.getDirectory(), swapPrefix, current.ComputeChecksum(), staged.ComputeChecksum(), name)
}

// prepareDisplacement does what needs space before an entry of kind is displaced to swapPath.
func (a Area) prepareDisplacement(swapPath string, kind localfs.Kind) error {
	if err := retention.MakeDirectory(a.Filesystem, a.VolumePath); err != nil || kind != localfs.KindDirectory {
		return err
	}
	return a.writeManifest(swapPath)
}

// InstallFile moves a durable staged file or symlink to targetPath. current is
// the entry that it replaces, or nil. It returns the fingerprint of the installed
// entry, or localfs.ErrChanged if targetPath was not in the expected state.
func (a Area) InstallFile(stagedPath, targetPath string, current *localfs.Info) (localfs.Fingerprint, error) {
	staged, err := a.Filesystem.Stat(stagedPath)
	if err != nil {
		return localfs.Fingerprint{}, err
	}
	if err := a.setLocalAttributes(staged.Kind, stagedPath, targetPath, targetPath, current != nil); err != nil {
		return localfs.Fingerprint{}, err
	}
	var watched Snapshot
	if current != nil { // The file is at targetPath while its predecessor is examined and removed.
		watched = Snapshot{".": staged}
	}
	writes := a.watchEntry(stagedPath, watched)
	defer writes.Close()
	if current == nil {
		err = a.Filesystem.Rename(stagedPath, targetPath)
	} else {
		err = a.exchangeEntries(stagedPath, targetPath, Snapshot{".": staged}, Snapshot{".": *current})
	}
	if err != nil {
		return localfs.Fingerprint{}, convertRaceError(err)
	}
	return a.getInstalledFingerprint(targetPath, staged, func() bool { return writes.hasEvidence(".", localfs.WriterClosed) }), nil
}

// getInstalledFingerprint returns a fingerprint that cannot match if the entry was, or may unnoticeably be, changed right after its installation.
func (a Area) getInstalledFingerprint(targetPath string, staged localfs.Info, mayBeWritten func() bool) localfs.Fingerprint {
	installed, err := a.Filesystem.Stat(targetPath)
	if err == nil && installed.MatchesAfterRename(staged) && installed.IsExecutable() == staged.IsExecutable() && !installed.MayHideNextWrite() && !mayBeWritten() {
		return installed.Fingerprint()
	}
	return localfs.Fingerprint{Identity: staged.Identity}
}

func convertRaceError(err error) error {
	if errors.Is(err, fs.ErrExist) || localfs.IsAbsent(err) {
		return localfs.ErrChanged
	}
	return err
}

// exchangeEntries replaces the entry at targetPath with the one at stagedPath.
func (a Area) exchangeEntries(stagedPath, targetPath string, staged, current Snapshot) error {
	var swapPath string
	switch {
	case a.CopyPath == "":
		if !a.matchesSnapshot(targetPath, current) || a.hasNewChangeTime(targetPath, current["."]) {
			return localfs.ErrChanged
		}
		swapPath = a.getSwapPath(targetPath, current, staged, a.Origins)
	case current.ComputeChecksum() != staged.ComputeChecksum():
		swapPath = a.getSwapPath(targetPath, staged, staged, a.Origins) // No state of the replaced entry is safe to discard.
	default:
		swapPath = a.getSwapPath(targetPath, nil, nil, nil) // RecoverDisplaced could not tell the two entries apart.
	}
	if err := a.prepareDisplacement(swapPath, staged["."].Kind); err != nil {
		return err
	}
	if err := a.Filesystem.Rename(stagedPath, swapPath); err != nil {
		return err
	}
	err := a.Filesystem.Exchange(swapPath, targetPath)
	wasExposed := err == nil
	if err == nil && a.CopyPath != "" {
		if a.Filesystem.Rename(swapPath, a.CopyPath) == nil {
			return nil
		}
		return a.keepEntry(swapPath, a.CopyPath)
	} else if err == nil {
		if a.moveCarriedEntries(swapPath); a.matchesSnapshot(swapPath, current) {
			_, _ = a.discardEntry(swapPath, targetPath, current["."].Kind) // The exchange stands; RecoverDisplaced handles what is left.
			return nil
		}
		canUndo := len(a.manifest.CarriedPaths) == 0
		if a.KeepChangedEntry != nil && (!canUndo || !a.hasChangedSharedFile(swapPath, staged, current)) {
			if a.separateFromSuccessor(swapPath, targetPath); a.KeepChangedEntry(swapPath) == nil {
				return nil
			}
		}
		if !canUndo {
			return a.keepEntry(swapPath, targetPath)
		}
		err = errors.Join(localfs.ErrChanged, a.Filesystem.Exchange(swapPath, targetPath))
	}
	// An application has taken targetPath between the renames of an exchange that is not atomic.
	if _, statErr := a.Filesystem.Stat(swapPath + localfs.ExchangeSuffix); statErr == nil {
		_, recoveryErr := a.recoverEntry(swapPath+localfs.ExchangeSuffix, targetPath)
		err = errors.Join(err, recoveryErr)
	}
	if !a.matchesSnapshot(swapPath, a.refreshSharedFiles(staged, targetPath)) {
		return errors.Join(err, a.keepEntry(swapPath, targetPath))
	} else if wasExposed { // An application may have opened it between the two exchanges.
		_, discardErr := a.discardEntry(swapPath, targetPath, staged["."].Kind)
		return errors.Join(err, discardErr)
	}
	return errors.Join(err, a.Filesystem.Rename(swapPath, stagedPath))
}

// refreshSharedFiles returns staged with the current metadata of each member whose inode is also in the package at targetPath, which keeps its writes.
func (a Area) refreshSharedFiles(staged Snapshot, targetPath string) Snapshot {
	refreshed := maps.Clone(staged)
	for relativePath, info := range staged {
		if relativePath == "." || !info.HasOtherLinks {
			continue
		}
		if shared, err := a.Filesystem.Stat(path.Join(targetPath, relativePath)); err == nil && shared.Identity == info.Identity {
			refreshed[relativePath] = shared
		}
	}
	return refreshed
}

// hasChangedSharedFile reports whether a write to the displaced package at swapPath has also reached staged, through a hard link.
func (a Area) hasChangedSharedFile(swapPath string, staged, current Snapshot) bool {
	isStaged := staged.indexIdentities()
	for relativePath, info := range current {
		if isStaged[info.Identity] && !a.matchesSnapshot(path.Join(swapPath, relativePath), Snapshot{".": info}) {
			return true
		}
	}
	return false
}

// RemoveEntry removes the entry at targetPath with its subtree, or returns localfs.ErrChanged if it differs from current.
func (a Area) RemoveEntry(targetPath string, current Snapshot) error {
	if err := localfs.MakeDirectories(a.Filesystem, a.getDirectory()); err != nil {
		return err
	}
	if info, err := a.Filesystem.Stat(targetPath); err == nil && isChangedInPlace(info, current["."]) {
		return localfs.ErrChanged
	}
	a.manifest = newManifest(a.Origins, nil, targetPath, current, nil)
	swapPath := a.getSwapPath(targetPath, current, current, a.Origins)
	if err := a.prepareDisplacement(swapPath, current["."].Kind); err != nil {
		return err
	}
	if err := a.Filesystem.Rename(targetPath, swapPath); err != nil {
		return convertRaceError(err)
	}
	if a.matchesSnapshot(swapPath, current) {
		_, _ = a.discardEntry(swapPath, targetPath, current["."].Kind) // The removal stands; RecoverDisplaced handles what is left.
		return nil
	}
	if a.Filesystem.Rename(swapPath, targetPath) != nil {
		return errors.Join(localfs.ErrChanged, a.keepEntry(swapPath, targetPath))
	}
	return localfs.ErrChanged
}

func (a Area) removeRecursively(entryPath string) error {
	info, err := a.Filesystem.Stat(entryPath)
	if err != nil {
		return err
	}
	if info.Kind != localfs.KindDirectory {
		return a.Filesystem.RemoveFile(entryPath)
	}
	a.allowRemovals(entryPath, info)
	entries, err := a.Filesystem.ReadDirectory(entryPath)
	for _, entry := range entries {
		err = errors.Join(err, a.removeRecursively(entryPath+"/"+entry.Name))
	}
	return errors.Join(err, a.Filesystem.RemoveDirectory(entryPath))
}
