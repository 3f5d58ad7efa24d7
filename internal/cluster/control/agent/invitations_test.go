package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
)

func TestExpiredSessionIsRefusedAndThenRevoked(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		deviceToken := createUser(h, "ana", false)
		revocations := make(chan accounts.Revocation, 2)
		h.Gateway.Accounts.OnRevocation(func(revocation accounts.Revocation) { revocations <- revocation })
		token, err := h.Gateway.Accounts.CreateOIDCSession(t.Context(), &accounts.OIDCIdentity{Issuer: "issuer", Subject: "subject"}, "ana", "browser", 5*time.Second)
		require.NoError(t, err)
		session := h.Authenticate(token)

		time.Sleep(5 * time.Second)
		_, err = h.Gateway.Accounts.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, accounts.ErrInvalidToken)

		time.Sleep(accounts.SessionSweepInterval)
		require.Len(t, revocations, 1)
		require.Equal(t, accounts.Revocation{User: "ana", DeviceID: session.DeviceID}, <-revocations)
		h.Authenticate(deviceToken)
	})
}
