package accounts

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestInvitationIsRevokedForAUserAtTheLimitOfSessions(t *testing.T) {
	state, now, codeHash := kv.NewMemory(), time.Now(), sha256.Sum256([]byte("code"))
	applyCommand := func(command *controlpb.Command) error {
		command.FormatVersion, command.UnixMs = 5, now.UnixMilli()
		_, err := ApplyCommand(state, ReadVersion(state), command)
		return err
	}
	invitation := &controlpb.Invitation{User: "ben", Issuer: "ben", CodeHash: codeHash[:], LifetimeMs: time.Hour.Milliseconds()}
	require.NoError(t, applyCommand(&controlpb.Command{CreateUser: &User{Name: "ben"}}))
	require.NoError(t, applyCommand(&controlpb.Command{CreateInvitation: invitation}))
	revocation := buildInvitationRevocation(newInvitationGrant(invitation), now)
	records.WriteCounter(state, formatCountKey(revocation.CreateDevice), api.MaxDevicesPerUser)

	require.NoError(t, applyCommand(revocation))
	require.Nil(t, records.Read[controlpb.Invitation](state, prefixInvitation+"ben"))
	require.ErrorIs(t, applyCommand(revocation), errInvalidInvitation)
}
