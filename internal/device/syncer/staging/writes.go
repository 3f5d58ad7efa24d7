package staging

import (
	"path"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// A rename or link sets the ctime of a file, which hides an earlier write that has kept its size and mtime.
// Retention finds such a write to a displaced file. A watch finds one to an installed file, which would otherwise count as synced.

// maxWatchCount leaves most of a user's inotify watches, by default at least 8,192, to the synced directories.
const maxWatchCount = 1024

// entryWatch reports the writes to the files of a snapshot, wherever they are moved.
type entryWatch struct {
	localfs.WriteWatch
	rootPath string
}

// watchEntry watches the entry at rootPath, whose metadata is snapshot. The caller closes the result.
func (a Area) watchEntry(rootPath string, snapshot Snapshot) entryWatch {
	var directoryPaths, filePaths []string
	for relativePath, info := range snapshot {
		if info.Kind == localfs.KindDirectory {
			directoryPaths = append(directoryPaths, path.Join(rootPath, relativePath))
		} else if info.Kind == localfs.KindFile && (relativePath == "." || info.HasOtherLinks) {
			filePaths = append(filePaths, path.Join(rootPath, relativePath))
		}
	}
	paths := slices.Concat(directoryPaths, filePaths)
	if len(paths) == 0 {
		return entryWatch{WriteWatch: localfs.EmptyWriteWatch{}}
	}
	return entryWatch{a.Filesystem.WatchWrites(paths[:min(len(paths), maxWatchCount)]), rootPath}
}

func (w entryWatch) hasEvidence(relativePath string, minimum localfs.WriteEvidence) bool {
	return w.GetEvidence(path.Join(w.rootPath, relativePath)) >= minimum
}

// hasWrittenFile reports whether any file of snapshot is known to have been written.
func (w entryWatch) hasWrittenFile(snapshot Snapshot) bool {
	for relativePath := range snapshot {
		if w.hasEvidence(relativePath, localfs.Written) {
			return true
		}
	}
	return false
}
