package repair

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestDelayProbeIgnoresDistanceAndOneSlowPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const baseRoundTrip, queueDelay = 20 * time.Millisecond, 50 * time.Millisecond
		network, clusterMap := simnet.New(), &clustermap.Map{Nodes: map[string]*clustermap.Node{}}
		var slowPeerCount atomic.Int64
		for index, id := range []string{"a", "b", "c"} {
			clusterMap.Nodes[id] = &clustermap.Node{Node: placement.Node{ID: id, Domain: id}, Role: clustermap.RoleStorage, Address: id}
			server := rpc.NewServer(rpc.ServerOptions{})
			server.Handle(methodPing, func(request *rpc.Request) {
				roundTrip := baseRoundTrip
				if int64(index) < slowPeerCount.Load() {
					roundTrip += queueDelay
				}
				time.AfterFunc(roundTrip, func() { request.Reply(rpc.Bytes(nil), nil) })
			})
			go server.Serve(t.Context(), network.Listen(id))
		}
		pool := rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("local")})
		defer pool.Close()
		runtime := &node.Runtime{Domain: "local", Server: rpc.NewServer(rpc.ServerOptions{}), NewPool: func() *rpc.Pool { return pool }}
		probe := NewDelayProbe(runtime, func() *clustermap.Map { return clusterMap })
		for count, expected := range []time.Duration{0, 0, queueDelay, queueDelay} {
			slowPeerCount.Store(int64(count))
			for round := range 4 * probePeerCount {
				probe.sendPing(round)
				time.Sleep(probeInterval)
			}
			require.Equal(t, expected, probe.computeMedianDelay(), "%d slow peers", count)
		}
	})
}
