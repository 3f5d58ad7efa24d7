package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func applyAtVersion(state kv.ReadWriter, formatVersion uint32, command *controlpb.Command) error {
	command.FormatVersion, command.UnixMs = formatVersion, 1000
	_, err := ApplyCommand(state, ReadVersion(state), command)
	return err
}

func TestEachRevocationEntersTheOutboxFromVersion4On(t *testing.T) {
	for formatVersion, expectedKinds := range map[uint32][]string{3: nil, 4: {"administrator", "derived", "device", "device", "enabled", "link", "link"}} {
		state, stolen, replacement := kv.NewMemory(), NewDevice("ada", "stolen", "stolen"), NewDevice("ada", "replacement", "replacement")
		for _, command := range []*controlpb.Command{
			{CreateUser: &User{Name: "bo", IsAdministrator: true}},
			{CreateUser: &User{Name: "ada"}, CreateDevice: stolen},
			{CreateDevice: replacement},
			{CreateDevice: NewDevice("ada", "derived", "derived"), AuditEvent: &AuditEvent{DeviceId: stolen.Id}},
			{CreateShareLink: &ShareLink{Id: "derived", User: "ada", FileId: 1, LifetimeMs: 1}, AuditEvent: &AuditEvent{DeviceId: stolen.Id}},
			{CreateShareLink: &ShareLink{Id: "revoked", User: "ada", FileId: 1, LifetimeMs: 1}},
			{RevokeShareLink: &ShareLink{Id: "revoked"}},
			{RevokeDevice: stolen, AuditEvent: &AuditEvent{DeviceId: replacement.Id}},
			{UpdateUser: &controlpb.UserUpdate{Name: "bo", IsAdministrator: new(false), IsDisabled: new(true)}},
		} {
			require.NoError(t, applyAtVersion(state, formatVersion, command))
		}
		grants := records.Scan[controlpb.RevokedGrant](state, prefixOutbox, prefixOutbox, records.NoLimit)
		var kinds []string
		for _, grant := range grants {
			kinds = append(kinds, grant.Kind)
		}
		require.Equal(t, expectedKinds, kinds)
		if len(grants) > 0 {
			require.Equal(t, []string{stolen.Id, replacement.Id}, []string{grants[1].Id, grants[1].RevokerId})
		}
		require.NoError(t, applyAtVersion(state, formatVersion, &controlpb.Command{CopiedGrants: grants}))
		require.Empty(t, records.Scan[controlpb.RevokedGrant](state, prefixOutbox, prefixOutbox, records.NoLimit))
	}
}

func TestDelayedUpdateDoesNotUndoALaterDisabling(t *testing.T) {
	state := kv.NewMemory()
	require.NoError(t, applyAtVersion(state, 4, &controlpb.Command{CreateUser: &User{Name: "ada", IsDisabled: true}}))
	delayed := &controlpb.UserUpdate{Name: "ada", IsDisabled: new(false), BaseChangedAt: ReadVersion(state)}
	require.NoError(t, applyAtVersion(state, 4, &controlpb.Command{UpdateUser: &controlpb.UserUpdate{Name: "ada", IsDisabled: new(true)}}))
	require.Equal(t, rpc.AlreadyExists, rpc.GetCode(applyAtVersion(state, 4, &controlpb.Command{UpdateUser: delayed})))
}

// This is why the outbox does not depend on what gateways see.
func TestGatewayThatMissedADemotionCannotInferIt(t *testing.T) {
	state, seen := kv.NewMemory(), grantMap{}
	require.NoError(t, applyAtVersion(state, 4, &controlpb.Command{CreateUser: &User{Name: "bo", IsAdministrator: true}}))
	require.NoError(t, applyAtVersion(state, 4, &controlpb.Command{UpdateUser: &controlpb.UserUpdate{Name: "bo", IsAdministrator: new(false)}}))
	(&accountCache{revokedGrants: seen}).applyDelta(ReadDelta(state, 0), true)
	require.Empty(t, seen)
	require.Len(t, records.Scan[controlpb.RevokedGrant](state, prefixOutbox, prefixOutbox, records.NoLimit), 1)
}
