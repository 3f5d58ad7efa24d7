package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// Scenarios start with voters A to E of one group, led by A, and the spare node F.
const (
	nodeA = iota
	nodeB
	nodeC
	nodeD
	nodeE
	nodeF
)

// settleTime covers an election and several round trips.
const settleTime = 4 * time.Second

func simulateScenario(seed uint64, skipRestartRecovery bool, script func(*simulation)) error {
	_, err := simulate(seed, options{
		nodeCount: 6, voterCount: 5, groupCount: 1, checkpointBytes: 1 << 20,
		networkDelay: time.Millisecond, diskDelay: time.Millisecond, skipRestartRecovery: skipRestartRecovery,
	}, func(s *simulation) {
		s.moveLeadership(nodeA)
		script(s)
	})
	return err
}

func requireScenarioHolds(t *testing.T, script func(*simulation)) {
	for seed := range uint64(5) {
		require.NoError(t, simulateScenario(seed, false, script))
	}
}

// requireRecoveryIsNeeded also shows that the schedule fails without restart recovery.
func requireRecoveryIsNeeded(t *testing.T, script func(*simulation)) {
	requireScenarioHolds(t, script)
	err := simulateScenario(0, true, script)
	require.Error(t, err)
	require.NotContains(t, err.Error(), "timed out")
	t.Logf("without restart recovery: %.150v", err)
}

func (s *simulation) moveLeadership(index int) {
	s.setPlacement(0, group.Placement{Nodes: s.placements[0].Nodes, PreferredLeader: s.nodes[index].NodeID})
	s.runUntil("the preferred node leads", s.isConverged)
	s.setPlacement(0, group.Placement{Nodes: s.placements[0].Nodes})
	s.runFor(time.Second)
}

// saveDisk returns a function that restarts the node with its disk as of now.
func (s *simulation) saveDisk(index int) (rollBack func()) {
	member := s.nodes[index]
	image := member.disk.cloneDurable(false)
	return func() {
		s.replaceDisk(member, image)
		s.startNode(member)
	}
}

func (s *simulation) getStatus(index int) group.Status { return s.nodes[index].process.statuses[0] }

// proposeWithin proposes on the first of indexes while only those nodes reach it.
func (s *simulation) proposeWithin(action linkAction, indexes ...int) {
	s.partition(action, indexes...)
	s.nodes[indexes[0]].process.proposeCommand(0)
	s.runFor(100 * time.Millisecond)
}

// runOnlyClocksOf decides which nodes can time out.
func (s *simulation) runOnlyClocksOf(indexes ...int) {
	for _, member := range s.nodes {
		member.isClockStopped = !slices.Contains(indexes, member.index)
	}
}

func TestAcknowledgementFromRolledBackDiskCannotComplete(t *testing.T) {
	requireRecoveryIsNeeded(t, func(s *simulation) {
		s.runOnlyClocksOf()
		rollBack := s.saveDisk(nodeB)
		s.proposeWithin(hold, nodeA, nodeB)
		s.partition(hold, nodeA)
		rollBack()
		s.runUntil("B has recovered from C, D and E", func() bool { return s.getStatus(nodeB).IsServing() })
		s.partition(drop, nodeA, nodeC)
		s.runOnlyClocksOf(nodeB, nodeD, nodeE)
		s.runFor(settleTime)
		s.commitCommand(0)
	})
}

func TestVoteFromRolledBackDiskIsNotCastTwice(t *testing.T) {
	requireRecoveryIsNeeded(t, func(s *simulation) {
		s.setFilter(func(int, int, *replicapb.Message) linkAction { return drop })
		s.runFor(settleTime)
		rollBack, term := s.saveDisk(nodeB), s.getStatus(nodeB).Term
		s.runOnlyClocksOf(nodeA)
		s.setFilter(func(from, to int, message *replicapb.Message) linkAction {
			if from == nodeA && (to > nodeC || to == nodeC && message.GetType() == int32(raftpb.MsgVote)) {
				return hold
			}
			return deliver
		})
		s.runUntil("B has voted for A", func() bool { return s.getStatus(nodeB).Term > term })
		s.runOnlyClocksOf()
		s.runFor(100 * time.Millisecond)
		s.partition(hold, nodeA)
		rollBack()
		s.runUntil("B has recovered from C, D and E", func() bool { return s.getStatus(nodeB).IsServing() })
		s.partition(drop, nodeA, nodeC)
		s.runFor(time.Second) // A leads if it counts the forgotten vote
		s.runOnlyClocksOf(nodeD)
		s.runFor(settleTime)
	})
}

