package accounts

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// accountCache is a gateway's copy of every user, of every group and of every device that is not revoked.
type accountCache struct {
	clock         *clock.Clock
	revokedGrants GrantSet
	// nextExpiryUnixMs is at most the first expiry that NotifyExpiredSessions has not reported. Client.applyMutex guards its changes.
	nextExpiryUnixMs atomic.Int64
	// usersWithLostGroups holds the users that notifyGroupRemovalsLocked has not reported. Client.applyMutex guards it.
	usersWithLostGroups map[string]bool

	mutex          sync.RWMutex
	version        uint64
	users          map[string]*User
	groups         map[uint64]*Group // It includes deleted groups.
	devicesByToken map[[sha256.Size]byte]*Device
	// namesByKey indexes users.
	namesByKey map[UserKey][]string
	// devicesByUser holds the same devices, oldest change first.
	devicesByUser map[string][]*Device
	// operatorCandidates holds, by ID, each device named OperatorDeviceName whose user is AdministratorName or its FormatOperatorName.
	operatorCandidates map[string]*Device
	// The records are those of historyID. They may lack the revocation of revokedGrants until that equals repeatedHistoryID.
	historyID, repeatedHistoryID string
}

// applyDelta applies delta, which may be nil, and returns the revocations in it.
// isNewHistory first discards the cached records.
func (a *accountCache) applyDelta(delta *controlpb.AccountDelta, isNewHistory bool) []Revocation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isNewHistory {
		a.version, a.users, a.devicesByToken = 0, map[string]*User{}, map[[sha256.Size]byte]*Device{}
		a.namesByKey = map[UserKey][]string{}
		a.devicesByUser, a.operatorCandidates, a.groups = map[string][]*Device{}, map[string]*Device{}, map[uint64]*Group{}
	}
	if delta.GetVersion() <= a.version || delta.BaseVersion > a.version {
		return nil
	}
	var revocations []Revocation
	for _, change := range delta.Changes {
		a.reportEndedGrantsLocked(change)
		if group := change.Group; group.GetChangedAt() > a.version {
			a.groups[group.Id] = group
		}
		if user := change.User; user.GetChangedAt() > a.version {
			previous := a.users[user.Name]
			a.users[user.Name] = user
			a.indexUserLocked(previous, user)
			a.recordLostGroups(previous, user)
			hasMissedDisabling := previous != nil && !previous.IsDisabled && previous.EnabledAt != user.EnabledAt
			if user.IsDisabled || hasMissedDisabling {
				revocations = append(revocations, Revocation{User: user.Name})
			}
		}
		if device := change.Device; device.GetChangedAt() > a.version {
			if device.Name == OperatorDeviceName && (device.User == AdministratorName || device.User == FormatOperatorName(device.Id)) {
				a.operatorCandidates[device.Id] = device
			}
			if device.ExpiresUnixMs != 0 && !device.IsRevoked {
				a.nextExpiryUnixMs.Store(min(a.nextExpiryUnixMs.Load(), device.ExpiresUnixMs))
			}
			tokenHash := [sha256.Size]byte(device.TokenHash)
			if a.removeDeviceLocked(tokenHash); device.IsRevoked {
				revocations = append(revocations, Revocation{User: device.User, DeviceID: device.Id})
			} else {
				a.devicesByToken[tokenHash], a.devicesByUser[device.User] = device, append(a.devicesByUser[device.User], device)
			}
		}
	}
	a.version = delta.Version
	return revocations
}

func (a *accountCache) findIdentity(tokenHash [sha256.Size]byte) (Identity, bool) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	device := a.findDeviceLocked(tokenHash)
	user := a.users[device.GetUser()]
	if user == nil || user.IsDisabled || a.isSessionExpired(device) {
		return Identity{}, false
	}
	if a.isRevocationPendingLocked(newDeviceGrant(device)) || a.isRevocationPendingLocked(newEnabledGrant(user)) {
		return Identity{}, false
	}
	isAdministrator := user.IsAdministrator && device.Namespace == 0 && !a.isRevocationPendingLocked(newAdministratorGrant(user))
	return Identity{
		User: user.Name, DeviceID: device.Id, DeviceName: device.Name, IsAdministrator: isAdministrator && !device.IsBackup, IsOperator: a.isOperatorLocked(device.Id),
		IsBackup: device.IsBackup, CanBackUp: isAdministrator, Namespace: api.NamespaceID(device.Namespace),
		ExpiresUnixMs: device.ExpiresUnixMs, IsReplayPending: a.isReplayPendingLocked(),
	}, true
}

// isOperatorLocked reports whether the command that created its user also created the device, which may be revoked.
func (a *accountCache) isOperatorLocked(deviceID string) bool {
	device := a.operatorCandidates[deviceID]
	return device != nil && device.CreatedUnixMs == a.users[device.User].GetCreatedUnixMs()
}

// affectsOperator reports whether revocation can include the device with Identity.IsOperator.
func (a *accountCache) affectsOperator(revocation Revocation) bool {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	if revocation.DeviceID != "" {
		return a.isOperatorLocked(revocation.DeviceID)
	}
	for _, device := range a.operatorCandidates {
		if device.User == revocation.User {
			return true
		}
	}
	return revocation.User == AdministratorName
}

// forgetDevice removes a session whose record the control group has deleted.
func (a *accountCache) forgetDevice(device *Device) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.removeDeviceLocked([sha256.Size]byte(device.TokenHash))
}

func (a *accountCache) removeDeviceLocked(tokenHash [sha256.Size]byte) {
	if removed := a.devicesByToken[tokenHash]; removed != nil {
		delete(a.devicesByToken, tokenHash)
		a.devicesByUser[removed.User] = slices.DeleteFunc(a.devicesByUser[removed.User], func(device *Device) bool { return device == removed })
	}
}

func (a *accountCache) findUser(name string) (*User, bool) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	user, found := a.users[name]
	return user, found
}

// listUsers returns every user, ordered by name.
func (a *accountCache) listUsers() []*User {
	a.mutex.RLock()
	users := slices.Collect(maps.Values(a.users))
	a.mutex.RUnlock()
	slices.SortFunc(users, func(x, y *User) int { return cmp.Compare(x.Name, y.Name) })
	return users
}

// listUserDevices returns the devices and unexpired sessions of user, oldest first.
func (a *accountCache) listUserDevices(user string) []*Device {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(a.devicesByUser[user]), a.isSessionExpired)
}

// listDevices returns the devices that satisfy isSelected, oldest first.
func (a *accountCache) listDevices(isSelected func(*Device) bool) []*Device {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	var devices []*Device
	for _, device := range a.devicesByToken {
		if isSelected(device) {
			devices = append(devices, device)
		}
	}
	slices.SortFunc(devices, func(x, y *Device) int { return cmp.Compare(x.ChangedAt, y.ChangedAt) })
	return devices
}
