package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func (h *harness) setPartitioned(nodeID string, peerIDs []string, isPartitioned bool) {
	for _, peerID := range peerIDs {
		h.network.SetBlocked(nodeID, peerID, isPartitioned)
		h.network.SetBlocked(peerID, nodeID, isPartitioned)
	}
}

// startPeer starts a node that serves RPCs and has no replica of the control group.
func (h *harness) startPeer(role node.Role, nodeID string) *process {
	runtime := h.newRuntime(role, nodeID, nodeID)
	go runtime.Server.Serve(h.t.Context(), h.network.Listen(nodeID))
	started := h.startProcess(runtime)
	if role == node.RoleMetadata {
		started.HandleRelayRequests()
	}
	require.NoError(h.t, started.WaitReady(h.t.Context()))
	time.Sleep(time.Second)
	return started
}

func recordRevocations(gateway *process) <-chan accounts.Revocation {
	revocations := make(chan accounts.Revocation, 16)
	gateway.Accounts.OnRevocation(func(revocation accounts.Revocation) { revocations <- revocation })
	return revocations
}

func TestRevocationReachesGatewayThroughAChainOfMetadataNodes(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		identity := h.authenticate(h.createUser("ada", false))
		// The longest path to a shard's quorum: the gateway reaches a follower, which reaches the leader, which reaches a voter.
		for _, nodeID := range []string{"follower", "leader", "voter"} {
			h.startPeer(node.RoleMetadata, nodeID)
		}
		gateway := h.startPeer(node.RoleGateway, "gateway-1")
		revocations := recordRevocations(gateway)
		h.setPartitioned("gateway-1", slices.Concat(metadataIDs, []string{"leader", "voter"}), true)
		h.setPartitioned("follower", slices.Concat(metadataIDs, []string{"voter"}), true)
		h.setPartitioned("leader", metadataIDs, true)

		require.NoError(t, h.gateway.Accounts.RevokeDevice(t.Context(), identity, "ada", identity.DeviceID))
		time.Sleep(3 * time.Second)
		require.Len(t, revocations, 1)
		require.GreaterOrEqual(t, gateway.GetCacheAge(), 3*time.Second, "gossip must not extend gateway.max_account_age")
	})
}

func TestRevocationReachesGatewayAfterTheControlGroupFails(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		identity := h.authenticate(h.createUser("ada", false))
		h.startPeer(node.RoleMetadata, "voter")
		gateway := h.startPeer(node.RoleGateway, "gateway-1")
		revocations := recordRevocations(gateway)
		h.setPartitioned("gateway-1", slices.Concat(metadataIDs, []string{"voter"}), true)
		require.NoError(t, h.gateway.Accounts.RevokeDevice(t.Context(), identity, "ada", identity.DeviceID))
		time.Sleep(5 * time.Second)
		require.Empty(t, revocations)

		h.setPartitioned("voter", metadataIDs, true)
		h.setPartitioned("gateway-1", []string{"voter"}, false)
		time.Sleep(time.Second)
		require.Len(t, revocations, 1)
		_, err := gateway.Accounts.Authenticate(t.Context(), administratorToken)
		require.NoError(t, err)
	})
}

func TestStreamsOfAnExpiredSessionEndWithoutTheControlGroup(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		token, err := h.gateway.Accounts.CreateOIDCSession(t.Context(), &accounts.OIDCIdentity{Issuer: "issuer", Subject: "subject"}, accounts.AdministratorName, "browser", time.Second)
		require.NoError(t, err)
		identity, revocations := h.authenticate(token), recordRevocations(h.gateway)
		h.setPartitioned("gateway-0", metadataIDs, true)
		time.Sleep(accounts.SessionSweepInterval + accounts.SessionSweepTimeout + time.Second)
		require.NotEmpty(t, revocations)
		require.Equal(t, identity.DeviceID, (<-revocations).DeviceID)
	})
}

func TestGatewayReportsAccountChangesThatGossipCannotSupply(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		administrator, voter := h.authenticate(administratorToken), h.startPeer(node.RoleMetadata, "voter")
		gateway := h.startPeer(node.RoleGateway, "gateway-1")
		h.setPartitioned("gateway-1", slices.Concat(metadataIDs, []string{"voter"}), true)
		for range accounts.MaxRecentChanges + 1 {
			_, _, err := h.gateway.Accounts.CreateDevice(t.Context(), administrator, accounts.AdministratorName, "render-node", "")
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Second)
		position, recent := voter.getPosition(), &controlpb.Changes{}
		position.AccountVersion = new(uint64(0))
		require.NoError(t, h.gateway.pool.Call(t.Context(), "voter", accounts.MethodReadRecentAccounts, position, recent))
		require.Len(t, recent.AccountDelta.Changes, accounts.MaxRecentChanges)
		require.False(t, gateway.Accounts.IsMissingAccountChanges())

		h.setPartitioned("voter", metadataIDs, true)
		h.setPartitioned("gateway-1", []string{"voter"}, false)
		time.Sleep(time.Second)
		require.True(t, gateway.Accounts.IsMissingAccountChanges())
		h.setPartitioned("gateway-1", metadataIDs, false)
		time.Sleep(5 * time.Second)
		require.False(t, gateway.Accounts.IsMissingAccountChanges())
	})
}
