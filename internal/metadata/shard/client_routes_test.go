package shard

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// splitTransport has a parent that is frozen for one command and then refers to a child, which answers with childError.
type splitTransport struct {
	Transport
	childError error
	shards     []int
}

func (t *splitTransport) Execute(_ context.Context, shard int, _ *journalpb.Command) (*journalpb.Result, error) {
	switch t.shards = append(t.shards, shard); {
	case shard == 1:
		return &journalpb.Result{}, t.childError
	case len(t.shards) == 1:
		return &journalpb.Result{Refusal: &journalpb.Refusal{Code: string(journal.CodeFrozen)}}, nil
	}
	children := []*journalpb.ChildRecord{{SplitId: 1, Shard: 1, FirstId: 7, LastId: 7}}
	return &journalpb.Result{Refusal: &journalpb.Refusal{Code: string(journal.CodeWrongOwner), Children: children}}, nil
}

func TestCommandFollowsASplitThatTheMapLacksUntilTheHistoryChanges(t *testing.T) {
	transport, cluster := &splitTransport{}, Cluster{ShardCount: 1, HistoryID: "first"}
	client := NewClientWithTransport(transport, func() Cluster { return cluster })
	for range 2 {
		_, err := client.CreateNamespace(t.Context(), Scope{Namespace: 7, User: "alice"}, "project")
		require.NoError(t, err)
	}
	require.Equal(t, []int{0, 0, 1, 1}, transport.shards)
	cluster.HistoryID = "second"
	require.Zero(t, client.GetShard(7))
}

func TestOverloadedChildLeavesTheOutcomeOfARedirectedCommandUnknown(t *testing.T) {
	client := NewClientWithTransport(&splitTransport{childError: api.NewProblem(api.CodeOverloaded, "the queue is full")}, func() Cluster { return Cluster{ShardCount: 1} })
	_, err := client.CreateNamespace(t.Context(), Scope{Namespace: 7, User: "alice"}, "project")
	require.Equal(t, rpc.Unavailable, rpc.GetCode(err))
	require.NotEqual(t, api.CodeOverloaded, api.GetCode(err))
}
