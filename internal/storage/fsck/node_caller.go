package fsck

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/storage/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/storage/noderpc"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// absenceTimeout is how long a check waits for a node, such as one that restarts, before it reports that node's blocks.
	absenceTimeout = 15 * time.Second
	nodeRetryDelay = 250 * time.Millisecond
	// A failed call is repeated after this multiple of its duration, which bounds the share of a check that timeouts take.
	retryDelayFactor = 4
)

// nodeCaller implements Nodes, and remembers which of them fail.
type nodeCaller struct {
	pool   *rpc.Pool
	getMap func() *clustermap.Map

	mu       sync.Mutex
	absences map[string]absence
}

// absence is a series of failed calls to one node.
type absence struct {
	startTime, retryTime time.Time
	err                  error
}

func newNodeCaller(pool *rpc.Pool, getMap func() *clustermap.Map) *nodeCaller {
	return &nodeCaller{pool: pool, getMap: getMap, absences: map[string]absence{}}
}

func (n *nodeCaller) getAbsence(nodeID string) absence {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.absences[nodeID]
}

func (n *nodeCaller) Inspect(ctx context.Context, nodeID string, request *fsckpb.InspectRequest) (*fsckpb.InspectResponse, error) {
	startTime := time.Now()
	if previous := n.getAbsence(nodeID); startTime.Before(previous.retryTime) {
		return nil, previous.err
	}
	endpoint := noderpc.Endpoint{Pool: n.pool, GetMap: n.getMap, NodeID: nodeID}
	response, err := noderpc.Call[fsckpb.InspectResponse](ctx, endpoint, methodInspect, request, noderpc.QueuedCallTimeout)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		delete(n.absences, nodeID)
		return response, nil
	}
	switch previous, isAbsent := n.absences[nodeID]; {
	case ctx.Err() != nil: // The end of one slice says nothing about the node, which other slices share.
	case isAbsent && startTime.Before(previous.startTime): // Concurrent calls fail together.
	case isAbsent:
		n.absences[nodeID] = absence{previous.startTime, time.Now().Add(retryDelayFactor * min(time.Since(startTime), noderpc.CallTimeout)), err}
	default:
		n.absences[nodeID] = absence{startTime: time.Now(), err: err} // The first failure may be that of an old connection.
	}
	return nil, err
}

func (n *nodeCaller) WaitForNodes(ctx context.Context, nodeIDs []string) bool {
	return slices.ContainsFunc(nodeIDs, func(nodeID string) bool {
		current := n.getAbsence(nodeID)
		return current.err == nil || time.Since(current.startTime) < absenceTimeout
	}) && wait.Sleep(ctx, nodeRetryDelay) == nil
}
