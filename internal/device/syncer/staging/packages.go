package staging

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// ErrCannotLink means that a package cannot be assembled, as on a volume without hard links.
var ErrCannotLink = errors.New("cannot create a hard link")

// PackageEntry is one entry of a package to install.
type PackageEntry struct {
	// Path is relative to the package, which is ".".
	Path string
	Kind localfs.Kind
	// Source is the path of a durable file with the content, or the target of a symlink.
	Source string
	// IsDownload means that Source is a temporary file, which is moved. If it were
	// linked and a crash left the link, a resumed download would write into the user's file.
	IsDownload bool
}

// InstallPackage assembles entries (parents first) from hard links, and puts the result
// at targetPath in one step. current is the package that it replaces, or nil. It
// returns the fingerprint of each entry, or localfs.ErrChanged if targetPath differs from current.
func (a Area) InstallPackage(entries []PackageEntry, targetPath string, current Snapshot) (map[string]localfs.Fingerprint, error) {
	assemblyPath, err := a.prepareStagedPath("package")
	if err != nil {
		return nil, err
	}
	staged, err := a.assemblePackage(entries, assemblyPath, targetPath, current)
	for relativePath, info := range staged {
		if info.Kind == localfs.KindDirectory && a.WatchDirectory != nil {
			a.WatchDirectory(path.Join(assemblyPath, relativePath), info.GetWatchKey())
		}
	}
	if err == nil && current == nil {
		err = convertRaceError(a.Filesystem.Rename(assemblyPath, targetPath))
	} else if err == nil {
		err = convertRaceError(a.exchangeEntries(assemblyPath, targetPath, staged, markLinkedFiles(entries, targetPath, current)))
	}
	if err != nil {
		a.dismantlePackage(entries, assemblyPath)
		return nil, err
	}
	fingerprints := make(map[string]localfs.Fingerprint, len(entries))
	for _, entry := range entries {
		expected := staged[entry.Path]
		if previous := current[entry.Path]; entry.Kind == localfs.KindFile && previous.Identity == expected.Identity {
			expected = previous // A linked file may have changed during the assembly.
		}
		fingerprints[entry.Path] = a.getInstalledFingerprint(path.Join(targetPath, entry.Path), expected)
	}
	return fingerprints, nil
}

// markLinkedFiles returns current with HasOtherLinks set for each file that entries link to. Not every platform reports it.
func markLinkedFiles(entries []PackageEntry, targetPath string, current Snapshot) Snapshot {
	isLinked, marked := map[uint64]bool{}, Snapshot{}
	for _, entry := range entries {
		if entry.Kind == localfs.KindFile && !entry.IsDownload {
			isLinked[current[strings.TrimPrefix(entry.Source, targetPath+"/")].Identity] = true
		}
	}
	for relativePath, info := range current {
		info.HasOtherLinks = info.HasOtherLinks || isLinked[info.Identity]
		marked[relativePath] = info
	}
	return marked
}

func (a Area) assemblePackage(entries []PackageEntry, assemblyPath, targetPath string, current Snapshot) (Snapshot, error) {
	for _, entry := range entries {
		stagedPath := path.Join(assemblyPath, entry.Path)
		if err := a.createEntry(entry, stagedPath); err != nil {
			return nil, err
		}
		if entry.Kind == localfs.KindFile && !entry.IsDownload {
			continue // A hard link keeps its attributes.
		}
		inheritingPath := stagedPath
		if entry.Path == "." {
			inheritingPath = targetPath
		}
		previous, exists := current[entry.Path]
		if err := a.setLocalAttributes(entry.Kind, stagedPath, inheritingPath, path.Join(targetPath, entry.Path), exists && previous.Kind == entry.Kind); err != nil {
			return nil, err
		}
	}
	for _, entry := range entries {
		if entry.Kind == localfs.KindDirectory {
			if err := a.Filesystem.SyncDirectory(path.Join(assemblyPath, entry.Path)); err != nil {
				return nil, err
			}
		}
	}
	return a.TakeSnapshot(assemblyPath)
}

// dismantlePackage keeps the downloads for the next attempt. A failure only costs a download.
func (a Area) dismantlePackage(entries []PackageEntry, assemblyPath string) {
	for _, entry := range entries {
		if entry.IsDownload {
			_ = a.Filesystem.Rename(path.Join(assemblyPath, entry.Path), entry.Source)
		}
	}
	_ = a.removeRecursively(assemblyPath)
}

func (a Area) createEntry(entry PackageEntry, entryPath string) error {
	switch entry.Kind {
	case localfs.KindDirectory:
		return a.Filesystem.MakeDirectory(entryPath)
	case localfs.KindSymlink:
		return a.Filesystem.MakeSymlink(entry.Source, entryPath)
	}
	if entry.IsDownload {
		return convertRaceError(a.Filesystem.Rename(entry.Source, entryPath))
	}
	err := a.Filesystem.MakeHardLink(entry.Source, entryPath)
	if err != nil && !localfs.IsAbsent(err) {
		return fmt.Errorf("%w: %w", ErrCannotLink, err)
	}
	return convertRaceError(err)
}
