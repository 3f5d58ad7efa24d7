package multiraft

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestHeartbeatsOvertakeALargeAppendThatIsNotRepeatedInTransit(t *testing.T) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		network, server, receivedTypes := simnet.New(), rpc.NewServer(rpc.ServerOptions{}), make(chan raftpb.MessageType, 100)
		server.Handle(methodMessages, func(request *rpc.Request) {
			var batch replicapb.Batch
			request.Reply(nil, batch.UnmarshalVT(request.Body))
			for _, message := range batch.Messages {
				receivedTypes <- raftpb.MessageType(message.Type)
			}
		})
		go server.Serve(t.Context(), network.Listen("follower"))
		sender := newMessageSender(rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("first")}), rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("second")}))
		defer sender.pool.Close()
		defer sender.heartbeatPool.Close()
		sendAppendAndHeartbeat := func(entryBytes int) {
			sender.sendBatch("follower", &replicapb.Batch{Messages: []*replicapb.Message{
				{Type: int32(raftpb.MsgApp), Entries: []*replicapb.Entry{{Data: make([]byte, entryBytes)}}}, {Type: int32(raftpb.MsgHeartbeat)},
			}})
		}
		requireReceived := func(expected ...raftpb.MessageType) {
			t.Helper()
			synctest.Wait()
			var actual []raftpb.MessageType
			for len(receivedTypes) > 0 {
				actual = append(actual, <-receivedTypes)
			}
			require.Equal(t, expected, actual)
		}
		sendAppendAndHeartbeat(1)
		requireReceived(raftpb.MsgApp, raftpb.MsgHeartbeat)

		for range 2 { // The follower may have dropped the append, so it is sent again once it has arrived.
			network.SetBlocked("first", "follower", true)
			for range 2 {
				sendAppendAndHeartbeat(largeAppendBytes + 1)
				requireReceived(raftpb.MsgHeartbeat)
			}
			network.SetBlocked("first", "follower", false)
			requireReceived(raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeat)
		}

		sendAppendAndHeartbeat(1)
		requireReceived(raftpb.MsgApp, raftpb.MsgHeartbeat)
	})
}
