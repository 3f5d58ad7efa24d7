// Package staging replaces and removes local entries without destroying a
// concurrent write.
//
// A check followed by a rename would lose a write that falls between the two.
// The old entry is therefore first displaced into the staging directory, where no
// application can open it, and examined there. If it changed, it is put back.
// Its name in the staging directory has checksums of the two states that are safe to discard,
// so that RecoverDisplaced can finish the examination after a crash.
package staging

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/names"
)

const (
	downloadSuffix        = ".partial"
	swapPrefix            = "swap-"
	maxDisplacedNameBytes = 180
)

// ErrInUse means that an application holds the entry open.
var ErrInUse = errors.New("open in an application")

// Area is the staging directory of one volume.
type Area struct {
	Filesystem localfs.Filesystem
	// VolumePath is "." or the path of a nested mount point.
	VolumePath string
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

// GetDownloadPath returns the temporary file of a download. It is the same after a restart, so downloads resume.
func (a Area) GetDownloadPath(nodeID uint32, contentID block.Hash) string {
	return fmt.Sprintf("%s/%d-%x%s", a.getDirectory(), nodeID, contentID[:16], downloadSuffix)
}

func (a Area) getSwapPath(targetPath string, current, staged Snapshot) string {
	name := names.TruncateName(path.Base(targetPath), maxDisplacedNameBytes)
	return fmt.Sprintf("%s/%s%x-%x-%s", a.getDirectory(), swapPrefix, current.ComputeChecksum(), staged.ComputeChecksum(), name)
}

// InstallFile moves a durable staged file or symlink to targetPath. current is
// the entry that it replaces, or nil. It returns the fingerprint of the installed
// entry, or localfs.ErrChanged if targetPath was not in the expected state.
func (a Area) InstallFile(stagedPath, targetPath string, current *localfs.Info) (localfs.Fingerprint, error) {
	staged, err := a.Filesystem.Stat(stagedPath)
	if err != nil {
		return localfs.Fingerprint{}, err
	}
	if current == nil {
		err = a.Filesystem.Rename(stagedPath, targetPath)
	} else {
		err = a.exchangeEntries(stagedPath, targetPath, Snapshot{".": staged}, Snapshot{".": *current})
	}
	if err != nil {
		return localfs.Fingerprint{}, convertRaceError(err)
	}
	return a.getInstalledFingerprint(targetPath, staged), nil
}

// getInstalledFingerprint returns a fingerprint that cannot match if the entry was changed right after its installation.
func (a Area) getInstalledFingerprint(targetPath string, staged localfs.Info) localfs.Fingerprint {
	if installed, err := a.Filesystem.Stat(targetPath); err == nil && installed.MatchesAfterRename(staged) {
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
	swapPath := a.getSwapPath(targetPath, current, staged)
	if err := a.Filesystem.Rename(stagedPath, swapPath); err != nil {
		return err
	}
	err := a.Filesystem.Exchange(swapPath, targetPath)
	if err == nil {
		if a.matchesSnapshot(swapPath, current) {
			_ = a.discardEntry(swapPath, current) // The exchange stands; RecoverDisplaced removes what is left.
			return nil
		}
		err = errors.Join(localfs.ErrChanged, a.Filesystem.Exchange(swapPath, targetPath))
	}
	if a.matchesSnapshot(swapPath, staged) {
		return errors.Join(err, a.Filesystem.Rename(swapPath, stagedPath))
	}
	return errors.Join(err, a.keepEntry(swapPath, targetPath))
}

// RemoveEntry removes the entry at targetPath with its subtree, or returns localfs.ErrChanged if it differs from current.
func (a Area) RemoveEntry(targetPath string, current Snapshot) error {
	if err := localfs.MakeDirectories(a.Filesystem, a.getDirectory()); err != nil {
		return err
	}
	swapPath := a.getSwapPath(targetPath, current, current)
	if err := a.Filesystem.Rename(targetPath, swapPath); err != nil {
		return convertRaceError(err)
	}
	if a.matchesSnapshot(swapPath, current) {
		return a.discardEntry(swapPath, current)
	}
	if a.Filesystem.Rename(swapPath, targetPath) != nil {
		return errors.Join(localfs.ErrChanged, a.keepEntry(swapPath, targetPath))
	}
	return localfs.ErrChanged
}

// discardEntry renames a directory first. Half removed, it would not match its checksum after a crash.
func (a Area) discardEntry(swapPath string, snapshot Snapshot) error {
	if snapshot["."].Kind != localfs.KindDirectory {
		return a.Filesystem.RemoveFile(swapPath)
	}
	discardedPath, err := a.prepareStagedPath("discarded")
	if err != nil {
		return err
	}
	return errors.Join(a.Filesystem.Rename(swapPath, discardedPath), a.removeRecursively(discardedPath))
}

func (a Area) removeRecursively(entryPath string) error {
	info, err := a.Filesystem.Stat(entryPath)
	if err != nil {
		return err
	}
	if info.Kind != localfs.KindDirectory {
		return a.Filesystem.RemoveFile(entryPath)
	}
	entries, err := a.Filesystem.ReadDirectory(entryPath)
	for _, entry := range entries {
		err = errors.Join(err, a.removeRecursively(entryPath+"/"+entry.Name))
	}
	return errors.Join(err, a.Filesystem.RemoveDirectory(entryPath))
}
