package shard_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// historySource is a control group whose map version N has the history ID "history-N".
type historySource struct {
	mapVersion    atomic.Uint64
	isUnavailable atomic.Bool
}

func (h *historySource) GetCachedClusterVersion() uint32 { return api.LatestClusterVersion }

func (h *historySource) GetCachedHistoryID() string {
	return fmt.Sprint("history-", h.mapVersion.Load())
}

func (h *historySource) ReadHistory(_ context.Context, _ multiraft.GroupID, recoveryEpoch uint64) (*journalpb.History, error) {
	if h.isUnavailable.Load() {
		return nil, errors.New("the control group has no quorum")
	}
	return &journalpb.History{Id: h.GetCachedHistoryID(), RecoveryEpoch: recoveryEpoch, MapVersion: h.mapVersion.Load()}, nil
}

func TestShardRefusesClientWhoseMapHasAnotherHistory(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		stale, current := cluster.newClient("stale"), cluster.newClientInHistory("current", "history-1")
		cluster.histories.mapVersion.Store(1)
		_, err := createFile(t.Context(), current, "accepted")
		require.NoError(t, err)

		_, err = createFile(t.Context(), stale, "refused")
		require.ErrorContains(t, err, `the shard's is "history-1"`)
		_, err = stale.ReadJournal(t.Context(), owner, 0, 0, 0)
		require.ErrorContains(t, err, `the shard's is "history-1"`)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		stale.Subscribe(ctx, 0, nil, func(*shard.FeedBatch) { t.Error("the feed delivered a batch of another history") })

		oldScope := owner
		oldScope.HistoryID = "history-0"
		_, err = current.Commit(t.Context(), oldScope, shard.Commit{Operations: []api.Operation{{Op: api.OpPut, Path: "refused"}}})
		require.Equal(t, api.CodeHistoryMismatch, api.GetCode(err))
		namespace, err := current.GetNamespace(t.Context(), owner)
		require.NoError(t, err)
		require.EqualValues(t, 1, namespace.Seq)
		require.Equal(t, "history-1", namespace.HistoryID)
	})
}

func TestNewLeaderCommitsWithoutTheControlGroup(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.histories.isUnavailable.Store(true)
		cluster.setPartitioned(cluster.findLeader(), true, cluster.addresses...)
		_, err := createFile(t.Context(), cluster.newClient("gateway"), "accepted")
		require.NoError(t, err)
	})
}
