package shard

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// GroupSource returns the current groups of user in ascending order, and the time at which the user joined each. It does not block.
type GroupSource func(user string) (groupIDs []uint64, joinUnixMs []int64)

var errGroupsChanged = api.NewProblem(api.CodeUnavailable, "the user's groups have changed during the request; repeat it")

// WithGroups returns a client that states the groups of the user in each request.
func (c *Client) WithGroups(getGroups GroupSource) *Client {
	extended := *c
	extended.getGroups = getGroups
	return &extended
}

type namespaceLimitKey struct{}

// WithNamespaceLimit makes the shards treat every request of a user under the returned context as that of a device
// that is limited to namespace. Lists of namespaces then have only that one. 0 is no limit.
func WithNamespaceLimit(ctx context.Context, namespace api.NamespaceID) context.Context {
	if namespace == 0 {
		return ctx
	}
	return context.WithValue(ctx, namespaceLimitKey{}, namespace)
}

func getNamespaceLimit(ctx context.Context) api.NamespaceID {
	namespace, _ := ctx.Value(namespaceLimitKey{}).(api.NamespaceID)
	return namespace
}

// FormatGroupPrincipal returns the name that stands for a group where a method takes the user of a membership.
func FormatGroupPrincipal(id api.GroupID) string { return journal.FormatGroupPrincipal(id) }

// ParseGroupPrincipal is the inverse of FormatGroupPrincipal.
func ParseGroupPrincipal(principal string) (id api.GroupID, isGroup bool) {
	return journal.ParseGroupPrincipal(principal)
}

func (c *Client) getUserGroups(user string) (groupIDs []uint64, joinUnixMs []int64) {
	if c.getGroups == nil {
		return nil, nil
	}
	return c.getGroups(user)
}

// describeCaller returns nil for a user without groups and without a limit, and for a request of the cluster itself.
func (c *Client) describeCaller(ctx context.Context, user string) *journalpb.Caller {
	if user == "" {
		return nil
	}
	groupIDs, joinUnixMs := c.getUserGroups(user)
	if limit := getNamespaceLimit(ctx); limit != 0 || len(groupIDs) > 0 {
		return &journalpb.Caller{GroupIds: groupIDs, GroupJoinUnixMs: joinUnixMs, DeviceNamespace: uint64(limit)}
	}
	return nil
}

// setQueryCaller omits the caller from a list of namespaces, which names the groups as further users.
// The list of all namespaces needs the groups of the member by which it filters.
func (c *Client) setQueryCaller(ctx context.Context, query *journalpb.Query) {
	switch query.Type {
	case journalpb.Query_LIST_NAMESPACES:
	case journalpb.Query_LIST_ALL_NAMESPACES:
		query.Caller = c.describeCaller(ctx, query.Member)
	default:
		if query.Caller = c.describeCaller(ctx, query.User); query.Command != nil {
			query.Command.Caller = query.Caller
		}
	}
}

// groupChecker is a CredentialChecker that also fails once the caller's groups are not those in the encoded command.
type groupChecker struct {
	client   *Client
	user     string
	groupIDs []uint64
	// parent may have a CredentialChecker of its own.
	parent context.Context
}

func (g groupChecker) CheckCredential(ctx context.Context) error {
	if checker, isSet := g.parent.Value(credentialCheckerKey{}).(CredentialChecker); isSet {
		if err := checker.CheckCredential(ctx); err != nil {
			return err
		}
	}
	if currentIDs, _ := g.client.getUserGroups(g.user); !slices.Equal(currentIDs, g.groupIDs) {
		return errGroupsChanged
	}
	return nil
}

// setCommandCaller returns the context for one call of the transport, which may wait long for a leader.
func (c *Client) setCommandCaller(ctx context.Context, command *journalpb.Command) context.Context {
	if command.Caller = c.describeCaller(ctx, command.User); len(command.Caller.GetGroupIds()) == 0 {
		return ctx
	}
	return WithCredentialChecker(ctx, groupChecker{client: c, user: command.User, groupIDs: command.Caller.GroupIds, parent: ctx})
}

// listPrincipals returns user, followed by the principals of their groups.
func (c *Client) listPrincipals(user string) []string {
	principals := []string{user}
	groupIDs, _ := c.getUserGroups(user)
	for _, id := range groupIDs {
		principals = append(principals, FormatGroupPrincipal(api.GroupID(id)))
	}
	return principals
}

// mergeMemberships returns the namespaces that the device of ctx can use through principals, each with its highest role.
func mergeMemberships(ctx context.Context, principals []string, membershipsByPrincipal map[string][]*journalpb.Membership, historyID string) (merged []api.Namespace) {
	indexByID := map[api.NamespaceID]int{}
	for _, principal := range principals {
		for _, namespace := range decodeMemberships(&journalpb.Answer{Memberships: membershipsByPrincipal[principal]}, historyID, principals[0]) {
			namespace.Role = journal.LimitRole(namespace.Role, namespace.ID, getNamespaceLimit(ctx))
			if index, isListed := indexByID[namespace.ID]; isListed {
				merged[index].Role = journal.SelectHigherRole(merged[index].Role, namespace.Role)
			} else if namespace.Role != "" {
				indexByID[namespace.ID], merged = len(merged), append(merged, namespace)
			}
		}
	}
	return merged
}
