package accounts

import (
	"cmp"
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// maxProfileBytes bounds a Profile, which every gateway caches.
const maxProfileBytes = 2 << 10

// Profile is what a provisioning system has stated about a user.
type Profile = controlpb.UserProfile

// GetSignInName returns the name by which an identity provider knows user. Unlike user.Name, it can change.
func GetSignInName(user *User) string { return cmp.Or(user.Profile.GetSignInName(), user.Name) }

func (c *Client) validateProfile(externalID string, profile *Profile) error {
	if size := profile.SizeVT(); size > maxProfileBytes {
		return api.NewProblem(api.CodeInvalidRequest, "the user's attributes have %d bytes, the limit is %d", size, maxProfileBytes)
	}
	return cmp.Or(api.CheckClusterVersion(c.control.Map().GetClusterVersion(), 4, "provisioning"), api.ValidateAccountName(profile.SignInName), api.ValidateExternalID(externalID))
}

// CreateProvisionedUser creates the user called profile.SignInName. An existing name fails with code AlreadyExists.
func (c *Client) CreateProvisionedUser(ctx context.Context, actor Identity, externalID string, profile *Profile, isDisabled bool) error {
	if err := c.validateProfile(externalID, profile); err != nil {
		return err
	}
	return c.executeAndRefresh(ctx, &controlpb.Command{
		CreateUser: &User{Name: profile.SignInName, ExternalId: externalID, Profile: profile, IsDisabled: isDisabled},
		AuditEvent: actor.NewEvent("user.create", profile.SignInName, "administrator=false external_id="+externalID),
	})
}

// ReplaceProfile fails with code AlreadyExists if base is no longer the user's record, and with
// code FailedPrecondition if another user has, or has had, the sign-in name.
func (c *Client) ReplaceProfile(ctx context.Context, actor Identity, base *User, externalID string, profile *Profile) error {
	if err := c.validateProfile(externalID, profile); err != nil {
		return err
	}
	detail := "sign_in_name=" + profile.SignInName + " external_id=" + externalID
	if profile.IsDeleted {
		detail += " deleted=true"
	}
	return c.executeAndRefresh(ctx, &controlpb.Command{
		UpdateUser: &controlpb.UserUpdate{Name: base.Name, ExternalId: &externalID, Profile: profile, BaseChangedAt: base.ChangedAt},
		AuditEvent: actor.NewEvent("user.update", base.Name, detail),
	})
}

// replaceProfile modifies user, which the caller then writes. A sign-in name stays reserved like the name of a user.
func (w *accountWriter) replaceProfile(user *User, profile *Profile) error {
	w.indexUserNames()
	folded := foldUserName(profile.SignInName)
	if folded != foldUserName(user.Name) {
		if owner, isReserved := w.batch.Get([]byte(prefixFoldedName + folded)); isReserved && string(owner) != user.Name {
			return rpc.Errorf(rpc.FailedPrecondition, "the name %q belongs to user %q", profile.SignInName, owner)
		}
		w.batch.Set([]byte(prefixFoldedName+folded), []byte(user.Name))
	}
	user.Profile = profile
	return nil
}

// RefreshCache makes the cached accounts include every committed change. Gateways only.
func (c *Client) RefreshCache(ctx context.Context) error {
	_, err := c.control.Refresh(ctx)
	return err
}

// GetCachedUser returns nil if the cache has no user called name. Gateways only.
func (c *Client) GetCachedUser(name string) *User {
	user, _ := c.cache.findUser(name)
	return user
}

// UserKey selects users by one field.
type UserKey struct{ foldedSignInName, externalID string }

// NewSignInKey ignores case, spacing and Unicode form.
func NewSignInKey(name string) UserKey { return UserKey{foldedSignInName: foldUserName(name)} }

// NewExternalKey selects no user if externalID is empty.
func NewExternalKey(externalID string) UserKey { return UserKey{externalID: externalID} }

// FindUsers returns the users that key selects, ordered by name. It is linearizable. Gateways only.
func (c *Client) FindUsers(ctx context.Context, key UserKey) (users []*User, err error) {
	if _, err := c.control.Refresh(ctx); err != nil {
		return nil, err
	}
	c.cache.mutex.RLock()
	defer c.cache.mutex.RUnlock()
	for _, name := range slices.Sorted(slices.Values(c.cache.namesByKey[key])) {
		users = append(users, c.cache.users[name])
	}
	return users, nil
}

// indexUserLocked updates namesByKey. previous may be nil.
func (a *accountCache) indexUserLocked(previous, user *User) {
	if previous != nil {
		if GetSignInName(previous) == GetSignInName(user) && previous.ExternalId == user.ExternalId {
			return
		}
		for _, key := range listUserKeys(previous) {
			if a.namesByKey[key] = slices.DeleteFunc(a.namesByKey[key], func(name string) bool { return name == user.Name }); len(a.namesByKey[key]) == 0 {
				delete(a.namesByKey, key)
			}
		}
	}
	for _, key := range listUserKeys(user) {
		a.namesByKey[key] = append(a.namesByKey[key], user.Name)
	}
}

func listUserKeys(user *User) []UserKey {
	keys := []UserKey{NewSignInKey(GetSignInName(user)), NewExternalKey(user.ExternalId)}
	return slices.DeleteFunc(keys, func(key UserKey) bool { return key == UserKey{} })
}
