package shard

import (
	"context"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// AtReplica returns a client whose reads are answered, linearizably, by the replica at address and no other.
func (c *Client) AtReplica(pool *rpc.Pool, address string) *Client {
	replica := NewClientWithTransport(replicaTransport{c.transport, pool, address}, c.getCluster)
	replica.routes = c.routes
	return replica
}

type replicaTransport struct {
	Transport
	pool    *rpc.Pool
	address string
}

// Query implements Transport.
func (t replicaTransport) Query(ctx context.Context, shard int, query *journalpb.Query) (*journalpb.Answer, error) {
	answer := &journalpb.Answer{}
	return answer, t.pool.Call(ctx, t.address, methodQuery, &shardpb.QueryRequest{Group: getGroup(shard), Query: query, AllowsFollower: true}, answer)
}
