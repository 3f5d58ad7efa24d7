package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// listEventsAfterBootstrap also returns the action of each event.
func (h *harness) listEventsAfterBootstrap() (events []*accounts.AuditEvent, actions []string) {
	events, _, err := h.gateway.Accounts.ListAudit(h.t.Context(), 1, 100)
	require.NoError(h.t, err)
	for _, event := range events {
		actions = append(actions, event.Action)
	}
	return events, actions
}

func TestResentAuditEventsAreStoredOnceWithTheirOwnTime(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		sent := []*accounts.AuditEvent{{Id: []byte{2}, UnixMs: 20, Action: "first"}, {Id: []byte{1}, UnixMs: 10, Action: "second"}}
		require.NoError(t, h.gateway.Accounts.AppendAuditEvents(t.Context(), sent[:1]))
		h.electLeader(metadataIDs[1])
		require.NoError(t, h.gateway.Accounts.AppendAuditEvents(t.Context(), sent))
		events, actions := h.listEventsAfterBootstrap()
		require.Equal(t, []string{"first", "second"}, actions)
		require.Equal(t, []int64{20, 10}, []int64{events[0].UnixMs, events[1].UnixMs})
	})
}

func TestMapUpdateIsAuditedUnlessRefused(t *testing.T) {
	runCluster(t, 4, 4, func(t *testing.T, h *harness) {
		ctx, values := t.Context(), map[string]string{OutDelay.Key: "30s"}
		require.NoError(t, h.gateway.UpdateSettings(ctx, values, &accounts.AuditEvent{Action: "first key"}, &accounts.AuditEvent{Action: "second key"}))
		require.NoError(t, h.gateway.UpdateSettings(ctx, values, &accounts.AuditEvent{Action: "unchanged map"}))
		requireCode(t, rpc.NotFound, h.gateway.RemoveNode(ctx, "absent", true, &accounts.AuditEvent{Action: "refused"}))
		require.NoError(t, h.gateway.SetDraining(ctx, "storage-0", true, &accounts.AuditEvent{Action: "drain"}))
		_, actions := h.listEventsAfterBootstrap()
		require.Equal(t, []string{"first key", "second key", "unchanged map", "drain"}, actions)
	})
}
