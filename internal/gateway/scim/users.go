package scim

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/elimity-com/scim/schema"
	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// maxUpdateAttempts bounds the repetitions of an update that concurrent changes of the user's record invalidate.
const maxUpdateAttempts = 8

// profileAttributes are stored and returned. Apart from userName, externalId and active, all others are accepted and discarded.
var profileAttributes = []string{"displayName", "emails", "name"}

func newUserSchema() schema.Schema {
	stored := schema.CoreUserSchema()
	stored.Attributes = slices.DeleteFunc(stored.Attributes, func(attribute schema.CoreAttribute) bool {
		return attribute.Name() != "userName" && attribute.Name() != "active" && !slices.Contains(profileAttributes, attribute.Name())
	})
	return stored
}

// userStore implements store. The ID of a user is the hexadecimal form of the account's name, which never changes.
type userStore struct{ *Request }

func formatUserID(name string) string { return hex.EncodeToString([]byte(name)) }

// parseUserID returns "", which names no user, if id is invalid.
func parseUserID(id string) string {
	name, err := hex.DecodeString(id)
	if err != nil {
		return ""
	}
	return string(name)
}

// isDeleted is false once an administrator has enabled the account again.
func isDeleted(user *accounts.User) bool { return user.IsDisabled && user.Profile.GetIsDeleted() }

func convertUser(user *accounts.User) scim.Resource {
	attributes := scim.ResourceAttributes{"userName": accounts.GetSignInName(user), "active": !user.IsDisabled}
	_ = json.Unmarshal(user.Profile.GetAttributes(), &attributes) // It fails only for a user without a profile.
	return newResource(formatUserID(user.Name), user.ExternalId, user.CreatedUnixMs, attributes)
}

func newProfile(attributes scim.ResourceAttributes) *accounts.Profile {
	stored := maps.Clone(attributes)
	maps.DeleteFunc(stored, func(name string, value any) bool {
		elements, isList := value.([]any)
		return !slices.Contains(profileAttributes, name) || isList && len(elements) == 0
	})
	encoded, _ := json.Marshal(stored) // The values were decoded from JSON.
	return &accounts.Profile{SignInName: getText(attributes, "userName"), Attributes: encoded}
}

// findUser also returns a deleted user.
func (s userStore) findUser(ctx context.Context, id string) (*accounts.User, error) {
	if err := s.Accounts.RefreshCache(ctx); err != nil {
		return nil, err
	}
	if user := s.Accounts.GetCachedUser(parseUserID(id)); user != nil {
		return user, nil
	}
	return nil, scimerrors.ScimErrorResourceNotFound(id)
}

func (s userStore) findVisibleUser(ctx context.Context, id string) (*accounts.User, error) {
	user, err := s.findUser(ctx, id)
	if err == nil && isDeleted(user) {
		return nil, scimerrors.ScimErrorResourceNotFound(id)
	}
	return user, err
}

func (s userStore) getResource(ctx context.Context, id string) (scim.Resource, error) {
	user, err := s.findVisibleUser(ctx, id)
	if err != nil {
		return scim.Resource{}, err
	}
	return convertUser(user), nil
}

func (s userStore) listResources(ctx context.Context, parameters scim.ListRequestParams) (scim.Page, error) {
	selected, err := newSelection(parameters, userSchema)
	if err != nil {
		return scim.Page{}, err
	}
	var users []*accounts.User
	if name, isRequired := findRequiredText(selected.getExpression(), "userName"); isRequired {
		users, err = s.Accounts.FindUsers(ctx, accounts.NewSignInKey(name))
	} else if externalID, isRequired := findRequiredText(selected.getExpression(), "externalId"); isRequired {
		users, err = s.Accounts.FindUsers(ctx, accounts.NewExternalKey(externalID))
	} else {
		users, err = s.Accounts.ListUsers(ctx)
	}
	users = slices.DeleteFunc(users, func(user *accounts.User) bool {
		return isDeleted(user) || selected.validator != nil && !selected.isSelected(convertUser(user))
	})
	return newPage(users, parameters, convertUser), err
}

// createResource gives a deleted account back only to the same externalId, because a provider may reuse the name for another person.
func (s userStore) createResource(ctx context.Context, attributes scim.ResourceAttributes) (scim.Resource, error) {
	profile, externalID := newProfile(attributes), getText(attributes, "externalId")
	former, err := s.findFormerUser(ctx, externalID, profile.SignInName)
	if err != nil {
		return scim.Resource{}, err
	}
	if former != nil {
		attributes["active"] = attributes["active"] != false
		return s.updateUser(ctx, former, func(scim.ResourceAttributes) scim.ResourceAttributes { return attributes })
	}
	err = s.Accounts.CreateProvisionedUser(ctx, s.Actor, externalID, profile, attributes["active"] == false)
	if err == nil {
		return s.getResource(ctx, formatUserID(profile.SignInName))
	}
	if rpc.GetCode(err) != rpc.AlreadyExists {
		return scim.Resource{}, err
	}
	namesakes, findError := s.Accounts.FindUsers(ctx, accounts.NewSignInKey(profile.SignInName))
	if findError != nil || len(namesakes) != 1 || !isDeleted(namesakes[0]) {
		return scim.Resource{}, cmp.Or(findError, err)
	}
	return scim.Resource{}, api.NewProblem(api.CodeAlreadyExists,
		`the name belongs to the deleted user %q with another externalId; if this is the same person, run "tessera user enable"`, namesakes[0].Name)
}