func TestFollowerReturnsBehindItsMatchIndex(t *testing.T) {
	for name, hasDivergentTail := range map[string]bool{"short log": false, "divergent tail": true} {
		t.Run(name, func(t *testing.T) {
			requireRecoveryIsNeeded(t, func(s *simulation) {
				if hasDivergentTail {
					for range 5 {
						s.proposeWithin(drop, nodeA)
					}
				}
				rollBack := s.saveDisk(nodeA)
				s.runFor(settleTime)
				s.healNetwork()
				s.moveLeadership(nodeB)
				s.commitCommand(0)
				s.runFor(time.Second)
				rollBack()
				s.runFor(settleTime)
			})
		})
	}
}

func TestRolledBackVoterCannotWinWithTheMinority(t *testing.T) {
	requireRecoveryIsNeeded(t, func(s *simulation) {
		rollBack := s.saveDisk(nodeB)
		s.proposeWithin(drop, nodeA, nodeB, nodeC)
		s.partition(drop, nodeB, nodeD, nodeE)
		rollBack()
		s.runFor(settleTime)
		require.Equal(t, []string{"A", "C"}, s.getStatus(nodeB).WaitingFor)

		s.runOnlyClocksOf(nodeB)
		s.setFilter(func(from, to int, message *replicapb.Message) linkAction {
			if from == nodeA || to == nodeA || message.GetType() != 0 {
				return drop
			}
			return deliver
		})
		s.runUntil("B has recovered from C, D and E", func() bool { return s.getStatus(nodeB).IsServing() })
		s.partition(drop, nodeB, nodeD, nodeE)
		s.runUntil("B leads", func() bool { return s.getStatus(nodeB).Role == group.RoleLeader })
		s.commitCommand(0)
	})
}

func TestGroupElectsAfterTheLongestLogDiesFollowingFullRestart(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.proposeWithin(drop, nodeA)
		s.runOnlyClocksOf()
		for _, member := range s.nodes {
			s.crashNode(member, true)
		}
		s.healNetwork()
		for _, member := range s.nodes {
			s.startNode(member)
		}
		s.runFor(time.Second)
		s.crashNode(s.nodes[nodeA], true)
		s.runOnlyClocksOf(nodeB, nodeC, nodeD, nodeE)
		s.commitCommand(0)
	})
}

func TestRecoveryFollowsMembershipChangesMissingFromItsDisk(t *testing.T) {
	requireRecoveryIsNeeded(t, func(s *simulation) {
		rollBack := s.saveDisk(nodeB)
		s.partition(drop, nodeD, nodeE)
		s.runOnlyClocksOf(nodeA, nodeB, nodeC, nodeF)
		s.setPlacement(0, group.Placement{Nodes: append(slices.Clone(s.placements[0].Nodes[:nodeE]), s.nodes[nodeF].Peer)})
		s.runFor(settleTime)
		require.Nil(t, s.checkers[0].membership.FindMember(nodeE+1), "E must be removed")
		s.proposeWithin(drop, nodeA, nodeB, nodeF)

		s.partition(drop, nodeA, nodeF)
		s.runOnlyClocksOf(nodeB, nodeD, nodeE)
		rollBack()
		s.runFor(settleTime)
		require.Equal(t, []string{"A", "F"}, s.getStatus(nodeB).WaitingFor)
	})
}

func TestTwoRolledBackVotersDoNotVouchForEachOther(t *testing.T) {
	requireRecoveryIsNeeded(t, func(s *simulation) {
		rollBackB, rollBackC := s.saveDisk(nodeB), s.saveDisk(nodeC)
		s.proposeWithin(drop, nodeA, nodeB, nodeC)
		s.partition(hold, nodeA)
		rollBackB()
		rollBackC()
		s.runFor(settleTime)
		require.Equal(t, []string{"A"}, s.getStatus(nodeB).WaitingFor)
		require.Equal(t, []string{"A"}, s.getStatus(nodeC).WaitingFor)
	})
}

