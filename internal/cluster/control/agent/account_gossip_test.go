package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func setPartitioned(h *controltest.Harness, nodeID string, peerIDs []string, isPartitioned bool) {
	for _, peerID := range peerIDs {
		h.Network.SetBlocked(nodeID, peerID, isPartitioned)
		h.Network.SetBlocked(peerID, nodeID, isPartitioned)
	}
}

// startPeer starts a node that serves RPCs and has no replica of the control group.
func startPeer(h *controltest.Harness, role node.Role, nodeID string) *controltest.Process {
	runtime := h.NewRuntime(role, nodeID, nodeID)
	go runtime.Server.Serve(h.T.Context(), h.Network.Listen(nodeID))
	started := h.StartProcess(runtime)
	if role == node.RoleMetadata {
		started.HandleRelayRequests()
	}
	require.NoError(h.T, started.WaitReady(h.T.Context()))
	time.Sleep(time.Second)
	return started
}

func recordRevocations(gateway *controltest.Process) <-chan accounts.Revocation {
	revocations := make(chan accounts.Revocation, 16)
	gateway.Accounts.OnRevocation(func(revocation accounts.Revocation) { revocations <- revocation })
	return revocations
}

func TestRevocationReachesGatewayThroughAChainOfMetadataNodes(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		identity := h.Authenticate(createUser(h, "ada", false))
		// The longest path to a shard's quorum: the gateway reaches a follower, which reaches the leader, which reaches a voter.
		for _, nodeID := range []string{"follower", "leader", "voter"} {
			startPeer(h, node.RoleMetadata, nodeID)
		}
		gateway := startPeer(h, node.RoleGateway, "gateway-1")
		revocations := recordRevocations(gateway)
		setPartitioned(h, "gateway-1", slices.Concat(controltest.MetadataIDs, []string{"leader", "voter"}), true)
		setPartitioned(h, "follower", slices.Concat(controltest.MetadataIDs, []string{"voter"}), true)
		setPartitioned(h, "leader", controltest.MetadataIDs, true)

		require.NoError(t, h.Gateway.Accounts.RevokeDevice(t.Context(), identity, "ada", identity.DeviceID))
		time.Sleep(3 * time.Second)
		require.Len(t, revocations, 1)
		require.GreaterOrEqual(t, gateway.GetCacheAge(), 3*time.Second, "gossip must not extend gateway.max_account_age")
	})
}

func TestRevocationReachesGatewayAfterTheControlGroupFails(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		identity := h.Authenticate(createUser(h, "ada", false))
		startPeer(h, node.RoleMetadata, "voter")
		gateway := startPeer(h, node.RoleGateway, "gateway-1")
		revocations := recordRevocations(gateway)
		setPartitioned(h, "gateway-1", slices.Concat(controltest.MetadataIDs, []string{"voter"}), true)
		require.NoError(t, h.Gateway.Accounts.RevokeDevice(t.Context(), identity, "ada", identity.DeviceID))
		time.Sleep(5 * time.Second)
		require.Empty(t, revocations)

		setPartitioned(h, "voter", controltest.MetadataIDs, true)
		setPartitioned(h, "gateway-1", []string{"voter"}, false)
		time.Sleep(time.Second)
		require.Len(t, revocations, 1)
		_, err := gateway.Accounts.Authenticate(t.Context(), controltest.AdministratorToken)
		require.NoError(t, err)
	})
}

func TestStreamsOfAnExpiredSessionEndWithoutTheControlGroup(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		token, err := h.Gateway.Accounts.CreateOIDCSession(t.Context(), &accounts.OIDCIdentity{Issuer: "issuer", Subject: "subject"}, accounts.AdministratorName, "browser", time.Second)
		require.NoError(t, err)
		identity, revocations := h.Authenticate(token), recordRevocations(h.Gateway)
		setPartitioned(h, "gateway-0", controltest.MetadataIDs, true)
		time.Sleep(accounts.SessionSweepInterval + accounts.SessionSweepTimeout + time.Second)
		require.NotEmpty(t, revocations)
		require.Equal(t, identity.DeviceID, (<-revocations).DeviceID)
	})
}

func TestGatewayReportsAccountChangesThatGossipCannotSupply(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		administrator, voter := h.Authenticate(controltest.AdministratorToken), startPeer(h, node.RoleMetadata, "voter")
		gateway := startPeer(h, node.RoleGateway, "gateway-1")
		setPartitioned(h, "gateway-1", slices.Concat(controltest.MetadataIDs, []string{"voter"}), true)
		for range accounts.MaxRecentChanges + 1 {
			_, _, err := h.Gateway.Accounts.CreateDevice(t.Context(), administrator, accounts.AdministratorName, "render-node", "")
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Second)
		position, recent := voter.GetPosition(), &controlpb.Changes{}
		position.AccountVersion = new(uint64(0))
		require.NoError(t, h.Gateway.Pool().Call(t.Context(), "voter", accounts.MethodReadRecentAccounts, position, recent))
		require.Len(t, recent.AccountDelta.Changes, accounts.MaxRecentChanges)
		require.False(t, gateway.Accounts.IsMissingAccountChanges())

		setPartitioned(h, "voter", controltest.MetadataIDs, true)
		setPartitioned(h, "gateway-1", []string{"voter"}, false)
		time.Sleep(time.Second)
		require.True(t, gateway.Accounts.IsMissingAccountChanges())
		setPartitioned(h, "gateway-1", controltest.MetadataIDs, false)
		time.Sleep(5 * time.Second)
		require.False(t, gateway.Accounts.IsMissingAccountChanges())
	})
}
