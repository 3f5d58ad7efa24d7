package ignore

import (
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// WithExclusions returns a copy of r that has excludedPaths, relative to the root, as its exclusions.
func (r Rules) WithExclusions(excludedPaths []string) Rules {
	r.excludedPaths = foldPaths(excludedPaths)
	return r
}

// WithOnlyPaths returns a copy of r that ignores all but onlyPaths, their descendants and their ancestors. An empty list selects everything.
func (r Rules) WithOnlyPaths(onlyPaths []string) Rules {
	r.onlyPaths = foldPaths(onlyPaths)
	return r
}

func foldPaths(paths []string) (foldedPaths []string) {
	for _, entryPath := range paths {
		foldedPaths = append(foldedPaths, api.FoldName(entryPath))
	}
	return foldedPaths
}

func isWithin(entryPath, ancestorPath string) bool {
	remainder, hasPrefix := strings.CutPrefix(entryPath, ancestorPath)
	return hasPrefix && (remainder == "" || remainder[0] == '/')
}

// isSelected takes the files of a group, such as a database and its log, together.
func (r Rules) isSelected(entryPath string, isDirectory bool) bool {
	if len(r.onlyPaths) == 0 || entryPath == FileName {
		return true
	}
	foldedPath := api.FoldName(entryPath)
	primaryPath := companions.GetPrimaryPath(foldedPath)
	return slices.ContainsFunc(r.onlyPaths, func(onlyPath string) bool {
		return isWithin(foldedPath, onlyPath) || isDirectory && isWithin(onlyPath, foldedPath) || !isDirectory && companions.GetPrimaryPath(onlyPath) == primaryPath
	})
}

// HasPathBeneath reports whether an exclusion or a selected path is a descendant of directoryPath.
func (r Rules) HasPathBeneath(directoryPath string) bool {
	prefix := api.FoldName(directoryPath) + "/"
	isBeneath := func(entryPath string) bool { return strings.HasPrefix(entryPath, prefix) }
	return slices.ContainsFunc(r.excludedPaths, isBeneath) || slices.ContainsFunc(r.onlyPaths, isBeneath)
}

// ListExclusions returns the case-folded exclusions. The caller does not modify them.
func (r Rules) ListExclusions() []string { return r.excludedPaths }

// HasExclusion reports whether entryPath itself is an exclusion.
func (r Rules) HasExclusion(entryPath string) bool {
	return slices.Contains(r.excludedPaths, api.FoldName(entryPath))
}

// HasExclusionNamed reports whether name is the last component of an exclusion.
func (r Rules) HasExclusionNamed(name string) bool {
	return slices.ContainsFunc(r.excludedPaths, func(excluded string) bool { return path.Base(excluded) == api.FoldName(name) })
}

func (r Rules) isExcluded(entryPath string) bool {
	if len(r.excludedPaths) == 0 {
		return false
	}
	foldedPath := api.FoldName(entryPath)
	return slices.ContainsFunc(r.excludedPaths, func(excluded string) bool { return isWithin(foldedPath, excluded) })
}

// isExcludedInOriginal reports whether entryPath is in the conflict copy of a package, and the original omits that member.
func (r Rules) isExcludedInOriginal(entryPath string) bool {
	for ancestor := path.Dir(entryPath); ancestor != path.Dir(ancestor); ancestor = path.Dir(ancestor) {
		if originalPath := names.RemoveConflictLabels(ancestor); names.IsPackage(path.Base(ancestor)) && !r.isExcluded(originalPath) && r.isExcluded(originalPath+entryPath[len(ancestor):]) {
			return true
		}
	}
	return false
}

// MoveExclusions returns the exclusions that replace those at and beneath
// oldPath once that entry has moved to newPath, and the ones that they replace.
func MoveExclusions(excludedPaths []string, oldPath, newPath string) (added, replaced []string) {
	depth := strings.Count(oldPath, "/") + 1
	for _, excluded := range excludedPaths {
		components := strings.Split(excluded, "/")
		if len(components) >= depth && api.FoldName(path.Join(components[:depth]...)) == api.FoldName(oldPath) {
			added, replaced = append(added, path.Join(newPath, path.Join(components[depth:]...))), append(replaced, excluded)
		}
	}
	return added, replaced
}
