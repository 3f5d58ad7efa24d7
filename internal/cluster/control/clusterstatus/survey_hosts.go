package clusterstatus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// relayDelay is how long a survey waits for a node before it also asks through the others.
// A direct path that is faster completes the two calls of readMap within SurveyTimeout.
const relayDelay = control.SurveyTimeout / 4

// hostPath leads to the node at address, through the node at relay unless that is empty.
type hostPath struct{ address, relay string }

// hostReader makes the calls of one survey.
type hostReader struct {
	pool       *rpc.Pool
	usesRelays bool
	// paths holds the path on which each status arrived.
	paths map[*controlpb.HostStatus]hostPath
}

// readStatuses returns the status of each node at addresses that answers within SurveyTimeout.
func (r *hostReader) readStatuses(ctx context.Context, addresses []string) []*controlpb.HostStatus {
	ctx, cancel := context.WithTimeout(ctx, control.SurveyTimeout)
	defer cancel()
	var relays []string
	if r.usesRelays {
		relays = slices.Clone(addresses)
		for _, path := range r.paths {
			relays = append(relays, path.address)
		}
		relays = slices.Compact(slices.Sorted(slices.Values(relays)))
	}
	hosts, paths := make([]*controlpb.HostStatus, len(addresses)), make([]hostPath, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { hosts[index], paths[index] = r.readStatus(ctx, address, relays) })
	}
	calls.Wait()
	if r.paths == nil {
		r.paths = map[*controlpb.HostStatus]hostPath{}
	}
	for index, host := range hosts {
		if host != nil {
			r.paths[host] = paths[index]
		}
	}
	return slices.DeleteFunc(hosts, func(host *controlpb.HostStatus) bool { return host == nil })
}

// readStatus returns the first status that arrives and its path, or nil if every path fails.
func (r *hostReader) readStatus(ctx context.Context, address string, relays []string) (first *controlpb.HostStatus, firstPath hostPath) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	readOnPath := func(path hostPath) {
		if host := new(controlpb.HostStatus); ctx.Err() == nil && r.callOnPath(ctx, path, control.MethodGetHostStatus, &controlpb.Empty{}, host) == nil {
			once.Do(func() { first, firstPath = host, path })
			cancel()
		}
	}
	var calls sync.WaitGroup
	delayContext, endDelay := context.WithCancel(ctx)
	calls.Go(func() {
		defer endDelay()
		readOnPath(hostPath{address: address})
	})
	wait.SleepUntil(delayContext, time.Now().Add(relayDelay))
	for _, relay := range relays {
		if relay != address {
			calls.Go(func() { readOnPath(hostPath{address, relay}) })
		}
	}
	calls.Wait()
	return first, firstPath
}

// callHost calls a host that readStatuses has returned, on the same path.
func (r *hostReader) callHost(ctx context.Context, host *controlpb.HostStatus, method rpc.Method, request surveyRequest, response rpc.Unmarshaler) error {
	return r.callOnPath(ctx, r.paths[host], method, request, response)
}

type surveyRequest interface {
	rpc.Marshaler
	MarshalVT() ([]byte, error)
}

func (r *hostReader) callOnPath(ctx context.Context, path hostPath, method rpc.Method, request surveyRequest, response rpc.Unmarshaler) error {
	if path.relay == "" {
		return r.pool.Call(ctx, path.address, method, request, response)
	}
	body, err := request.MarshalVT()
	if err != nil {
		return err
	}
	return r.pool.Call(ctx, path.relay, route.MethodForward, &routepb.ForwardRequest{Address: path.address, Method: uint32(method), Body: body}, response)
}
