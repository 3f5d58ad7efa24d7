package staging

import (
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"path"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// Snapshot is the metadata of an entry and its subtree, by path relative to the entry, which is ".".
type Snapshot map[string]localfs.Info

// TakeSnapshot reads the metadata of rootPath and everything beneath it.
func (a Area) TakeSnapshot(rootPath string) (Snapshot, error) {
	info, err := a.Filesystem.Stat(rootPath)
	if err != nil {
		return nil, convertRaceError(err)
	}
	snapshot := Snapshot{}
	return snapshot, convertRaceError(a.addToSnapshot(snapshot, rootPath, ".", info))
}

func (a Area) addToSnapshot(snapshot Snapshot, rootPath, relativePath string, info localfs.Info) error {
	if snapshot[relativePath] = info; info.Kind != localfs.KindDirectory {
		return nil
	}
	entries, err := a.Filesystem.ReadDirectory(path.Join(rootPath, relativePath))
	for _, entry := range entries {
		if err := a.addToSnapshot(snapshot, rootPath, localfs.JoinPath(relativePath, entry.Name), entry); err != nil {
			return err
		}
	}
	return err
}

// matchesSnapshot reports whether the subtree at rootPath is as expected, and no process can still write to it.
func (a Area) matchesSnapshot(rootPath string, expected Snapshot) bool {
	// Usage comes first: a writer that closes before this check has already changed the mtime.
	for relativePath, info := range expected {
		if info.Kind == localfs.KindFile && a.Filesystem.IsOpen(path.Join(rootPath, relativePath), localfs.OpenForWriting) {
			return false
		}
	}
	return a.hasMetadata(rootPath, expected)
}

func (a Area) hasMetadata(rootPath string, expected Snapshot) bool {
	actual, err := a.takeExaminedSnapshot(rootPath)
	if err != nil || len(actual) != len(expected) {
		return false
	}
	for relativePath, info := range actual {
		if info.Identity != expected[relativePath].Identity || info.Kind != localfs.KindDirectory && !info.MatchesAfterRename(expected[relativePath]) {
			return false
		}
		if relativePath != "." && isChangedInPlace(info, expected[relativePath]) { // A rename changes only the ctime of the root.
			return false
		}
	}
	return true
}

// unknownChangeTime is the expected ctime of a file that the client itself has linked.
const unknownChangeTime = math.MinInt64

// isChangedInPlace detects a write that keeps the size and the mtime.
func isChangedInPlace(actual, expected localfs.Info) bool {
	return actual.Kind == localfs.KindFile && actual.ChangeTime != expected.ChangeTime && expected.ChangeTime != unknownChangeTime
}

// hasNewChangeTime requires that the entry at entryPath was not renamed since it had the metadata expected.
func (a Area) hasNewChangeTime(entryPath string, expected localfs.Info) bool {
	actual, err := a.Filesystem.Stat(entryPath)
	return err != nil || isChangedInPlace(actual, expected)
}

func (s Snapshot) indexIdentities() map[uint64]bool {
	identities := make(map[uint64]bool, len(s))
	for _, info := range s {
		identities[info.Identity] = true
	}
	return identities
}

func (s Snapshot) selectDirectories() Snapshot {
	directories := maps.Clone(s)
	maps.DeleteFunc(directories, func(_ string, info localfs.Info) bool { return info.Kind != localfs.KindDirectory })
	return directories
}

// ComputeChecksum covers the paths, sizes and mtimes of the files and symlinks, in any order.
func (s Snapshot) ComputeChecksum() (checksum uint64) {
	for relativePath, info := range s {
		if info.Kind != localfs.KindDirectory {
			hash := fnv.New64a()
			fmt.Fprint(hash, relativePath, "/", info.Size, info.ModifiedTime)
			checksum += hash.Sum64()
		}
	}
	return checksum
}
