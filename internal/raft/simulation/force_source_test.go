package simulation

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

func TestForcedRecoveryCanBeRepeatedAfterItsSourceDies(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		for _, index := range []int{nodeA, nodeB, nodeC} {
			s.crashNode(s.nodes[index], true)
		}
		s.runFor(settleTime)
		// Without heartbeats E fetches no snapshot.
		s.setFilter(func(_, _ int, message *replicapb.Message) linkAction {
			if message.GetType() == int32(raftpb.MsgHeartbeat) {
				return drop
			}
			return deliver
		})
		s.forceRecovery(0)
		s.runUntil("E has left the old epoch", func() bool { return s.getStatus(nodeE).Role == group.RoleJoining })
		s.replaceDisk(s.nodes[nodeD], newDisk())
		s.setFilter(nil)
		s.runFor(settleTime)
		s.forceRecovery(0)
		s.commitCommand(0)
	})
}
