package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/rpc"
)

func (h *harness) authenticate(token string) Identity {
	h.t.Helper()
	identity, err := h.gateway.Authenticate(h.t.Context(), token)
	require.NoError(h.t, err)
	return identity
}

// createUser creates a user with one device and returns the device's token.
func (h *harness) createUser(name string, isAdministrator bool) string {
	administrator := h.authenticate(administratorToken)
	_, err := h.gateway.CreateUser(h.t.Context(), administrator, "", name, isAdministrator)
	require.NoError(h.t, err)
	_, token, err := h.gateway.CreateDevice(h.t.Context(), administrator, name, "laptop", "")
	require.NoError(h.t, err)
	return token
}

func (h *harness) startSecondGateway() *process {
	gateway := h.startProcess(h.newRuntime(node.RoleGateway, "gateway-1", ""))
	require.NoError(h.t, gateway.WaitReady(h.t.Context()))
	return gateway
}

func TestNewTokenWorksAtOnceOnEveryGatewayAndWithoutQuorum(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		other := h.startSecondGateway()
		token := h.createUser("ada", false)
		identity, err := other.Authenticate(t.Context(), token)
		require.NoError(t, err)
		require.Equal(t, Identity{User: "ada", DeviceID: identity.DeviceID, DeviceName: "laptop"}, identity)

		time.Sleep(time.Second)
		for _, nodeID := range metadataIDs {
			h.network.SetBlocked("gateway-0", nodeID, true)
		}
		require.Equal(t, identity, h.authenticate(token))
		_, err = h.gateway.Authenticate(t.Context(), "unknown")
		requireCode(t, rpc.Unavailable, err)
	})
}

func TestRevocationReachesGatewayThatCannotReachLeader(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		token := h.createUser("ada", false)
		identity, other, revocations := h.authenticate(token), h.startSecondGateway(), make(chan Revocation, 1)
		other.OnRevocation(func(revocation Revocation) { revocations <- revocation })
		h.network.SetBlocked(metadataIDs[0], "gateway-1", true)

		require.NoError(t, h.gateway.RevokeDevice(t.Context(), identity, "ada", identity.DeviceID))
		_, err := h.gateway.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, ErrInvalidToken)
		_, _, err = h.gateway.CreateDevice(t.Context(), identity, "ada", "successor", "")
		requireCode(t, rpc.PermissionDenied, err)

		time.Sleep(4 * time.Second)
		require.Len(t, revocations, 1)
		require.Equal(t, Revocation{User: "ada", DeviceID: identity.DeviceID}, <-revocations)
	})
}

func TestDisabledUserLosesAccessUntilEnabled(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		token, administrator := h.createUser("ada", false), h.authenticate(administratorToken)
		require.NoError(t, h.gateway.UpdateUser(t.Context(), administrator, "", "ada", nil, new(true)))
		_, err := h.gateway.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, ErrInvalidToken)
		require.NoError(t, h.gateway.UpdateUser(t.Context(), administrator, "", "ada", new(true), new(false)))
		require.True(t, h.authenticate(token).IsAdministrator)
		requireCode(t, rpc.NotFound, h.gateway.UpdateUser(t.Context(), administrator, "", "absent", nil, new(true)))
		requireCode(t, rpc.NotFound, h.gateway.RevokeDevice(t.Context(), administrator, "ada", administrator.DeviceID))
	})
}

func TestLastAdministratorKeepsAccess(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		ctx, self := t.Context(), h.authenticate(administratorToken)
		requireCode(t, rpc.FailedPrecondition, h.gateway.RevokeDevice(ctx, self, self.User, self.DeviceID))
		requireCode(t, rpc.FailedPrecondition, h.gateway.UpdateUser(ctx, self, "", self.User, new(false), nil))
		requireCode(t, rpc.FailedPrecondition, h.gateway.UpdateUser(ctx, self, "", self.User, nil, new(true)))
		h.createUser("ada", true)
		require.NoError(t, h.gateway.RevokeDevice(ctx, self, self.User, self.DeviceID))
	})
}

func TestRetriedCreationReturnsOriginalResultAndIsAuditedOnce(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		ctx, administrator := t.Context(), h.authenticate(administratorToken)
		createAccount := func() string {
			time.Sleep(time.Second)
			user, err := h.gateway.CreateUser(ctx, administrator, "key", "ada", false)
			require.NoError(t, err)
			device, token, err := h.gateway.CreateDevice(ctx, administrator, "ada", "laptop", "secret")
			require.NoError(t, err)
			return fmt.Sprint(user, device, token)
		}
		require.Equal(t, createAccount(), createAccount())
		_, err := h.gateway.CreateUser(ctx, administrator, "other-key", "ada", false)
		requireCode(t, rpc.AlreadyExists, err)
		require.NoError(t, h.gateway.AppendAudit(ctx, &AuditEvent{Action: "file.purge"}))

		var actions []string
		for hasMore := true; hasMore; {
			var events []*AuditEvent
			events, hasMore, err = h.gateway.ListAudit(ctx, uint64(len(actions)), 3)
			require.NoError(t, err)
			for _, event := range events {
				actions = append(actions, event.Action)
				require.EqualValues(t, len(actions), event.Seq)
			}
		}
		require.Equal(t, []string{"cluster.bootstrap", "user.create", "device.create", "file.purge"}, actions)
	})
}

func TestDevicesAreLimitedAndLoadedInPages(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		require.Greater(t, api.MaxDevicesPerUser, maxAccountChanges)
		var err error
		for administrator := h.authenticate(administratorToken); err == nil; {
			_, _, err = h.gateway.CreateDevice(t.Context(), administrator, AdministratorName, "render-node", "")
		}
		requireCode(t, rpc.FailedPrecondition, err)
		started := h.startSecondGateway()
		require.Len(t, started.accounts.listDevices(func(*Device) bool { return true }), api.MaxDevicesPerUser)
		devices, err := started.ListDevices(t.Context(), AdministratorName)
		require.NoError(t, err)
		require.Len(t, devices, api.MaxDevicesPerUser)
	})
}
