package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/group"
)

func TestConvergedGroupSurvivesTwoCrashesDirectlyAfterAPromotion(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.replaceDisk(s.nodes[nodeE], newDisk())
		s.startNode(s.nodes[nodeE])
		s.runUntil("the leader knows that E is empty", func() bool { return !s.getStatus(nodeA).IsConverged })
		for deadline := s.now + time.Minute; !s.getStatus(nodeA).IsConverged && s.now < deadline; {
			s.runFor(20 * time.Microsecond)
		}
		require.Equal(t, group.RoleFollower, s.getStatus(nodeE).Role, "only the leader knows of the promotion")
		s.crashNode(s.nodes[nodeA], true)
		s.crashNode(s.nodes[nodeB], true)
		s.commitCommand(0)
	})
}
