package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

func requireCatchUpScenarioHolds(t *testing.T, retentionBytes int64, script func(*simulation)) {
	for seed := range uint64(3) {
		_, err := simulate(seed, options{
			nodeCount: 3, voterCount: 3, groupCount: 1, checkpointBytes: 2 << 10, retentionBytes: retentionBytes, pageBytes: 1 << 10,
			networkDelay: time.Millisecond, diskDelay: time.Millisecond,
		}, func(s *simulation) {
			s.moveLeadership(nodeA)
			script(s)
		})
		require.NoError(t, err)
	}
}

func (s *simulation) commitCommands(count int) {
	for range count {
		s.commitCommand(0)
	}
}

func (s *simulation) countSnapshots() (count int) {
	for name, occurrenceCount := range s.coverage {
		if strings.HasPrefix(name, "snapshots while") {
			count += occurrenceCount
		}
	}
	return count
}

// waitUntilCurrent keeps committing until the node has applied all but the last few commands.
func (s *simulation) waitUntilCurrent(index int) {
	s.runUntil("the node is current", func() bool {
		s.commitCommand(0)
		return s.getStatus(index).IsServing() && s.getStatus(index).AppliedIndex+20 > s.getStatus(nodeA).AppliedIndex
	})
}

func TestPartitionedFollowerCatchesUpWithoutSnapshot(t *testing.T) {
	requireCatchUpScenarioHolds(t, 1<<20, func(s *simulation) {
		s.partition(drop, nodeB)
		s.commitCommands(300)
		s.setFilter(nil)
		s.waitUntilCurrent(nodeB)
		require.Zero(t, s.countSnapshots())
	})
}

func TestRecoveryKeepsItsPagesAcrossPowerLosses(t *testing.T) {
	requireCatchUpScenarioHolds(t, 1<<20, func(s *simulation) {
		restarted := s.nodes[nodeB]
		s.crashNode(restarted, true)
		s.commitCommands(300)
		// No run lasts long enough to copy the whole log.
		for restartCount := 0; restarted.process == nil || !s.getStatus(nodeB).IsServing(); restartCount++ {
			require.Less(t, restartCount, 50)
			s.crashNode(restarted, true)
			s.startNode(restarted)
			pageCount := 0
			s.setFilter(func(_, _ int, message *replicapb.Message) linkAction {
				if message.GetLogPage() != nil {
					if pageCount++; pageCount > 20 {
						return drop
					}
				}
				return deliver
			})
			s.runFor(time.Second)
		}
		require.Zero(t, s.countSnapshots())
	})
}

func TestLogIsHeldDuringASlowSnapshot(t *testing.T) {
	const retentionBytes = 4 << 10
	requireCatchUpScenarioHolds(t, retentionBytes, func(s *simulation) {
		s.partition(drop, nodeB)
		s.commitCommands(600)
		s.nodes[nodeB].snapshotChunkDelay = 500 * time.Millisecond
		s.setFilter(nil)
		s.runFor(2 * time.Second)
		s.commitCommands(400)
		require.Zero(t, s.countSnapshots(), "the transfer must outlast these commands")
		require.Greater(t, s.nodes[nodeA].process.archive.GetSize(), int64(2*retentionBytes))
		s.waitUntilCurrent(nodeB)
		require.Equal(t, 1, s.countSnapshots())
	})
}

// measureSlowVoter proposes at each tick to a leader whose voter B stops applying, and returns the number of committed commands.
func measureSlowVoter(t *testing.T, isSaturated bool) (committedCount uint64) {
	requireLoadScenarioHolds(t, 1<<30, func(s *simulation) {
		s.isApplySaturated, s.nodes[nodeB].taskDelay = func() bool { return isSaturated }, 10*time.Second
		startCount := s.checkers[0].observedCount
		for range 60 {
			s.nodes[nodeA].process.proposeCommand(0)
			s.runFor(core.TickInterval)
		}
		committedCount = s.checkers[0].observedCount - startCount
		require.Greater(t, s.getStatus(nodeA).Lags[nodeB].EntryCount, uint64(5))
		require.Less(t, s.getStatus(nodeA).Lags[nodeC].EntryCount, uint64(5))
		require.Greater(t, s.getStatus(nodeA).Lags[nodeB].Duration, 3*time.Second)
		require.Zero(t, s.getStatus(nodeA).Lags[nodeC].Duration)

		s.crashNode(s.nodes[nodeB], true)
		s.runFor(time.Second)
		require.EqualValues(t, 60, s.checkers[0].observedCount-startCount, "a silent voter must delay nothing")
	})
	return committedCount
}

func TestOnlyASaturatedLeaderWaitsForASlowVoter(t *testing.T) {
	require.Less(t, measureSlowVoter(t, true), uint64(20))
	require.EqualValues(t, 60, measureSlowVoter(t, false))
}
