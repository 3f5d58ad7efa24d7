package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// demoteNodes gives the same list to every running node except uninformed.
func (s *simulation) demoteNodes(uninformed int, addresses ...string) {
	for _, member := range s.nodes {
		if member.process != nil && member.index != uninformed {
			member.process.protocol.SetDemotedAddresses(addresses)
		}
	}
}

// runWithLoad proposes on the leader every 10 ms.
func (s *simulation) runWithLoad(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
		if leader := s.findLeader(0); leader != nil {
			leader.proposeCommand(0)
		}
	}
}

func TestLeadershipLeavesADemotedNodeOnceAndReturnsAfterTheBackoff(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.setPlacement(0, group.Placement{Nodes: s.placements[0].Nodes, PreferredLeader: "A"})
		s.runFor(time.Second)
		term := s.getStatus(nodeA).Term
		s.demoteNodes(nodeA, "A") // A does not hear the complaints, and keeps asking for leadership.
		s.runWithLoad(time.Second)
		require.NotEqual(t, "A", s.findLeader(0).node.NodeID)
		s.runWithLoad(10 * time.Second)
		require.Equal(t, term+1, s.getStatus(nodeA).Term)
		s.demoteNodes(nodeA)
		s.runUntil("A leads again", s.isConverged)
	})
}

func TestSecondSuccessorTakesOverIfTheFirstIsDown(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.crashNode(s.nodes[nodeB], false)
		s.demoteNodes(-1, "A")
		s.runWithLoad(2 * time.Second)
		require.NotEqual(t, "A", s.findLeader(0).node.NodeID)
		s.demoteNodes(-1)
	})
}

func TestDemotedLeaderIsReplacedWithoutItsCooperation(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.setFilter(func(from, to int, message *replicapb.Message) linkAction {
			if kind := raftpb.MessageType(message.GetType()); (from == nodeA || to == nodeA) && kind != raftpb.MsgHeartbeat && kind != raftpb.MsgHeartbeatResp {
				return hold
			}
			return deliver
		})
		s.demoteNodes(nodeA, "A")
		s.runWithLoad(time.Second)
		require.NotEqual(t, "A", s.findLeader(0).node.NodeID)
		s.demoteNodes(-1)
	})
}

func TestMinorityThatDemotesTheLeaderMovesNothing(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		term := s.getStatus(nodeA).Term
		s.nodes[nodeB].process.protocol.SetDemotedAddresses([]string{"A"})
		s.nodes[nodeC].process.protocol.SetDemotedAddresses([]string{"A"})
		s.runWithLoad(10 * time.Second)
		require.Equal(t, term, s.getStatus(nodeA).Term)
		s.demoteNodes(-1)
	})
}

func TestLoadThatFollowsTheLeaderDemotesOnlyAMinority(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		term, demoted := s.getStatus(nodeA).Term, []string{}
		for range 5 {
			demoted = append(demoted, s.findLeader(0).node.Address)
			s.demoteNodes(-1, demoted...)
			s.runWithLoad(3 * time.Second)
		}
		require.Equal(t, term+2, s.getStatus(nodeA).Term)
		s.demoteNodes(-1)
	})
}

func TestResigningLeaderHandsOverUnderLoadWithoutATimeout(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.demoteNodes(-1, "B")
		s.runWithLoad(time.Second)
		leader := s.nodes[nodeA].process
		leader.proposeCommand(0)
		leader.runEvent(leader.protocol.Resign)
		s.runWithLoad(150 * time.Millisecond)
		require.NotContains(t, []string{"A", "B"}, s.findLeader(0).node.NodeID)
		s.crashNode(s.nodes[nodeA], false)
	})
}

// TestWrongDemotionsBreakNoPromise gives each node its own random list, beside other faults.
func TestWrongDemotionsBreakNoPromise(t *testing.T) {
	var termCount uint64
	for offset := range max(*seedCount/5, 1) {
		seed := *firstSeed + offset
		random := rand.New(rand.NewPCG(seed, 3))
		voterCount := drawChoice(random, 3, 5)
		_, err := simulate(seed, options{
			nodeCount: voterCount + 1, voterCount: voterCount, groupCount: 1, checkpointBytes: 8 << 10, anomalyRate: drawChoice(random, 0, 0.02),
			networkDelay: drawChoice[time.Duration](random, 1, 20) * time.Millisecond, diskDelay: 5 * time.Millisecond,
		}, func(s *simulation) {
			for range 300 {
				s.issueRequests()
				if member := s.drawNode().process; member != nil && s.findLeader(0) != nil {
					member.protocol.SetDemotedAddresses([]string{s.findLeader(0).node.Address, s.drawNode().Address}[s.random.IntN(3):])
				}
				if s.drawEvent(0.04) {
					drawChoice(s.random, (*simulation).restartNode, (*simulation).pauseNode, (*simulation).cutLinks,
						(*simulation).healNetwork, (*simulation).rollBackDisk, (*simulation).moveReplica, (*simulation).restartGracefully)(s)
				}
				s.runFor(time.Duration(s.random.IntN(100)) * time.Millisecond)
			}
			s.demoteNodes(-1)
			if leader := s.findLeader(0); leader != nil {
				termCount += leader.statuses[0].Term
			}
		})
		require.NoError(t, err)
	}
	require.Greater(t, termCount, *seedCount)
}

func (s *simulation) restartGracefully() {
	if stopping := s.drawNode().process; stopping != nil {
		stopping.runEvent(stopping.protocol.Resign)
		s.runFor(time.Duration(s.random.IntN(500)) * time.Millisecond)
		s.crashNode(stopping.node, false)
		s.scheduleStart(stopping.node)
	}
}

func TestSuccessorWithTheLongestLogReplacesADemotedLeaderAtOnce(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		// The entries of A reach only C, and B is the first successor.
		s.setFilter(func(from, to int, message *replicapb.Message) linkAction {
			if from == nodeA && to != nodeC && raftpb.MessageType(message.GetType()) == raftpb.MsgApp {
				return hold
			}
			return deliver
		})
		s.runWithLoad(100 * time.Millisecond)
		s.setFilter(func(from, _ int, _ *replicapb.Message) linkAction {
			if from == nodeA {
				return hold
			}
			return deliver
		})
		term := s.getStatus(nodeA).Term
		s.demoteNodes(nodeA, "A", "E")
		s.runFor(500 * time.Millisecond) // less than an election timeout
		require.Equal(t, group.RoleLeader, s.getStatus(nodeC).Role)
		require.Equal(t, term+1, s.getStatus(nodeC).Term)
		s.demoteNodes(-1)
	})
}
