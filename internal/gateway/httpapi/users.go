package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
)

func init() {
	registerEndpoint(endpoint{pattern: "POST /v1/users", access: accessAdministrator, handle: bindHandler(accountEndpoints.createUser)})
	registerEndpoint(endpoint{pattern: "GET /v1/users", parameters: []string{"after", "limit", "query"}, access: accessAdministrator, handle: bindHandler(accountEndpoints.listUsers)})
	registerEndpoint(endpoint{pattern: "PATCH /v1/users/{user}", access: accessAdministrator, handle: bindHandler(accountEndpoints.updateUser)})
	registerEndpoint(endpoint{pattern: "POST /v1/users/{user}/devices", handle: bindHandler(accountEndpoints.createDevice)})
	registerEndpoint(endpoint{pattern: "GET /v1/users/{user}/devices", handle: bindHandler(accountEndpoints.listDevices)})
	registerEndpoint(endpoint{pattern: "DELETE /v1/users/{user}/devices/{device}", handle: bindHandler(accountEndpoints.revokeDevice), isDetached: true})
	registerEndpoint(endpoint{pattern: "GET /v1/audit", parameters: []string{"after", "limit"}, access: accessAdministrator, handle: bindHandler(accountEndpoints.listAuditEvents)})
}

func (h accountEndpoints) createUser(ctx context.Context, call *call) error {
	var request api.CreateUserRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if err := api.ValidateAccountName(request.Name); err != nil {
		return err
	}
	user, err := h.accounts.CreateUser(ctx, call.identity, call.getIdempotencyKey(), request.Name, request.IsAdministrator)
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusCreated, convertUser(user))
}

func (h accountEndpoints) listUsers(ctx context.Context, call *call) error {
	limit, err := call.getLimit()
	if err != nil {
		return err
	}
	users, err := h.accounts.ListUsers(ctx)
	after := call.query.Get("after")
	users = users[sort.Search(len(users), func(index int) bool { return users[index].Name > after }):]
	page, text := api.UserList{Users: []api.User{}}, api.FoldName(call.query.Get("query"))
	for _, user := range users {
		if text != "" && !strings.Contains(api.FoldName(user.Name), text) {
			continue
		}
		if page.HasMore = len(page.Users) == limit; page.HasMore {
			break
		}
		page.Users = append(page.Users, convertUser(user))
	}
	return call.writeResult(page, err)
}

func (h accountEndpoints) updateUser(ctx context.Context, call *call) error {
	var request api.UpdateUserRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	name, err := call.getManagedUser()
	if err != nil {
		return err
	}
	if err := h.accounts.UpdateUser(ctx, call.identity, call.getIdempotencyKey(), name, request); err != nil {
		return err
	}
	if request.IsDisabled != nil && *request.IsDisabled || request.IsAdministrator != nil && !*request.IsAdministrator {
		if err := h.confirmRevocation(ctx, accounts.Revocation{User: name}); err != nil {
			return err
		}
	} else if request.UnlinkOIDC { // Every sign-in reads the link from the control group, so no gateway needs to confirm it.
		if err := h.revocations.CopyAccountRevocations(ctx); err != nil {
			return err
		}
	}
	user, err := h.accounts.GetUser(ctx, name)
	return call.writeResult(convertUser(user), err)
}

// confirmRevocation returns nil once neither a restore nor a partition can hide a committed revocation.
// See revocations.Log.CopyAccountRevocations for grants.
func (h *Handler) confirmRevocation(ctx context.Context, revocation accounts.Revocation, grants ...accounts.Grant) error {
	if err := h.revocations.CopyAccountRevocations(ctx, grants...); err != nil {
		return err
	}
	return h.accounts.ConfirmAccountChanges(ctx, revocation)
}

// getManagedUser returns the {user} of the path if the caller is that user or an administrator.
func (c *call) getManagedUser() (string, error) {
	user := c.request.PathValue("user")
	if user != c.identity.User && !c.identity.IsAdministrator {
		return "", api.NewProblem(api.CodeForbidden, "user %q is not an administrator and can manage only their own devices", c.identity.User)
	}
	return user, api.ValidateAccountName(user)
}

