package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// listEventsAfterBootstrap also returns the action of each event.
func listEventsAfterBootstrap(h *controltest.Harness) (events []*accounts.AuditEvent, actions []string) {
	page, err := h.Gateway.Accounts.ListAudit(h.T.Context(), 1, 100)
	require.NoError(h.T, err)
	for _, event := range page.Events {
		actions = append(actions, event.Action)
	}
	return page.Events, actions
}

func TestResentAuditEventsAreStoredOnceWithTheirOwnTime(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		sent := []*accounts.AuditEvent{{Id: []byte{2}, UnixMs: 20, Action: "first"}, {Id: []byte{1}, UnixMs: 10, Action: "second"}}
		require.NoError(t, h.Gateway.Accounts.AppendAuditEvents(t.Context(), sent[:1]))
		h.ElectLeader(controltest.MetadataIDs[1])
		require.NoError(t, h.Gateway.Accounts.AppendAuditEvents(t.Context(), sent))
		events, actions := listEventsAfterBootstrap(h)
		require.Equal(t, []string{"first", "second"}, actions)
		require.Equal(t, []int64{20, 10}, []int64{events[0].UnixMs, events[1].UnixMs})
	})
}

func TestMapUpdateIsAuditedUnlessRefused(t *testing.T) {
	controltest.RunCluster(t, 4, 4, func(t *testing.T, h *controltest.Harness) {
		ctx, values := t.Context(), map[string]string{control.OutDelay.Key: "30s"}
		require.NoError(t, h.Gateway.Admin.UpdateSettings(ctx, values, &accounts.AuditEvent{Action: "first key"}, &accounts.AuditEvent{Action: "second key"}))
		require.NoError(t, h.Gateway.Admin.UpdateSettings(ctx, values, &accounts.AuditEvent{Action: "unchanged map"}))
		controltest.RequireCode(t, rpc.NotFound, h.Gateway.Admin.RemoveNode(ctx, "absent", true, &accounts.AuditEvent{Action: "refused"}))
		require.NoError(t, h.Gateway.Admin.SetDraining(ctx, "storage-0", true, &accounts.AuditEvent{Action: "drain"}))
		_, actions := listEventsAfterBootstrap(h)
		require.Equal(t, []string{"first key", "second key", "unchanged map", "drain"}, actions)
	})
}
