package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestRefusedAccountCommandChangesNothing(t *testing.T) {
	store, machine := kv.NewMemory(), &Machine{state: &State{}}
	applyCommand := func(command *controlpb.Command) error {
		command.FormatVersion, command.UnixMs = FormatVersion, 1
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		err, _ = machine.Apply(store, 0, encoded).(error)
		return err
	}
	readPairs := func() map[string]string {
		pairs := map[string]string{}
		for key, value := range store.Scan(nil, nil) {
			pairs[string(key)] = string(value)
		}
		return pairs
	}
	newDevice := func(name string) *controlpb.Device { return accounts.NewDevice("admin", name, accounts.NewToken()) }
	laptop, session := newDevice("laptop"), newDevice("browser")
	session.ExpiresUnixMs = 1000
	for _, command := range []*controlpb.Command{
		{CreateUser: &controlpb.User{Name: "admin", IsAdministrator: true}}, {CreateDevice: laptop}, {CreateDevice: session},
		{CreateDevice: newDevice("derived"), AuditEvent: &controlpb.AuditEvent{DeviceId: laptop.Id}},
	} {
		require.NoError(t, applyCommand(command))
	}
	pairs, accountVersion := readPairs(), machine.state.AccountVersion
	require.ErrorContains(t, applyCommand(&controlpb.Command{RevokeDevice: laptop, AuditEvent: &controlpb.AuditEvent{DeviceId: session.Id}}), "must keep access")
	require.Equal(t, pairs, readPairs())
	require.Equal(t, accountVersion, machine.state.AccountVersion)
}
