package journal

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// The leases of a file exist only while their user holds its lock, so they bind every interface. A directory
// has no lock: its leases are stored here, and gateways enforce them for WebDAV requests.

const (
	maxLeasesPerEntry = 16
	// maxWebDAVStateBytes bounds the leases and properties of one entry.
	maxWebDAVStateBytes = 32 << 10
)

func (v *view) newWebDAVKey(fileID uint64) []byte { return newKey(prefixWebDAV, v.namespace, fileID) }

// getWebDAVState returns an empty state if none is stored.
func (v *view) getWebDAVState(fileID uint64) *journalpb.WebDAVState {
	if state := getRecord[journalpb.WebDAVState](v.state, v.newWebDAVKey(fileID)); state != nil {
		return state
	}
	return &journalpb.WebDAVState{}
}

func (t *transaction) storeWebDAVState(fileID uint64, state *journalpb.WebDAVState) {
	key := t.newWebDAVKey(fileID)
	if state.SizeVT() > 0 {
		t.buffer.setRecord(key, state)
	} else if _, isStored := t.state.Get(key); isStored {
		t.buffer.deleteKey(key)
	}
}

// loadWebDAVState makes no lookup before version 4, because lookups count against the limits of a command.
func (t *transaction) loadWebDAVState(fileID uint64) *journalpb.WebDAVState {
	if t.shard.FormatVersion < 4 {
		return &journalpb.WebDAVState{}
	}
	return t.getWebDAVState(fileID)
}

// eraseWebDAVState follows the purge of fileID.
func (t *transaction) eraseWebDAVState(fileID uint64) {
	if t.loadWebDAVState(fileID).SizeVT() > 0 {
		t.buffer.deleteKey(t.newWebDAVKey(fileID))
	}
}

// eraseLeases follows the end of the lock of fileID.
func (t *transaction) eraseLeases(fileID uint64) {
	if state := t.loadWebDAVState(fileID); len(state.Leases) > 0 {
		state.Leases, state.OwnsLock = nil, false
		t.storeWebDAVState(fileID, state)
	}
}

// detachLeases makes the existing lock of fileID outlast its leases.
func (t *transaction) detachLeases(fileID uint64) {
	if t.shard.FormatVersion < 5 {
		return
	}
	if state := t.getWebDAVState(fileID); state.OwnsLock {
		state.OwnsLock = false
		t.storeWebDAVState(fileID, state)
	}
}

// removeLeases removes the selected leases of file, and with the last one the lock that they took. It returns the new state.
func (t *transaction) removeLeases(file *entry, isSelected func(*journalpb.Lease) bool) *journalpb.WebDAVState {
	state := t.loadWebDAVState(file.FileId)
	if !slices.ContainsFunc(state.Leases, isSelected) {
		return state
	}
	if state.Leases = slices.DeleteFunc(state.Leases, isSelected); len(state.Leases) == 0 && state.OwnsLock {
		state.OwnsLock = false
		t.removeLock(file.FileId)
		t.addChange(file.newLocationChange(api.ChangeUnlock))
	}
	t.storeWebDAVState(file.FileId, state)
	return state
}

func (t *transaction) isLeaseExpired(lease *journalpb.Lease) bool {
	return lease.ExpiryUnixNano <= t.leaderTime
}

func (t *transaction) executeWebDAVCommand(command *journalpb.WebDAVCommand) *refusal {
	file := t.findByID(command.FileId)
	if file == nil {
		return newConflict(0, "file ID %d does not exist", command.FileId)
	}
	if command.AcquiredLease != nil {
		return t.acquireLease(file, command.AcquiredLease, command.LeaseNanos)
	}
	state := t.removeLeases(file, t.isLeaseExpired)
	token := command.RefreshedToken + command.ReleasedToken
	isNamed := func(lease *journalpb.Lease) bool { return lease.Token == token && lease.User == t.command.User }
	index := slices.IndexFunc(state.Leases, isNamed)
	switch {
	case token != "" && index < 0:
		return newConflict(file.Revision, "user %q holds no lock of %q with the token %.100q", t.command.User, file.getPath(), token)
	case command.ReleasedToken != "":
		t.removeLeases(file, isNamed)
		return nil
	case command.RefreshedToken != "":
		state.Leases[index].ExpiryUnixNano = t.leaderTime + command.LeaseNanos
	case command.SeenRevision != 0:
		state.SeenDevice, state.SeenRevision = t.command.Device, command.SeenRevision
	case command.FailedUploadRevision != 0:
		state.FailedUploadRevision, state.FailedUploadUnixNano = command.FailedUploadRevision, t.leaderTime
	case len(command.Properties) > 0:
		if lock := t.getLock(file); lock != nil && lock.User != t.command.User {
			return newLockedRefusal(lock)
		}
		state.Properties = patchProperties(state.Properties, command.Properties)
	}
	return t.storeBoundedWebDAVState(file, state)
}

func (t *transaction) storeBoundedWebDAVState(file *entry, state *journalpb.WebDAVState) *refusal {
	if size := (&journalpb.WebDAVState{Leases: state.Leases, Properties: state.Properties}).SizeVT(); size > maxWebDAVStateBytes {
		return newRefusal(api.CodeTooLarge, "the properties and locks of %q would have %d bytes, the limit is %d", file.getPath(), size, maxWebDAVStateBytes)
	}
	t.storeWebDAVState(file.FileId, state)
	return nil
}

func patchProperties(properties, changes []*journalpb.Property) []*journalpb.Property {
	for _, change := range changes {
		properties = slices.DeleteFunc(properties, func(stored *journalpb.Property) bool {
			return stored.Name == change.Name && stored.Space == change.Space
		})
		if change.Element != nil {
			properties = append(properties, change)
		}
	}
	return properties
}

func (t *transaction) acquireLease(file *entry, requested *journalpb.Lease, leaseNanos int64) *refusal {
	state := t.removeLeases(file, t.isLeaseExpired)
	inherited := slices.DeleteFunc(t.listAncestorLeases(file.parent), func(lease *journalpb.Lease) bool { return !lease.IsRecursive || t.isLeaseExpired(lease) })
	for _, held := range slices.Concat(state.Leases, inherited) {
		if !held.IsShared || !requested.IsShared || len(state.Leases) == maxLeasesPerEntry {
			return newRefusal(api.CodeLocked, "%q is locked by user %q", file.getPath(), held.User)
		}
	}
	var reason *refusal
	if !file.isDirectory() {
		state.OwnsLock = state.OwnsLock || t.getLock(file) == nil
		reason = t.acquireLock(file.getPath(), file.FileId)
	} else if requested.IsRecursive {
		reason = t.checkLocks(file)
	}
	if reason != nil {
		return reason
	}
	state.Leases = append(state.Leases, &journalpb.Lease{
		Token: requested.Token, User: t.command.User, Owner: requested.Owner,
		IsShared: requested.IsShared, IsRecursive: requested.IsRecursive, ExpiryUnixNano: t.leaderTime + leaseNanos,
	})
	return t.storeBoundedWebDAVState(file, state)
}

// listAncestorLeases returns the leases of parent, which may be nil, and the recursive ones of its ancestors.
func (v *view) listAncestorLeases(parent *entry) (leases []*journalpb.Lease) {
	for ancestor := parent; ancestor != nil; ancestor = ancestor.parent {
		for _, lease := range v.getWebDAVState(ancestor.FileId).Leases {
			if lease.IsRecursive || ancestor == parent {
				lease.FileId, lease.Path = ancestor.FileId, ancestor.getPath()
				leases = append(leases, lease)
			}
		}
	}
	return leases
}
