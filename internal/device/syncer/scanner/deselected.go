package scanner

import (
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Deselections records where synced files remained on disk when the selection stopped covering them. A key is the path of
// a directory, or that path with a trailing slash for single files in it.
type Deselections map[string]tree.Deselection

// DeselectedEdit is a file that was written after it, or its directory, was deselected.
type DeselectedEdit struct {
	Path string
	// IsExcluded means that an exclusion names the file or an ancestor. Otherwise it is merely outside the selected paths.
	IsExcluded bool
}

// isDeselected is false for an entry that a pattern ignores.
func (s *Scanner) isDeselected(entryPath string, isDirectory bool) bool {
	return s.Rules.IsIgnored(entryPath, isDirectory) && !s.Rules.WithExclusions(nil).WithOnlyPaths(nil).IsIgnored(entryPath, isDirectory)
}

// recordDeselection precedes the removal of an ignored subtree from the local tree.
func (s *Scanner) recordDeselection(root *tree.Node) {
	key := root.GetPath(tree.Local)
	if root.Remote == nil || !s.isDeselected(key, root.IsDirectory()) {
		return
	}
	if !root.IsDirectory() {
		key = path.Dir(key) + "/"
	}
	newestSyncedTime, oldestEditTime := s.Deselections[key].ChangeTime, int64(math.MaxInt64)
	for _, node := range s.trees.ListSubtree(tree.Local, root) {
		switch info, err := s.filesystem.Stat(node.GetPath(tree.Local)); {
		case err != nil || node.IsDirectory():
		case info.Fingerprint() == node.Fingerprint && !node.Local.DiffersFrom(node.Synced):
			newestSyncedTime = max(newestSyncedTime, info.ChangeTime)
		default:
			oldestEditTime = min(oldestEditTime, info.ChangeTime)
		}
	}
	s.Deselections[key] = tree.Deselection{ChangeTime: min(newestSyncedTime, oldestEditTime-1)} // The end of the scan sets its ancestor.
}

// updateDeselectionPaths moves each record to the current path of its directory, and stores its nearest ancestor.
// A record whose ancestor has left the local tree keeps its path. Of two records with one path, the older one remains.
func (s *Scanner) updateDeselectionPaths() {
	if len(s.Deselections) == 0 {
		return
	}
	previous := maps.Clone(s.Deselections)
	clear(s.Deselections)
	for key, record := range previous {
		directoryPath, hasSingleFiles := strings.CutSuffix(key, "/")
		if ancestor := s.trees.FindByFileID(record.AncestorID); record.AncestorID != 0 && ancestor != nil && ancestor.Local != nil {
			directoryPath = path.Join(ancestor.GetPath(tree.Local), record.RelativePath)
		}
		record.AncestorID, record.RelativePath = s.findLocalAncestor(directoryPath)
		if key = directoryPath; hasSingleFiles {
			key += "/"
		}
		if other, isFound := s.Deselections[key]; !isFound || record.ChangeTime < other.ChangeTime {
			s.Deselections[key] = record
		}
	}
}

// findLocalAncestor returns the AncestorID and RelativePath of a tree.Deselection for directoryPath.
func (s *Scanner) findLocalAncestor(directoryPath string) (ancestorID api.FileID, relativePath string) {
	node, components := s.trees.Root(), strings.Split(directoryPath, "/")
	for index, name := range components {
		if node = s.trees.FindChild(tree.Local, tree.Location{Parent: node, Name: name}); node == nil || !node.IsDirectory() {
			break
		}
		if node.FileID != 0 {
			ancestorID, relativePath = node.FileID, path.Join(components[index+1:]...)
		}
	}
	return ancestorID, relativePath
}

// ListDeselectedEdits walks the entries of Deselections, and forgets those that are gone or selected again.
func (s *Scanner) ListDeselectedEdits() (edits []DeselectedEdit) {
	s.updateDeselectionPaths()
	exclusions := s.Rules.WithOnlyPaths(nil)
	for _, key := range slices.Sorted(maps.Keys(s.Deselections)) {
		directoryPath, hasSingleFiles := strings.CutSuffix(key, "/")
		hasDeselectedEntry := !hasSingleFiles && s.isDeselected(directoryPath, true)
		err := s.walkDeselectedFiles(directoryPath, s.findRemoteDirectory(directoryPath), !hasSingleFiles, func(filePath string, info localfs.Info, remote *tree.Node) {
			if hasSingleFiles && remote == nil {
				return
			}
			hasDeselectedEntry = true
			isOnServer := remote != nil && remote.Remote.Size == info.Size && remote.Remote.ModifiedTime == info.ModifiedTime
			if info.ChangeTime > s.Deselections[key].ChangeTime && !isOnServer {
				edits = append(edits, DeselectedEdit{filePath, exclusions.IsIgnored(filePath, false)})
			}
		})
		if localfs.IsAbsent(err) || err == nil && !hasDeselectedEntry {
			delete(s.Deselections, key)
		}
	}
	slices.SortFunc(edits, func(left, right DeselectedEdit) int { return strings.Compare(left.Path, right.Path) })
	return slices.Compact(edits)
}

func (s *Scanner) findRemoteChild(parent *tree.Node, name string) *tree.Node {
	if parent == nil || name == "." {
		return parent
	}
	return s.trees.FindChild(tree.Remote, tree.Location{Parent: parent, Name: name})
}

func (s *Scanner) findRemoteDirectory(directoryPath string) *tree.Node {
	node := s.trees.Root()
	for name := range strings.SplitSeq(directoryPath, "/") {
		node = s.findRemoteChild(node, name)
	}
	return node
}

// walkDeselectedFiles passes each file with the server's entry at its path, or nil. It skips directories that have a record of their own.
func (s *Scanner) walkDeselectedFiles(directoryPath string, remoteDirectory *tree.Node, isRecursive bool, visit func(filePath string, info localfs.Info, remote *tree.Node)) error {
	entries, err := s.filesystem.ReadDirectory(directoryPath)
	for _, info := range entries {
		entryPath, remote := localfs.JoinPath(directoryPath, info.Name), s.findRemoteChild(remoteDirectory, info.Name)
		if _, hasRecord := s.Deselections[entryPath]; info.Kind == localfs.KindDirectory && isRecursive && !hasRecord {
			_ = s.walkDeselectedFiles(entryPath, remote, true, visit) // Nothing is known about an unreadable directory that is not synced.
		} else if info.Kind == localfs.KindFile && s.isDeselected(entryPath, false) {
			visit(entryPath, info, remote)
		}
	}
	return err
}
