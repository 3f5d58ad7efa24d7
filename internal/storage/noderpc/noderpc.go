// Package noderpc sends requests to a storage node that the cluster map addresses.
package noderpc

import (
	"cmp"
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// CallTimeout bounds a request that reads or writes one batch.
const CallTimeout = time.Minute

// QueuedCallTimeout bounds a request that waits in the disk scheduler behind any amount of more urgent
// work. The connection's pings and the cluster map end such a call when the node fails.
const QueuedCallTimeout = 6 * time.Hour

// livenessInterval separates the checks that the node of a call in progress is still up.
const livenessInterval = time.Second

// Endpoint addresses one storage node through the cluster map.
type Endpoint struct {
	Pool   *rpc.Pool
	GetMap func() *clustermap.Map
	NodeID string
}

func (e Endpoint) newDownError() error {
	return rpc.Errorf(rpc.Unavailable, "node %s is down", e.NodeID)
}

// Call sends a request to endpoint. It fails as soon as the map shows the node as down.
func Call[Response any, Pointer rpc.Pointer[Response]](ctx context.Context, endpoint Endpoint,
	method rpc.Method, request rpc.Marshaler, timeout time.Duration,
) (*Response, error) {
	clusterMap := endpoint.GetMap()
	if !clusterMap.IsUp(endpoint.NodeID) {
		return nil, endpoint.newDownError()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	defer time.AfterFunc(livenessInterval, func() {
		for endpoint.GetMap().IsUp(endpoint.NodeID) {
			if wait.Sleep(ctx, livenessInterval) != nil {
				return
			}
		}
		abort(endpoint.newDownError())
	}).Stop()
	response := new(Response)
	if err := endpoint.Pool.CallNode(ctx, endpoint.NodeID, clusterMap.Nodes[endpoint.NodeID].Address, method, request, Pointer(response)); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return response, nil
}
