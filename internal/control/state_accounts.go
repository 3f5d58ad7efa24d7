package control

import (
	"crypto/sha256"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
	"github.com/tessera-drive/tessera/internal/rpc"
)

// maxAccountChanges is the number of records in one AccountDelta, about 1 MiB.
const maxAccountChanges = 8192

// accountWriter applies the user and device parts of one command.
type accountWriter struct {
	batch   kv.ReadWriter
	version uint64
}

func (w *accountWriter) applyCommand(command *controlpb.Command) (err error) {
	if command.CreateUser != nil || command.UpdateUser != nil || command.CreateDevice != nil || command.RevokeDevice != nil ||
		command.CreateInvitation != nil || command.CreateShareLink != nil || command.RevokeShareLink != nil {
		err = w.checkActor(command.AuditEvent.GetDeviceId())
	}
	if err == nil && command.CreateUser != nil {
		command.CreateUser.CreatedUnixMs = command.UnixMs
		err = w.createUser(command.CreateUser)
	}
	if err == nil && command.UpdateUser != nil {
		err = w.updateUser(command.UpdateUser)
	}
	if err == nil && command.CreateDevice != nil {
		command.CreateDevice.CreatedUnixMs = command.UnixMs
		if len(command.InvitationCodeHash) > 0 {
			err = w.redeemInvitation(command.InvitationCodeHash, command.CreateDevice)
		} else {
			err = w.createDevice(command.CreateDevice)
		}
	}
	if err == nil && command.RevokeDevice != nil {
		if readRecord[Device](w.batch, prefixDevice+command.RevokeDevice.Id).GetIsRevoked() {
			command.AuditEvent = nil // The first revocation has recorded it.
		}
		err = w.revokeDevice(command.RevokeDevice.User, command.RevokeDevice.Id)
	}
	if err == nil && command.CreateInvitation != nil {
		command.CreateInvitation.CreatedUnixMs = command.UnixMs
		err = w.createInvitation(command.CreateInvitation)
	}
	if err == nil && command.CreateShareLink != nil {
		command.CreateShareLink.CreatedUnixMs = command.UnixMs
		err = w.createShareLink(command.CreateShareLink)
	}
	if err == nil && command.RevokeShareLink != nil {
		err = w.revokeShareLink(command.RevokeShareLink)
	}
	return err
}

// checkActor keeps a revoked device from creating a successor through a gateway with a stale cache.
func (w *accountWriter) checkActor(deviceID string) error {
	if deviceID == "" {
		return nil
	}
	device := readRecord[Device](w.batch, prefixDevice+deviceID)
	if device == nil || device.IsRevoked || readRecord[User](w.batch, prefixUser+device.User).GetIsDisabled() {
		return rpc.Errorf(rpc.PermissionDenied, "device %q is revoked or its user is disabled", deviceID)
	}
	return nil
}

func (w *accountWriter) readUser(name string) (*User, error) {
	if user := readRecord[User](w.batch, prefixUser+name); user != nil {
		return user, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "user %q does not exist", name)
}

func (w *accountWriter) createUser(user *User) error {
	if _, exists := w.batch.Get([]byte(prefixUser + user.Name)); exists {
		return rpc.Errorf(rpc.AlreadyExists, "user %q already exists", user.Name)
	}
	w.writeUser(user)
	return nil
}

func (w *accountWriter) updateUser(update *controlpb.UserUpdate) error {
	user, err := w.readUser(update.Name)
	if err != nil {
		return err
	}
	if update.IsAdministrator != nil {
		user.IsAdministrator = *update.IsAdministrator
	}
	if update.IsDisabled != nil {
		user.IsDisabled = *update.IsDisabled
	}
	if err := w.updateAdministratorIndex(user, readCounter(w.batch, prefixDeviceCount+user.Name)); err != nil {
		return err
	}
	w.writeUser(user)
	return nil
}

