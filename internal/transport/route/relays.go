package route

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// GetRelays maps the address of a metadata node to that of the node through which the router reaches it. The result is immutable.
func (r *Router) GetRelays() map[string]string {
	if relays := r.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

// SetRelays replaces the relays. Requests in progress on a path that became slow are repeated, which their idempotency makes safe.
func (r *Router) SetRelays(current map[string]string) {
	previous := r.GetRelays()
	r.relays.Store(&current)
	for address, relay := range current {
		if previous[address] != relay {
			r.restartAttempts(address)
		}
	}
	// An unanswered request of a relay that has failed meanwhile would otherwise wait for its connection's timeout.
	for address, relay := range previous {
		if current[address] == "" && current[relay] != "" {
			r.restartAttempts(address)
		}
	}
}

// RouteRequest returns the call that delivers request to address. HandleForwardRequests must accept method.
func (r *Router) RouteRequest(address string, method rpc.Method, request rpc.Bytes) (string, rpc.Method, rpc.Marshaler) {
	if relay := r.GetRelays()[address]; relay != "" {
		return relay, MethodForward, &routepb.ForwardRequest{Address: address, Method: uint32(method), Body: request}
	}
	return address, method, request
}

// routeMessage is RouteRequest for any method. It sends only ForwardedMethods through a relay.
func (r *Router) routeMessage(address string, method rpc.Method, request rpc.Marshaler) (string, rpc.Method, rpc.Marshaler, error) {
	if r.GetRelays()[address] == "" || !slices.Contains(r.ForwardedMethods, method) {
		return address, method, request, nil
	}
	body := make([]byte, request.SizeVT())
	_, err := request.MarshalToSizedBufferVT(body)
	address, method, request = r.RouteRequest(address, method, body)
	return address, method, request, err
}
