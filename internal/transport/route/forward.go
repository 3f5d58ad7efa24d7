package route

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// MethodForward takes a routepb.ForwardRequest.
const MethodForward rpc.Method = 390

// HandleForwardRequests makes a metadata node pass calls of methods to the nodes that listPeers
// returns. The relay keeps no state and decides nothing, and the receiver cannot forward again.
// The receiver authorizes the relay, so every caller of MethodForward must be allowed to call methods.
func HandleForwardRequests(server *rpc.Server, pool *rpc.Pool, listPeers func() []string, methods []rpc.Method) {
	server.Handle(MethodForward, func(request *rpc.Request) {
		defer request.Release()
		var input routepb.ForwardRequest
		if err := input.UnmarshalVTUnsafe(request.Body); err != nil {
			request.Reply(nil, rpc.Errorf(rpc.InvalidArgument, "forward request does not decode: %v", err))
			return
		}
		if !slices.ContainsFunc(methods, func(method rpc.Method) bool { return uint32(method) == input.Method }) {
			request.Reply(nil, rpc.Errorf(rpc.PermissionDenied, "method %d cannot be forwarded", input.Method))
			return
		}
		peers := listPeers()
		index := slices.Index(peers, input.Address)
		if index < 0 {
			request.Reply(nil, rpc.Errorf(rpc.Unavailable, "address %q is not that of a known metadata node", input.Address))
			return
		}
		pool.Start(peers[index], rpc.Method(input.Method), rpc.Bytes(input.Body), func(body []byte, err error) { request.Reply(rpc.Bytes(body), err) })
	})
}
