package ignore

import (
	"path"

	"github.com/tessera-drive/tessera/internal/device/names"
)

// isOmittedInRecovered reports whether entryPath is in a recovered directory, and isMatch omits that member of the original.
// Only a synced directory is recovered, so a rule that omits a whole entry does not apply to its labeled name.
func isOmittedInRecovered(entryPath string, isDirectory bool, isMatch func(entryPath string, isDirectory bool) bool) bool {
	if names.RemoveRecoveredLabels(entryPath) == entryPath {
		return false
	}
	for ancestor := path.Dir(entryPath); ancestor != path.Dir(ancestor); ancestor = path.Dir(ancestor) {
		name, originalPath := path.Base(ancestor), names.RemoveRecoveredLabels(ancestor)
		if names.RemoveRecoveredLabels(name) != name && !isMatch(originalPath, true) && isMatch(originalPath+entryPath[len(ancestor):], isDirectory) {
			return true
		}
	}
	return false
}

func (r Rules) matchExclusions(entryPath string, _ bool) bool { return r.isExcluded(entryPath) }
