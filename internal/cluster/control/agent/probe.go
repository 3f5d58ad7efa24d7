package agent

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// ServeDiskChecks makes this storage node answer the last phase of a survey. hasUnrecordedLoss examines
// the disk, and reports a loss until the disk's ID has been replaced.
func (c *Client) ServeDiskChecks(hasUnrecordedLoss func() bool) {
	rpc.HandleUnary(c.runtime.Server, control.MethodCheckDisk, func(context.Context, *controlpb.Empty) (*controlpb.DiskCheck, error) {
		check := &controlpb.DiskCheck{HasUnrecordedLoss: hasUnrecordedLoss()}
		check.DiskId = c.runtime.Disk.GetState().ID
		return check, nil
	})
}

// relayProbe calls a node at the address in the local map.
func (c *Client) relayProbe(ctx context.Context, request *controlpb.ProbeRequest) (*controlpb.ProbeResult, error) {
	target := c.Map().Nodes[request.NodeId]
	if target == nil {
		return nil, rpc.Errorf(rpc.Unavailable, "node %q is not in map version %d", request.NodeId, c.Map().Version)
	}
	ctx, cancel := context.WithTimeout(ctx, control.ProbeTimeout)
	defer cancel()
	var result controlpb.ProbeResult
	if err := c.pool.Call(ctx, target.Address, control.MethodProbe, request, &result); err != nil {
		result.Failure = err.Error()
	}
	return &result, nil
}

// ServeProbes starts to answer probes. A storage node calls it once it serves blocks, and is marked
// down if that takes too long.
func (c *Client) ServeProbes() {
	latency.HandleProbes(c.runtime.Server, nil, nil)
	rpc.HandleUnary(c.runtime.Server, control.MethodProbe, func(_ context.Context, request *controlpb.ProbeRequest) (*controlpb.ProbeResult, error) {
		if request.NodeId != c.runtime.NodeID {
			return &controlpb.ProbeResult{Failure: fmt.Sprintf("node %s answers there", c.runtime.NodeID)}, nil
		}
		return &controlpb.ProbeResult{}, nil
	})
}
