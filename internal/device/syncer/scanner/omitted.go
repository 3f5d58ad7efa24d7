package scanner

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// errIgnored marks an entry in Scanner.problems that the rules omit. ListProblems skips it.
var errIgnored = errors.New("is ignored or excluded")

// isIgnored also applies an exclusion to the local path that corresponds to it while the move of an ancestor is not yet synced.
func (s *Scanner) isIgnored(entryPath string, isDirectory bool) bool {
	if s.IsIgnored(entryPath, isDirectory) {
		return true
	}
	if !s.Rules.HasExclusionNamed(path.Base(entryPath)) {
		return false
	}
	node, remotePath := s.trees.Root(), "."
	for name := range strings.SplitSeq(entryPath, "/") {
		if remotePath = localfs.JoinPath(remotePath, name); node == nil {
			continue
		}
		if node = s.trees.FindChild(tree.Local, tree.Location{Parent: node, Name: name}); node != nil && node.Remote != nil {
			remotePath = node.GetPath(tree.Remote)
		}
	}
	return (node == nil || node.Remote == nil) && s.Rules.HasExclusion(remotePath)
}

// IsIgnored is Rules.IsIgnored that also covers the companions of an excluded file. It recognizes, by content, the shared-memory file of a SQLite database without an extension.
func (s *Scanner) IsIgnored(entryPath string, isDirectory bool) bool {
	if s.Rules.IsIgnored(entryPath, isDirectory) || s.isExcludedCompanion(entryPath, isDirectory) {
		return true
	}
	databasePath, hasSuffix := strings.CutSuffix(entryPath, names.SharedMemorySuffix)
	return hasSuffix && !isDirectory && (names.HasDatabaseSignature(s.readHeader(databasePath)) || names.HasSharedMemorySignature(s.readHeader(entryPath)))
}

// isExcludedCompanion reports whether entryPath is valid only with an excluded file, as the log of a database is.
func (s *Scanner) isExcludedCompanion(entryPath string, isDirectory bool) bool {
	primaryPath := companions.GetPrimaryPath(entryPath)
	if isDirectory || primaryPath == entryPath || !s.Rules.HasExclusion(primaryPath) {
		return false
	}
	if info, err := s.filesystem.Stat(primaryPath); err == nil {
		return info.Kind == localfs.KindFile
	}
	primary := s.trees.FindByPath(tree.Remote, primaryPath)
	return primary != nil && primary.Kind == localfs.KindFile
}

// readHeader returns zeros for what it cannot read.
func (s *Scanner) readHeader(filePath string) (header names.DatabaseHeader) {
	if info, err := s.filesystem.Stat(filePath); err != nil || info.Kind != localfs.KindFile {
		return header
	}
	if file, err := s.filesystem.Open(filePath); err == nil {
		_, _ = file.ReadAt(header[:], 0)
		file.Close()
	}
	return header
}

// HasOmittedEntries reports whether the last scan of parent left out any entry.
func (s *Scanner) HasOmittedEntries(parent *tree.Node) bool { return len(s.problems[parent]) > 0 }

// isInTransit reports whether info is a synced node, which may be nil, that has another path on the
// server. Rules do not apply to its local path, which may be one step of a series of moves.
func isInTransit(node *tree.Node, info localfs.Info) bool {
	return node != nil && node.Synced != nil && node.Fingerprint.Identity == info.Identity && !node.IsAtRemotePath()
}

// isIncludedAfterRemoteMove reports whether the server has entry at an included path, to which the pending move of an
// ancestor will take it. The planner installs such an entry, and after a crash the local tree has no record of that.
func (s *Scanner) isIncludedAfterRemoteMove(entry arrival) bool {
	for ancestor := entry.parent.node; ancestor.ID != tree.RootID; ancestor = ancestor.Local.Parent {
		if ancestor.IsMoved(tree.Remote) && ancestor.Local.Location != ancestor.Remote.Location {
			remote := s.trees.FindRemoteAtLocation(entry.getLocation())
			return remote != nil && remote.Kind == entry.info.Kind && !s.IsIgnored(remote.GetPath(tree.Remote), remote.IsDirectory())
		}
	}
	return false
}

// FindOmittedPath returns the path at which a locally deleted node still exists, in or as an entry
// that scans omit, or "". One search of those entries serves every node that vanished before it.
func (s *Scanner) FindOmittedPath(node *tree.Node) string {
	identity := node.Fingerprint.Identity
	foundPath, isSearched := s.omittedPaths[identity]
	if foundPath != "" {
		info, err := s.filesystem.Stat(foundPath)
		isSearched = err == nil && info.Identity == identity && s.IsOmitted(foundPath, info)
	}
	if !isSearched || s.hasStaleUnreadablePath() {
		s.FindOmittedPaths([]Departure{s.describeIdentity(identity)})
	}
	return s.omittedPaths[identity]
}

// IsOmitted reports whether the entry at entryPath, or one of its ancestors, is not syncable.
func (s *Scanner) IsOmitted(entryPath string, info localfs.Info) bool {
	return !s.IsSyncable(entryPath, info) || path.Dir(entryPath) != "." && s.IsOmitted(path.Dir(entryPath), localfs.Info{Name: path.Base(path.Dir(entryPath)), Kind: localfs.KindDirectory})
}

// FindOmittedPaths searches the entries that scans omit for departures, and for the vanished nodes.
// The result is indexed by identity, and valid until the next scan.
func (s *Scanner) FindOmittedPaths(departures []Departure) map[uint64]string {
	s.omittedPaths, s.unreadablePaths, departures = map[uint64]string{}, s.listUnlistedDirectories(), slices.Clip(departures)
	for identity := range s.vanished {
		departures = append(departures, s.describeIdentity(identity))
	}
	for _, departure := range departures {
		s.omittedPaths[departure.Identity] = ""
	}
	index := NewDepartureIndex(departures)
	for _, entryPath := range slices.Sorted(maps.Keys(maps.Collect(s.listOmittedEntries()))) {
		if info, err := s.filesystem.Stat(entryPath); err == nil && !s.IsSyncable(entryPath, info) {
			s.searchSubtree(index, entryPath, info, 0)
		}
	}
	return s.omittedPaths
}

// searchSubtree takes 0 as ancestorChangeTime for an entry whose parent is synced.
func (s *Scanner) searchSubtree(index DepartureIndex, entryPath string, info localfs.Info, ancestorChangeTime int64) {
	for departure := range index.ListMatches(info, s.Stubs != nil) {
		if departure.IsMove(info, cmp.Or(ancestorChangeTime, math.MaxInt64)) {
			s.omittedPaths[departure.Identity] = entryPath
		}
	}
	if info.Kind == localfs.KindDirectory && path.Base(entryPath) != names.StateDirectory {
		entries, err := s.filesystem.ReadDirectory(entryPath)
		if err != nil {
			s.unreadablePaths = append(s.unreadablePaths, entryPath)
		}
		if listed, err := s.filesystem.Stat(entryPath); err == nil { // An entry may have arrived since info was read.
			info = listed
		}
		for _, entry := range entries {
			s.searchSubtree(index, entryPath+"/"+entry.Name, entry, max(ancestorChangeTime, info.ChangeTime))
		}
	}
}
