// Package selection knows which paths this device stores. A new rule never removes a file from the disk,
// and an exclusion that follows a move is stored under both paths until that move is durable.
package selection

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Selection keeps the excluded and selected paths in step with moves.
type Selection struct {
	Trees           *tree.Tree
	Scanner         *scanner.Scanner
	Queue           *workqueue.Queue
	Filesystem      localfs.Filesystem
	StoreExclusions func(excludedPaths []string) error
	StoreOnlyPaths  func(onlyPaths []string) error
	ExcludedPaths   []string
	OnlyPaths       []string
	Inbox           inbox.ScanRequester
	Store           interface {
		AddNotice(path, message string)
		IsCursorDurable() bool
	}

	// replacedExclusions and replacedOnlyPaths are stored, but no longer apply; see FollowExclusions.
	replacedExclusions []string
	replacedOnlyPaths  []string
	storeError         error
	// pathRules has the paths of Scanner.Rules without its patterns. version counts its changes.
	pathRules ignore.Rules
	version   int
	// projectPatterns and rootPath are the arguments of SetProjectPatterns. projectRules is nil without patterns.
	projectPatterns []byte
	rootPath        string
	projectRules    *ignore.Rules
}

// FollowExclusions keeps what is excluded at or beneath a moved entry excluded at its new path.
// Both paths are stored until the move is durable, so that a crash includes nothing.
func (s *Selection) FollowExclusions(move api.Change) error {
	node := s.Trees.FindByFileID(move.FileID)
	if node == nil || node.Remote == nil || len(s.ExcludedPaths) == 0 {
		return nil
	}
	oldPath := node.GetPath(tree.Remote)
	added, replaced := ignore.MoveExclusions(slices.DeleteFunc(slices.Clone(s.ExcludedPaths), s.isTrackedLocally), oldPath, move.Path)
	for index, addedPath := range slices.Backward(added) {
		if s.hasUnsentChange(node, s.Trees.Root(), addedPath) {
			s.Store.AddNotice(addedPath, "is not excluded, although another device has moved an excluded entry to this path, because it has changes to upload")
			added, replaced = slices.Delete(added, index, index+1), slices.Delete(replaced, index, index+1)
		}
	}
	if len(added) == 0 {
		return nil
	}
	stored := slices.Concat(s.ExcludedPaths, s.replacedExclusions)
	if err := s.StoreExclusions(append(stored, added...)); err != nil {
		return err
	}
	remaining := slices.DeleteFunc(slices.Clone(s.ExcludedPaths), func(excluded string) bool {
		// Without a local entry, the move leaves behind whatever this device has at the old path.
		isReplaced := node.Local != nil || names.IsTemporaryName(path.Base(oldPath))
		return isReplaced && slices.Contains(replaced, excluded) || slices.Contains(added, excluded)
	})
	s.ExcludedPaths, s.replacedExclusions = append(remaining, added...), append(s.replacedExclusions, replaced...)
	s.SetPatterns(s.Scanner.Rules)
	s.Inbox.RequestScan(".", true)
	return nil
}

// hasUnsentChange reports whether an entry that is or will be at relativePath beneath parent has a change to upload. It skips moved.
func (s *Selection) hasUnsentChange(moved, parent *tree.Node, relativePath string) bool {
	name, remainder, hasRemainder := strings.Cut(relativePath, "/")
	location := tree.Location{Parent: parent, Name: name}
	occupants := slices.Collect(s.Trees.FindOccupants(tree.Local, location))
	if len(occupants) == 0 && parent.IsInLocalTree() { // No scan may have seen it yet.
		entryPath := localfs.JoinPath(parent.GetPath(tree.Local), relativePath)
		if info, err := s.Filesystem.Stat(entryPath); err == nil && !s.Scanner.IsOmitted(entryPath, info) {
			return true
		}
	}
	occupants = slices.DeleteFunc(occupants, func(occupant *tree.Node) bool { return occupant.IsMoved(tree.Remote) })
	return slices.ContainsFunc(slices.AppendSeq(occupants, s.Trees.FindOccupants(tree.Remote, location)), func(occupant *tree.Node) bool {
		switch {
		case occupant == moved || occupant.Local == nil:
			return false
		case hasRemainder:
			return s.hasUnsentChange(moved, occupant, remainder)
		}
		return slices.ContainsFunc(s.Trees.ListSubtree(tree.Local, occupant), func(member *tree.Node) bool { return member.Local.DiffersFrom(member.Synced) })
	})
}

