// Package locks tracks which files other users have locked on the server. It has no I/O.
package locks

import (
	"fmt"

	"github.com/tessera-drive/tessera/api"
)

// Table maps each file that another user has locked to that user. It is nil until the locks have been listed.
type Table map[api.FileID]string

// NewTable returns the table of ownUser. The listing may be newer than the journal entries that are applied next.
func NewTable(listing []api.Lock, ownUser string) Table {
	table := Table{}
	for _, lock := range listing {
		if lock.User != ownUser {
			table[lock.FileID] = lock.User
		}
	}
	return table
}

// ApplyChange records a change that user committed. It returns the holder of the lock that this ends, or "".
func (t Table) ApplyChange(change api.Change, user, ownUser string) (formerHolder string) {
	switch change.Op {
	case api.ChangeLock, api.ChangeUnlock, api.ChangeBreakLock:
		formerHolder = t[change.FileID]
		delete(t, change.FileID)
	}
	if change.Op != api.ChangeLock {
		return formerHolder
	}
	if user != ownUser {
		t[change.FileID] = user
	}
	return ""
}

// CheckWritable returns an error that names the holder if another user has locked the file.
func (t Table) CheckWritable(fileID api.FileID) error {
	if holder, isLocked := t[fileID]; isLocked {
		return fmt.Errorf("locked by user %q", holder)
	}
	return nil
}
