package accounts

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// newGroupState has the administrator ada with the device "ada", the users bo and cy, and the group with ID 1.
func newGroupState(t *testing.T) kv.ReadWriter {
	state := kv.NewMemory()
	for _, command := range []*controlpb.Command{
		{CreateUser: &User{Name: "ada", IsAdministrator: true}, CreateDevice: NewDevice("ada", "laptop", "ada")},
		{CreateUser: &User{Name: "bo"}, CreateDevice: NewDevice("bo", "laptop", "bo")},
		{CreateUser: &User{Name: "cy"}},
		{ChangeGroup: &controlpb.GroupChange{Action: controlpb.GroupChange_CREATE, Id: 1, Name: new("sound")}},
	} {
		require.NoError(t, applyAtVersion(state, 4, command))
	}
	return state
}

func newMemberCommand(action controlpb.GroupChange_Action, baseVersion uint64, user string) *controlpb.Command {
	return &controlpb.Command{ChangeGroup: &controlpb.GroupChange{Action: action, Id: 1, Users: []string{user}, BaseVersion: baseVersion}}
}

func TestDelayedAdditionDoesNotUndoALaterRemoval(t *testing.T) {
	state := newGroupState(t)
	baseVersion := ReadVersion(state)
	require.NoError(t, applyAtVersion(state, 4, newMemberCommand(controlpb.GroupChange_REMOVE_MEMBERS, 0, "bo")))
	require.Equal(t, rpc.AlreadyExists, rpc.GetCode(applyAtVersion(state, 4, newMemberCommand(controlpb.GroupChange_ADD_MEMBERS, baseVersion, "bo"))))
	require.NoError(t, applyAtVersion(state, 4, newMemberCommand(controlpb.GroupChange_ADD_MEMBERS, baseVersion, "cy")), "another user's removal is no conflict")
	require.NoError(t, applyAtVersion(state, 4, newMemberCommand(controlpb.GroupChange_ADD_MEMBERS, ReadVersion(state), "bo")))
}

func TestRemovalFromAGroupEntersTheOutboxAndIsReported(t *testing.T) {
	state, cache := newGroupState(t), &accountCache{}
	require.NoError(t, applyAtVersion(state, 4, newMemberCommand(controlpb.GroupChange_ADD_MEMBERS, ReadVersion(state), "bo")))
	cache.applyDelta(ReadDelta(state, 0), true)
	require.Empty(t, cache.usersWithLostGroups)
	deletion := &controlpb.Command{ChangeGroup: &controlpb.GroupChange{Action: controlpb.GroupChange_DELETE, Id: 1}}
	require.Equal(t, rpc.FailedPrecondition, rpc.GetCode(applyAtVersion(state, 4, deletion)))
	require.NoError(t, applyAtVersion(state, 4, newMemberCommand(controlpb.GroupChange_REMOVE_MEMBERS, 0, "bo")))
	require.NoError(t, applyAtVersion(state, 4, deletion))
	cache.applyDelta(ReadDelta(state, cache.version), false)
	require.Equal(t, map[string]bool{"bo": true}, cache.usersWithLostGroups)
	require.Empty(t, cache.listGroups())
	grants := records.Scan[controlpb.RevokedGrant](state, prefixOutbox, prefixOutbox, records.NoLimit)
	require.Len(t, grants, 2)
	require.Equal(t, []string{"group", "group_member", "bo"}, []string{grants[0].Kind, grants[1].Kind, grants[1].User})
}

func TestStateMachineChecksTheDeviceThatChangesAccounts(t *testing.T) {
	state, limited := newGroupState(t), deviceLimit{namespace: 7}.newDevice("ada", "script", "limited")
	require.NoError(t, applyAtVersion(state, 4, &controlpb.Command{CreateDevice: limited}))
	applyAs := func(deviceID string, command *controlpb.Command) rpc.Code {
		command.AuditEvent = &AuditEvent{DeviceId: deviceID}
		err := applyAtVersion(state, 4, command)
		require.Error(t, err)
		return rpc.GetCode(err)
	}
	require.Equal(t, rpc.PermissionDenied, applyAs(computeSecretID("bo"), newMemberCommand(controlpb.GroupChange_ADD_MEMBERS, ReadVersion(state), "bo")))
	for _, command := range []*controlpb.Command{
		newMemberCommand(controlpb.GroupChange_ADD_MEMBERS, ReadVersion(state), "bo"),
		{CreateDevice: NewDevice("ada", "successor", "successor")},
		{CreateShareLink: &ShareLink{Id: "link", User: "ada", Namespace: 7, FileId: 1, LifetimeMs: 1}},
		{RevokeDevice: NewDevice("bo", "laptop", "bo")},
	} {
		require.Equal(t, rpc.PermissionDenied, applyAs(limited.Id, command))
	}
	unlimited := NewDevice("ada", "laptop", "ada")
	require.Equal(t, rpc.FailedPrecondition, applyAs(unlimited.Id, &controlpb.Command{RevokeDevice: unlimited}), "a limited device keeps no administrator's access")
}

func TestReleaseThatIgnoresTheLimitRefusesTheToken(t *testing.T) {
	state, cache, tokenHash := newGroupState(t), &accountCache{clock: new(clock.Clock)}, sha256.Sum256([]byte("limited"))
	require.NoError(t, applyAtVersion(state, 4, &controlpb.Command{CreateDevice: deviceLimit{namespace: 7}.newDevice("ada", "script", "limited")}))
	cache.applyDelta(ReadDelta(state, 0), true)
	require.NotContains(t, cache.devicesByToken, tokenHash, "earlier releases look up only this key")
	identity, isFound := cache.findIdentity(tokenHash)
	require.True(t, isFound)
	require.Equal(t, Identity{User: "ada", DeviceID: computeSecretID("limited"), DeviceName: "script", Namespace: 7}, identity)
	cache.devicesByToken[invertTokenHash(tokenHash)].Namespace = 0
	_, isFound = cache.findIdentity(tokenHash)
	require.False(t, isFound, "the record has lost its limit")
}
