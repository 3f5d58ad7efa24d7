// Package noderpc sends requests to a storage node that the cluster map addresses.
package noderpc

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// CallTimeout bounds a request that reads or writes one batch.
const CallTimeout = time.Minute

// Endpoint addresses one storage node through the cluster map.
type Endpoint struct {
	Pool   *rpc.Pool
	GetMap func() *clustermap.Map
	NodeID string
}

// Call sends a request to endpoint. It fails at once if the map shows the node as down.
func Call[Response any, Pointer rpc.Pointer[Response]](ctx context.Context, endpoint Endpoint,
	method rpc.Method, request rpc.Marshaler, timeout time.Duration,
) (*Response, error) {
	clusterMap := endpoint.GetMap()
	if !clusterMap.IsUp(endpoint.NodeID) {
		return nil, rpc.Errorf(rpc.Unavailable, "node %s is down", endpoint.NodeID)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response := new(Response)
	if err := endpoint.Pool.Call(ctx, clusterMap.Nodes[endpoint.NodeID].Address, method, request, Pointer(response)); err != nil {
		return nil, err
	}
	return response, nil
}
