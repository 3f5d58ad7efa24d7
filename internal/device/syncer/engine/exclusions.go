package engine

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// pathSelection keeps the excluded and selected paths in step with moves.
type pathSelection struct {
	*syncedDirectory

	// replacedExclusions are stored, but no longer apply; see followExclusions.
	replacedExclusions []string
}

// followExclusions keeps what is excluded at or beneath a moved entry excluded at its new path.
// Both paths are stored until the move is durable, so that a crash includes nothing.
func (s *pathSelection) followExclusions(move api.Change) error {
	node := s.trees.FindByFileID(move.FileID)
	if node == nil || node.Remote == nil || len(s.config.ExcludedPaths) == 0 {
		return nil
	}
	oldPath := node.GetPath(tree.Remote)
	added, replaced := ignore.MoveExclusions(slices.DeleteFunc(slices.Clone(s.config.ExcludedPaths), s.isTrackedLocally), oldPath, move.Path)
	if len(added) == 0 {
		return nil
	}
	stored := slices.Concat(s.config.ExcludedPaths, s.replacedExclusions)
	if err := s.config.StoreExclusions(append(stored, added...)); err != nil {
		return err
	}
	remaining := slices.DeleteFunc(slices.Clone(s.config.ExcludedPaths), func(excluded string) bool {
		// Without a local entry, the move leaves behind whatever this device has at the old path.
		isReplaced := node.Local != nil || names.IsTemporaryName(path.Base(oldPath))
		return isReplaced && slices.Contains(replaced, excluded) || slices.Contains(added, excluded)
	})
	s.config.ExcludedPaths, s.replacedExclusions = append(remaining, added...), append(s.replacedExclusions, replaced...)
	s.scanner.Rules = s.scanner.Rules.WithExclusions(s.config.ExcludedPaths)
	s.RequestScan(".", true)
	return nil
}

// followOnlyPaths keeps what is selected at or beneath a moved entry selected at its new path. The old path stays selected too.
func (s *pathSelection) followOnlyPaths(move api.Change) error {
	node := s.trees.FindByFileID(move.FileID)
	if node == nil || node.Remote == nil || len(s.config.OnlyPaths) == 0 {
		return nil
	}
	oldPath := node.GetPath(tree.Remote)
	added, replaced := ignore.MoveExclusions(s.config.OnlyPaths, oldPath, move.Path)
	if len(added) == 0 {
		return nil
	}
	onlyPaths := slices.DeleteFunc(slices.Clone(s.config.OnlyPaths), func(onlyPath string) bool {
		return names.IsTemporaryName(path.Base(oldPath)) && slices.Contains(replaced, onlyPath) || slices.Contains(added, onlyPath)
	})
	onlyPaths = append(onlyPaths, added...)
	for _, addedPath := range added {
		s.excludeUnselected(addedPath, s.scanner.Rules.WithOnlyPaths(onlyPaths))
	}
	if s.saveError != nil {
		return s.saveError
	}
	if err := s.config.StoreOnlyPaths(onlyPaths); err != nil {
		return err
	}
	s.config.OnlyPaths = onlyPaths
	s.applySelection()
	return nil
}

// excludeUnselected keeps leaving out the entries on disk, at or beneath entryPath, that nextRules would include. No user has selected them.
func (s *pathSelection) excludeUnselected(entryPath string, nextRules ignore.Rules) {
	info, err := s.config.Filesystem.Stat(entryPath)
	switch isDirectory := info.Kind == localfs.KindDirectory; {
	case err != nil || nextRules.IsIgnored(entryPath, isDirectory):
	case s.scanner.Rules.IsIgnored(entryPath, isDirectory):
		s.addExclusion(entryPath)
		s.addNotice(entryPath, "stays excluded, although another device has moved a selected entry to its path")
	case isDirectory:
		entries, _ := s.config.Filesystem.ReadDirectory(entryPath) // The scan reports the error.
		for _, entry := range entries {
			s.excludeUnselected(entryPath+"/"+entry.Name, nextRules)
		}
	}
}

func (s *pathSelection) setSelection(excludedPaths, onlyPaths []string) {
	s.config.ExcludedPaths, s.config.OnlyPaths, s.replacedExclusions = excludedPaths, onlyPaths, nil
	s.applySelection()
}

func (s *pathSelection) applySelection() {
	s.scanner.Rules = s.scanner.Rules.WithExclusions(s.config.ExcludedPaths).WithOnlyPaths(s.config.OnlyPaths)
	s.queue.requeueSkipped()
	s.RequestScan(".", true)
}

// addExclusion runs during a scan, which fails if excludedPath cannot be stored. A stopped client's status stores nothing.
func (s *pathSelection) addExclusion(excludedPath string) {
	s.config.ExcludedPaths = append(slices.Clone(s.config.ExcludedPaths), excludedPath)
	s.scanner.Rules = s.scanner.Rules.WithExclusions(s.config.ExcludedPaths)
	if s.config.StoreExclusions != nil {
		s.saveError = errors.Join(s.saveError, s.config.StoreExclusions(slices.Concat(s.config.ExcludedPaths, s.replacedExclusions)))
	}
}

// excludeInCopy gives location, to which the engine moves the directory node aside, exclusions of its own.
func (d *syncedDirectory) excludeInCopy(node *tree.Node, location tree.Location) {
	copyPath := location.GetPath(tree.Local)
	added, _ := ignore.MoveExclusions(d.config.ExcludedPaths, node.GetPath(tree.Local), copyPath)
	for _, excludedPath := range added {
		if node.IsDirectory() && excludedPath != copyPath && !d.scanner.Rules.HasExclusion(excludedPath) {
			d.scanner.AddExclusion(excludedPath)
		}
	}
}

// isTrackedLocally reports whether the remote entry at remotePath has a local one. An exclusion has then not yet applied to it.
func (s *pathSelection) isTrackedLocally(remotePath string) bool {
	node := s.trees.Root()
	for name := range strings.SplitSeq(remotePath, "/") {
		occupants := slices.Collect(s.trees.FindOccupants(tree.Remote, tree.Location{Parent: node, Name: name}))
		if len(occupants) == 0 {
			return false
		}
		node = occupants[0]
	}
	return node.Local != nil
}

// dropReplacedExclusions completes followExclusions. A failure is retried at the next step.
func (s *pathSelection) dropReplacedExclusions() {
	if len(s.replacedExclusions) > 0 && s.state.Cursor == s.durableCursor && s.config.StoreExclusions(s.config.ExcludedPaths) == nil {
		s.replacedExclusions = nil
	}
}