func (h accountEndpoints) createDevice(ctx context.Context, call *call) error {
	user, err := call.getManagedUser()
	if err != nil {
		return err
	}
	var request api.CreateDeviceRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if err := api.ValidateAccountName(request.Name); err != nil {
		return err
	}
	var device *accounts.Device
	var token string
	switch {
	case request.Namespace != nil:
		device, token, err = h.createLimitedDevice(ctx, call, user, request)
	case request.IsBackup:
		device, token, err = h.accounts.CreateBackupDevice(ctx, call.identity, user, request.Name, call.getRetrySecret())
	default:
		device, token, err = h.accounts.CreateDevice(ctx, call.identity, user, request.Name, call.getRetrySecret())
	}
	if err != nil {
		return err
	}
	created := convertDevice(device)
	created.Token = token
	return call.writeJSON(http.StatusCreated, created)
}

// getRetrySecret returns a value that only a retry of this request can reproduce and that no server
// stores, or "" if there is none.
func (c *call) getRetrySecret() string {
	credential, key := cmp.Or(c.request.Header.Get("Authorization"), c.request.Header.Get("Cookie")), c.getIdempotencyKey()
	if credential == "" || key == "" {
		return ""
	}
	return credential + "\n" + key
}

func (h accountEndpoints) listDevices(ctx context.Context, call *call) error {
	user, err := call.getManagedUser()
	if err != nil {
		return err
	}
	devices, err := h.accounts.ListDevices(ctx, user)
	if err != nil {
		return err
	}
	devices = slices.DeleteFunc(devices, h.accounts.IsEndedSession)
	lastUses, err := h.accounts.ReadLastUses(ctx, devices)
	list := api.DeviceList{Devices: []api.Device{}}
	for _, device := range devices {
		converted := convertDevice(device)
		converted.LastUsedAt = lastUses[device.Id]
		list.Devices = append(list.Devices, converted)
	}
	return call.writeResult(list, err)
}

func (h accountEndpoints) revokeDevice(ctx context.Context, call *call) error {
	user, err := call.getManagedUser()
	if err != nil {
		return err
	}
	revocation := accounts.Revocation{User: user, DeviceID: call.request.PathValue("device")}
	if err := h.accounts.RevokeDevice(ctx, call.identity, user, revocation.DeviceID); err != nil {
		return err
	}
	derived := accounts.Grant{Kind: accounts.GrantDerived, User: user, ID: revocation.DeviceID, RevokerID: call.identity.DeviceID}
	if err := h.confirmRevocation(ctx, revocation, derived); err != nil {
		return err
	}
	return call.writeNoContent()
}

func (h accountEndpoints) listAuditEvents(ctx context.Context, call *call) error {
	after, err := call.getUintParameter("after")
	if err != nil {
		return err
	}
	limit, err := call.getLimit()
	if err != nil {
		return err
	}
	stored, err := h.accounts.ListAudit(ctx, after, limit)
	page := api.AuditPage{Events: []api.AuditEvent{}, HasMore: stored.HasMore, LastSeq: stored.LastSeq, PreviousSeq: stored.PreviousSeq}
	for _, event := range stored.Events {
		page.Events = append(page.Events, api.AuditEvent{
			Seq: event.Seq, Time: time.UnixMilli(event.UnixMs).UTC(), User: event.User, Device: event.DeviceId,
			Action: event.Action, Target: event.Target, Detail: event.Detail,
		})
	}
	return call.writeResult(page, err)
}

func convertUser(user *accounts.User) api.User {
	return api.User{
		Name: user.GetName(), IsAdministrator: user.GetIsAdministrator(), IsDisabled: user.GetIsDisabled(),
		HomeNamespace: api.DeriveHomeNamespaceID(user.GetName()), CreatedAt: time.UnixMilli(user.GetCreatedUnixMs()).UTC(),
	}
}

func convertDevice(device *accounts.Device) api.Device {
	converted := api.Device{
		ID: device.Id, User: device.User, Name: device.Name, IsBackup: device.IsBackup, Namespace: api.NamespaceID(device.Namespace),
		CreatedAt: time.UnixMilli(device.CreatedUnixMs).UTC(),
	}
	if device.ExpiresUnixMs != 0 {
		converted.ExpiresAt = time.UnixMilli(device.ExpiresUnixMs).UTC()
	}
	return converted
}
