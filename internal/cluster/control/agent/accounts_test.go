package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func (h *harness) authenticate(token string) accounts.Identity {
	h.t.Helper()
	identity, err := h.gateway.Accounts.Authenticate(h.t.Context(), token)
	require.NoError(h.t, err)
	return identity
}

// createUser creates a user with one device and returns the device's token.
func (h *harness) createUser(name string, isAdministrator bool) string {
	administrator := h.authenticate(administratorToken)
	_, err := h.gateway.Accounts.CreateUser(h.t.Context(), administrator, "", name, isAdministrator)
	require.NoError(h.t, err)
	_, token, err := h.gateway.Accounts.CreateDevice(h.t.Context(), administrator, name, "laptop", "")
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
		identity, err := other.Accounts.Authenticate(t.Context(), token)
		require.NoError(t, err)
		require.Equal(t, accounts.Identity{User: "ada", DeviceID: identity.DeviceID, DeviceName: "laptop"}, identity)

		time.Sleep(time.Second)
		for _, nodeID := range metadataIDs {
			h.network.SetBlocked("gateway-0", nodeID, true)
		}
		require.Equal(t, identity, h.authenticate(token))
		_, err = h.gateway.Accounts.Authenticate(t.Context(), "unknown")
		requireCode(t, rpc.Unavailable, err)
	})
}

func TestRevocationReachesGatewayThatCannotReachLeader(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		token := h.createUser("ada", false)
		identity, other, revocations := h.authenticate(token), h.startSecondGateway(), make(chan accounts.Revocation, 1)
		other.Accounts.OnRevocation(func(revocation accounts.Revocation) { revocations <- revocation })
		h.network.SetBlocked(metadataIDs[0], "gateway-1", true)

		require.NoError(t, h.gateway.Accounts.RevokeDevice(t.Context(), identity, "ada", identity.DeviceID))
		_, err := h.gateway.Accounts.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, accounts.ErrInvalidToken)
		_, _, err = h.gateway.Accounts.CreateDevice(t.Context(), identity, "ada", "successor", "")
		requireCode(t, rpc.PermissionDenied, err)

		time.Sleep(4 * time.Second)
		require.Len(t, revocations, 1)
		require.Equal(t, accounts.Revocation{User: "ada", DeviceID: identity.DeviceID}, <-revocations)
	})
}

func TestDisabledUserLosesAccessUntilEnabled(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		token, administrator := h.createUser("ada", false), h.authenticate(administratorToken)
		require.NoError(t, h.gateway.Accounts.UpdateUser(t.Context(), administrator, "", "ada", api.UpdateUserRequest{IsDisabled: new(true)}))
		_, err := h.gateway.Accounts.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, accounts.ErrInvalidToken)
		require.NoError(t, h.gateway.Accounts.UpdateUser(t.Context(), administrator, "", "ada", api.UpdateUserRequest{IsAdministrator: new(true), IsDisabled: new(false)}))
		require.True(t, h.authenticate(token).IsAdministrator)
		requireCode(t, rpc.NotFound, h.gateway.Accounts.UpdateUser(t.Context(), administrator, "", "absent", api.UpdateUserRequest{IsDisabled: new(true)}))
		requireCode(t, rpc.NotFound, h.gateway.Accounts.RevokeDevice(t.Context(), administrator, "ada", administrator.DeviceID))
	})
}

func TestLastAdministratorKeepsAccess(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		ctx, self := t.Context(), h.authenticate(administratorToken)
		requireCode(t, rpc.FailedPrecondition, h.gateway.Accounts.RevokeDevice(ctx, self, self.User, self.DeviceID))
		requireCode(t, rpc.FailedPrecondition, h.gateway.Accounts.UpdateUser(ctx, self, "", self.User, api.UpdateUserRequest{IsAdministrator: new(false)}))
		requireCode(t, rpc.FailedPrecondition, h.gateway.Accounts.UpdateUser(ctx, self, "", self.User, api.UpdateUserRequest{IsDisabled: new(true)}))
		h.createUser("ada", true)
		require.NoError(t, h.gateway.Accounts.RevokeDevice(ctx, self, self.User, self.DeviceID))
	})
}

func TestRetriedCreationReturnsOriginalResultAndIsAuditedOnce(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		ctx, administrator := t.Context(), h.authenticate(administratorToken)
		createAccount := func() string {
			time.Sleep(time.Second)
			user, err := h.gateway.Accounts.CreateUser(ctx, administrator, "key", "ada", false)
			require.NoError(t, err)
			device, token, err := h.gateway.Accounts.CreateDevice(ctx, administrator, "ada", "laptop", "secret")
			require.NoError(t, err)
			return fmt.Sprint(user, device, token)
		}
		require.Equal(t, createAccount(), createAccount())
		_, err := h.gateway.Accounts.CreateUser(ctx, administrator, "other-key", "ada", false)
		requireCode(t, rpc.AlreadyExists, err)
		require.NoError(t, h.gateway.Accounts.AppendAudit(ctx, &accounts.AuditEvent{Action: "file.purge"}))

		var actions []string
		for hasMore := true; hasMore; {
			var events []*accounts.AuditEvent
			events, hasMore, err = h.gateway.Accounts.ListAudit(ctx, uint64(len(actions)), 3)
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
		require.Greater(t, api.MaxDevicesPerUser, accounts.MaxDeltaChanges)
		var err error
		for administrator := h.authenticate(administratorToken); err == nil; {
			_, _, err = h.gateway.Accounts.CreateDevice(t.Context(), administrator, accounts.AdministratorName, "render-node", "")
		}
		requireCode(t, rpc.FailedPrecondition, err)
		started := h.startSecondGateway()
		require.Equal(t, h.replicas[0].service.state.Load().accountVersion, started.getPosition().GetAccountVersion())
		devices, err := started.Accounts.ListDevices(t.Context(), accounts.AdministratorName)
		require.NoError(t, err)
		require.Len(t, devices, api.MaxDevicesPerUser)
	})
}