// FollowOnlyPaths keeps what is selected at or beneath a moved entry selected at its new path. The old path stays selected too.
// If that is a temporary name, it stays only until the move is durable.
func (s *Selection) FollowOnlyPaths(move api.Change) error {
	node := s.Trees.FindByFileID(move.FileID)
	if node == nil || node.Remote == nil || len(s.OnlyPaths) == 0 {
		return nil
	}
	oldPath := node.GetPath(tree.Remote)
	added, replaced := ignore.MoveExclusions(s.OnlyPaths, oldPath, move.Path)
	if len(added) == 0 {
		return nil
	}
	onlyPaths := slices.DeleteFunc(slices.Clone(s.OnlyPaths), func(onlyPath string) bool {
		return names.IsTemporaryName(path.Base(oldPath)) && slices.Contains(replaced, onlyPath) || slices.Contains(added, onlyPath)
	})
	onlyPaths = append(onlyPaths, added...)
	for _, addedPath := range added {
		s.excludeUnselected(addedPath, s.Scanner.Rules.WithOnlyPaths(onlyPaths))
	}
	if s.storeError != nil {
		return s.storeError
	}
	dropped := slices.DeleteFunc(slices.Concat(s.replacedOnlyPaths, s.OnlyPaths), func(onlyPath string) bool { return slices.Contains(onlyPaths, onlyPath) })
	if err := s.StoreOnlyPaths(slices.Concat(onlyPaths, dropped)); err != nil {
		return err
	}
	s.OnlyPaths, s.replacedOnlyPaths = onlyPaths, dropped
	s.applySelection()
	return nil
}

// excludeUnselected keeps leaving out the entries on disk, at or beneath entryPath, that nextRules would include. No user has selected them.
func (s *Selection) excludeUnselected(entryPath string, nextRules ignore.Rules) {
	info, err := s.Filesystem.Stat(entryPath)
	switch isDirectory := info.Kind == localfs.KindDirectory; {
	case err != nil || nextRules.IsIgnored(entryPath, isDirectory):
	case s.Scanner.Rules.IsIgnored(entryPath, isDirectory):
		s.AddExclusion(entryPath)
		s.Store.AddNotice(entryPath, "stays excluded, although another device has moved a selected entry to its path")
	case isDirectory:
		entries, _ := s.Filesystem.ReadDirectory(entryPath) // The scan reports the error.
		for _, entry := range entries {
			s.excludeUnselected(entryPath+"/"+entry.Name, nextRules)
		}
	}
}

// SetSelection replaces the excluded and selected paths. The caller stores them.
func (s *Selection) SetSelection(excludedPaths, onlyPaths []string) {
	s.ExcludedPaths, s.OnlyPaths, s.replacedExclusions, s.replacedOnlyPaths = excludedPaths, onlyPaths, nil, nil
	s.applySelection()
}

func (s *Selection) applySelection() {
	s.SetPatterns(s.Scanner.Rules)
	s.Queue.RequeueSkipped()
	s.Inbox.RequestScan(".", true)
}

// AddExclusion runs during a scan, which fails if excludedPath cannot be stored. A stopped client's status stores nothing.
func (s *Selection) AddExclusion(excludedPath string) {
	s.ExcludedPaths = append(slices.Clone(s.ExcludedPaths), excludedPath)
	s.SetPatterns(s.Scanner.Rules)
	if s.StoreExclusions != nil {
		s.storeError = errors.Join(s.storeError, s.StoreExclusions(slices.Concat(s.ExcludedPaths, s.replacedExclusions)))
	}
}

// GetStoreError returns the failures of AddExclusion, after which the engine must be discarded.
func (s *Selection) GetStoreError() error { return s.storeError }

// GetPaths returns the current selection. The caller does not modify it.
func (s *Selection) GetPaths() (excludedPaths, onlyPaths []string) {
	return s.ExcludedPaths, s.OnlyPaths
}

// SetPatterns replaces the rules of the ignore file, and keeps the selection.
func (s *Selection) SetPatterns(rules ignore.Rules) {
	s.Scanner.Rules = rules.WithExclusions(s.ExcludedPaths).WithOnlyPaths(s.OnlyPaths).WithProjectPatterns(s.projectRules, s.rootPath)
	s.pathRules = ignore.Rules{}.WithExclusions(s.ExcludedPaths).WithOnlyPaths(s.OnlyPaths)
	s.version++
}

// SetProjectPatterns takes the ignore file of a namespace of which this device syncs only the directory rootPath.
func (s *Selection) SetProjectPatterns(patterns []byte, rootPath string) (hasChanged bool) {
	if bytes.Equal(patterns, s.projectPatterns) && (rootPath == s.rootPath || len(patterns) == 0) {
		return false
	}
	if s.projectPatterns, s.rootPath, s.projectRules = patterns, rootPath, nil; len(patterns) > 0 {
		s.projectRules = new(ignore.ParseRules(patterns, nil))
	}
	s.applySelection()
	return true
}

