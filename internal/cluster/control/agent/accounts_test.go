package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// createUser creates a user with one device and returns the device's token.
func createUser(h *controltest.Harness, name string, isAdministrator bool) string {
	administrator := h.Authenticate(controltest.AdministratorToken)
	_, err := h.Gateway.Accounts.CreateUser(h.T.Context(), administrator, "", name, isAdministrator)
	require.NoError(h.T, err)
	_, token, err := h.Gateway.Accounts.CreateDevice(h.T.Context(), administrator, name, "laptop", "")
	require.NoError(h.T, err)
	return token
}

func startSecondGateway(h *controltest.Harness) *controltest.Process {
	gateway := h.StartProcess(h.NewRuntime(node.RoleGateway, "gateway-1", ""))
	require.NoError(h.T, gateway.WaitReady(h.T.Context()))
	return gateway
}

func TestNewTokenWorksAtOnceOnEveryGatewayAndWithoutQuorum(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		other := startSecondGateway(h)
		token := createUser(h, "ada", false)
		identity, err := other.Accounts.Authenticate(t.Context(), token)
		require.NoError(t, err)
		require.Equal(t, accounts.Identity{User: "ada", DeviceID: identity.DeviceID, DeviceName: "laptop"}, identity)

		time.Sleep(time.Second)
		for _, nodeID := range controltest.MetadataIDs {
			h.Network.SetBlocked("gateway-0", nodeID, true)
		}
		require.Equal(t, identity, h.Authenticate(token))
		_, err = h.Gateway.Accounts.Authenticate(t.Context(), "unknown")
		controltest.RequireCode(t, rpc.Unavailable, err)
	})
}

func TestRevocationReachesGatewayThatCannotReachLeader(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		token := createUser(h, "ada", false)
		identity, other, revocations := h.Authenticate(token), startSecondGateway(h), make(chan accounts.Revocation, 1)
		other.Accounts.OnRevocation(func(revocation accounts.Revocation) { revocations <- revocation })
		h.Network.SetBlocked(controltest.MetadataIDs[0], "gateway-1", true)

		require.NoError(t, h.Gateway.Accounts.RevokeDevice(t.Context(), identity, "ada", identity.DeviceID))
		_, err := h.Gateway.Accounts.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, accounts.ErrInvalidToken)
		_, _, err = h.Gateway.Accounts.CreateDevice(t.Context(), identity, "ada", "successor", "")
		controltest.RequireCode(t, rpc.PermissionDenied, err)

		time.Sleep(4 * time.Second)
		require.Len(t, revocations, 1)
		require.Equal(t, accounts.Revocation{User: "ada", DeviceID: identity.DeviceID}, <-revocations)
	})
}

func TestDisabledUserLosesAccessUntilEnabled(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		token, administrator := createUser(h, "ada", false), h.Authenticate(controltest.AdministratorToken)
		require.NoError(t, h.Gateway.Accounts.UpdateUser(t.Context(), administrator, "", "ada", api.UpdateUserRequest{IsDisabled: new(true)}))
		_, err := h.Gateway.Accounts.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, accounts.ErrInvalidToken)
		require.NoError(t, h.Gateway.Accounts.UpdateUser(t.Context(), administrator, "", "ada", api.UpdateUserRequest{IsAdministrator: new(true), IsDisabled: new(false)}))
		require.True(t, h.Authenticate(token).IsAdministrator)
		controltest.RequireCode(t, rpc.NotFound, h.Gateway.Accounts.UpdateUser(t.Context(), administrator, "", "absent", api.UpdateUserRequest{IsDisabled: new(true)}))
		controltest.RequireCode(t, rpc.NotFound, h.Gateway.Accounts.RevokeDevice(t.Context(), administrator, "ada", administrator.DeviceID))
	})
}

