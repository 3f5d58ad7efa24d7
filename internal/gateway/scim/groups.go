package scim

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/scim2/filter-parser/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
)

// maxListedMembers bounds the members of all groups in one page.
const maxListedMembers = 500_000

// groupStore implements store.
type groupStore struct {
	*Request
	includesMembers bool
}

// selectsMembers applies the parameters attributes and excludedAttributes to the only attribute that can be large.
func selectsMembers(request *http.Request) bool {
	query := request.URL.Query()
	namesMembers := func(parameter string) bool { return strings.Contains(strings.ToLower(query.Get(parameter)), "members") }
	return !namesMembers("excludedAttributes") && (query.Get("attributes") == "" || namesMembers("attributes"))
}

type groupMember struct {
	Value   string `json:"value"`
	Display string `json:"display"`
}

func newGroupResource(group *accounts.Group) scim.Resource {
	return newResource(api.GroupID(group.Id).String(), group.ExternalId, group.CreatedUnixMs, scim.ResourceAttributes{"displayName": group.Name})
}

func (s groupStore) convertGroup(group *accounts.Group) scim.Resource {
	resource := newGroupResource(group)
	if s.includesMembers {
		members := []groupMember{}
		for _, name := range slices.Sorted(slices.Values(s.Accounts.ListCachedGroupMembers(api.GroupID(group.Id)))) {
			members = append(members, groupMember{formatUserID(name), name})
		}
		resource.Attributes["members"] = members
	}
	return resource
}

// findGroup makes the account cache current.
func (s groupStore) findGroup(ctx context.Context, id string) (*accounts.Group, error) {
	groupID, err := api.ParseGroupID(id)
	if err != nil {
		return nil, scimerrors.ScimErrorResourceNotFound(id)
	}
	if err := s.Accounts.RefreshCache(ctx); err != nil {
		return nil, err
	}
	return s.Accounts.GetGroup(ctx, groupID)
}

func (s groupStore) getResource(ctx context.Context, id string) (scim.Resource, error) {
	group, err := s.findGroup(ctx, id)
	if err != nil {
		return scim.Resource{}, err
	}
	return s.convertGroup(group), nil
}

func (s groupStore) listResources(ctx context.Context, parameters scim.ListRequestParams) (scim.Page, error) {
	selected, err := newSelection(parameters, groupSchema)
	if err != nil {
		return scim.Page{}, err
	}
	groups, err := s.Accounts.ListGroups(ctx)
	requiredID, requiresID := findRequiredText(selected.getExpression(), "id")
	groups = slices.DeleteFunc(groups, func(group *accounts.Group) bool {
		resource := newGroupResource(group)
		if requiresID && resource.ID != requiredID {
			return true
		}
		if slices.Contains(selected.attributeNames, "members") {
			var members []any
			for _, name := range s.Accounts.ListCachedGroupMembers(api.GroupID(group.Id)) {
				members = append(members, map[string]any{"value": formatUserID(name), "display": name})
			}
			resource.Attributes["members"] = members
		}
		return !selected.isSelected(resource)
	})
	memberCount := 0
	page := newPage(groups, parameters, func(group *accounts.Group) scim.Resource {
		if memberCount += int(group.MemberCount); s.includesMembers && memberCount > maxListedMembers {
			err = api.NewProblem(api.CodeInvalidRequest, "the page has more than %d members; lower count, or send excludedAttributes=members", maxListedMembers)
			return scim.Resource{}
		}
		return s.convertGroup(group)
	})
	return page, err
}

// groupChange is the combined effect of the operations of a request.
type groupChange struct {
	name, externalID *string
	// removesOthers removes the members that isMemberByName lacks.
	removesOthers  bool
	isMemberByName map[string]bool
}

func newGroupReplacement(attributes scim.ResourceAttributes) (change groupChange, err error) {
	change.name = new(getText(attributes, "displayName"))
	if externalID, isPresent := attributes["externalId"].(string); isPresent {
		change.externalID = &externalID
	}
	// A request without members, such as a rename, keeps them.
	if members, isPresent := attributes["members"]; isPresent {
		err = change.addOperation(operation{op: scim.PatchOperationReplace, name: "members", value: members})
	}
	return change, err
}

func (c *groupChange) addOperation(step operation) error {
	text, _ := step.value.(string)
	if step.isRemoval() {
		text = ""
	}
	switch strings.ToLower(step.name) {
	case "displayname":
		c.name = &text
	case "externalid":
		c.externalID = &text
	case "members":
		return c.addMemberOperation(step)
	}
	return nil
}