// IsRootIgnored reports whether the patterns of SetProjectPatterns ignore the synced directory itself.
func (s *Selection) IsRootIgnored() bool {
	return s.projectRules != nil && s.projectRules.IsIgnored(s.rootPath, true)
}

// Coverage says how much of a directory the selection includes.
type Coverage uint8

const (
	// Absent means nothing.
	Absent Coverage = iota
	// Partial means that an excluded or selected path is beneath the directory.
	Partial
	// Full means everything that no pattern ignores.
	Full
)

// GetCoverage takes the remote path of a directory.
func (s *Selection) GetCoverage(directoryPath string) Coverage {
	switch {
	case len(s.ExcludedPaths)+len(s.OnlyPaths) == 0:
		return Full
	case directoryPath == ".", s.pathRules.HasPathBeneath(directoryPath):
		return Partial
	case s.pathRules.IsIgnored(directoryPath, true):
		return Absent
	}
	return Full
}

// GetVersion changes whenever the results of GetCoverage may.
func (s *Selection) GetVersion() int { return s.version }

// ExcludeInCopy gives location, to which the engine moves the directory node aside, exclusions of its own.
func (s *Selection) ExcludeInCopy(node *tree.Node, location tree.Location) {
	copyPath := location.GetPath(tree.Local)
	added, _ := ignore.MoveExclusions(s.ExcludedPaths, node.GetPath(tree.Local), copyPath)
	for _, excludedPath := range added {
		if node.IsDirectory() && excludedPath != copyPath && !s.Scanner.Rules.HasExclusion(excludedPath) {
			s.AddExclusion(excludedPath)
		}
	}
}

// isTrackedLocally reports whether the remote entry at remotePath has a local one. An exclusion has then not yet applied to it.
func (s *Selection) isTrackedLocally(remotePath string) bool {
	node := s.Trees.Root()
	for name := range strings.SplitSeq(remotePath, "/") {
		occupants := slices.Collect(s.Trees.FindOccupants(tree.Remote, tree.Location{Parent: node, Name: name}))
		if len(occupants) == 0 {
			return false
		}
		node = occupants[0]
	}
	return node.Local != nil
}

// DropReplacedPaths completes FollowExclusions and FollowOnlyPaths. A failure is retried at the next step.
func (s *Selection) DropReplacedPaths() {
	if len(s.replacedOnlyPaths) > 0 && s.Store.IsCursorDurable() && s.StoreOnlyPaths(s.OnlyPaths) == nil {
		s.replacedOnlyPaths = nil
	}
	if len(s.replacedExclusions) > 0 && s.Store.IsCursorDurable() && s.StoreExclusions(s.ExcludedPaths) == nil {
		s.replacedExclusions = nil
	}
}

// IsExcluded is false for an entry that is on disk at its remote path: a new rule never removes a file.
func (s *Selection) IsExcluded(node *tree.Node) bool {
	if node.Remote == nil {
		return false
	}
	remotePath := node.GetPath(tree.Remote)
	isExcluded := s.Scanner.IsIgnored(remotePath, node.IsDirectory()) || s.ValidateLocalPath(remotePath) != nil
	return isExcluded && !node.IsAtRemotePath()
}

// ValidateLocalPath returns an error if this device cannot store an entry at path.
func (s *Selection) ValidateLocalPath(path string) error {
	if !s.Filesystem.Traits().HasWindowsNames {
		return nil
	}
	for name := range strings.SplitSeq(path, "/") {
		if err := names.ValidateWindowsName(name); err != nil {
			return err
		}
	}
	return nil
}

// Omitted entries keep a directory on disk after the server has deleted it, or moved it to an excluded path.

// IsEmptiedDirectory reports whether the subtree node has nothing but removed directories.
func (s *Selection) IsEmptiedDirectory(node *tree.Node) bool {
	return node.IsRemovedDirectory(s.IsExcluded) &&
		!slices.ContainsFunc(s.Trees.ListChildren(tree.Local, node), func(child *tree.Node) bool { return !s.IsEmptiedDirectory(child) })
}

// FindBlockedRemoval returns the directory whose omitted entries are all that keeps node on disk, or nil.
func (s *Selection) FindBlockedRemoval(node *tree.Node) *tree.Node {
	if !s.IsEmptiedDirectory(node) {
		return nil
	}
	for _, directory := range s.Trees.ListSubtree(tree.Local, node) {
		if s.Queue.IsBlocked(directory) {
			return directory
		}
	}
	return nil
}

// RetryKeptDirectories runs when the server puts an entry at location, so that vacateForSuccessor does not wait for a backoff.
func (s *Selection) RetryKeptDirectories(location tree.Location) {
	for occupant := range s.Trees.FindOccupants(tree.Local, location) {
		if blocked := s.FindBlockedRemoval(occupant); blocked != nil {
			s.Queue.CancelDelay(blocked)
		}
	}
}
