package leader

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	probeInterval = time.Second
	// A probe fails if none of maxRelayCount relays reaches the node, and minFailureCount of them answer.
	// One answer confirms an existing fault.
	maxRelayCount, minFailureCount = 3, 2
)

// prober checks that the peers of each storage node can use it, which its heartbeats do not show.
// The leader asks other nodes to call it, so the leader's own links decide nothing.
type prober struct {
	pool   *rpc.Pool
	getMap func() *clustermap.Map
	// record receives each result. failure is empty unless the probe failed.
	record func(nodeID, failure string)
}

// run probes every storage node until ctx ends.
func (p prober) run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	hasLoop := make(map[string]bool)
	for wait.Sleep(ctx, probeInterval) == nil {
		for nodeID, node := range p.getMap().Nodes {
			if node.Role == clustermap.RoleStorage && !hasLoop[nodeID] {
				hasLoop[nodeID] = true
				loops.Go(func() { p.runNodeLoop(ctx, nodeID) })
			}
		}
	}
}

// runNodeLoop keeps the relay that last succeeded, so that probes need one connection per node.
func (p prober) runNodeLoop(ctx context.Context, nodeID string) {
	var relayID string
	for ; ctx.Err() == nil; wait.SleepUntil(ctx, time.Now().Add(probeInterval)) {
		current, failure := p.getMap(), ""
		// A store opens only once the table exists. A node that is down without a fault is silent.
		if node := current.Nodes[nodeID]; len(current.Table) > 0 && node != nil && (node.IsUp() || node.Fault != "") {
			relayID, failure = p.probeNode(ctx, current, node, relayID)
		}
		p.record(nodeID, failure)
	}
}

// probeNode returns the relay that reached target, or the failure. Both are empty if too few relays answer.
func (p prober) probeNode(ctx context.Context, current *clustermap.Map, target *clustermap.Node, previousRelayID string) (relayID, failure string) {
	if current.IsUp(previousRelayID) {
		if failure, err := p.callRelay(ctx, current.Nodes[previousRelayID], target); err == nil && failure == "" {
			return previousRelayID, ""
		}
	}
	relays := slices.DeleteFunc(slices.Concat(current.ListNodes(clustermap.RoleStorage), current.ListNodes(clustermap.RoleGateway)), func(relay *clustermap.Node) bool {
		return !relay.IsUp() || (relay.Role == clustermap.RoleStorage && relay.Domain == target.Domain)
	})
	var failures []string
	for _, index := range rand.Perm(len(relays))[:min(len(relays), maxRelayCount)] {
		if failure, err := p.callRelay(ctx, relays[index], target); err == nil && failure == "" {
			return relays[index].ID, ""
		} else if err == nil {
			failures = append(failures, failure)
		}
	}
	if len(failures) == 0 || (len(failures) < minFailureCount && target.Fault == "") {
		return "", ""
	}
	return "", fmt.Sprintf("its peers cannot use it at %s: %s", target.Address, failures[0])
}

func (p prober) callRelay(ctx context.Context, relay, target *clustermap.Node) (failure string, err error) {
	ctx, cancel := context.WithTimeout(ctx, control.ProbeTimeout+control.HeartbeatHoldTime)
	defer cancel()
	var result controlpb.ProbeResult
	err = p.pool.Call(ctx, relay.Address, control.MethodRelayProbe, &controlpb.ProbeRequest{NodeId: target.ID}, &result)
	return result.Failure, err
}
