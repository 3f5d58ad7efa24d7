package route

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const methodGetAddress rpc.Method = 1

// testGroup is replicas "a", "b" and "c" that agree on their leader.
type testGroup struct {
	*Router
	network     *simnet.Network
	leader      atomic.Pointer[routepb.Leader]
	servedCount atomic.Int32
}

func startGroup(t *testing.T, leader string, serviceTime time.Duration) *testGroup {
	g := &testGroup{network: simnet.New()}
	g.leader.Store(&routepb.Leader{Term: 1, Address: leader})
	addresses := []string{"a", "b", "c"}
	for _, address := range addresses {
		server := rpc.NewServer(rpc.ServerOptions{})
		HandleProbes(server, func() *routepb.LeaderList { return &routepb.LeaderList{Leaders: []*routepb.Leader{g.leader.Load()}} })
		rpc.HandleUnary(server, methodGetAddress, func(context.Context, *routepb.ListLeadersRequest) (*routepb.Leader, error) {
			if current := g.leader.Load(); current.Address != address {
				return nil, &rpc.Error{Code: rpc.NotLeader, Hint: current.Address}
			}
			g.servedCount.Add(1)
			time.Sleep(serviceTime)
			return &routepb.Leader{Address: address}, nil
		})
		go server.Serve(t.Context(), g.network.Listen(address))
	}
	pool := rpc.NewPool(rpc.PoolOptions{Dial: g.network.NewDialer("client")})
	t.Cleanup(pool.Close)
	g.Router = New(pool, func(uint32) []string { return addresses })
	return g
}

func (g *testGroup) callLeader(t *testing.T, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var reply routepb.Leader
	err := g.Call(ctx, 0, methodGetAddress, &routepb.ListLeadersRequest{}, &reply)
	return reply.Address, err
}

func (g *testGroup) requireLeader(t *testing.T, expected string, timeout time.Duration) {
	t.Helper()
	address, err := g.callLeader(t, timeout)
	require.NoError(t, err)
	require.Equal(t, expected, address)
}

func TestRedirectIsFollowedWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { startGroup(t, "c", 0).requireLeader(t, "c", time.Millisecond) })
}

func TestCallLeavesSilentLeaderAfterElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGroup(t, "a", 0)
		g.requireLeader(t, "a", time.Second)
		g.network.SetBlocked("a", "client", true)
		time.AfterFunc(time.Second, func() { g.leader.Store(&routepb.Leader{Term: 2, Address: "b"}) })
		g.requireLeader(t, "b", time.Second+slowAttemptInterval)
	})
}

func TestSlowLeaderReceivesRequestOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGroup(t, "a", 10*time.Second)
		g.requireLeader(t, "a", time.Minute)
		require.EqualValues(t, 1, g.servedCount.Load())
	})
}

func TestCallWithoutLeaderFailsAsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGroup(t, "unreachable", 0)
		_, err := g.callLeader(t, time.Second)
		require.Equal(t, rpc.Unavailable, rpc.GetCode(err))
		require.ErrorIs(t, err, context.DeadlineExceeded)

		g.leader.Store(&routepb.Leader{Term: 2, Address: "b"})
		g.requireLeader(t, "b", time.Second)
	})
}

func TestRefusalIsNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		err := startGroup(t, "a", 0).Do(t.Context(), 0, func(context.Context, string) error {
			attemptCount++
			return rpc.Errorf(rpc.Overloaded, "the queue is full")
		})
		require.Equal(t, rpc.Overloaded, rpc.GetCode(err))
		require.Equal(t, 1, attemptCount)
	})
}

func TestNodeWithoutReplicaRefersToTheGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGroup(t, "c", 0)
		server := rpc.NewServer(rpc.ServerOptions{})
		HandleProbes(server, func() *routepb.LeaderList { return &routepb.LeaderList{PeerAddresses: []string{"b"}} })
		go server.Serve(t.Context(), g.network.Listen("seed"))
		g.Router = New(g.pool, func(uint32) []string { return []string{"stopped", "seed"} })
		g.requireLeader(t, "c", time.Second)
	})
}

func TestRetriesBackOffDuringLongOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		attemptCount := 0
		require.Error(t, startGroup(t, "a", 0).Do(ctx, 0, func(context.Context, string) error {
			attemptCount++
			return rpc.Errorf(rpc.Unavailable, "the cluster is not bootstrapped")
		}))
		require.Less(t, attemptCount, 2*int(time.Minute/maxRetryInterval))
	})
}
