package accounts

import (
	"cmp"
	"crypto/sha256"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// MaxDeltaChanges is the number of records in one AccountDelta, about 1 MiB.
const MaxDeltaChanges = 8192

// accountWriter applies the user and device parts of one command.
type accountWriter struct {
	batch   kv.ReadWriter
	version uint64
	unixMs  int64
	// isVersion1 makes an entry of version 1 apply exactly as it did in that version.
	isVersion1 bool
	// grantUnixMs is unixMs, or 0 in an entry before version 3.
	grantUnixMs int64
	// hasOutbox is set from version 4 on.
	hasOutbox bool
}

var dailyDeviceLimit = dailyLimit{"devices", 2 * api.MaxDevicesPerUser}

// ReadVersion returns the version of the accounts in stored.
func ReadVersion(stored kv.Reader) uint64 { return records.ReadCounter(stored, keyAccountVersion) }

// ApplyCommand applies the account parts of command to a state at version. It returns the new version, also with an error.
func ApplyCommand(batch kv.ReadWriter, version uint64, command *controlpb.Command) (uint64, error) {
	writer := accountWriter{batch: batch, version: version, unixMs: command.UnixMs, isVersion1: command.FormatVersion < 2, hasOutbox: command.FormatVersion >= 4}
	if command.FormatVersion >= 3 {
		writer.grantUnixMs = command.UnixMs
	}
	err := writer.applyCommand(command)
	return writer.version, err
}

func (w *accountWriter) applyCommand(command *controlpb.Command) (err error) {
	if command.CreateUser != nil || command.UpdateUser != nil || command.CreateDevice != nil || command.RevokeDevice != nil ||
		command.CreateInvitation != nil || command.CreateShareLink != nil || command.RevokeShareLink != nil || command.RevokeShareLinksOfUser != nil ||
		command.ChangeGroup != nil {
		err = w.checkActor(command.AuditEvent.GetDeviceId())
	}
	if err == nil {
		err = w.checkActorIsUnlimited(command)
	}
	if err == nil && command.ChangeGroup != nil {
		err = w.changeGroup(command)
	}
	if err == nil && command.CreateUser != nil {
		command.CreateUser.CreatedUnixMs = command.UnixMs
		err = w.createUser(command.CreateUser)
	}
	if err == nil && command.UpdateUser != nil {
		err = w.updateUser(command.UpdateUser)
	}
	if err == nil && command.OidcIdentity != nil {
		err = w.linkOIDCIdentity(command.CreateDevice.GetUser(), command.OidcIdentity)
	}
	if err == nil && isInvitationRevocation(command) {
		return w.revokeInvitation(command.InvitationCodeHash, command.CreateDevice.User)
	}
	if err == nil && command.CreateDevice != nil {
		command.CreateDevice.CreatedUnixMs = command.UnixMs
		if len(command.InvitationCodeHash) > 0 {
			err = w.redeemInvitation(command.InvitationCodeHash, command.CreateDevice)
		} else {
			err = w.createDevice(command.CreateDevice, command.AuditEvent.GetDeviceId())
		}
	}
	if err == nil && command.RevokeDevice != nil {
		err = w.applyRevocation(command)
	}
	if err == nil && command.CreateInvitation != nil {
		command.CreateInvitation.CreatedUnixMs = command.UnixMs
		err = w.createInvitation(command.CreateInvitation)
	}
	if err == nil && command.CreateShareLink != nil {
		command.CreateShareLink.CreatedUnixMs = command.UnixMs
		err = w.createShareLink(command.CreateShareLink, command.AuditEvent.GetDeviceId())
	}
	if err == nil && command.RevokeShareLink != nil {
		err = w.revokeShareLink(command.RevokeShareLink)
	}
	if err == nil && command.RevokeShareLinksOfUser != nil {
		w.revokeShareLinksOfUser(command.RevokeShareLinksOfUser)
	}
	if err == nil && command.ReserveNamespace != nil {
		err = w.reserveNamespace(command.ReserveNamespace)
	}
	w.recordDeviceUses(command.RecordDeviceUses.GetUses())
	for _, grant := range command.CopiedGrants {
		w.batch.Delete([]byte(formatOutboxKey(grant)))
	}
	return err
}

// checkActor keeps a revoked device from creating a successor through a gateway with a stale cache.
func (w *accountWriter) checkActor(deviceID string) error {
	if deviceID == "" {
		return nil
	}
	device := records.Read[Device](w.batch, prefixDevice+deviceID)
	user := records.Read[User](w.batch, prefixUser+device.GetUser())
	isExpired := !w.isVersion1 && device.GetExpiresUnixMs() != 0 && w.unixMs >= device.GetExpiresUnixMs()
	if device == nil || device.IsRevoked || isExpired || user.GetIsDisabled() || isSessionEnded(device, user) {
		return rpc.Errorf(rpc.PermissionDenied, "device %q is revoked or expired, or its user is disabled", deviceID)
	}
	return nil
}

// isSessionEnded reports whether device is a browser session whose user has been disabled and enabled since its start.
func isSessionEnded(device *Device, user *User) bool {
	return device.ExpiresUnixMs != 0 && device.ChangedAt < user.GetEnabledAt()
}

func (w *accountWriter) readUser(name string) (*User, error) {
	if user := records.Read[User](w.batch, prefixUser+name); user != nil {
		return user, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "user %q does not exist", name)
}

func (w *accountWriter) createUser(user *User) error {
	if _, exists := w.batch.Get([]byte(prefixUser + user.Name)); exists {
		return rpc.Errorf(rpc.AlreadyExists, "user %q already exists", user.Name)
	}
	if !w.isVersion1 {
		if err := w.reserveUserName(user.Name); err != nil {
			return err
		}
	}
	w.writeUser(user)
	return nil
}

func (w *accountWriter) updateUser(update *controlpb.UserUpdate) error {
	user, err := w.readUser(update.Name)
	if err != nil {
		return err
	}
	if update.BaseChangedAt != 0 && update.BaseChangedAt != user.ChangedAt {
		return rpc.Errorf(rpc.AlreadyExists, "user %q already has changed_at %d, and base_changed_at is %d", user.Name, user.ChangedAt, update.BaseChangedAt)
	}
	wasAdministrator, wasDisabled := user.IsAdministrator, user.IsDisabled
	if update.IsAdministrator != nil {
		user.IsAdministrator = *update.IsAdministrator
	}
	if update.IsDisabled != nil {
		user.IsDisabled = *update.IsDisabled
	}
	if update.ExternalId != nil {
		user.ExternalId = *update.ExternalId
	}
	if update.Profile != nil {
		if err := w.replaceProfile(user, update.Profile); err != nil {
			return err
		}
	}
	if err := w.updateAdministratorIndex(user, records.ReadCounter(w.batch, prefixDeviceCount+user.Name)); err != nil {
		return err
	}
	if !wasDisabled && user.IsDisabled {
		w.recordRevocation(newEnabledGrant(user))
	}
	if wasAdministrator && !user.IsAdministrator {
		w.recordRevocation(newAdministratorGrant(user))
	}
	if update.UnlinksOidcIdentity {
		w.unlinkOIDCIdentity(user)
	}
	// Marking the return of access also covers a user who lost it in version 1.
	if !w.isVersion1 && wasDisabled && !user.IsDisabled {
		user.EnabledAt, user.EnabledUnixMs = w.version+1, w.grantUnixMs
	}
	if !w.isVersion1 && !wasAdministrator && user.IsAdministrator {
		user.PromotedAt, user.PromotedUnixMs = w.version+1, w.grantUnixMs
	}
	if update.EnabledUnixMs > user.EnabledUnixMs {
		user.EnabledAt, user.EnabledUnixMs = w.version+1, update.EnabledUnixMs
	}
	if update.PromotedUnixMs > user.PromotedUnixMs {
		user.PromotedAt, user.PromotedUnixMs = w.version+1, update.PromotedUnixMs
	}
	w.writeUser(user)
	return nil
}

func (w *accountWriter) createDevice(device *Device, creatorID string) error {
	if len(device.TokenHash) != sha256.Size {
		return rpc.Errorf(rpc.InvalidArgument, "token_hash has %d bytes, expected %d", len(device.TokenHash), sha256.Size)
	}
	deviceCount := records.ReadCounter(w.batch, formatCountKey(device))
	if deviceCount >= api.MaxDevicesPerUser {
		return rpc.Errorf(rpc.FailedPrecondition, "user %q has the maximum of %d devices; revoke one first",
			device.User, api.MaxDevicesPerUser)
	}
	if err := w.countDailyUse(dailyDeviceLimit, device.User); err != nil {
		return err
	}
	w.recordOrigins(device.User, prefixDevice+device.Id, creatorID)
	return w.writeDevice(device, deviceCount+1)
}

func (w *accountWriter) applyRevocation(command *controlpb.Command) error {
	user, deviceID := command.RevokeDevice.User, command.RevokeDevice.Id
	wasRevoked := records.Read[Device](w.batch, prefixDevice+deviceID).GetIsRevoked()
	if err := w.revokeDevice(user, deviceID); err != nil {
		return err
	}
	hasRevokedOthers, err := w.revokeDerivedCredentials(user, deviceID, cmp.Or(command.OriginalRevokerId, command.AuditEvent.GetDeviceId()), command.AuditEvent)
	if wasRevoked && !hasRevokedOthers {
		command.AuditEvent = nil // The first revocation has recorded it.
	}
	return err
}

func (w *accountWriter) revokeDevice(user, deviceID string) error {
	device := records.Read[Device](w.batch, prefixDevice+deviceID)
	if device == nil || device.User != user {
		return rpc.Errorf(rpc.NotFound, "user %q has no device with ID %q", user, deviceID)
	}
	if device.IsRevoked {
		return nil
	}
	device.IsRevoked = true
	err := w.writeDevice(device, records.ReadCounter(w.batch, formatCountKey(device))-1)
	if err == nil && !w.isVersion1 {
		w.batch.Delete([]byte(formatOriginKey(user, prefixDevice+deviceID)))
		w.deleteDeviceUse(deviceID)
		if isExpired := device.ExpiresUnixMs != 0 && w.unixMs >= device.ExpiresUnixMs; !isExpired {
			w.recordRevocation(newDeviceGrant(device))
		}
		endUnixMs := cmp.Or(device.ExpiresUnixMs, w.unixMs)
		ScheduleDeletion(w.batch, prefixDevice+device.Id, endUnixMs)
		ScheduleDeletion(w.batch, records.FormatNumberKey(prefixChange, device.ChangedAt), endUnixMs)
	}
	return err
}

// isRestricted reports whether device cannot guarantee an administrator's access.
func isRestricted(device *Device) bool {
	return device.ExpiresUnixMs != 0 || device.IsBackup || device.Namespace != 0
}

// formatCountKey returns the key of the counter that includes device. Restricted devices are counted separately.
func formatCountKey(device *Device) string {
	if isRestricted(device) {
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
	records.Write(w.batch, prefixUser+user.Name, user)
	records.Write(w.batch, records.FormatNumberKey(prefixChange, w.version), &controlpb.AccountChange{User: user})
}

// writeDevice stores device and the new number of its user's devices.
func (w *accountWriter) writeDevice(device *Device, deviceCount uint64) error {
	user, err := w.readUser(device.User)
	if err != nil {
		return err
	}
	if !isRestricted(device) {
		if err := w.updateAdministratorIndex(user, deviceCount); err != nil {
			return err
		}
	}
	device.ChangedAt = w.advanceVersion(device.ChangedAt)
	records.WriteCounter(w.batch, formatCountKey(device), deviceCount)
	records.Write(w.batch, prefixDevice+device.Id, device)
	records.Write(w.batch, records.FormatNumberKey(prefixChange, w.version), &controlpb.AccountChange{Device: device})
	return nil
}

// advanceVersion returns the next account version, and deletes the change at supersededVersion so
// that the change index holds one entry per record.
func (w *accountWriter) advanceVersion(supersededVersion uint64) uint64 {
	if supersededVersion != 0 {
		w.batch.Delete([]byte(records.FormatNumberKey(prefixChange, supersededVersion)))
	}
	w.version++
	records.WriteCounter(w.batch, keyAccountVersion, w.version)
	return w.version
}

// ReadDelta returns the first page of the records that changed after baseVersion, or nil.
func ReadDelta(stored kv.Reader, baseVersion uint64) *controlpb.AccountDelta {
	firstKey := records.FormatNumberKey(prefixChange, baseVersion+1)
	changes := records.Scan[controlpb.AccountChange](stored, prefixChange, firstKey, MaxDeltaChanges)
	// The newest change may be that of a deleted device.
	delta := &controlpb.AccountDelta{BaseVersion: baseVersion, Version: records.ReadCounter(stored, keyAccountVersion), Changes: changes}
	delta.DeletedVersion = records.ReadCounter(stored, keyDeletedVersion)
	if len(changes) == MaxDeltaChanges {
		delta.Version, delta.HasMore = getChangeVersion(changes[len(changes)-1]), true
	}
	if delta.Version <= baseVersion {
		return nil
	}
	return delta
}
