package scanner

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// FindUnreadableDirectory returns the path of a directory that cannot be listed and may have received
// an entry that was still at its own path at presenceTime, in Unix nanoseconds, or "". It follows FindOmittedPath.
// A listed entry that cannot be looked up counts too, because it may be the deleted one under another spelling.
func (s *Scanner) FindUnreadableDirectory(presenceTime int64) string {
	for parent, name := range s.unreadableNames {
		if parent.IsInLocalTree() {
			return localfs.JoinPath(parent.GetPath(tree.Local), name)
		}
		delete(s.unreadableNames, parent)
	}
	for _, directoryPath := range s.unreadablePaths {
		info, err := s.filesystem.Stat(directoryPath)
		if localfs.IsAbsent(err) {
			continue
		}
		// Nothing moves through a directory without search permission, and a change of permissions sets its ctime.
		_, searchErr := s.filesystem.Stat(localfs.JoinPath(directoryPath, names.StateDirectory))
		if err != nil || info.ChangeTime >= presenceTime || !errors.Is(searchErr, fs.ErrPermission) {
			return directoryPath
		}
	}
	return ""
}

// recordUnreadableName takes the whole listing of parent.
func (s *Scanner) recordUnreadableName(parent *tree.Node, entries []localfs.Info) {
	delete(s.unreadableNames, parent)
	if index := slices.IndexFunc(entries, func(info localfs.Info) bool { return info.IsUnreadable() && !names.IsDeviceLocal(info.Name) }); index >= 0 {
		s.unreadableNames[parent] = entries[index].Name
	}
}

// hasStaleUnreadablePath reports whether a directory has become readable since the last search.
func (s *Scanner) hasStaleUnreadablePath() bool {
	return slices.ContainsFunc(s.unreadablePaths, func(directoryPath string) bool {
		_, err := s.filesystem.ReadDirectory(directoryPath)
		return err == nil || localfs.IsAbsent(err)
	})
}

// listUnlistedDirectories returns the sorted paths of the directories in the local tree whose last listing failed.
func (s *Scanner) listUnlistedDirectories() (paths []string) {
	for node := range s.problems {
		if node.Local != nil && s.GetListingError(node) != nil {
			paths = append(paths, node.GetPath(tree.Local))
		}
	}
	slices.Sort(paths)
	return paths
}