func (w *accountWriter) createDevice(device *Device) error {
	if len(device.TokenHash) != sha256.Size {
		return rpc.Errorf(rpc.InvalidArgument, "token_hash has %d bytes, expected %d", len(device.TokenHash), sha256.Size)
	}
	deviceCount := readCounter(w.batch, formatCountKey(device))
	if deviceCount >= api.MaxDevicesPerUser {
		return rpc.Errorf(rpc.FailedPrecondition, "user %q has the maximum of %d devices; revoke one first",
			device.User, api.MaxDevicesPerUser)
	}
	return w.writeDevice(device, deviceCount+1)
}

func (w *accountWriter) revokeDevice(user, deviceID string) error {
	device := readRecord[Device](w.batch, prefixDevice+deviceID)
	if device == nil || device.User != user {
		return rpc.Errorf(rpc.NotFound, "user %q has no device with ID %q", user, deviceID)
	}
	if device.IsRevoked {
		return nil
	}
	device.IsRevoked = true
	return w.writeDevice(device, readCounter(w.batch, formatCountKey(device))-1)
}

// formatCountKey returns the key of the counter that includes device. Sessions are counted
// separately: they expire, so they cannot guarantee an administrator's access.
func formatCountKey(device *Device) string {
	if device.ExpiresUnixMs != 0 {
		return prefixSessionCount + device.User
	}
	return prefixDeviceCount + device.User
}

// updateAdministratorIndex records whether user can administer the cluster with deviceCount
// devices. It changes nothing and returns an error if no such user would remain.
func (w *accountWriter) updateAdministratorIndex(user *User, deviceCount uint64) error {
	key := prefixActiveAdmin + user.Name
	if user.IsAdministrator && !user.IsDisabled && deviceCount > 0 {
		w.batch.Set([]byte(key), nil)
		return nil
	}
	if _, wasActive := w.batch.Get([]byte(key)); !wasActive {
		return nil
	}
	for other := range w.batch.Scan([]byte(prefixActiveAdmin), kv.PrefixEnd([]byte(prefixActiveAdmin))) {
		if string(other) != key {
			w.batch.Delete([]byte(key))
			return nil
		}
	}
	return rpc.Errorf(rpc.FailedPrecondition, "user %q is the only administrator with a device and must keep access", user.Name)
}

func (w *accountWriter) writeUser(user *User) {
	user.ChangedAt = w.advanceVersion(user.ChangedAt)
	writeRecord(w.batch, prefixUser+user.Name, user)
	writeRecord(w.batch, formatNumberKey(prefixChange, w.version), &controlpb.AccountChange{User: user})
}

// writeDevice stores device and the new number of its user's devices.
func (w *accountWriter) writeDevice(device *Device, deviceCount uint64) error {
	user, err := w.readUser(device.User)
	if err != nil {
		return err
	}
	if device.ExpiresUnixMs == 0 {
		if err := w.updateAdministratorIndex(user, deviceCount); err != nil {
			return err
		}
	}
	device.ChangedAt = w.advanceVersion(device.ChangedAt)
	writeCounter(w.batch, formatCountKey(device), deviceCount)
	writeRecord(w.batch, prefixDevice+device.Id, device)
	writeRecord(w.batch, formatNumberKey(prefixChange, w.version), &controlpb.AccountChange{Device: device})
	return nil
}

// advanceVersion returns the next account version, and deletes the change at supersededVersion so
// that the change index holds one entry per record.
func (w *accountWriter) advanceVersion(supersededVersion uint64) uint64 {
	if supersededVersion != 0 {
		w.batch.Delete([]byte(formatNumberKey(prefixChange, supersededVersion)))
	}
	w.version++
	writeCounter(w.batch, keyAccountVersion, w.version)
	return w.version
}

// readAccountDelta returns the first page of the records that changed after baseVersion, or nil.
func readAccountDelta(stored kv.Reader, baseVersion uint64) *controlpb.AccountDelta {
	firstKey := formatNumberKey(prefixChange, baseVersion+1)
	changes := scanRecords[controlpb.AccountChange](stored, prefixChange, firstKey, maxAccountChanges)
	if len(changes) == 0 {
		return nil
	}
	return &controlpb.AccountDelta{
		BaseVersion: baseVersion, Version: getChangeVersion(changes[len(changes)-1]),
		Changes: changes, HasMore: len(changes) == maxAccountChanges,
	}
}
