package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func init() {
	// The SDK probes a silent gateway with /v1/me, which must not be shed.
	registerEndpoint(endpoint{pattern: "GET /v1/me", allowsLimitedDevice: true, handle: bindHandler(namespaceEndpoints.getIdentity), isUnlimited: true})
	registerEndpoint(endpoint{pattern: "GET /v1/namespaces", allowsLimitedDevice: true, parameters: []string{"partial"}, handle: bindHandler(namespaceEndpoints.listNamespaces)})
	registerEndpoint(endpoint{pattern: "POST /v1/namespaces", handle: bindHandler(namespaceEndpoints.createNamespace)})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath, handle: bindHandler(namespaceEndpoints.getNamespace)})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/members", handle: bindHandler(namespaceEndpoints.listMembers), isAdministrable: true})
	registerEndpoint(endpoint{pattern: "PUT " + namespacePath + "/members/{user}", handle: bindHandler(namespaceEndpoints.setMember), isAdministrable: true})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/members/{user}", handle: bindHandler(namespaceEndpoints.removeMember), isAdministrable: true})
}

func newScope(identity accounts.Identity, namespace api.NamespaceID) shard.Scope {
	return shard.Scope{Namespace: namespace, User: identity.User, Device: identity.DeviceID}
}

// resolveScope sets call.scope. The shard checks the caller's role with each operation.
func (h *Handler) resolveScope(ctx context.Context, call *call, namespaceText string) error {
	namespace, err := api.ParseNamespaceID(namespaceText)
	if err != nil {
		return api.NewProblem(api.CodeNamespaceNotFound, "%v", err)
	}
	if err := call.checkNamespaceLimit(namespace); err != nil {
		return err
	}
	call.scope = newScope(call.identity, namespace)
	call.scope.IdempotencyKey = call.getIdempotencyKey()
	call.watchdog.monitorShard(h.shards.GetShard(namespace))
	return h.files.CreateIfHome(ctx, call.scope)
}

func (h *Handler) checkHistoryID(historyID string) error {
	return api.CheckHistoryID(historyID, h.control.Map().HistoryID)
}

// requireHistory makes the gateway and the shard refuse the call in any history but historyID, if that is set.
func (c *call) requireHistory(historyID string) error {
	c.scope.HistoryID = historyID
	return c.handler.checkHistoryID(historyID)
}

func (h namespaceEndpoints) getIdentity(_ context.Context, call *call) error {
	return call.writeJSON(http.StatusOK, api.Identity{
		User:            call.identity.User,
		Device:          call.identity.DeviceID,
		DeviceName:      call.identity.DeviceName,
		IsAdministrator: call.identity.IsAdministrator,
		HomeNamespace:   api.DeriveHomeNamespaceID(call.identity.User),
		DeviceNamespace: call.identity.Namespace,
		Chunking:        settings.GetChunking(h.runtime.Settings),
		Gateways:        h.control.Map().ListGatewayURLs(),
		ClusterID:       h.runtime.ClusterID,
		ClusterVersion:  h.control.Map().GetClusterVersion(),
		CacheURL:        call.findCacheURL(),
		Time:            h.control.Clock.Now().UTC(),
	})
}

func (h namespaceEndpoints) createNamespace(ctx context.Context, call *call) error {
	var request api.CreateNamespaceRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	derivedID := h.control.Map().Secret.DeriveNamespaceID(call.identity.DeviceID, cmp.Or(call.getIdempotencyKey(), rand.Text()))

	if err := api.ValidateNamespaceName(request.Name); err != nil {
		return err
	}
	id, err := h.accounts.ReserveNamespace(ctx, call.identity, derivedID, h.shards.SelectAvailableID(ctx, newScope(call.identity, derivedID)))
	if err != nil {
		return err
	}
	call.watchdog.monitorShard(h.shards.GetShard(id))
	namespace, err := h.shards.CreateNamespaceOnce(ctx, newScope(call.identity, id), call.getIdempotencyKey(), request.Name)
	if api.GetCode(err) == api.CodeAlreadyExists {
		return api.NewProblem(api.CodeIdempotencyKeyReused, "%s %q already created another namespace", api.HeaderIdempotencyKey, call.getIdempotencyKey())
	}
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusCreated, namespace)
}

