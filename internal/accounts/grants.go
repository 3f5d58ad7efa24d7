package accounts

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// GrantKind says which fields of a Grant are set. Its values are stored.
type GrantKind string

// The kinds of Grant.
const (
	GrantDevice        GrantKind = "device"        // User, ID
	GrantSession       GrantKind = "session"       // User, ID
	GrantDerived       GrantKind = "derived"       // User, ID, RevokerID: the devices and links that device ID has created, in any history
	GrantEnabled       GrantKind = "enabled"       // User, StartUnixNano
	GrantAdministrator GrantKind = "administrator" // User, StartUnixNano
	GrantLink          GrantKind = "link"          // Namespace, ID
	GrantMembership    GrantKind = "membership"    // Namespace, User, StartUnixNano

	// Added in version 4.
	GrantRole GrantKind = "role" // Namespace, User, StartUnixNano, Role, Version, ExpiryUnixNano: each higher role and later expiry that the membership had before role version Version
	GrantFile GrantKind = "file" // Namespace, FileID, Version, StartUnixNano: a purged file, with its last revision and the time of that
	// GrantVersions has Namespace, ID and StartUnixNano: the purged_versions of a shard's revocation in base64, and its cutoff.
	GrantVersions GrantKind = "versions"

	GrantInvitation GrantKind = "invitation" // User, ID, StartUnixNano: a used or replaced invitation, with the hash of its code and its expiry time
	GrantIdentity   GrantKind = "identity"   // User, ID, StartUnixNano: the link to the OIDCIdentity with that hash

	GrantGroup       GrantKind = "group"        // ID: a deleted group
	GrantGroupMember GrantKind = "group_member" // ID, User, StartUnixNano: the membership of a user in a group
)

// IsPurge reports whether the repetition of a grant of this kind destroys data.
func (k GrantKind) IsPurge() bool { return k == GrantFile || k == GrantVersions }

// OutlastsRestorePoint reports whether a revocation of this kind stays in effect when an earlier restore point is restored. Those of
// credentials and accounts do. The others may be the damage that the restore repairs, and an administrator cannot always undo them.
func (k GrantKind) OutlastsRestorePoint() bool {
	switch k {
	case GrantDevice, GrantSession, GrantDerived, GrantLink, GrantInvitation, GrantIdentity, GrantEnabled, GrantAdministrator:
		return true
	default:
		return false
	}
}

// Grant identifies one period of access. Access that is given again is another Grant,
// so the revocation of a Grant can be repeated at any time, in any history.
type Grant struct {
	Kind          GrantKind `json:"kind"`
	Namespace     uint64    `json:"namespace,omitempty"`
	User          string    `json:"user,omitempty"`
	ID            string    `json:"id,omitempty"`
	RevokerID     string    `json:"revoker_id,omitempty"`
	StartUnixNano int64     `json:"start_unix_nano,omitempty"`
	Role          api.Role  `json:"role,omitempty"`
	FileID        uint64    `json:"file_id,omitempty"`
	Version       uint64    `json:"version,omitempty"`
	// ExpiryUnixNano is set if the revocation has shortened a membership.
	ExpiryUnixNano int64 `json:"expiry_unix_nano,omitempty"`
	// RetentionID is the value in clustermap.Map.RetainedGrants at the time of the revocation, or 0. Package revocations sets it.
	RetentionID uint64 `json:"retention_id,omitempty"`
}

func newEnabledGrant(user *User) Grant {
	return Grant{Kind: GrantEnabled, User: user.Name, StartUnixNano: cmp.Or(user.EnabledUnixMs, user.CreatedUnixMs) * int64(time.Millisecond)}
}

func newAdministratorGrant(user *User) Grant {
	return Grant{Kind: GrantAdministrator, User: user.Name, StartUnixNano: cmp.Or(user.PromotedUnixMs, user.CreatedUnixMs) * int64(time.Millisecond)}
}

func newDeviceGrant(device *Device) Grant {
	if device.ExpiresUnixMs != 0 {
		return Grant{Kind: GrantSession, User: device.User, ID: device.Id}
	}
	return Grant{Kind: GrantDevice, User: device.User, ID: device.Id}
}

// ListAdministratorGrants returns the grants that make user an enabled administrator.
func ListAdministratorGrants(user *User) []Grant {
	return []Grant{newEnabledGrant(user), newAdministratorGrant(user)}
}

// CanAdminister reports whether user is an enabled administrator, also after the repetition of revoked. user may be nil.
func CanAdminister(user *User, revoked []Grant) bool {
	return user.GetIsAdministrator() && !user.IsDisabled && !slices.ContainsFunc(revoked, func(grant Grant) bool {
		return slices.Contains(ListAdministratorGrants(user), grant)
	})
}

// IsCachedAdministrator reports whether the account cache has an administrator called name. Gateways only.
func (c *Client) IsCachedAdministrator(name string) bool {
	user, _ := c.cache.findUser(name)
	return user.GetIsAdministrator()
}

// ErrReplayPending refuses a request in a new history until the revocations of the earlier ones are in effect.
var ErrReplayPending = api.NewProblem(api.CodeUnavailable, "after a restore or a forced recovery, this gateway serves once it has repeated the earlier "+
	"revocations, which it reads from the storage nodes; start those, or remove the lost ones with the operator's token")

// GrantSet holds revoked grants across histories. Its methods must not block or call the Client.
type GrantSet interface {
	InsertGrant(grant Grant)
	ContainsGrant(grant Grant) bool
}

