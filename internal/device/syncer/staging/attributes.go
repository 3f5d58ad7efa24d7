package staging

import "github.com/tessera-drive/tessera/internal/device/localfs"

// setLocalAttributes gives a staged entry the attributes that are not synced: those of
// the entry at previousPath, or without one, those that a new entry at targetPath inherits.
func (a Area) setLocalAttributes(kind localfs.Kind, stagedPath, targetPath, previousPath string, hasPrevious bool) error {
	switch {
	case kind == localfs.KindSymlink, !hasPrevious && targetPath == a.InheritedPath:
		return nil
	case !hasPrevious:
		return convertRaceError(a.Filesystem.InheritAttributes(stagedPath, targetPath))
	}
	return convertRaceError(a.Filesystem.CopyAttributes(stagedPath, previousPath))
}
