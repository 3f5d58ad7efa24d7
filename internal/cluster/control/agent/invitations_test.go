package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
)

func TestExpiredSessionIsRefusedAndThenRevoked(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		deviceToken := h.createUser("ana", false)
		revocations := make(chan accounts.Revocation, 2)
		h.gateway.Accounts.OnRevocation(func(revocation accounts.Revocation) { revocations <- revocation })
		token, err := h.gateway.Accounts.CreateOIDCSession(t.Context(), &accounts.OIDCIdentity{Issuer: "issuer", Subject: "subject"}, "ana", "browser", 5*time.Second)
		require.NoError(t, err)
		session := h.authenticate(token)

		time.Sleep(5 * time.Second)
		_, err = h.gateway.Accounts.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, accounts.ErrInvalidToken)

		time.Sleep(accounts.SessionSweepInterval)
		require.Len(t, revocations, 1)
		require.Equal(t, accounts.Revocation{User: "ana", DeviceID: session.DeviceID}, <-revocations)
		h.authenticate(deviceToken)
	})
}
