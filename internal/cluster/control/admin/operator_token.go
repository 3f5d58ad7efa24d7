package admin

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// readOperatorAccounts returns the device with deviceID, or nil, and the users that can own an operator's device with that ID, by name.
func (o *Operator) readOperatorAccounts(ctx context.Context, deviceID string) (device *accounts.Device, users map[string]*accounts.User, err error) {
	users = map[string]*accounts.User{}
	for delta := (&controlpb.AccountDelta{HasMore: true}); delta.GetHasMore(); {
		if delta, err = o.readChanges(ctx, &delta.Version); err != nil {
			return nil, nil, err
		}
		for _, change := range delta.GetChanges() {
			if name := change.User.GetName(); name == accounts.AdministratorName || name == accounts.FormatOperatorName(deviceID) {
				users[name] = change.User
			} else if change.Device.GetId() == deviceID {
				device = change.Device
			}
		}
	}
	return device, users, nil
}

// FindAdministrator returns the user of the operator's token, or nil unless it has an administrator's rights after the repetition of revoked.
func (o *Operator) FindAdministrator(ctx context.Context, token string, revoked []accounts.Grant) (*accounts.User, error) {
	device, users, err := o.readOperatorAccounts(ctx, accounts.NewDevice("", "", token).Id)
	if device == nil || device.IsRevoked || !accounts.CanAdminister(users[device.User], revoked) ||
		slices.ContainsFunc(revoked, func(grant accounts.Grant) bool { return grant.Kind == accounts.GrantDevice && grant.ID == device.Id }) {
		return nil, err
	}
	return users[device.User], nil
}

// AddOperatorToken makes a token that has never been used an operator's. Its user is a new one if
// accounts.AdministratorName is disabled or demoted, now or by revoked: its rights would also return to its other credentials.
func (o *Operator) AddOperatorToken(ctx context.Context, token string, revoked []accounts.Grant) error {
	device := accounts.NewDevice(accounts.AdministratorName, accounts.OperatorDeviceName, token)
	_, users, err := o.readOperatorAccounts(ctx, device.Id)
	if err != nil {
		return err
	}
	now := time.Now().UnixMilli()
	// Gateways recognize the operator's device by its name, and by a creation time that equals its user's.
	command := &controlpb.Command{RequestId: rand.Text(), UnixMs: users[device.User].GetCreatedUnixMs(), CreateDevice: device}
	if !accounts.CanAdminister(users[device.User], revoked) {
		device.User = accounts.FormatOperatorName(device.Id)
		command.UnixMs, command.CreateUser = now, &accounts.User{Name: device.User, IsAdministrator: true}
		command.AuditEvents = []*accounts.AuditEvent{{UnixMs: now, Action: "user.create", Target: device.User, Detail: "administrator=true by a restore"}}
	}
	command.AuditEvents = append(command.AuditEvents, &accounts.AuditEvent{UnixMs: now, Action: "device.create", Target: device.User + "/" + device.Id, Detail: "by a restore"})
	return o.router.Call(ctx, control.GroupID, control.MethodExecute, command, nil)
}

// RetainGrants adds digests to the RetainedGrants of the map.
func (o *Operator) RetainGrants(ctx context.Context, digests []uint64) error {
	for _, digest := range digests {
		update := &controlpb.MapUpdate{Update: &controlpb.MapUpdate_RetainedGrantDigest{RetainedGrantDigest: digest}}
		if err := o.router.Call(ctx, control.GroupID, control.MethodUpdateMap, update, nil); err != nil {
			return err
		}
	}
	return nil
}
