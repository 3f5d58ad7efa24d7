package usage

import (
	"maps"
	"path"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A conflict, a name collision or a restored deletion puts another revision at a path that an application has open.
// Each save of that path is then stale until the application closes it, whatever was read or resolved meanwhile.

// maxLockGap is how long a lock file may be absent within one session. LibreOffice deletes it and creates it again at the start of each save.
const maxLockGap = time.Second

// RecordStaleLock runs whenever the engine has put an entry at location.
// A sibling explains the lock file only if no document has been at location while that file existed.
func (u *Monitor) RecordStaleLock(location tree.Location) {
	lock, isLocked := u.findScannedLock(location)
	if !isLocked {
		return
	}
	wasOccupied := u.Trees.FindChild(tree.Local, location) != nil || u.State.StaleEditors[location.GetPath(tree.Local)].LockIdentity == lock.Identity
	if wasOccupied || !u.isLockOfSibling(lock.Name, location) {
		u.setStaleEditor(location, statedb.StaleEditor{LockIdentity: lock.Identity})
	}
}

// RecordPotentialEditors takes the locations that files have left in a scan.
func (u *Monitor) RecordPotentialEditors(locations []tree.Location) {
	for _, location := range locations {
		if !location.Parent.IsInLocalTree() {
			continue
		}
		if lock, isLocked := u.findScannedLock(location); isLocked && !u.State.StaleEditors[location.GetPath(tree.Local)].IsStale() {
			u.setStaleEditor(location, statedb.StaleEditor{LockIdentity: lock.Identity, IsPotential: true})
		}
	}
}

// findScannedLock is findLockFile without disk access where scans have found no candidate.
func (u *Monitor) findScannedLock(location tree.Location) (lock localfs.Info, isFound bool) {
	isScanned := func(name string) bool {
		return u.Scanner.HasOmittedEntry(location.Parent, name) || u.Trees.FindChild(tree.Local, tree.Location{Parent: location.Parent, Name: name}) != nil
	}
	if names.GetLockMatcher(location.Name) == nil && !slices.ContainsFunc(names.ListLockNames(location.Name), isScanned) {
		return lock, false
	}
	return u.findLockFile(location)
}

// isLockOfSibling reports whether another document explains lockName. Word and InDesign use only a part of the document's name.
func (u *Monitor) isLockOfSibling(lockName string, location tree.Location) bool {
	return slices.ContainsFunc(u.Trees.ListChildren(tree.Local, location.Parent), func(sibling *tree.Node) bool {
		isLockName := names.GetLockMatcher(sibling.Local.Name)
		return sibling.Local.Name != location.Name && (slices.Contains(names.ListLockNames(sibling.Local.Name), lockName) || isLockName != nil && isLockName(lockName))
	})
}

// RecordDisplacedEditor runs when the entry at location has become the conflict copy at copyLocation.
func (u *Monitor) RecordDisplacedEditor(location, copyLocation tree.Location, kind localfs.Kind) {
	if lock, isLocked := u.findLockFile(location); isLocked {
		u.setStaleEditor(location, statedb.StaleEditor{LockIdentity: lock.Identity})
	} else if copyPath := copyLocation.GetPath(tree.Local); kind == localfs.KindFile && u.Filesystem.IsOpen(copyPath, localfs.OpenForReading) {
		u.setStaleEditor(location, statedb.StaleEditor{CopyPath: copyPath})
	}
}

func (u *Monitor) setStaleEditor(location tree.Location, editor statedb.StaleEditor) {
	if u.State.StaleEditors == nil {
		u.State.StaleEditors = map[string]statedb.StaleEditor{}
	}
	editor.ParentID = location.Parent.ID
	u.State.StaleEditors[location.GetPath(tree.Local)] = editor
}

// HasStaleEditor reports whether an application had the path of node open when another revision took it.
func (u *Monitor) HasStaleEditor(node *tree.Node) bool {
	return len(u.State.StaleEditors) > 0 && node.IsInLocalTree() && u.State.StaleEditors[node.GetPath(tree.Local)].IsStale()
}

// HasOpenCopy reports whether an application still has the former local version of node open, which is now a conflict copy.
func (u *Monitor) HasOpenCopy(node *tree.Node) bool {
	return u.State.StaleEditors[node.GetPath(tree.Local)].CopyPath != ""
}

// IsStaleLockHeld reports whether the document at location still has the lock file of its stale editor.
func (u *Monitor) IsStaleLockHeld(location tree.Location) bool {
	return u.State.StaleEditors[location.GetPath(tree.Local)].IsStale() && u.isRecordedLockHeld(location)
}

func (u *Monitor) isRecordedLockHeld(location tree.Location) bool {
	identity := u.State.StaleEditors[location.GetPath(tree.Local)].LockIdentity
	if identity == 0 {
		return false
	}
	lock, isLocked := u.findLockFile(location)
	return isLocked && lock.Identity == identity
}

// followRecordedLock is isRecordedLockHeld for an application that may replace its lock file. It records the identity of the new one.
func (u *Monitor) followRecordedLock(location tree.Location) (isHeld bool) {
	documentPath := location.GetPath(tree.Local)
	editor := u.State.StaleEditors[documentPath]
	if editor.LockIdentity == 0 {
		return false
	}
	lock, isLocked := u.findLockFile(location)
	absenceTime, wasAbsent := u.lockAbsenceTimes[editor.LockIdentity]
	switch {
	case !isLocked && !wasAbsent:
		u.lockAbsenceTimes[editor.LockIdentity] = u.Now()
		return true
	case !isLocked:
		return u.Now().Sub(absenceTime) < maxLockGap
	case wasAbsent && lock.Identity != editor.LockIdentity && time.Unix(0, lock.ChangeTime).Sub(absenceTime) >= maxLockGap:
		return false
	}
	delete(u.lockAbsenceTimes, editor.LockIdentity)
	editor.LockIdentity = lock.Identity
	u.State.StaleEditors[documentPath] = editor
	return true
}

// ForgetClosedEditors follows each scan. It keeps an editor that may have saved just before it closed, until that save is a conflict copy.
func (u *Monitor) ForgetClosedEditors() {
	u.followMovedEditors()
	for _, documentPath := range slices.Sorted(maps.Keys(u.State.StaleEditors)) {
		copyPath := u.State.StaleEditors[documentPath].CopyPath
		if copyPath != "" && u.Filesystem.IsOpen(copyPath, localfs.OpenForReading) {
			continue
		}
		if location, isFound := u.Trees.FindLocalLocation(documentPath); !isFound || !u.followRecordedLock(location) && !u.mayHaveSave(location) {
			delete(u.lockAbsenceTimes, u.State.StaleEditors[documentPath].LockIdentity)
			delete(u.State.StaleEditors, documentPath)
		}
	}
}

// DropClosedEditors runs at start-up. An editor that has closed may have been opened again, so only the bytes can show that a save is stale.
func (u *Monitor) DropClosedEditors() {
	maps.DeleteFunc(u.State.StaleEditors, func(documentPath string, editor statedb.StaleEditor) bool {
		location, isFound := u.Trees.FindLocalLocation(documentPath)
		_, err := u.Filesystem.Stat(path.Dir(documentPath)) // The first scan follows a directory that has moved.
		return editor.CopyPath == "" && isFound && err == nil && !u.isRecordedLockHeld(location)
	})
}

// followMovedEditors adds the new path of each document whose directory has moved.
func (u *Monitor) followMovedEditors() {
	for documentPath, editor := range maps.Clone(u.State.StaleEditors) {
		parent := u.Trees.FindByID(editor.ParentID)
		if parent == nil || !parent.IsInLocalTree() || parent.GetPath(tree.Local) == path.Dir(documentPath) {
			continue
		}
		if editor.CopyPath != "" {
			editor.CopyPath = path.Join(parent.GetPath(tree.Local), path.Base(editor.CopyPath))
		}
		u.setStaleEditor(tree.Location{Parent: parent, Name: path.Base(documentPath)}, editor)
	}
}

func (u *Monitor) mayHaveSave(location tree.Location) bool {
	node := u.Trees.FindChild(tree.Local, location)
	info, err := u.Filesystem.Stat(location.GetPath(tree.Local))
	if node == nil {
		return !localfs.IsAbsent(err)
	}
	return err != nil || info.Fingerprint() != node.Fingerprint || slices.ContainsFunc(u.Trees.ListSubtree(tree.Local, node), (*tree.Node).IsRewritten)
}
