package repair

import (
	"context"

	"github.com/tessera-drive/tessera/internal/storage/noderpc"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodSummarize rpc.Method = 500 + iota
	methodListDifference
	methodFetch
	methodAdopt
	methodPing
)

type remotePeer struct{ noderpc.Endpoint }

func (p remotePeer) Summarize(ctx context.Context, request *repairpb.Scope) (*repairpb.Summary, error) {
	return noderpc.Call[repairpb.Summary](ctx, p.Endpoint, methodSummarize, request, noderpc.CallTimeout)
}

func (p remotePeer) ListDifference(ctx context.Context, request *repairpb.DifferenceRequest) (*repairpb.DifferenceResponse, error) {
	return noderpc.Call[repairpb.DifferenceResponse](ctx, p.Endpoint, methodListDifference, request, noderpc.CallTimeout)
}

func (p remotePeer) Fetch(ctx context.Context, request *repairpb.FetchRequest) (*repairpb.FetchResponse, error) {
	return noderpc.Call[repairpb.FetchResponse](ctx, p.Endpoint, methodFetch, request, noderpc.CallTimeout)
}

func (p remotePeer) Adopt(ctx context.Context, request *repairpb.AdoptRequest) (*repairpb.AdoptResponse, error) {
	return noderpc.Call[repairpb.AdoptResponse](ctx, p.Endpoint, methodAdopt, request, noderpc.QueuedCallTimeout)
}

func registerHandlers(server *rpc.Server, replica *Replica) {
	rpc.HandleUnary(server, methodSummarize, replica.Summarize)
	rpc.HandleUnary(server, methodListDifference, replica.ListDifference)
	rpc.HandleUnary(server, methodFetch, replica.Fetch)
	rpc.HandleUnary(server, methodAdopt, replica.Adopt)
}