func (h namespaceEndpoints) getNamespace(ctx context.Context, call *call) error {
	return call.writeResult(h.shards.GetNamespace(ctx, call.scope))
}

func (h namespaceEndpoints) listMembers(ctx context.Context, call *call) error {
	list, err := h.shards.ListMembersAndGroups(ctx, call.scope)
	if err == nil {
		list.Groups, err = h.nameGroupMembers(ctx, list.Groups, false)
	}
	for index, member := range list.Members {
		list.Members[index].IsDisabled = h.accounts.IsUserDisabled(member.User)
	}
	return call.writeResult(list, err)
}

func (h namespaceEndpoints) setMember(ctx context.Context, call *call) error {
	var request api.SetMemberRequest
	err := call.readJSON(&request)
	if err != nil {
		return err
	}
	member := api.Member{User: call.request.PathValue("user")}
	if request.User != "" && request.User != member.User {
		return api.NewProblem(api.CodeInvalidRequest, "field user is %.300q, but the path has %q", request.User, member.User)
	}
	user, err := h.accounts.GetUser(ctx, member.User)
	if err != nil {
		return err
	}
	if user.IsDisabled && request.Role != nil && *request.Role == api.RoleOwner {
		if err := h.checkNewOwnerIsEnabled(ctx, call, user.Name); err != nil {
			return err
		}
	}
	if err := h.revokeDormantLinks(ctx, call, member.User); err != nil {
		return err
	}
	if err := h.revocations.RetireRoleRevocations(ctx, call.scope.Namespace, member.User); err != nil {
		return err
	}
	member, err = h.shards.ChangeMember(ctx, call.scope, shard.MemberChange{Principal: member.User, Request: request, Now: h.control.Clock.Now()})
	if err != nil {
		return err
	}
	h.files.ForgetEditor(call.scope.Namespace, member.User)
	if err := h.flushAuditOutbox(ctx, call); err != nil {
		return err
	}
	return call.writeJSON(http.StatusOK, member)
}

// checkNewOwnerIsEnabled refreshes the account cache, which may predate the enabling of the user.
func (h namespaceEndpoints) checkNewOwnerIsEnabled(ctx context.Context, call *call, name string) error {
	if err := h.accounts.RefreshCache(ctx); err != nil || !h.accounts.GetCachedUser(name).GetIsDisabled() {
		return err
	}
	if _, err := h.shards.ListMembersAndGroups(ctx, call.scope); err != nil { // Only members and administrators learn that the user is disabled.
		return err
	}
	return api.NewProblem(api.CodeInvalidState, "user %q is disabled, and so cannot become an owner; enable the user first, or choose another", name)
}

func (h namespaceEndpoints) removeMember(ctx context.Context, call *call) error {
	user := call.request.PathValue("user")
	// Removing a misspelled name would succeed, and leave the member's access.
	if _, err := h.accounts.GetUser(ctx, user); err != nil {
		return err
	}
	joinUnixNano, wasMember, err := h.shards.RemoveCurrentMember(ctx, call.scope, user)
	if err != nil {
		return err
	}
	h.files.ForgetEditor(call.scope.Namespace, user)
	if wasMember { // Only before cluster version 4.
		h.revocations.AddGrants(ctx, accounts.Grant{Kind: accounts.GrantMembership, Namespace: uint64(call.scope.Namespace), User: user, StartUnixNano: joinUnixNano})
	}
	if err := h.flushAuditOutbox(ctx, call); err != nil {
		return err
	}
	return call.writeNoContent()
}
