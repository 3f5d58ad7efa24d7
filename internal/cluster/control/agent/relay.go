package agent

import (
	"context"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// relayChanges reads from the control group for a gateway that cannot reach it. A gateway serves
// data only through metadata nodes, so those nodes can also give it revocations; see journal/revocation.md.
func (c *Client) relayChanges(ctx context.Context, position *controlpb.Position) (*controlpb.Changes, error) {
	ctx, cancel := context.WithTimeout(ctx, followerReadTimeout)
	defer cancel()
	changes := &controlpb.Changes{}
	return changes, c.router.Call(ctx, control.GroupID, control.MethodReadChanges, position, changes)
}

// HandleRelayRequests registers relayChanges with the node's server. Metadata nodes only.
func (c *Client) HandleRelayRequests() {
	rpc.HandleUnary(c.runtime.Server, control.MethodRelayChanges, c.relayChanges)
}
