package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
)

func TestJobThatEndsWithoutSuccessHasOneAuditEvent(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		ctx := t.Context()
		initialPage, err := h.Gateway.Accounts.ListAudit(ctx, 0, 100)
		require.NoError(t, err)
		for _, state := range []api.JobState{api.JobFailed, api.JobSucceeded, api.JobCancelled} {
			for _, user := range []string{"olga", ""} {
				id := user + "-" + string(state)
				require.NoError(t, h.Gateway.StartJob(ctx, &control.Job{Id: id, Kind: "gc", User: user}))
				for range 2 {
					require.NoError(t, h.Gateway.UpdateJob(ctx, &control.Job{Id: id, State: string(state)}, nil))
				}
			}
		}
		page, err := h.Gateway.Accounts.ListAudit(ctx, initialPage.LastSeq, 100)
		require.NoError(t, err)
		var actual [][3]string
		for _, event := range page.Events {
			actual = append(actual, [3]string{event.User, event.Action, event.Target})
		}
		require.Equal(t, [][3]string{{"olga", "gc.run", "job olga-failed"}, {"olga", "gc.run", "job olga-cancelled"}}, actual)
	})
}
