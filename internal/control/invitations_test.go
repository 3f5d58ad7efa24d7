package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiredSessionIsRefusedAndThenRevoked(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		deviceToken := h.createUser("ana", false)
		revocations := make(chan Revocation, 2)
		h.gateway.OnRevocation(func(revocation Revocation) { revocations <- revocation })
		token, err := h.gateway.CreateOIDCSession(t.Context(), "ana", "browser", 5*time.Second)
		require.NoError(t, err)
		session := h.authenticate(token)

		time.Sleep(5 * time.Second)
		_, err = h.gateway.Authenticate(t.Context(), token)
		require.ErrorIs(t, err, ErrInvalidToken)

		time.Sleep(sessionSweepInterval)
		require.Len(t, revocations, 1)
		require.Equal(t, Revocation{User: "ana", DeviceID: session.DeviceID}, <-revocations)
		h.authenticate(deviceToken)
	})
}
