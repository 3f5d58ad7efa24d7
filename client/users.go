package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/tessera-drive/tessera/api"
)

const usersPath = "/v1/users"

func getDevicesPath(user string) string { return usersPath + "/" + user + "/devices" }

// CreateUser creates an ordinary user. It requires an administrator.
func (c *Client) CreateUser(ctx context.Context, name string) (api.User, error) {
	return callJSON[api.User](ctx, c, request{method: http.MethodPost, path: usersPath}, api.CreateUserRequest{Name: name})
}

// CreateAdministrator creates a user who is an administrator. It requires an administrator.
func (c *Client) CreateAdministrator(ctx context.Context, name string) (api.User, error) {
	input := api.CreateUserRequest{Name: name, IsAdministrator: true}
	return callJSON[api.User](ctx, c, request{method: http.MethodPost, path: usersPath}, input)
}

// UpdateUser disables, enables, promotes or demotes a user. It requires an administrator.
func (c *Client) UpdateUser(ctx context.Context, name string, update api.UpdateUserRequest) (api.User, error) {
	return callJSON[api.User](ctx, c, request{method: http.MethodPatch, path: usersPath + "/" + name}, update)
}

// ListUsers returns every user, ordered by name. It requires an administrator.
func (c *Client) ListUsers(ctx context.Context) ([]api.User, error) {
	var users []api.User
	query := url.Values{}
	setIfNonzero(query, "limit", api.MaxListLimit)
	for {
		page, err := callJSON[api.UserList](ctx, c, request{method: http.MethodGet, path: usersPath, query: query}, nil)
		if users = append(users, page.Users...); err != nil || !page.HasMore || len(page.Users) == 0 {
			return users, err
		}
		query.Set("after", users[len(users)-1].Name)
	}
}

// CreateDevice creates a device of user. Only this result contains the device's token.
// The caller must be that user or an administrator, as for ListDevices and RevokeDevice.
func (c *Client) CreateDevice(ctx context.Context, user, name string) (api.Device, error) {
	return callJSON[api.Device](ctx, c, request{method: http.MethodPost, path: getDevicesPath(user)}, api.CreateDeviceRequest{Name: name})
}

// CreateBackupDevice is CreateDevice for a device that can only read backups. user must be an administrator.
func (c *Client) CreateBackupDevice(ctx context.Context, user, name string) (api.Device, error) {
	return callJSON[api.Device](ctx, c, request{method: http.MethodPost, path: getDevicesPath(user)}, api.CreateDeviceRequest{Name: name, IsBackup: true})
}

// CreateLimitedDevice is CreateDevice for a token that can only read and edit the files of one namespace.
func (c *Client) CreateLimitedDevice(ctx context.Context, user, name string, namespace api.NamespaceID) (api.Device, error) {
	return callJSON[api.Device](ctx, c, request{method: http.MethodPost, path: getDevicesPath(user)}, api.CreateDeviceRequest{Name: name, Namespace: &namespace})
}

// ListDevices returns the devices of user that are not revoked, oldest first.
func (c *Client) ListDevices(ctx context.Context, user string) ([]api.Device, error) {
	list, err := callJSON[api.DeviceList](ctx, c, request{method: http.MethodGet, path: getDevicesPath(user)}, nil)
	return list.Devices, err
}

// RevokeDevice invalidates a device's token and ends its streams within 5 seconds of a successful return, and its transfers within 2 more.
func (c *Client) RevokeDevice(ctx context.Context, user, deviceID string) error {
	_, err := callJSON[struct{}](ctx, c, request{method: http.MethodDelete, path: getDevicesPath(user) + "/" + deviceID}, nil)
	return err
}

// ReadAudit returns up to limit audit events whose seq exceeds after. It requires an administrator.
func (c *Client) ReadAudit(ctx context.Context, after uint64, limit int) (api.AuditPage, error) {
	query := url.Values{}
	setIfNonzero(query, "after", after)
	setIfNonzero(query, "limit", limit)
	return callJSON[api.AuditPage](ctx, c, request{method: http.MethodGet, path: "/v1/audit", query: query}, nil)
}
