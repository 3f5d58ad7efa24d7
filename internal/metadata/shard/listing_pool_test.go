package shard

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestLargeListingsHaveTheirOwnConnection(t *testing.T) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		network, server, callerAddresses := simnet.New(), rpc.NewServer(rpc.ServerOptions{}), make(chan string, 1)
		server.Handle(methodQuery, func(request *rpc.Request) {
			callerAddresses <- request.PeerAddress()
			request.Reply(nil, nil)
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go server.Serve(ctx, network.Listen("leader"))
		newPool := func(address string) *rpc.Pool {
			pool := rpc.NewPool(rpc.PoolOptions{Address: address, Dial: network.NewDialer(address)})
			t.Cleanup(pool.Close)
			return pool
		}
		router := route.New(newPool("router"), func(uint32) []string { return []string{"leader"} })
		client := NewClientWithListingPool(newPool("commits"), newPool("listings"), router, func() Cluster { return Cluster{ShardCount: 1} })
		for query, expectedAddress := range map[*journalpb.Query]string{
			{Type: journalpb.Query_LIST_TREE, Limit: 10_000}: "listings",
			{Type: journalpb.Query_LIST_CHILDREN}:            "listings",
			{Type: journalpb.Query_LIST_HISTORY, Limit: 1}:   "commits",
			{Type: journalpb.Query_GET_NAMESPACE}:            "commits",
		} {
			_, err := client.queryShard(ctx, 0, query)
			require.NoError(t, err)
			require.Equal(t, expectedAddress, <-callerAddresses, query.Type)
		}
	})
}
