package syncsim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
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

// unavailableStorage refuses uploads while isDown is set.
type unavailableStorage struct {
	serverAPI
	isDown *bool
}

func (s unavailableStorage) UploadBlocks(ctx context.Context, namespace api.NamespaceID, blocks []block.Block) ([]string, error) {
	if *s.isDown {
		return nil, api.NewProblem(api.CodeUnavailable, "the storage nodes are down")
	}
	return s.serverAPI.UploadBlocks(ctx, namespace, blocks)
}

func TestCommitTimeoutGrowsOnlyWhileStorageAcceptsBlocks(t *testing.T) {
	for name, isDown := range map[string]bool{"outage": true, "slow commit": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _ := newSimulatedWorld(t, 2)
			_, ben := w.startWithFiles(snapshot{"cut": "r1"})
			var timeouts []time.Duration
			ben.server = stallingServer{unavailableStorage{ben.server, &isDown}, func(ctx context.Context) error {
				if len(timeouts) == 2 {
					return nil
				}
				if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
					if timeouts = append(timeouts, time.Until(deadline)); len(timeouts) == 1 {
						<-ctx.Done()
						return ctx.Err()
					}
				}
				return api.NewProblem(api.CodeUnavailable, "the commit is unavailable")
			}}
			ben.restartClient()
			ben.editFile("cut", "r2")
			for len(timeouts) < 2 {
				w.runFor(roundDuration)
			}
			require.Equal(t, isDown, timeouts[1] <= 2*time.Second, "timeouts: %v", timeouts)
			isDown = false
			require.Equal(t, snapshot{"cut": "r2"}, w.requireConvergence())
		})
	}
}
