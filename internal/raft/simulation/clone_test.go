package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// seedAddress always resolves to node A, like a DNS name.
const seedAddress = "seed"

func (s *simulation) listNodesAndClones() []*node { return append(slices.Clip(s.nodes), s.clones...) }

func (s *simulation) hasClone(member *node) bool {
	return slices.ContainsFunc(s.clones, func(clone *node) bool { return clone.NodeID == member.NodeID })
}

func (s *simulation) generateAddress(member *node) string {
	s.eventCount++
	return fmt.Sprintf("%s-%d", member.NodeID, s.eventCount)
}

// startClone runs image under the ID of original, at a new address. Filters treat it as the node at linkIndex.
// The pair counts as one node with lost data, because each process lacks what the other acknowledges.
func (s *simulation) startClone(original *node, image *disk, linkIndex int) *node {
	clone := &node{Peer: group.Peer{NodeID: original.NodeID, Address: s.generateAddress(original)}, index: linkIndex, disk: image.cloneDurable(false)}
	s.clones, original.hasLostData, clone.hasLostData = append(s.clones, clone), true, true
	s.coverage["clones"]++
	s.startNode(clone)
	return clone
}

// endClone shuts down either clone or its original for good.
func (s *simulation) endClone(clone *node) {
	if !slices.Contains(s.clones, clone) {
		return
	}
	s.clones = slices.DeleteFunc(s.clones, func(other *node) bool { return other == clone })
	retired := clone
	if original := s.findNode(clone.NodeID); s.drawEvent(0.5) {
		retired, s.nodes[original.index], clone.index = original, clone, original.index
	}
	s.crashNode(retired, false)
	retired.isRetired = true
}

func (s *simulation) endClones() {
	for len(s.clones) > 0 {
		s.endClone(s.clones[0])
	}
}

func (s *simulation) cloneNode() {
	original := s.drawNode()
	if s.hasClone(original) || !s.canLoseData(original) {
		return
	}
	clone := s.startClone(original, drawChoice(s.random, append([]*disk{original.disk, original.disk, newDisk()}, original.images...)...), s.drawNode().index)
	if original.process != nil && s.drawEvent(0.5) {
		original.process.resumeTime = s.now + 2*time.Second + s.drawOutage()
	}
	s.schedule(2*time.Second+2*s.drawOutage(), func() { s.endClone(clone) })
}

// cloneAcrossPartition lets a clone replace an isolated node, and then gives each of the two a bare majority.
func (s *simulation) cloneAcrossPartition() {
	order := s.random.Perm(s.nodeCount)
	original := s.nodes[order[0]]
	if len(s.clones) > 0 || !s.canLoseData(original) {
		return
	}
	s.partition(drop, order[:1+s.random.IntN(s.voterCount/2)]...)
	clone := s.startClone(original, original.disk, order[s.nodeCount-1])
	s.schedule(2*time.Second+s.drawOutage(), func() {
		if slices.Contains(s.clones, clone) {
			s.partition(drawChoice(s.random, drop, hold), order[:1+s.voterCount/2]...)
			s.schedule(4*time.Second+s.drawOutage(), func() { s.endClone(clone) })
		}
	})
}

// changeAddress restarts one node, or all, at new addresses. The placements keep the old ones.
func (s *simulation) changeAddress() {
	moved := []*node{s.drawNode()}
	if s.drawEvent(0.1) {
		moved = s.nodes
	}
	for _, member := range moved {
		s.coverage["moved nodes"]++
		s.crashNode(member, false)
		member.Address = s.generateAddress(member)
		s.scheduleStart(member)
	}
}

func simulateAddressScenario(seed uint64, ignoreIncarnations bool, script func(*simulation)) error {
	_, err := simulate(seed, options{
		nodeCount: 6, voterCount: 5, groupCount: 1, checkpointBytes: 1 << 20, hasSeed: true,
		networkDelay: time.Millisecond, diskDelay: time.Millisecond, ignoreIncarnations: ignoreIncarnations,
	}, func(s *simulation) {
		s.moveLeadership(nodeA)
		script(s)
	})
	return err
}

// D never hears of the clone, so it learns from C that the vote of E does not count.
func TestSupersededProcessCannotCompleteAnElection(t *testing.T) {
	script := func(s *simulation) {
		s.partition(drop, nodeD, nodeE)
		clone := s.startClone(s.nodes[nodeE], s.nodes[nodeE].disk, nodeF)
		s.runUntil("the clone has recovered from A, B and C", func() bool { return clone.process.statuses[0].IsServing() })
		s.runUntil("A leads", func() bool { return s.getStatus(nodeA).Role == group.RoleLeader })
		s.runFor(time.Second)
		s.proposeWithin(drop, nodeA, nodeB, nodeF)
		s.runOnlyClocksOf(nodeC, nodeD)
		s.runFor(3 * settleTime)
		if leader := s.nodes[nodeD].process; leader.statuses[0].Role == group.RoleLeader {
			leader.proposeCommand(0)
		}
		s.runFor(time.Second)
	}
	for seed := range uint64(5) {
		require.NoError(t, simulateAddressScenario(seed, false, script))
		require.ErrorAs(t, simulateAddressScenario(seed, true, script), new(violation))
	}
}

