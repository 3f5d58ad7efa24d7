package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/group"
)

// proposeMebibytes returns how many of count 1 MiB commands A refused as overload.
func (s *simulation) proposeMebibytes(count int) (refusedCount int) {
	leader, command := s.nodes[nodeA].process, make([]byte, 1<<20)
	for range count {
		leader.protocol.Propose(0, core.EncodeCommand(command), func(_ any, err error) {
			if errors.Is(err, group.ErrOverloaded) {
				refusedCount++
			}
		})
		leader.protocol.Flush()
		s.runFor(core.TickInterval)
	}
	return refusedCount
}

func requireLoadScenarioHolds(t *testing.T, checkpointBytes int, script func(*simulation)) {
	_, err := simulate(0, options{
		nodeCount: 3, voterCount: 3, groupCount: 1, checkpointBytes: checkpointBytes, networkDelay: time.Millisecond, diskDelay: time.Millisecond,
	}, func(s *simulation) {
		s.moveLeadership(nodeA)
		script(s)
		s.nodes[nodeB].taskDelay = 0
	})
	require.NoError(t, err)
}

func TestLeaderWithoutAcknowledgementsRefusesExcessProposals(t *testing.T) {
	requireLoadScenarioHolds(t, 1<<30, func(s *simulation) {
		s.runOnlyClocksOf(nodeB, nodeC)
		s.partition(drop, nodeA)
		require.Equal(t, 5, s.proposeMebibytes(36))
	})
}

func TestFollowerWithSlowStateMachineBoundsItsLog(t *testing.T) {
	requireLoadScenarioHolds(t, 1<<30, func(s *simulation) {
		s.nodes[nodeB].taskDelay = 10 * time.Second
		require.Zero(t, s.proposeMebibytes(38))
		require.Less(t, s.nodes[nodeB].process.protocol.GetReport(0).LastIndex-s.getStatus(nodeB).AppliedIndex, uint64(36))
	})
}

func TestRecoveryFinishesWhenTruncationOutpacesSnapshots(t *testing.T) {
	requireLoadScenarioHolds(t, 1<<10, func(s *simulation) {
		s.crashNode(s.nodes[nodeB], true)
		for range 30 {
			s.commitCommand(0)
		}
		s.nodes[nodeB].taskDelay = 3 * time.Second
		s.startNode(s.nodes[nodeB])
		s.runUntil("B has recovered", func() bool {
			s.commitCommand(0)
			return s.getStatus(nodeB).IsServing()
		})
		require.Equal(t, 1, s.coverage["snapshots while recovering"])
	})
}
