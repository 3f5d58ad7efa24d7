package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/group"
)

// declaration records that a process was told that a node is destroyed.
type declaration struct {
	receiver *process
	nodeID   string
}

func (d declaration) hasEnded() bool {
	return d.receiver.node.process != d.receiver || d.receiver.unfinishedWrite == nil &&
		!slices.ContainsFunc(d.receiver.statuses, func(status group.Status) bool { return status.Role == group.RoleRecovering })
}

// declareDestroyed tells every running node, whether or not the declaration is true.
func (s *simulation) declareDestroyed(nodeID string) {
	s.trace("declare %s destroyed", nodeID)
	for _, member := range s.listNodesAndClones() {
		receiver := member.process
		if receiver == nil || s.now < receiver.resumeTime {
			continue
		}
		if slices.ContainsFunc(receiver.statuses, func(status group.Status) bool { return status.DestroyableNode == nodeID }) {
			s.coverage["accepted declarations"]++
		}
		s.declarations = append(s.declarations, declaration{receiver, nodeID})
		receiver.runEvent(func() { receiver.protocol.DeclareDestroyed(nodeID) })
	}
}

// declareAbsentNode makes other voters wait for a node that is destroyed, stopped, paused or
// cut off, and then declares it and arbitrary other nodes destroyed.
func (s *simulation) declareAbsentNode() {
	absent, outage := s.drawNode(), 3*time.Second+s.drawOutage()
	switch kind := s.random.IntN(4); {
	case kind == 0 && absent.process != nil:
		absent.process.resumeTime = s.now + outage
	case kind == 1:
		s.partition(drawChoice(s.random, drop, hold), absent.index)
	case kind == 2 && s.canLoseData(absent):
		s.replaceDisk(absent, newDisk())
	default:
		s.crashNode(absent, true)
	}
	s.schedule(outage, func() { s.startNode(absent) })
	for _, member := range s.nodes {
		if member != absent && s.drawEvent(0.6) {
			s.crashNode(member, true)
			s.startNode(member)
		}
	}
	for range 4 {
		s.schedule(1500*time.Millisecond+s.drawOutage(), func() {
			if nodeID := drawChoice(s.random, absent, absent, s.drawNode()).NodeID; !s.isConverging && s.isWithinBudget(append(s.listLostNodeIDs(), nodeID)) {
				s.declareDestroyed(nodeID)
			}
		})
	}
}

func (s *simulation) restartNodes(indexes ...int) {
	for _, index := range indexes {
		s.crashNode(s.nodes[index], true)
	}
	for _, index := range indexes {
		s.startNode(s.nodes[index])
	}
	s.runFor(settleTime)
}

func TestDeclarationEndsTheWaitForOneVoter(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.proposeWithin(drop, nodeA, nodeD, nodeE)
		s.healNetwork()
		s.replaceDisk(s.nodes[nodeE], newDisk())
		s.restartNodes(nodeA, nodeB, nodeC, nodeD)
		require.Equal(t, "E", s.getStatus(nodeA).DestroyableNode)
		s.declareDestroyed("D")
		s.runFor(settleTime)
		require.Nil(t, s.findLeader(0))
		s.declareDestroyed("E")
		s.commitCommand(0)
	})
}

// A, D and E commit a command. A rolls back, and D and E are only cut off.
func TestRecoveryAcceptsNoSecondMissingVoter(t *testing.T) {
	for name, hideD := range map[string]func(*simulation){
		"declared": func(s *simulation) { s.partition(hold, nodeD, nodeE) },
		"empty": func(s *simulation) {
			s.partition(hold, nodeE)
			s.replaceDisk(s.nodes[nodeD], newDisk())
			s.startNode(s.nodes[nodeD])
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireScenarioHolds(t, func(s *simulation) {
				rollBack := s.saveDisk(nodeA)
				s.proposeWithin(drop, nodeA, nodeD, nodeE)
				hideD(s)
				rollBack()
				for _, nodeID := range []string{"D", "E", "D", "E"} {
					s.runFor(settleTime)
					s.declareDestroyed(nodeID)
				}
				s.runFor(settleTime)
				require.Equal(t, group.RoleRecovering, s.getStatus(nodeA).Role)
				require.Empty(t, s.getStatus(nodeA).DestroyableNode)
			})
		})
	}
}