func TestLastAdministratorKeepsAccess(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		ctx, self := t.Context(), h.Authenticate(controltest.AdministratorToken)
		controltest.RequireCode(t, rpc.FailedPrecondition, h.Gateway.Accounts.RevokeDevice(ctx, self, self.User, self.DeviceID))
		controltest.RequireCode(t, rpc.FailedPrecondition, h.Gateway.Accounts.UpdateUser(ctx, self, "", self.User, api.UpdateUserRequest{IsAdministrator: new(false)}))
		controltest.RequireCode(t, rpc.FailedPrecondition, h.Gateway.Accounts.UpdateUser(ctx, self, "", self.User, api.UpdateUserRequest{IsDisabled: new(true)}))
		createUser(h, "ada", true)
		require.NoError(t, h.Gateway.Accounts.RevokeDevice(ctx, self, self.User, self.DeviceID))
	})
}

func TestRetriedCreationReturnsOriginalResultAndIsAuditedOnce(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		ctx, administrator := t.Context(), h.Authenticate(controltest.AdministratorToken)
		createAccount := func() string {
			time.Sleep(time.Second)
			user, err := h.Gateway.Accounts.CreateUser(ctx, administrator, "key", "ada", false)
			require.NoError(t, err)
			device, token, err := h.Gateway.Accounts.CreateDevice(ctx, administrator, "ada", "laptop", "secret")
			require.NoError(t, err)
			return fmt.Sprint(user, device, token)
		}
		require.Equal(t, createAccount(), createAccount())
		_, err := h.Gateway.Accounts.CreateUser(ctx, administrator, "other-key", "ada", false)
		controltest.RequireCode(t, rpc.AlreadyExists, err)
		require.NoError(t, h.Gateway.Accounts.AppendAudit(ctx, &accounts.AuditEvent{Action: "file.purge"}))

		var actions []string
		for hasMore := true; hasMore; {
			page, err := h.Gateway.Accounts.ListAudit(ctx, uint64(len(actions)), 3)
			require.NoError(t, err)
			require.EqualValues(t, 4, page.LastSeq)
			hasMore = page.HasMore
			for _, event := range page.Events {
				actions = append(actions, event.Action)
				require.EqualValues(t, len(actions), event.Seq)
			}
		}
		require.Equal(t, []string{"cluster.bootstrap", "user.create", "device.create", "file.purge"}, actions)
	})
}

func TestDevicesAreLimitedAndLoadedInPages(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		require.Greater(t, api.MaxDevicesPerUser, accounts.MaxDeltaChanges)
		var err error
		for administrator := h.Authenticate(controltest.AdministratorToken); err == nil; {
			_, _, err = h.Gateway.Accounts.CreateDevice(t.Context(), administrator, accounts.AdministratorName, "render-node", "")
		}
		controltest.RequireCode(t, rpc.FailedPrecondition, err)
		started := startSecondGateway(h)
		require.Equal(t, h.Replicas[0].Service.LocalState().AccountVersion, started.GetPosition().GetAccountVersion())
		devices, err := started.Accounts.ListDevices(t.Context(), accounts.AdministratorName)
		require.NoError(t, err)
		require.Len(t, devices, api.MaxDevicesPerUser)
	})
}

func TestRepeatedRequestCannotRestoreARevokedTokenAfterItsReceiptIsDeleted(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		ctx, administrator := t.Context(), h.Authenticate(controltest.AdministratorToken)
		device, token, err := h.Gateway.Accounts.CreateDevice(ctx, administrator, accounts.AdministratorName, "laptop", "secret")
		require.NoError(t, err)
		require.NoError(t, h.Gateway.Accounts.RevokeDevice(ctx, administrator, accounts.AdministratorName, device.Id))
		for range 2 {
			later := &controlpb.Command{UnixMs: time.Now().Add(2 * accounts.RetentionPeriod).UnixMilli()}
			require.NoError(t, h.Gateway.Router().Call(ctx, control.GroupID, control.MethodExecute, later, nil))
		}
		_, secondToken, err := h.Gateway.Accounts.CreateDevice(ctx, administrator, accounts.AdministratorName, "laptop", "secret")
		require.NoError(t, err)
		h.Authenticate(secondToken)
		_, err = h.Gateway.Accounts.Authenticate(ctx, token)
		require.ErrorIs(t, err, accounts.ErrInvalidToken)
	})
}
