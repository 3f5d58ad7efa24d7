package fsck

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// startBusyNode returns the caller of a node that answers after five minutes, and is down after uptime.
func startBusyNode(t *testing.T, uptime time.Duration) *nodeCaller {
	network, server := simnet.New(), rpc.NewServer(rpc.ServerOptions{})
	rpc.HandleUnary(server, methodInspect, func(ctx context.Context, _ *fsckpb.InspectRequest) (*fsckpb.InspectResponse, error) {
		return &fsckpb.InspectResponse{}, wait.Sleep(ctx, 5*time.Minute)
	})
	listener := network.Listen("busy")
	go server.Serve(t.Context(), listener)
	pool := rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("checker")})
	t.Cleanup(pool.Close)
	downTime := time.Now().Add(uptime)
	return newNodeCaller(pool, func() *clustermap.Map {
		holder := &clustermap.Node{Address: "busy"}
		if time.Now().After(downTime) {
			holder.State = placement.Down
		}
		return &clustermap.Map{Nodes: map[string]*clustermap.Node{"busy": holder}}
	})
}

func TestInspectionWaitsForABusyNodeWhileItIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := startBusyNode(t, 7*time.Minute)
		_, err := caller.Inspect(t.Context(), "busy", &fsckpb.InspectRequest{})
		require.NoError(t, err)
		_, err = caller.Inspect(t.Context(), "busy", &fsckpb.InspectRequest{})
		require.ErrorContains(t, err, "is down")
	})
}

func TestCancelledSliceDoesNotMakeANodeAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := startBusyNode(t, time.Hour)
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := caller.Inspect(ctx, "busy", &fsckpb.InspectRequest{})
			cancel()
			require.Error(t, err)
		}
		_, err := caller.Inspect(t.Context(), "busy", &fsckpb.InspectRequest{})
		require.NoError(t, err)
	})
}
