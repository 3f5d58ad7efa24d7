package control

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
)

// accountCache is a gateway's copy of every user and of every device that is not revoked.
type accountCache struct {
	mutex          sync.RWMutex
	version        uint64
	users          map[string]*User
	devicesByToken map[[sha256.Size]byte]*Device
}

// applyDelta applies delta, which may be nil, and returns the revocations in it.
// isNewHistory first discards the cached records.
func (a *accountCache) applyDelta(delta *controlpb.AccountDelta, isNewHistory bool) []Revocation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isNewHistory {
		a.version, a.users, a.devicesByToken = 0, map[string]*User{}, map[[sha256.Size]byte]*Device{}
	}
	if delta.GetVersion() <= a.version || delta.BaseVersion > a.version {
		return nil
	}
	var revocations []Revocation
	for _, change := range delta.Changes {
		if user := change.User; user.GetChangedAt() > a.version {
			a.users[user.Name] = user
			if user.IsDisabled {
				revocations = append(revocations, Revocation{User: user.Name})
			}
		}
		if device := change.Device; device.GetChangedAt() > a.version {
			tokenHash := [sha256.Size]byte(device.TokenHash)
			a.devicesByToken[tokenHash] = device
			if device.IsRevoked {
				delete(a.devicesByToken, tokenHash)
				revocations = append(revocations, Revocation{User: device.User, DeviceID: device.Id})
			}
		}
	}
	a.version = delta.Version
	return revocations
}

func (a *accountCache) findIdentity(tokenHash [sha256.Size]byte) (Identity, bool) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	device := a.devicesByToken[tokenHash]
	user := a.users[device.GetUser()]
	if user == nil || user.IsDisabled || isSessionExpired(device) {
		return Identity{}, false
	}
	return Identity{User: user.Name, DeviceID: device.Id, DeviceName: device.Name, IsAdministrator: user.IsAdministrator}, true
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
