package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/journal/journalpb"
)

// MaxLocksPerNamespace bounds the cost of moving or deleting a directory, which examines every lock.
const MaxLocksPerNamespace = 4096

// getLock returns nil unless file is locked.
func (v *view) getLock(file *entry) *journalpb.Lock {
	lock := getRecord[journalpb.Lock](v.state, newKey(prefixLock, v.namespace, file.FileId))
	if lock != nil {
		lock.Path = file.getPath()
	}
	return lock
}

// findLocksWithin returns the locks on target and on the files beneath it.
func (v *view) findLocksWithin(target *entry) (locks []*journalpb.Lock) {
	if v.head.LockCount == 0 {
		return nil
	}
	addLock := func(file *entry) {
		if lock := v.getLock(file); lock != nil {
			locks = append(locks, lock)
		}
	}
	if !target.isDirectory() {
		addLock(target)
		return locks
	}
	for key := range scanPrefix(v.state, newKey(prefixLock, v.namespace)) {
		_, fileID := cutLastInteger(key)
		if file := v.findByID(fileID); file.isWithin(target.FileId) {
			addLock(file)
		}
	}
	return locks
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

func (t *transaction) acquireLock(path string) *refusal {
	file, reason := t.selectEntry(0, path)
	if reason != nil {
		return reason
	}
	if file.isDirectory() {
		return newRefusal(api.CodeInvalidRequest, "%q is a directory, which cannot be locked", path)
	}
	if t.result.Lock = t.getLock(file); t.result.Lock != nil {
		return t.checkLocks(file)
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

func (t *transaction) releaseLock(path string, isForced bool) *refusal {
	file, reason := t.selectEntry(0, path)
	if reason != nil {
		return reason
	}
	lock, op := t.getLock(file), api.ChangeBreakLock
	switch {
	case lock == nil:
		return nil
	case lock.User == t.command.User:
		op = api.ChangeUnlock
	case !isForced:
		return newLockedRefusal(lock)
	case t.getRole(t.command.User) != api.RoleOwner:
		return newRefusal(api.CodeForbidden, "only an owner may break the lock of user %q", lock.User)
	}
	t.removeLock(file.FileId)
	t.addChange(file.newLocationChange(op))
	t.result.Lock = lock
	return nil
}

func (t *transaction) removeLock(fileID uint64) {
	t.head.LockCount--
	t.buffer.deleteKey(newKey(prefixLock, t.namespace, fileID))
}
