package journal

import (
	"cmp"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

const (
	// MaxLocksPerNamespace bounds the cost of a commit that moves or deletes directories, which locates every lock.
	MaxLocksPerNamespace = 4096
	// maxExaminedLocks bounds a commit that moves the same locked files repeatedly.
	maxExaminedLocks = 16 * MaxLocksPerNamespace
)

// getLock returns nil unless file is locked.
func (v *view) getLock(file *entry) *journalpb.Lock {
	lock := getRecord[journalpb.Lock](v.state, newKey(prefixLock, v.namespace, file.FileId))
	if lock != nil {
		lock.Path = file.getPath()
	}
	return lock
}

func (v *view) listLockedFiles() (files []*entry) {
	for key := range scanPrefix(v.state, newKey(prefixLock, v.namespace)) {
		_, fileID := cutLastInteger(key)
		if file := v.findByID(fileID); file != nil {
			files = append(files, file)
		}
	}
	return files
}

// findLocksWithin returns the locks on target and on the files beneath it.
func (t *transaction) findLocksWithin(target *entry) (locks []*journalpb.Lock) {
	if t.head.LockCount == 0 {
		return nil
	}
	candidateIDs := []uint64{target.FileId}
	if target.isDirectory() {
		if t.lockedIDsByDirectory == nil {
			t.buildLockIndex()
		}
		candidateIDs = t.lockedIDsByDirectory[target.FileId]
	}
	t.examinedLockCount += len(candidateIDs)
	for _, fileID := range candidateIDs {
		if file := t.findByID(fileID); file.isWithin(target.FileId) {
			if lock := t.getLock(file); lock != nil {
				locks = append(locks, lock)
			}
		}
	}
	return locks
}

func (t *transaction) buildLockIndex() {
	lookupCount := t.buffer.lookupCount
	t.lockedIDsByDirectory = map[uint64][]uint64{}
	for _, file := range t.listLockedFiles() {
		t.indexLockedFile(file.FileId, file.parent)
	}
	t.lockIndexCost, t.buffer.lookupCount = t.buffer.lookupCount-lookupCount, lookupCount
}

// indexLockedFile records that the locked file with fileID is beneath directory and its ancestors.
func (t *transaction) indexLockedFile(fileID uint64, directory *entry) {
	for ; directory != rootEntry; directory = directory.parent {
		t.buffer.lookupCount++
		fileIDs := t.lockedIDsByDirectory[directory.FileId]
		if index, found := slices.BinarySearch(fileIDs, fileID); !found {
			t.lockedIDsByDirectory[directory.FileId] = slices.Insert(fileIDs, index, fileID)
		}
	}
}

func (t *transaction) indexMovedLocks(moved *entry) {
	if t.lockedIDsByDirectory != nil {
		for _, lock := range t.findLocksWithin(moved) {
			t.indexLockedFile(lock.FileId, moved.parent)
		}
	}
}

func newLockedRefusal(lock *journalpb.Lock) *refusal {
	reason := newRefusal(api.CodeLocked, "%q is locked by user %q", lock.Path, lock.User)
	reason.Lock = lock
	return reason
}

func (t *transaction) checkLocks(target *entry) *refusal {
	for _, lock := range t.findLocksWithin(target) {
		if lock.User != t.command.User {
			return newLockedRefusal(lock)
		}
	}
	return nil
}

// selectLockTarget returns the entry at path. Unless expectedFileID is 0, it must have that ID.
func (t *transaction) selectLockTarget(path string, expectedFileID uint64) (*entry, *refusal) {
	file, reason := t.selectEntry(0, path)
	if reason == nil && cmp.Or(expectedFileID, file.FileId) != file.FileId {
		return nil, newConflict(file.Revision, "the file at %q has changed: its ID is %d, expected %d", path, file.FileId, expectedFileID)
	}
	if reason == nil {
		t.removeLeases(file, t.isLeaseExpired)
	}
	return file, reason
}

func (t *transaction) acquireLock(path string, expectedFileID uint64) *refusal {
	file, reason := t.selectLockTarget(path, expectedFileID)
	if reason != nil {
		return reason
	}
	if file.isDirectory() {
		return newRefusal(api.CodeInvalidRequest, "%q is a directory, which cannot be locked", path)
	}
	if t.result.Lock = t.getLock(file); t.result.Lock != nil {
		if reason = t.checkLocks(file); reason == nil && t.command.GetAcquireLock() != nil {
			t.detachLeases(file.FileId)
		}
		return reason
	}
	if t.head.LockCount == MaxLocksPerNamespace {
		return newRefusal(api.CodeTooLarge, "namespace has %d locks, which is the limit", MaxLocksPerNamespace)
	}
	t.head.LockCount++
	lock := &journalpb.Lock{FileId: file.FileId, User: t.command.User, Device: t.command.Device, TimeUnixNano: t.getEntryTime()}
	t.buffer.setRecord(newKey(prefixLock, t.namespace, file.FileId), lock)
	t.addChange(file.newLocationChange(api.ChangeLock))
	t.result.Lock = t.getLock(file)
	return nil
}

func (t *transaction) releaseLock(path string, isForced bool, expected *journalpb.Lock) *refusal {
	file, reason := t.selectLockTarget(path, expected.GetFileId())
	if reason != nil {
		return reason
	}
	lock, op := t.getLock(file), api.ChangeBreakLock
	switch {
	case lock == nil:
		return nil
	case cmp.Or(expected.GetUser(), lock.User) != lock.User || cmp.Or(expected.GetTimeUnixNano(), lock.TimeUnixNano) != lock.TimeUnixNano:
		return newConflict(file.Revision, "the lock of %q has changed: user %q holds it now", path, lock.User)
	case lock.User == t.command.User:
		op = api.ChangeUnlock
	case !isForced:
		return newLockedRefusal(lock)
	case !t.command.IsAdministrator && t.getCallerRole(t.command.User) != api.RoleOwner:
		return newRefusal(api.CodeForbidden, "only an owner or an administrator may break the lock of user %q", lock.User)
	}
	t.removeLock(file.FileId)
	t.addChange(file.newLocationChange(op))
	t.result.Lock = lock
	return nil
}

func (t *transaction) removeLock(fileID uint64) {
	t.head.LockCount--
	t.eraseLeases(fileID)
	t.buffer.deleteKey(newKey(prefixLock, t.namespace, fileID))
}
