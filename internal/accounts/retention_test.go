package accounts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestRevokedDevicesAreDeletedAndOnlyAGatewayThatMissedOneStops(t *testing.T) {
	store, now := kv.NewMemory(), time.Unix(1_800_000_000, 0)
	applyCommand := func(command *controlpb.Command) {
		command.FormatVersion, command.UnixMs = 2, now.UnixMilli()
		_, err := ApplyCommand(store, ReadVersion(store), command)
		require.NoError(t, err)
		DeleteExpiredKeys(store, command)
	}
	countKeys := func(prefix string) (count int) {
		for range store.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix))) {
			count++
		}
		return count
	}
	newClient := func(role node.Role) *Client { return NewClient(&node.Runtime{Role: role}, nil, nil, new(clock.Clock)) }
	updateClient := func(client *Client) {
		client.ApplyDelta("history", ReadDelta(store, client.recent.Load().version))
	}
	revoked, kept := NewDevice("ada", "lost", NewToken()), NewDevice("ada", "kept", NewToken())
	applyCommand(&controlpb.Command{CreateUser: &User{Name: "ada"}})
	applyCommand(&controlpb.Command{CreateDevice: revoked})
	applyCommand(&controlpb.Command{CreateDevice: kept})
	absent, connected := newClient(node.RoleGateway), newClient(node.RoleGateway)
	updateClient(absent)
	applyCommand(&controlpb.Command{RevokeDevice: revoked})
	updateClient(connected)

	now = now.Add(RetentionPeriod - time.Hour)
	applyCommand(&controlpb.Command{})
	require.Equal(t, 2, countKeys(prefixDevice))
	now = now.Add(2 * time.Hour)
	applyCommand(&controlpb.Command{})
	applyCommand(&controlpb.Command{CreateUser: &User{Name: "bob"}})
	require.Equal(t, 1, countKeys(prefixDevice))
	require.Equal(t, 3, countKeys(prefixChange))

	// A starting gateway's first page may end before the deleted revocation.
	starting, firstPage := newClient(node.RoleGateway), ReadDelta(store, 0)
	firstPage.Changes, firstPage.Version, firstPage.HasMore = firstPage.Changes[:1], 1, true
	starting.ApplyDelta("history", firstPage)
	for _, gateway := range []*Client{connected, starting} {
		updateClient(gateway)
		require.False(t, gateway.IsMissingAccountChanges())
		require.Empty(t, gateway.revocationMissed)
		require.Len(t, gateway.cache.devicesByToken, 1)
	}

	metadata := newClient(node.RoleMetadata)
	updateClient(metadata)
	for _, peer := range []*Client{metadata, starting} {
		require.Greater(t, peer.recent.Load().baseVersion, absent.recent.Load().version, "gossip must not hide the gap")
	}
	updateClient(absent)
	require.True(t, absent.IsMissingAccountChanges())
	require.ErrorContains(t, absent.failOnMissedRevocation(t.Context()), "missed device revocations")
}

func TestAuditLogDropsItsOldestEventAtTheLimit(t *testing.T) {
	store := kv.NewMemory()
	appendEvent := func() { ApplyAuditEvents(store, &controlpb.Command{FormatVersion: 2, AuditEvent: &AuditEvent{}}) }
	appendEvent()
	appendEvent()
	records.WriteCounter(store, keyAuditSeq, maxAuditEvents)
	appendEvent()
	events := records.Scan[AuditEvent](store, prefixAuditEvent, prefixAuditEvent, records.NoLimit)
	require.Len(t, events, 2)
	require.Equal(t, []uint64{2, maxAuditEvents + 1}, []uint64{events[0].Seq, events[1].Seq})
}

func TestAuditLogSkipsTheSeqsOfEarlierHistoriesAndKeepsItsLimit(t *testing.T) {
	store, floor := kv.NewMemory(), GetAuditSeqFloor(7)
	appendAndListSeqs := func() (seqs []uint64) {
		ApplyAuditEvents(store, &controlpb.Command{FormatVersion: 5, AuditEvent: &AuditEvent{}})
		for _, event := range records.Scan[AuditEvent](store, prefixAuditEvent, prefixAuditEvent, records.NoLimit) {
			seqs = append(seqs, event.Seq)
		}
		return seqs
	}
	appendAndListSeqs()
	SkipAuditSeqs(store, floor)
	require.Equal(t, []uint64{1, floor + 1}, appendAndListSeqs())
	SkipAuditSeqs(store, floor)
	records.WriteCounter(store, keyAuditSeq, floor+maxAuditEvents-2)
	require.Equal(t, []uint64{1, floor + 1, floor + maxAuditEvents - 1}, appendAndListSeqs())
	require.Equal(t, []uint64{floor + 1, floor + maxAuditEvents - 1, floor + maxAuditEvents}, appendAndListSeqs())
	require.Equal(t, []uint64{floor + maxAuditEvents - 1, floor + maxAuditEvents, floor + maxAuditEvents + 1}, appendAndListSeqs())
}
