package localfs

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/device/names"
)

// takeAliases removes and returns the elements of swappedNames beneath directoryPath, by relative path. The caller holds mutex.
func (a *AliasedFilesystem) takeAliases(directoryPath string) map[string]string {
	taken := map[string]string{}
	for shownPath, name := range a.swappedNames {
		if relativePath, isBeneath := strings.CutPrefix(shownPath, directoryPath+"/"); isBeneath {
			taken[relativePath] = name
			delete(a.swappedNames, shownPath)
		}
	}
	return taken
}

// swapAliases follows a rename or exchange of the two paths.
func (a *AliasedFilesystem) swapAliases(firstPath, secondPath string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	first, second := a.takeAliases(firstPath), a.takeAliases(secondPath)
	for relativePath, name := range first {
		a.swappedNames[secondPath+"/"+relativePath] = name
	}
	for relativePath, name := range second {
		a.swappedNames[firstPath+"/"+relativePath] = name
	}
}

// restoreRealNames gives the entries beneath stagedPath the real names that they have beneath targetPath.
func (a *AliasedFilesystem) restoreRealNames(stagedPath, targetPath string) {
	a.mutex.RLock()
	swappedNames := maps.Clone(a.swappedNames)
	a.mutex.RUnlock()
	for _, shownPath := range slices.Sorted(maps.Keys(swappedNames)) {
		relativePath, isBeneath := strings.CutPrefix(shownPath, targetPath+"/")
		aliasPath, name := stagedPath+"/"+relativePath, swappedNames[shownPath]
		isAlias := isBeneath && names.FormatSpellingAlias(name) == path.Base(shownPath)
		// The rename fails if the new version lacks the entry, or uses its real name.
		if isAlias && swappedNames[aliasPath] == "" && a.Rename(aliasPath, JoinPath(path.Dir(aliasPath), name)) == nil {
			a.AddAlias(path.Dir(aliasPath), name, path.Base(aliasPath))
		}
	}
}