func TestIsolatedReplicaDoesNotKeepDeposingTheLeader(t *testing.T) {
	for name, isLost := range map[string]func(from, to int, message *replicapb.Message) bool{
		"receives nothing":        func(_, to int, _ *replicapb.Message) bool { return to == nodeE },
		"sends nothing":           func(from, _ int, _ *replicapb.Message) bool { return from == nodeE },
		"cannot reach the leader": func(from, to int, _ *replicapb.Message) bool { return min(from, to) == nodeA && max(from, to) == nodeE },
		"receives only reports":   func(_, to int, message *replicapb.Message) bool { return to == nodeE && message.GetReport() == nil },
	} {
		t.Run(name, func(t *testing.T) {
			requireScenarioHolds(t, func(s *simulation) {
				s.setFilter(func(from, to int, message *replicapb.Message) linkAction {
					if isLost(from, to, message) {
						return drop
					}
					return deliver
				})
				requireStableLeader := func() {
					before := s.findLeader(0).statuses[0]
					s.commitCommand(0)
					s.runFor(20 * time.Second)
					require.Equal(t, before.Term, s.findLeader(0).statuses[0].Term)
				}
				requireStableLeader()
				s.saveDisk(nodeE)()
				s.runFor(settleTime)
				requireStableLeader()
			})
		})
	}
}

func TestCommitsResumeWithinTheFailoverBudget(t *testing.T) {
	for name, scenario := range map[string]struct {
		injectFault func(*simulation)
		budget      time.Duration
	}{
		"leader dies":     {func(s *simulation) { s.crashNode(s.nodes[nodeA], true) }, 2 * time.Second},
		"leader restarts": {func(s *simulation) { s.saveDisk(nodeA)() }, time.Second},
		"leader restarts and replays slowly": {func(s *simulation) {
			flushed := s.nodes[nodeA].disk.flushed
			s.commitCommand(0)
			s.commitCommand(0)
			s.nodes[nodeA].disk.flushed, s.nodes[nodeA].taskDelay = flushed, 10*time.Second
			s.saveDisk(nodeA)()
			s.schedule(time.Second, func() { s.nodes[nodeA].taskDelay = 0 })
		}, 2 * time.Second},
		"follower restarts": {func(s *simulation) { s.saveDisk(nodeB)() }, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var outages []time.Duration
			for seed := range min(*seedCount/4, 5000) {
				require.NoError(t, simulateScenario(seed, false, func(s *simulation) {
					start := s.now
					scenario.injectFault(s)
					s.runFor(20 * time.Millisecond)
					s.commitCommand(0)
					require.Less(t, s.now-start, scenario.budget, "simulated time, seed %d", seed)
					outages = append(outages, s.now-start)
				}))
			}
			if slices.Sort(outages); len(outages) > 0 {
				t.Logf("median %v, maximum %v", outages[len(outages)/2], outages[len(outages)-1])
			}
		})
	}
}

// The PreVote quorum of A is A, B and C. B and then C forget their raised terms,
// each recovering before the next fault, so C's recovery never sees A's term.
func TestCandidateCannotWinAfterItsPreVoteQuorumRolledBack(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.setFilter(func(int, int, *replicapb.Message) linkAction { return drop })
		s.runFor(settleTime)
		s.runOnlyClocksOf(nodeA)
		// Interrupted recoveries of E that reach only A in their second round have this effect.
		probe := &replicapb.Probe{MinimumTerm: s.getStatus(nodeA).Term + 10}
		s.nodes[nodeA].process.protocol.Receive(&replicapb.Batch{
			FromNodeId: "E", FromAddress: "E", ToNodeId: "A", Messages: []*replicapb.Message{{From: nodeE + 1, To: nodeA + 1, Probe: probe}},
		})

		rollBackB, rollBackC := s.saveDisk(nodeB), s.saveDisk(nodeC)
		s.partition(hold, nodeA, nodeB)
		s.runUntil("B has granted a PreVote", func() bool { return s.getStatus(nodeB).Term == probe.MinimumTerm })
		s.runOnlyClocksOf()
		s.runFor(time.Second)
		s.partition(hold, nodeA)
		rollBackB()
		s.runFor(time.Second)
		s.partition(hold, nodeA, nodeC)
		s.runFor(time.Second)
		require.Equal(t, probe.MinimumTerm+1, s.getStatus(nodeC).Term, "C must have voted")
		s.partition(hold, nodeA)
		rollBackC()
		s.runFor(time.Second)

		s.setFilter(func(from, to int, _ *replicapb.Message) linkAction {
			if from == nodeA || to == nodeD {
				return hold
			}
			return deliver
		})
		s.runOnlyClocksOf(nodeE)
		s.commitCommand(0)
		s.partition(drop, nodeA, nodeD)
		s.runFor(time.Second)
		s.runOnlyClocksOf(nodeA)
		s.healNetwork()
		s.runFor(time.Second)
	})
}
