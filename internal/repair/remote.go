package repair

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/rpc"
)

const (
	methodSummarize rpc.Method = 500 + iota
	methodListDifference
	methodFetch
	methodAdopt
	methodPing
)

// CallTimeout bounds a request that reads or writes one batch.
const CallTimeout = time.Minute

// Endpoint addresses one storage node through the cluster map.
type Endpoint struct {
	Pool   *rpc.Pool
	GetMap func() *control.Map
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

type remotePeer struct{ Endpoint }

func (p remotePeer) Summarize(ctx context.Context, request *repairpb.Scope) (*repairpb.Summary, error) {
	return Call[repairpb.Summary](ctx, p.Endpoint, methodSummarize, request, CallTimeout)
}

func (p remotePeer) ListDifference(ctx context.Context, request *repairpb.DifferenceRequest) (*repairpb.DifferenceResponse, error) {
	return Call[repairpb.DifferenceResponse](ctx, p.Endpoint, methodListDifference, request, CallTimeout)
}

func (p remotePeer) Fetch(ctx context.Context, request *repairpb.FetchRequest) (*repairpb.FetchResponse, error) {
	return Call[repairpb.FetchResponse](ctx, p.Endpoint, methodFetch, request, CallTimeout)
}

func (p remotePeer) Adopt(ctx context.Context, request *repairpb.AdoptRequest) (*repairpb.AdoptResponse, error) {
	return Call[repairpb.AdoptResponse](ctx, p.Endpoint, methodAdopt, request, CallTimeout)
}

func registerHandlers(server *rpc.Server, replica *Replica) {
	rpc.HandleUnary(server, methodSummarize, replica.Summarize)
	rpc.HandleUnary(server, methodListDifference, replica.ListDifference)
	rpc.HandleUnary(server, methodFetch, replica.Fetch)
	rpc.HandleUnary(server, methodAdopt, replica.Adopt)
}
