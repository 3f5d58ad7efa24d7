package statemachine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// Stored key prefixes of package accounts.
const prefixDevice, prefixAuditID, prefixFoldedName, prefixDeletion = "ad", "li", "af", "xd"

// commandApplier applies commands to one state machine at a time that the test advances.
type commandApplier struct {
	t       *testing.T
	store   kv.ReadWriter
	machine *Machine
	now     time.Time
}

func newCommandApplier(t *testing.T) *commandApplier {
	store := kv.NewMemory()
	machine, err := Load(store, func(*State) {})
	require.NoError(t, err)
	return &commandApplier{t, store, machine, time.Unix(1_800_000_000, 0)}
}

func (a *commandApplier) applyCommand(version uint32, command *controlpb.Command) error {
	command.FormatVersion, command.UnixMs, command.RequestId = version, a.now.UnixMilli(), accounts.NewToken()
	encoded, err := command.MarshalVT()
	require.NoError(a.t, err)
	err, _ = a.machine.Apply(a.store, 0, encoded).(error)
	return err
}

func (a *commandApplier) countKeys(prefix string) (count int) {
	for range a.store.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix))) {
		count++
	}
	return count
}

func TestReceiptsAndEndedSessionsStopAccumulating(t *testing.T) {
	const dayCount, retainedDayCount = 100, 10
	a := newCommandApplier(t)
	require.NoError(t, a.applyCommand(FormatVersion, &controlpb.Command{CreateUser: &accounts.User{Name: "ada"}}))
	for range dayCount {
		session := accounts.NewDevice("ada", "browser", accounts.NewToken())
		session.ExpiresUnixMs = a.now.Add(24 * time.Hour).UnixMilli()
		require.NoError(t, a.applyCommand(FormatVersion, &controlpb.Command{CreateDevice: session}))
		require.NoError(t, a.applyCommand(FormatVersion, &controlpb.Command{RevokeDevice: session}))
		require.NoError(t, a.applyCommand(FormatVersion, &controlpb.Command{AuditEvents: []*accounts.AuditEvent{{Id: []byte(accounts.NewToken())}}}))
		a.now = a.now.Add(24 * time.Hour)
	}
	for prefix, countPerDay := range map[string]int{prefixRequest: 3, prefixDevice: 1, prefixAuditID: 1} {
		require.GreaterOrEqual(t, a.countKeys(prefix), 7*countPerDay, prefix)
		require.LessOrEqual(t, a.countKeys(prefix), retainedDayCount*countPerDay, prefix)
	}

	a.now = a.now.Add(retainedDayCount * 24 * time.Hour)
	for range retainedDayCount {
		require.NoError(t, a.applyCommand(FormatVersion, &controlpb.Command{}))
	}
	delta := accounts.ReadDelta(a.store, 1)
	require.Empty(t, delta.Changes)
	require.Equal(t, a.machine.state.AccountVersion, delta.Version, "a reader must pass the deleted changes")
}

func TestUsersOfVersion1KeepSimilarNames(t *testing.T) {
	a := newCommandApplier(t)
	for _, name := range []string{"Alice", "alice"} {
		require.NoError(t, a.applyCommand(0, &controlpb.Command{CreateUser: &accounts.User{Name: name}}))
	}
	require.Zero(t, a.countKeys(prefixFoldedName)+a.countKeys(prefixDeletion), "version 1 has neither kind of key")
	require.ErrorContains(t, a.applyCommand(FormatVersion, &controlpb.Command{CreateUser: &accounts.User{Name: "ALICE"}}), "already exists")
	for _, name := range []string{"Alice", "alice"} {
		require.NoError(t, a.applyCommand(FormatVersion, &controlpb.Command{CreateDevice: accounts.NewDevice(name, "laptop", accounts.NewToken())}))
	}
}
