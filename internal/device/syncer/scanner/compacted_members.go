package scanner

import (
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// The absence of an entry that was omitted is no deletion, because users delete omitted entries to free space. The exceptions
// are the entries that a compaction merges into another file: the log of a changed database, and the objects and refs of a repacked repository.

// compactedGitDirectories are the children of a repository in which "git gc" deletes entries.
var compactedGitDirectories = []string{"objects", "refs"}

// isDatabaseLog is true for a companion whose name extends that of its primary file, unlike those of a shapefile.
func isDatabaseLog(name string) bool {
	primaryName := companions.GetPrimaryName(name)
	return primaryName != name && strings.HasPrefix(name, primaryName)
}

// isInCompactedGitDirectory reports whether directoryPath is at or beneath one of compactedGitDirectories.
func isInCompactedGitDirectory(directoryPath string) bool {
	return slices.ContainsFunc(compactedGitDirectories, func(name string) bool { return strings.Contains(directoryPath+"/", ".git/"+name+"/") })
}

// restoreCompactedBases turns the absent members of a compacted document into local deletions. node comes from addNode, and is attached.
func (s *Scanner) restoreCompactedBases(node *tree.Node) {
	if node.Synced == nil || node.Local == nil || node.FileID == 0 || s.Stubs != nil {
		return
	}
	if node.Kind == localfs.KindFile && (node.Local.Size != node.Synced.Size || node.Local.ModifiedTime != node.Synced.ModifiedTime) {
		for _, name := range companions.ListCompanionNames(node.Local.Name) {
			if isDatabaseLog(name) {
				s.restoreAbsentBase(node.Local.Parent, node.Local.Parent.GetPath(tree.Local), name)
			}
		}
	} else if node.IsDirectory() && path.Ext(node.Local.Name) == ".git" && s.hasNewPack(node) {
		s.restoreRepositoryBases(node)
	}
}

// hasNewPack reports whether repository has a pack file that returned without a base.
func (s *Scanner) hasNewPack(repository *tree.Node) bool {
	directory := s.trees.FindByPath(tree.Local, repository.GetPath(tree.Local)+"/objects/pack")
	return directory != nil && slices.ContainsFunc(s.trees.ListChildren(tree.Local, directory), func(pack *tree.Node) bool {
		return pack.Synced == nil && path.Ext(pack.Local.Name) == ".pack"
	})
}

// restoreRepositoryBases applies restoreAbsentBase to every record beneath the compactedGitDirectories of repository.
func (s *Scanner) restoreRepositoryBases(repository *tree.Node) {
	childNames := map[api.FileID][]string{}
	for key := range s.Bases.All() {
		childNames[key.ParentID] = append(childNames[key.ParentID], key.Name)
	}
	var restoreChildren func(parent *tree.Node, directoryPath string)
	restoreChildren = func(parent *tree.Node, directoryPath string) {
		for _, name := range slices.Sorted(slices.Values(childNames[parent.FileID])) {
			child := s.trees.FindChild(tree.Local, tree.Location{Parent: parent, Name: name})
			if child == nil {
				child = s.restoreAbsentBase(parent, directoryPath, name)
			}
			if child != nil && child.IsDirectory() {
				restoreChildren(child, directoryPath+"/"+name)
			}
		}
	}
	for _, name := range compactedGitDirectories {
		if child := s.trees.FindChild(tree.Local, tree.Location{Parent: repository, Name: name}); child != nil && child.IsDirectory() {
			restoreChildren(child, child.GetPath(tree.Local))
		}
	}
}

// restoreAbsentBase gives the entry called name in parent its base, and returns its node. It returns nil unless the entry is absent, included and has a valid record.
func (s *Scanner) restoreAbsentBase(parent *tree.Node, directoryPath, name string) *tree.Node {
	base, _ := s.findBase(parent.FileID, name)
	entryPath := localfs.JoinPath(directoryPath, name)
	if base.FileID == 0 || base.HistoryID != s.GetHistoryID() || s.isIgnored(entryPath, base.Kind == localfs.KindDirectory) {
		return nil
	}
	if _, err := s.filesystem.Stat(entryPath); !localfs.IsAbsent(err) {
		return nil
	}
	node := s.trees.FindByFileID(base.FileID)
	if node == nil {
		node = s.trees.AddNode(base.Kind)
		s.trees.SetFileID(node, base.FileID)
	} else if node.Local != nil || node.Synced != nil || node.Kind != base.Kind {
		return nil
	}
	node.Fingerprint = localfs.Fingerprint{}
	s.trees.SetSynced(node, &tree.Entry{Location: tree.Location{Parent: parent, Name: name}, Content: base.Content})
	return node
}
