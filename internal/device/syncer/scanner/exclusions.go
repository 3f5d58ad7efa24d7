package scanner

import (
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// indexUncommittedAncestors records the exclusions beneath each directory that the server lacks.
// The journal will show no move of such a directory, so the scanner must carry them along.
func (s *Scanner) indexUncommittedAncestors() {
	s.committedExclusions = map[uint64][]string{}
	for _, excludedPath := range s.Rules.ListExclusions() {
		parent := s.trees.Root()
		for name, remainder, hasRemainder := strings.Cut(excludedPath, "/"); hasRemainder; name, remainder, hasRemainder = strings.Cut(remainder, "/") {
			location := tree.Location{Parent: parent, Name: name}
			occupants := slices.AppendSeq(slices.Collect(s.trees.FindOccupants(tree.Remote, location)), s.trees.FindOccupants(tree.Local, location))
			index := slices.IndexFunc(occupants, func(node *tree.Node) bool { return node.Local != nil && node.IsDirectory() })
			if index < 0 {
				break
			}
			parent = occupants[index]
			if identity := parent.Fingerprint.Identity; parent.Remote != nil {
				delete(s.excludedDescendants, identity)
				s.committedExclusions[identity] = append(s.committedExclusions[identity], remainder)
			} else if !slices.Contains(s.excludedDescendants[identity], remainder) {
				s.excludedDescendants[identity] = append(s.excludedDescendants[identity], remainder)
			}
		}
	}
}

// carryExclusions excludes, beneath the directory that entry is, what was excluded beneath it at its former path.
func (s *Scanner) carryExclusions(node *tree.Node, entry arrival) {
	// If a weak identity was not taken for a move, the journal will show none, although it may have been one.
	for _, relativePath := range s.committedExclusions[entry.info.Identity] {
		if entry.info.HasWeakIdentity && node.Fingerprint.Identity != entry.info.Identity && node.Remote == nil {
			s.excludedDescendants[entry.info.Identity] = append(s.excludedDescendants[entry.info.Identity], relativePath)
		}
	}
	for _, relativePath := range s.excludedDescendants[entry.info.Identity] {
		if excludedPath := path.Join(localfs.JoinPath(entry.parent.path, entry.info.Name), relativePath); !s.Rules.HasExclusion(excludedPath) {
			s.AddExclusion(excludedPath)
		}
	}
	delete(s.excludedDescendants, entry.info.Identity)
}
