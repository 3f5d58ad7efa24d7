package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/group"
)

func TestVoterRecoversAfterAllItsPeersWereReplaced(t *testing.T) {
	configuration := options{nodeCount: 5, voterCount: 3, groupCount: 1, checkpointBytes: 1 << 20, networkDelay: time.Millisecond, diskDelay: time.Millisecond}
	for seed := range uint64(5) {
		_, err := simulate(seed, configuration, func(s *simulation) {
			s.crashNode(s.nodes[nodeA], true)
			s.setPlacement(0, group.Placement{Nodes: []group.Peer{s.nodes[nodeA].Peer, s.nodes[nodeD].Peer, s.nodes[nodeE].Peer}})
			s.runUntil("B and C have left", func() bool {
				return s.getStatus(nodeB).Role == group.RoleAbsent && s.getStatus(nodeC).Role == group.RoleAbsent
			})
			s.crashNode(s.nodes[nodeB], true)
			s.crashNode(s.nodes[nodeC], true)
			s.startNode(s.nodes[nodeA])
			s.runUntil("A has recovered", func() bool { return s.getStatus(nodeA).IsServing() })
		})
		require.NoError(t, err)
	}
}
