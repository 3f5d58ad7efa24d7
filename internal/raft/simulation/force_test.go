package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// loseQuorumAndForceRecovery stops most nodes in whatever state the earlier faults left, and
// recovers from the others while they restart and lose messages. The stopped nodes return afterwards.
func (s *simulation) loseQuorumAndForceRecovery() {
	anomalyRate := s.anomalyRate
	s.anomalyRate, s.isConverging = 0, true
	s.endClones()
	s.healNetwork()
	order := s.random.Perm(s.nodeCount)
	survivorCount := 1 + s.random.IntN(s.nodeCount-1)
	for position, index := range order {
		member := s.nodes[index]
		if member.isClockStopped = false; position >= survivorCount || s.drawEvent(0.3) {
			s.crashNode(member, true)
		}
		member.isRetired = position >= survivorCount
		s.startNode(member)
	}
	s.runFor(15 * time.Second) // outlasts every pause and election
	if !slices.ContainsFunc(s.checkers, func(c *checker) bool { return !s.hasSurvivingVoter(c) }) {
		s.anomalyRate = anomalyRate
		for _, c := range s.checkers {
			s.forceRecovery(c.group)
		}
		for range s.random.IntN(3) {
			s.runFor(s.drawOutage())
			s.restartNode()
		}
		s.runFor(settleTime)
		s.anomalyRate = 0
		for _, c := range s.checkers {
			if c.isForced {
				s.commitCommand(c.group)
			}
		}
	}
	for _, member := range s.nodes {
		member.isRetired = false
	}
}

// hasSurvivingVoter excludes the groups whose stopped nodes could later form a quorum
// without asking a survivor. The manual requires that such nodes stay down.
func (s *simulation) hasSurvivingVoter(c *checker) bool {
	return slices.ContainsFunc(c.membership.ListVoters(), func(voter *replicapb.Member) bool {
		running := s.findNode(voter.NodeId).process
		return running != nil && running.protocol.GetReport(c.group).ReplicaId == voter.ReplicaId && running.protocol.GetReport(c.group).LastIndex > 0
	})
}

// forceRecovery does what multiraft.Host.ForceRecover does, for the running nodes.
func (s *simulation) forceRecovery(id group.ID) {
	var survivors []group.Peer
	var reports []*replicapb.Report
	var survivingCount uint64
	for _, member := range s.nodes {
		if member.process == nil {
			continue
		}
		if report := member.process.protocol.GetReport(id); report.LastIndex > 0 {
			survivors, reports = append(survivors, member.Peer), append(reports, report)
			view, _, err := member.process.store.OpenView(id)
			requireNoError(err)
			survivingCount = max(survivingCount, readNumber(view, countKey))
		}
	}
	chosen, request, err := core.PlanForcedRecovery(id, survivors, reports, 0)
	if requireNoError(err); request == nil {
		return
	}
	s.trace("force the recovery of group %d from %s", id, chosen.NodeID)
	s.coverage["forced recoveries"]++
	source, isDone := s.findNode(chosen.NodeID).process, false
	s.checkers[id].startNewHistory(source.statuses[id].AppliedIndex, survivingCount)
	source.runEvent(func() {
		source.protocol.ForceRecover(request, func(err error) {
			requireNoError(err)
			isDone = true
		})
	})
	s.runUntil("the forced recovery is durable", func() bool { return isDone })
}

// startNewHistory forgets what a forced recovery may lose: the entries that its
// source has not applied, and the commands that no survivor has.
func (c *checker) startNewHistory(appliedIndex, survivingCount uint64) {
	maps.DeleteFunc(c.entriesByIndex, func(index uint64, _ entryContent) bool { return index > appliedIndex })
	maps.DeleteFunc(c.hashesByIndex, func(index uint64, _ string) bool { return index > appliedIndex })
	maps.DeleteFunc(c.outcomes, func(_ string, number uint64) bool { return number > survivingCount })
	clear(c.leadersByTerm)
	c.observedCount, c.isForced = survivingCount, true
}

func TestForcedRecoveryIncludesSurvivorThatWaitsInRestartRecovery(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		s.crashNode(s.nodes[nodeC], true)
		s.commitCommand(0)
		s.crashNode(s.nodes[nodeA], true)
		s.crashNode(s.nodes[nodeB], true)
		s.restartNodes(nodeC)
		s.forceRecovery(0)
		s.commitCommand(0)
	})
}

func TestForcedRecoveryCanBeRepeatedAfterASurvivorDies(t *testing.T) {
	requireScenarioHolds(t, func(s *simulation) {
		for _, index := range []int{nodeA, nodeB, nodeC} {
			s.crashNode(s.nodes[index], true)
		}
		s.runFor(settleTime)
		s.forceRecovery(0)
		s.crashNode(s.nodes[nodeE], true)
		s.runFor(settleTime)
		require.Equal(t, []string{"E"}, s.getStatus(nodeD).WaitingFor)
		s.forceRecovery(0)
		s.commitCommand(0)
	})
}
