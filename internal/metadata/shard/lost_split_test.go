package shard_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// recoveringTransport starts a history without splits at its first query. The former child still answers, with seq 1.
type recoveringTransport struct {
	shard.Transport
	cluster shard.Cluster
}

func (r *recoveringTransport) Query(_ context.Context, shardIndex int, query *journalpb.Query) (*journalpb.Answer, error) {
	if r.cluster.HistoryID, r.cluster.Splits = "recovered", nil; query.HistoryId != r.cluster.HistoryID {
		return &journalpb.Answer{Refusal: &journalpb.Refusal{Code: string(journal.CodeOtherHistory)}}, nil
	}
	return &journalpb.Answer{Seq: uint64(shardIndex)}, nil
}

func TestRequestDoesNotFollowTheRoutesOfAnEarlierHistory(t *testing.T) {
	transport := &recoveringTransport{cluster: shard.Cluster{
		ShardCount: 1, HistoryID: "first", Version: api.LatestClusterVersion, Splits: []routing.Split{{ID: 1, Child: 1, First: 7, Last: 7}},
	}}
	client := shard.NewClientWithTransport(transport, func() shard.Cluster { return transport.cluster })
	page, err := client.ReadJournal(t.Context(), shard.Scope{Namespace: 7, User: "olga"}, 0, 1, 0)
	require.NoError(t, err)
	require.Zero(t, page.HeadSeq)
}