// TrackRevocations inserts each revoked device and each disabled or demoted user that this gateway sees into revokedGrants.
// In each history, Authenticate refuses the grants in that set until MarkRepeated. It must precede Run. Gateways only.
func (c *Client) TrackRevocations(revokedGrants GrantSet) { c.cache.revokedGrants = revokedGrants }

// MarkRepeated records that the account cache has the repeated revocations of historyID.
func (c *Client) MarkRepeated(historyID string) {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	c.cache.repeatedHistoryID = historyID
}

func (a *accountCache) setHistory(historyID string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.historyID = historyID
}

// isReplayed reports whether MarkRepeated has been called for historyID, or need not be. a may be nil.
func (a *accountCache) isReplayed(historyID string) bool {
	if a == nil || a.revokedGrants == nil {
		return true
	}
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.repeatedHistoryID == historyID
}

func (a *accountCache) isReplayPendingLocked() bool {
	return a.historyID != a.repeatedHistoryID && a.revokedGrants != nil
}

func (a *accountCache) isRevocationPendingLocked(grant Grant) bool {
	return a.isReplayPendingLocked() && a.revokedGrants.ContainsGrant(grant)
}

// reportEndedGrantsLocked precedes the application of change.
func (a *accountCache) reportEndedGrantsLocked(change *controlpb.AccountChange) {
	if a.revokedGrants == nil || getChangeVersion(change) <= a.version {
		return
	}
	if user := change.User; user != nil {
		if user.IsDisabled {
			a.revokedGrants.InsertGrant(newEnabledGrant(user))
		}
		// A delta has only the last of several changes.
		previous := cmp.Or(a.users[user.Name], user)
		if newEnabledGrant(previous) != newEnabledGrant(user) {
			a.revokedGrants.InsertGrant(newEnabledGrant(previous))
		}
		if previous.IsAdministrator && (!user.IsAdministrator || newAdministratorGrant(previous) != newAdministratorGrant(user)) {
			a.revokedGrants.InsertGrant(newAdministratorGrant(previous))
		}
	}
	if device := change.Device; device.GetIsRevoked() {
		a.revokedGrants.InsertGrant(newDeviceGrant(device))
	}
}

// checkReplayed returns ErrReplayPending unless MarkRepeated has been called for the control group's history. It precedes a sign-in,
// because the map shows a forced recovery later than the group accepts commands. A query of links reads the history linearizably.
func (c *Client) checkReplayed(ctx context.Context) error {
	_, err := c.queryShareLinks(ctx, &ShareLink{Id: "absent"})
	return err
}

// RepeatRevocation revokes grant if it is in effect. The account cache must be current. The error has
// code FailedPrecondition if the revocation would lock out the last administrator. Gateways only.
func (c *Client) RepeatRevocation(ctx context.Context, grant Grant) error {
	if grant.Kind == GrantGroup || grant.Kind == GrantGroupMember {
		return c.repeatGroupRevocation(ctx, grant)
	}
	command := c.buildRevocation(grant)
	if command == nil {
		return nil
	}
	command.AuditEvent.Detail = strings.TrimSpace(command.AuditEvent.Detail + " repeated in a new history")
	_, err := c.executeCommand(ctx, command)
	if code := rpc.GetCode(err); code == rpc.NotFound || code == rpc.PermissionDenied && grant.Kind == GrantInvitation {
		return nil
	}
	return err
}

// buildRevocation returns nil if the account cache shows that grant is not in effect.
func (c *Client) buildRevocation(grant Grant) *controlpb.Command {
	if grant.Kind == GrantLink {
		return &controlpb.Command{
			RevokeShareLink: &ShareLink{Namespace: grant.Namespace, Id: grant.ID},
			AuditEvent:      &AuditEvent{Action: "link.revoke", Target: api.NamespaceID(grant.Namespace).String(), Detail: "id=" + grant.ID},
		}
	}
	isGranted := func(device *Device) bool { return device.Id == grant.ID }
	switch user, exists := c.cache.findUser(grant.User); {
	case !exists:
	case grant.Kind == GrantInvitation:
		return buildInvitationRevocation(grant, c.clock.Now())
	case user.OidcIdentity != nil && grant == newIdentityGrant(user):
		update := &controlpb.UserUpdate{Name: user.Name, UnlinksOidcIdentity: true}
		if c.control.Map().GetClusterVersion() >= 4 { // A delayed command must not remove a later link.
			update.BaseChangedAt = user.ChangedAt
		}
		return &controlpb.Command{UpdateUser: update, AuditEvent: &AuditEvent{Action: "user.update", Target: user.Name, Detail: "unlink_oidc=true"}}
	case grant.Kind == GrantDerived || slices.ContainsFunc(c.cache.listUserDevices(user.Name), isGranted):
		return &controlpb.Command{
			RevokeDevice: &Device{User: user.Name, Id: grant.ID}, OriginalRevokerId: grant.RevokerID,
			AuditEvent: &AuditEvent{Action: "device.revoke", Target: user.Name + "/" + grant.ID},
		}
	case !user.IsDisabled && grant == newEnabledGrant(user):
		return &controlpb.Command{
			UpdateUser: &controlpb.UserUpdate{Name: user.Name, IsDisabled: new(true)},
			AuditEvent: &AuditEvent{Action: "user.update", Target: user.Name, Detail: "disabled=true"},
		}
	case user.IsAdministrator && grant == newAdministratorGrant(user):
		return &controlpb.Command{
			UpdateUser: &controlpb.UserUpdate{Name: user.Name, IsAdministrator: new(false)},
			AuditEvent: &AuditEvent{Action: "user.update", Target: user.Name, Detail: "administrator=false"},
		}
	}
	return nil
}
