package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestJobThatEndsWithoutSuccessHasOneAuditEvent(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		ctx := t.Context()
		initialEvents, _, err := h.gateway.Accounts.ListAudit(ctx, 0, 100)
		require.NoError(t, err)
		for _, state := range []api.JobState{api.JobFailed, api.JobSucceeded, api.JobCancelled} {
			for _, user := range []string{"olga", ""} {
				id := user + "-" + string(state)
				require.NoError(t, h.gateway.StartJob(ctx, &Job{Id: id, Kind: "gc", User: user}))
				for range 2 {
					require.NoError(t, h.gateway.UpdateJob(ctx, &Job{Id: id, State: string(state)}, nil))
				}
			}
		}
		events, _, err := h.gateway.Accounts.ListAudit(ctx, uint64(len(initialEvents)), 100)
		require.NoError(t, err)
		var actual [][3]string
		for _, event := range events {
			actual = append(actual, [3]string{event.User, event.Action, event.Target})
		}
		require.Equal(t, [][3]string{{"olga", "gc.run", "job olga-failed"}, {"olga", "gc.run", "job olga-cancelled"}}, actual)
	})
}