// findFormerUser returns the deleted user that has externalID, or nil. Among several, signInName selects one.
func (s userStore) findFormerUser(ctx context.Context, externalID, signInName string) (*accounts.User, error) {
	if externalID == "" {
		return nil, nil
	}
	users, err := s.Accounts.FindUsers(ctx, accounts.NewExternalKey(externalID))
	users = slices.DeleteFunc(users, func(user *accounts.User) bool { return !isDeleted(user) })
	if err != nil || len(users) == 0 {
		return nil, err
	}
	for _, user := range users {
		if len(users) == 1 || accounts.NewSignInKey(accounts.GetSignInName(user)) == accounts.NewSignInKey(signInName) {
			return user, nil
		}
	}
	return nil, api.NewProblem(api.CodeAlreadyExists,
		`%d deleted users have the externalId %q, among them %q; run "tessera user enable" for the right one`, len(users), externalID, users[0].Name)
}

func (s userStore) replaceResource(ctx context.Context, id string, attributes scim.ResourceAttributes) (scim.Resource, error) {
	user, err := s.findVisibleUser(ctx, id)
	if err != nil {
		return scim.Resource{}, err
	}
	return s.updateUser(ctx, user, func(scim.ResourceAttributes) scim.ResourceAttributes { return attributes })
}

func (s userStore) patchResource(ctx context.Context, id string, operations []operation) (scim.Resource, error) {
	user, err := s.findVisibleUser(ctx, id)
	if err != nil {
		return scim.Resource{}, err
	}
	return s.updateUser(ctx, user, func(attributes scim.ResourceAttributes) scim.ResourceAttributes {
		delete(attributes, "active")
		for _, step := range operations {
			applyOperation(attributes, step)
		}
		return attributes
	})
}

// updateUser applies the result of modify. An absent "active" leaves the account enabled or disabled.
func (s userStore) updateUser(ctx context.Context, user *accounts.User, modify func(scim.ResourceAttributes) scim.ResourceAttributes) (scim.Resource, error) {
	id, active := formatUserID(user.Name), modify(convertUser(user).Attributes)["active"]
	if active == false {
		if err := s.disableUser(ctx, user.Name); err != nil {
			return scim.Resource{}, err
		}
		s.hasAppliedRemovals = true
	}
	err := s.updateProfile(ctx, id, func(current *accounts.User) (string, *accounts.Profile) {
		attributes := modify(convertUser(current).Attributes)
		return getText(attributes, "externalId"), newProfile(attributes)
	})
	if err == nil && active == true && user.IsDisabled {
		err = s.Accounts.UpdateUser(ctx, s.Actor, "", user.Name, api.UpdateUserRequest{IsDisabled: new(false)})
	}
	if err != nil {
		return scim.Resource{}, err
	}
	return s.getResource(ctx, id)
}

// disableUser also runs for a disabled user, because an earlier request may have failed before its confirmation.
func (s userStore) disableUser(ctx context.Context, name string) error {
	if err := s.Accounts.UpdateUser(ctx, s.Actor, "", name, api.UpdateUserRequest{IsDisabled: new(true)}); err != nil {
		return err
	}
	return s.ConfirmRevocation(ctx, accounts.Revocation{User: name})
}

func (s userStore) updateProfile(ctx context.Context, id string, compute func(*accounts.User) (externalID string, profile *accounts.Profile)) error {
	for range maxUpdateAttempts {
		user, err := s.findUser(ctx, id)
		if err != nil {
			return err
		}
		externalID, profile := compute(user)
		if externalID == user.ExternalId && proto.Equal(profile, user.Profile) {
			return nil
		}
		if err := s.Accounts.ReplaceProfile(ctx, s.Actor, user, externalID, profile); rpc.GetCode(err) != rpc.AlreadyExists {
			return err
		}
	}
	return api.NewProblem(api.CodeUnavailable, "user %q was changed during each of %d attempts; repeat the request", parseUserID(id), maxUpdateAttempts)
}

// deleteResource disables the account, removes it from its groups and erases its profile. It hides the user last, so that a retry completes the other steps.
func (s userStore) deleteResource(ctx context.Context, id string) error {
	user, err := s.findVisibleUser(ctx, id)
	if err == nil {
		err = s.disableUser(ctx, user.Name)
	}
	if err != nil {
		return err
	}
	for _, groupID := range user.GroupIds {
		if err := s.Accounts.RemoveGroupMembers(ctx, s.Actor, "", api.GroupID(groupID), []string{user.Name}); err != nil && api.GetCode(err) != api.CodeNotFound {
			return err
		}
	}
	if err := s.ConfirmRevocation(ctx, accounts.Revocation{}); err != nil {
		return err
	}
	return s.updateProfile(ctx, id, func(current *accounts.User) (string, *accounts.Profile) {
		return current.ExternalId, &accounts.Profile{SignInName: accounts.GetSignInName(current), IsDeleted: true}
	})
}