func (c *groupChange) addMemberOperation(step operation) error {
	elements, isList := step.value.([]any)
	if step.elementFilter != nil {
		_, isComparison := step.elementFilter.(*filter.AttributeExpression)
		id, isRequired := findRequiredText(step.elementFilter, "value")
		elements, isList = []any{map[string]any{"value": id}}, isComparison && isRequired && step.isRemoval()
	}
	removesAll := step.isRemoval() && step.value == nil && step.elementFilter == nil
	if step.subName != "" || !isList && !removesAll {
		return api.NewProblem(api.CodeInvalidRequest, `op %q of members needs a list as its value, or for a removal the path members[value eq "ID"]`, step.op)
	}
	var err error
	if slices.ContainsFunc(elements, func(element any) bool { return getElementValue(element) == "" }) {
		err = api.NewProblem(api.CodeInvalidRequest, `op %q of members has an element without the ID of a user in "value"`, step.op)
		if step.op == scim.PatchOperationReplace { // It would remove the member that the element was meant to keep.
			return err
		}
	}
	if removesAll || step.op == scim.PatchOperationReplace {
		c.removesOthers, c.isMemberByName = true, nil
	}
	if c.isMemberByName == nil {
		c.isMemberByName = map[string]bool{}
	}
	for _, element := range elements {
		c.isMemberByName[parseUserID(getElementValue(element))] = !step.isRemoval()
	}
	return err
}

// listUsers returns the existing users that change adds or, without isMember, removes. An unknown addition is an error.
func (s groupStore) listUsers(change groupChange, isMember bool) (names []string, err error) {
	for name, becomesMember := range change.isMemberByName {
		switch user := s.Accounts.GetCachedUser(name); {
		case becomesMember != isMember:
		case user != nil && (!isMember || !isDeleted(user)):
			names = append(names, name)
		case isMember:
			return nil, api.NewProblem(api.CodeInvalidRequest, "member %.100q is not the ID of a user; a group cannot contain groups", formatUserID(name))
		}
	}
	return names, nil
}

// removeMembers applies the removals of change, and returns the group as it was before.
func (s groupStore) removeMembers(ctx context.Context, id string, change groupChange) (*accounts.Group, error) {
	group, err := s.findGroup(ctx, id)
	if err != nil {
		return nil, err
	}
	groupID := api.GroupID(group.Id)
	removed, _ := s.listUsers(change, false)
	if change.removesOthers {
		removed = slices.DeleteFunc(s.Accounts.ListCachedGroupMembers(groupID), func(name string) bool { return change.isMemberByName[name] })
	}
	if len(removed) > 0 {
		err = s.Accounts.RemoveGroupMembers(ctx, s.Actor, "", groupID, removed)
	}
	if err == nil && (len(removed) > 0 || change.removesOthers) { // An earlier request may have failed before its confirmation.
		err = s.ConfirmRevocation(ctx, accounts.Revocation{})
	}
	s.hasAppliedRemovals = err == nil
	return group, err
}

func (s groupStore) applyChange(ctx context.Context, id string, change groupChange) error {
	group, err := s.removeMembers(ctx, id, change)
	if err != nil {
		return err
	}
	groupID := api.GroupID(group.Id)
	added, err := s.listUsers(change, true)
	if err == nil && (change.name != nil && *change.name != group.Name || change.externalID != nil && *change.externalID != group.ExternalId) {
		err = s.Accounts.UpdateGroup(ctx, s.Actor, "", groupID, change.name, change.externalID)
	}
	if err != nil || len(added) == 0 {
		return err
	}
	return s.Accounts.AddGroupMembers(ctx, s.Actor, "", groupID, added)
}

func (s groupStore) createResource(ctx context.Context, attributes scim.ResourceAttributes) (scim.Resource, error) {
	change, err := newGroupReplacement(attributes)
	if err == nil && len(change.isMemberByName) > 0 {
		if err = s.Accounts.RefreshCache(ctx); err == nil {
			_, err = s.listUsers(change, true)
		}
	}
	if err != nil {
		return scim.Resource{}, err
	}
	group, err := s.Accounts.CreateGroup(ctx, s.Actor, "", *change.name, getText(attributes, "externalId"))
	if change.removesOthers = false; err == nil {
		err = s.applyChange(ctx, api.GroupID(group.Id).String(), change)
	}
	if err != nil {
		return scim.Resource{}, err
	}
	return s.convertGroup(group), nil
}

func (s groupStore) replaceResource(ctx context.Context, id string, attributes scim.ResourceAttributes) (scim.Resource, error) {
	change, err := newGroupReplacement(attributes)
	if err == nil {
		err = s.applyChange(ctx, id, change)
	}
	if err != nil {
		return scim.Resource{}, err
	}
	return s.getResource(ctx, id)
}

// patchResource returns an empty resource, for status 204, because a group may have tens of thousands of members.
func (s groupStore) patchResource(ctx context.Context, id string, operations []operation) (scim.Resource, error) {
	var change groupChange
	for _, step := range operations {
		if err := change.addOperation(step); err != nil {
			return scim.Resource{}, err
		}
	}
	return scim.Resource{}, s.applyChange(ctx, id, change)
}

// deleteResource also succeeds for a deleted group, so that a retry confirms the deletion.
func (s groupStore) deleteResource(ctx context.Context, id string) error {
	groupID, err := api.ParseGroupID(id)
	if err != nil {
		return scimerrors.ScimErrorResourceNotFound(id)
	}
	if err := s.Accounts.DeleteGroup(ctx, s.Actor, groupID); err != nil {
		return err
	}
	return s.ConfirmRevocation(ctx, accounts.Revocation{})
}