// suspendCloneBeforeItsSecondRound starts a clone of E that only B, C and D admit, and holds its second round.
// A is then elected again, so that round will raise no term.
func (s *simulation) suspendCloneBeforeItsSecondRound() *node {
	s.setFilter(func(from, to int, message *replicapb.Message) linkAction {
		switch hasA := min(from, to) == nodeA; {
		case (from == nodeE || to == nodeE) && !hasA, max(from, to) == nodeF && hasA:
			return drop
		case from == nodeF && message.GetProbe().GetMinimumTerm() > 0:
			return hold
		}
		return deliver
	})
	clone := s.startClone(s.nodes[nodeE], s.nodes[nodeE].disk, nodeF)
	s.runFor(settleTime)
	probe := &replicapb.Probe{MinimumTerm: s.getStatus(nodeA).Term + 1}
	s.nodes[nodeA].process.protocol.Receive(&replicapb.Batch{
		FromNodeId: "D", FromAddress: "D", ToNodeId: "A", Messages: []*replicapb.Message{{From: nodeD + 1, To: nodeA + 1, Probe: probe}},
	})
	s.runFor(time.Second)
	return clone
}

// E votes for A before the clone recovers. That vote arrives after the vote of B, which tells A of the clone.
func TestDelayedVoteOfSupersededProcessIsIgnored(t *testing.T) {
	require.NoError(t, simulateAddressScenario(0, false, func(s *simulation) {
		clone := s.suspendCloneBeforeItsSecondRound()
		setLinksOfA := func(heldTypes map[int]raftpb.MessageType, cloneAction linkAction) {
			s.setFilter(func(from, to int, message *replicapb.Message) linkAction {
				heldType, isLinked := heldTypes[max(from, to)]
				switch hasA := min(from, to) == nodeA; {
				case max(from, to) == nodeF && !hasA && min(from, to) != nodeE:
					return cloneAction
				case !hasA || !isLinked:
					return drop
				case message.GetType() == int32(heldType):
					return hold
				}
				return deliver
			})
		}
		setLinksOfA(nil, hold)
		s.runFor(settleTime)
		term := s.getStatus(nodeE).Term
		s.runOnlyClocksOf(nodeA)
		bothHeld := map[int]raftpb.MessageType{nodeB: raftpb.MsgVote, nodeE: raftpb.MsgVoteResp}
		setLinksOfA(bothHeld, hold)
		s.runUntil("E has voted for A", func() bool { return s.getStatus(nodeE).Term > term })
		s.runOnlyClocksOf()
		s.runFor(100 * time.Millisecond)
		setLinksOfA(bothHeld, deliver)
		s.runUntil("the clone has recovered from B, C and D", func() bool { return clone.process.statuses[0].IsServing() })
		clone.isClockStopped = true
		setLinksOfA(map[int]raftpb.MessageType{nodeB: raftpb.MsgSnap, nodeE: raftpb.MsgVoteResp}, drop)
		s.runFor(100 * time.Millisecond)
		s.partition(drop, nodeA, nodeB, nodeE)
		s.runFor(100 * time.Millisecond)
		require.NotEqual(t, group.RoleLeader, s.getStatus(nodeA).Role)
		clone.isClockStopped = false
		s.runOnlyClocksOf(nodeC)
		s.runFor(settleTime)
	}))
}

// Only the acknowledgement of B tells A of the clone, before or after A has received that of E.
func TestSupersededProcessCannotCompleteACommit(t *testing.T) {
	for name, delayedIndex := range map[string]int{"E acknowledges first": nodeB, "B acknowledges first": nodeE} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, simulateAddressScenario(0, false, func(s *simulation) {
				clone := s.suspendCloneBeforeItsSecondRound()
				s.runOnlyClocksOf()
				s.runFor(100 * time.Millisecond)
				s.partition(drop, nodeA, nodeE)
				s.runUntil("the clone has recovered from B, C and D", func() bool { return clone.process.statuses[0].IsServing() })
				clone.isClockStopped = true
				require.Equal(t, group.RoleLeader, s.getStatus(nodeA).Role)

				s.setFilter(func(from, to int, message *replicapb.Message) linkAction {
					switch {
					case min(from, to) != nodeA || max(from, to) != nodeB && max(from, to) != nodeE:
						return drop
					case from == delayedIndex:
						return hold
					}
					return deliver
				})
				s.nodes[nodeA].process.proposeCommand(0)
				s.runFor(100 * time.Millisecond)
				s.partition(drop, nodeA, nodeB, nodeE)
				s.runFor(100 * time.Millisecond)
				clone.isClockStopped = false
				s.runOnlyClocksOf(nodeC, nodeD)
				s.runFor(settleTime)
				s.commitCommand(0)
			}))
		})
	}
}

func TestCloneOfLiveNodeIsRefusedAndNamed(t *testing.T) {
	require.NoError(t, simulateAddressScenario(0, false, func(s *simulation) {
		term := s.getStatus(nodeA).Term
		clone := s.startClone(s.nodes[nodeE], s.nodes[nodeE].disk, nodeE)
		s.runFor(3 * settleTime)
		require.Equal(t, group.RoleRecovering, clone.process.statuses[0].Role)
		require.Equal(t, term, s.getStatus(nodeA).Term)
		alarms := s.nodes[nodeB].process.protocol.ListDuplicateAlarms()
		require.Len(t, alarms, 1)
		require.Contains(t, alarms[0], "the one at E is in use, and the one at "+clone.Address+" is refused")

		s.crashNode(clone, false)
		s.runFor(settleTime)
		require.Empty(t, s.nodes[nodeB].process.protocol.ListDuplicateAlarms())
		s.startNode(clone)
	}))
}

func TestVotersFindEachOtherThroughOneSeedAfterAllHaveMoved(t *testing.T) {
	require.NoError(t, simulateAddressScenario(0, false, func(s *simulation) {
		for _, member := range s.nodes {
			s.crashNode(member, true)
			member.Address = s.generateAddress(member)
		}
		s.replaceDisk(s.nodes[nodeC], newDisk())
	}))
}
