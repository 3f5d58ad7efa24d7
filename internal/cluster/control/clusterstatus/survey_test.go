package clusterstatus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// A leader that has just lost its quorum still reports its role, but cannot complete a linearizable read.
func TestSurveyReadsTheLocalMapAfterTheLeaderTimesOut(t *testing.T) {
	t.Parallel()
	network, server := simnet.New(), rpc.NewServer(rpc.ServerOptions{})
	rpc.HandleUnary(server, control.MethodGetHostStatus, func(context.Context, *controlpb.Empty) (*controlpb.HostStatus, error) {
		replica := &controlpb.ReplicaStatus{Group: control.GroupID, Role: string(group.RoleLeader), Term: 1}
		return &controlpb.HostStatus{NodeId: "metadata-0", Address: "metadata-0", Replicas: []*controlpb.ReplicaStatus{replica}}, nil
	})
	rpc.HandleUnary(server, control.MethodReadChanges, func(ctx context.Context, _ *controlpb.Position) (*controlpb.Changes, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	rpc.HandleUnary(server, control.MethodReadLocalMap, func(context.Context, *controlpb.Position) (*controlpb.Changes, error) {
		return &controlpb.Changes{MapDelta: &controlpb.MapDelta{Version: 7}}, nil
	})
	go server.Serve(t.Context(), network.Listen("metadata-0"))
	pool := rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("operator")})
	defer pool.Close()

	survey := RunSurvey(t.Context(), pool, []string{"metadata-0"})
	assert.True(t, survey.IsStale)
	assert.EqualValues(t, 7, survey.Map.Version)
}
