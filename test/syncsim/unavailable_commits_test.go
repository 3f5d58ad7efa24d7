package syncsim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// stallingServer passes each put to stall first.
type stallingServer struct {
	serverAPI
	stall func(ctx context.Context) error
}

func (s stallingServer) Commit(ctx context.Context, namespace api.NamespaceID, commit client.Commit) (api.CommitResult, error) {
	if commit.Operations[0].Op == api.OpPut {
		if err := s.stall(ctx); err != nil {
			return api.CommitResult{}, err
		}
	}
	return s.serverAPI.Commit(ctx, namespace, commit)
}

func TestIncomingChangeInterruptsAnUnansweredCommit(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"cut": "r1"})
	hasStalled := false
	ben.server = stallingServer{ben.server, func(ctx context.Context) error {
		if hasStalled {
			return nil
		}
		hasStalled = true
		_, err := w.observer.Commit(ctx, w.namespace, client.Commit{HistoryID: simulated.historyID, Operations: []api.Operation{{Op: api.OpMkdir, Path: "job"}}})
		require.NoError(t, err)
		cursor, _ := ben.engine.GetCursor()
		page, err := w.observer.ReadJournal(ctx, cursor, 0)
		require.NoError(t, err)
		ben.engine.DeliverEntries(page.Entries)
		select {
		case <-ctx.Done():
		case <-time.After(2 * client.DefaultRetryTimeout):
			t.Error("the commit was not interrupted")
		}
		return ctx.Err()
	}}
	ben.restartClient()
	ben.editFile("cut", "r2")
	for !hasStalled {
		w.runFor(roundDuration)
	}
	require.Contains(t, ben.takeSnapshot("."), "job")
	require.Equal(t, status.Pending, ben.engine.BuildReport().State)
	require.Equal(t, snapshot{"cut": "r2"}, w.requireConvergence())
}
