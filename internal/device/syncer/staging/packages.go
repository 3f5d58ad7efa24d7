package staging

import (
	"errors"
	"fmt"
	"path"
	"slices"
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
	// IsCarried marks an unsynced entry that is not assembled. It moves out of the replaced package after the exchange, with its subtree.
	IsCarried bool
}

func (e PackageEntry) isHardLink() bool {
	return e.Kind == localfs.KindFile && !e.IsDownload && !e.IsCarried
}

// InstallPackage assembles entries (parents first) from hard links, and puts the result
// at targetPath in one step. current is the package that it replaces, or nil. It
// returns the fingerprint of each entry, or localfs.ErrChanged if targetPath differs from current.
func (a Area) InstallPackage(entries []PackageEntry, targetPath string, current Snapshot) (map[string]localfs.Fingerprint, error) {
	assemblyPath, err := a.prepareStagedPath("package")
	if err != nil {
		return nil, err
	}
	plannedEntries := entries
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry PackageEntry) bool { return entry.IsCarried })
	a.manifest = newManifest(nil, plannedEntries, targetPath, nil, nil)
	current = a.manifest.omitCarriedEntries(current)
	earlierWrites := a.watchEntry(targetPath, current)
	defer earlierWrites.Close()
	if current != nil && a.CopyPath == "" && !a.hasMetadata(targetPath, current) { // The links overwrite the ctimes.
		return nil, localfs.ErrChanged
	}
	staged, err := a.assemblePackage(entries, assemblyPath, targetPath, current)
	laterWrites := a.watchEntry(assemblyPath, staged.selectDirectories())
	defer laterWrites.Close()
	if err == nil && a.CopyPath == "" && earlierWrites.hasWrittenFile(current) {
		err = localfs.ErrChanged
	}
	a.manifest = newManifest(a.Origins, plannedEntries, targetPath, current, staged)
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
		fingerprints[entry.Path] = a.getInstalledFingerprint(path.Join(targetPath, entry.Path), expected, func() bool {
			return laterWrites.hasEvidence(entry.Path, localfs.WriterClosed) || entry.isHardLink() && earlierWrites.GetEvidence(entry.Source) != localfs.NoWriteSeen
		})
	}
	return fingerprints, nil
}

// markLinkedFiles returns current with unknownChangeTime for each file that entries link to.
func markLinkedFiles(entries []PackageEntry, targetPath string, current Snapshot) Snapshot {
	isLinked, marked := map[uint64]bool{}, Snapshot{}
	for _, entry := range entries {
		if entry.isHardLink() {
			isLinked[current[strings.TrimPrefix(entry.Source, targetPath+"/")].Identity] = true
		}
	}
	for relativePath, info := range current {
		if isLinked[info.Identity] {
			info.ChangeTime = unknownChangeTime
		}
		marked[relativePath] = info
	}
	return marked
}

func (a Area) assemblePackage(entries []PackageEntry, assemblyPath, targetPath string, current Snapshot) (Snapshot, error) {
	setAttributes := func(entry PackageEntry, inheritingPath string) error {
		previous, exists := current[entry.Path]
		return a.setLocalAttributes(entry.Kind, path.Join(assemblyPath, entry.Path), inheritingPath, path.Join(targetPath, entry.Path), exists && previous.Kind == entry.Kind)
	}
	for _, entry := range entries {
		err := a.createEntry(entry, path.Join(assemblyPath, entry.Path))
		if err == nil && entry.Path == "." { // A read-only root accepts no entry, and could not be exchanged either.
			err = setAttributes(entry, targetPath)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, entry := range entries { // A directory may be read-only from here on.
		if !entry.isHardLink() && entry.Path != "." {
			if err := setAttributes(entry, path.Join(assemblyPath, entry.Path)); err != nil {
				return nil, err
			}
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
