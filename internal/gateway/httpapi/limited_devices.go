package httpapi

import (
	"context"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// checkDeviceLimit refuses a device with a namespace at every endpoint that is neither under namespacePath nor marked
// with allowsLimitedDevice. Behind it, the shards and the control group apply the limit to each command and query.
func (c *call) checkDeviceLimit(route *endpoint) error {
	if c.identity.Namespace == 0 || route.allowsLimitedDevice || strings.Contains(route.pattern, namespacePath) {
		return nil
	}
	return api.NewProblem(api.CodeForbidden, "device %q is limited to the files of namespace %s", c.identity.DeviceName, c.identity.Namespace)
}

// checkNamespaceLimit answers as a shard does for a non-member, so that a limited device learns nothing of other namespaces.
func (c *call) checkNamespaceLimit(namespace api.NamespaceID) error {
	if limit := c.identity.Namespace; limit != 0 && limit != namespace {
		return api.NewProblem(api.CodeNamespaceNotFound, "device %q is limited to namespace %s, and cannot use %s", c.identity.DeviceName, limit, namespace)
	}
	return nil
}

// createLimitedDevice requires that user is a member of the namespace, so that a mistyped ID gives no useless token.
func (h accountEndpoints) createLimitedDevice(ctx context.Context, call *call, user string, request api.CreateDeviceRequest) (*accounts.Device, string, error) {
	if request.IsBackup {
		return nil, "", api.NewProblem(api.CodeInvalidRequest, "a backup device cannot be limited to a namespace")
	}
	if _, err := h.accounts.GetUser(ctx, user); err != nil {
		return nil, "", err
	}
	scope := shard.Scope{Namespace: *request.Namespace, User: user}
	if scope.Namespace == 0 {
		return nil, "", api.NewProblem(api.CodeNamespaceNotFound, "namespace %s does not exist", scope.Namespace)
	}
	if err := h.files.CreateIfHome(ctx, scope); err != nil {
		return nil, "", err
	}
	if _, err := h.shards.GetNamespace(ctx, scope); err != nil {
		return nil, "", err
	}
	return h.accounts.CreateLimitedDevice(ctx, call.identity, user, request.Name, call.getRetrySecret(), scope.Namespace)
}
