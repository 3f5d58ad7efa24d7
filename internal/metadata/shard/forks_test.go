package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

// forkedShard is one shard whose history ID a test changes.
type forkedShard struct {
	t          *testing.T
	transport  *shardtest.Transport
	client     *shard.Client
	historyID  string
	mapVersion uint64
	entryCount int
}

func newForkedShard(t *testing.T, clusterVersion uint32) *forkedShard {
	s := &forkedShard{t: t, transport: shardtest.NewTransportAtVersion(clusterVersion, 1, time.Now), historyID: shardtest.HistoryID}
	s.client = shard.NewClientWithTransport(s.transport, func() shard.Cluster {
		return shard.Cluster{ShardCount: 1, HistoryID: s.historyID, Version: s.transport.ClusterVersion.Load()}
	})
	return s
}

func (s *forkedShard) setHistory(historyID string) {
	s.historyID, s.mapVersion = historyID, s.mapVersion+1
	action := &journalpb.Command_SetHistory{SetHistory: &journalpb.History{Id: historyID, MapVersion: s.mapVersion}}
	_, err := s.transport.Execute(s.t.Context(), 0, &journalpb.Command{Action: action})
	require.NoError(s.t, err)
}

// appendEntries creates namespace if it is absent.
func (s *forkedShard) appendEntries(namespace api.NamespaceID, count int) {
	scope := shard.Scope{Namespace: namespace, User: "olga", Device: "laptop"}
	_, err := s.client.CreateNamespace(s.t.Context(), scope, "project")
	require.NoError(s.t, err)
	for range count {
		s.entryCount++
		_, err := s.client.Commit(s.t.Context(), scope, shard.Commit{Operations: []api.Operation{{Op: api.OpMkdir, Path: fmt.Sprint(s.entryCount)}}})
		require.NoError(s.t, err)
	}
}

func (s *forkedShard) requireForks(namespace api.NamespaceID, expected ...api.Fork) {
	s.t.Helper()
	forks, err := s.client.ListForks(s.t.Context(), shard.Scope{Namespace: namespace, User: "olga"})
	require.NoError(s.t, err)
	require.Equal(s.t, api.ForkList{HistoryID: s.historyID, Forks: append([]api.Fork{}, expected...)}, forks)
}

func TestEachNamespaceReportsWhereItsHistoriesForked(t *testing.T) {
	const busy, idle, late = 1, 2, 3
	s := newForkedShard(t, api.LatestClusterVersion)
	s.appendEntries(busy, 3)
	s.appendEntries(idle, 1)
	s.requireForks(busy)

	s.setHistory("second")
	s.requireForks(busy, api.Fork{HistoryID: shardtest.HistoryID, Seq: 3})
	s.appendEntries(busy, 2)
	s.appendEntries(late, 1)
	s.setHistory("second") // A leader records it again in another recovery epoch.
	s.setHistory("third")
	s.setHistory("fourth")
	s.appendEntries(busy, 4)
	s.appendEntries(late, 1)

	for namespace, seqs := range map[api.NamespaceID][3]api.Seq{busy: {5, 5, 3}, idle: {1, 1, 1}, late: {1, 1, 0}} {
		s.requireForks(namespace, api.Fork{HistoryID: "third", Seq: seqs[0]}, api.Fork{HistoryID: "second", Seq: seqs[1]}, api.Fork{HistoryID: shardtest.HistoryID, Seq: seqs[2]})
	}
	_, err := s.client.ListForks(t.Context(), shard.Scope{Namespace: busy, User: "stranger"})
	require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))
}

func TestForksAreRecordedOnlyAfterTheFinalization(t *testing.T) {
	s := newForkedShard(t, api.BaseClusterVersion)
	s.appendEntries(1, 2)
	s.setHistory("second")
	s.appendEntries(1, 1)
	s.requireForks(1)

	s.transport.ClusterVersion.Store(api.LatestClusterVersion)
	s.appendEntries(1, 1)
	s.requireForks(1)
	s.setHistory("third")
	s.appendEntries(1, 1)
	s.requireForks(1, api.Fork{HistoryID: "second", Seq: 4})
}
