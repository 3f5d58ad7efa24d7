package scanner

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Deselections records where files remained on disk when the selection stopped covering them. A key is the path of
// a directory, or that path with a trailing slash for single files in it.
type Deselections map[string]tree.Deselection

// DeselectedEdit is a deselected file with a change that the server lacks.
type DeselectedEdit struct {
	Path string
	// IsExcluded means that an exclusion names the file or an ancestor. Otherwise it is merely outside the selected paths.
	IsExcluded bool
}

// isDeselected is false for an entry that a pattern ignores.
func (s *Scanner) isDeselected(entryPath string, isDirectory bool) bool {
	return (s.Rules.IsIgnored(entryPath, isDirectory) || s.isExcludedCompanion(entryPath, isDirectory)) && !s.Rules.WithExclusions(nil).WithOnlyPaths(nil).IsIgnored(entryPath, isDirectory)
}

// recordDeselection precedes the removal of an ignored subtree from the local tree.
func (s *Scanner) recordDeselection(root *tree.Node) {
	key := root.GetPath(tree.Local)
	if !s.isDeselected(key, root.IsDirectory()) {
		return
	}
	if !root.IsDirectory() {
		key = path.Dir(key) + "/"
	}
	if _, isRecorded := s.Deselections[key]; !isRecorded {
		s.Deselections[key] = tree.Deselection{} // The end of the scan sets its ancestor.
	}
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
		root := deselectedEntry{path: directoryPath, remote: s.findRemoteDirectory(directoryPath), base: tree.OmittedBase{FileID: s.findDirectoryID(directoryPath)}}
		err := s.walkDeselectedFiles(root, !hasSingleFiles, func(file deselectedEntry, info localfs.Info) {
			if hasSingleFiles && file.remote == nil && !file.hasBase && root.base.FileID != 0 {
				return // It was never selected.
			}
			hasDeselectedEntry = true
			isOnServer := file.remote != nil && file.remote.Remote.Size == info.Size && file.remote.Remote.ModifiedTime == info.ModifiedTime
			isUnchanged := file.base.Stamp == info.Fingerprint().Stamp && file.base.HistoryID == s.GetHistoryID()
			if info.ChangeTime > s.Deselections[key].ChangeTime && !isOnServer && !isUnchanged {
				edits = append(edits, DeselectedEdit{file.path, exclusions.IsIgnored(file.path, false) || s.isExcludedCompanion(file.path, false)})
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

// deselectedEntry is an entry on disk, with the server's entry at its path and its record. remote may be nil.
type deselectedEntry struct {
	path    string
	remote  *tree.Node
	base    tree.OmittedBase
	hasBase bool
}

// walkDeselectedFiles skips directories that have a record of their own in Deselections.
func (s *Scanner) walkDeselectedFiles(parent deselectedEntry, isRecursive bool, visit func(file deselectedEntry, info localfs.Info)) error {
	entries, err := s.filesystem.ReadDirectory(parent.path)
	for _, info := range entries {
		entry := deselectedEntry{path: localfs.JoinPath(parent.path, info.Name), remote: s.findRemoteChild(parent.remote, info.Name)}
		entry.base, entry.hasBase = s.findBase(parent.base.FileID, info.Name)
		if _, hasRecord := s.Deselections[entry.path]; info.Kind == localfs.KindDirectory && isRecursive && !hasRecord {
			_ = s.walkDeselectedFiles(entry, true, visit) // Nothing is known about an unreadable directory that is not synced.
		} else if info.Kind == localfs.KindFile && s.isDeselected(entry.path, false) {
			visit(entry, info)
		}
	}
	return err
}
