package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In about a quarter of these seeds, the restart deposes a leader whose last entry is uncommitted.
func TestRecoverySnapshotIncludesUncommittedEntryOfDeposedLeader(t *testing.T) {
	for seed := range uint64(20) {
		_, err := simulate(seed, options{
			nodeCount: 3, voterCount: 3, groupCount: 1, checkpointBytes: 1 << 10, networkDelay: time.Millisecond, diskDelay: time.Millisecond,
		}, func(s *simulation) {
			restarted := s.nodes[nodeB]
			s.moveLeadership(nodeA)
			s.crashNode(restarted, true)
			for range 30 {
				s.commitCommand(0)
			}
			restarted.taskDelay = 3 * time.Second
			s.startNode(restarted)
			for range 100 {
				s.commitCommand(0)
			}
			restarted.taskDelay = 0
			s.runUntil("B has recovered", func() bool { return s.getStatus(nodeB).IsServing() })
			require.Equal(t, 1, s.coverage["snapshots while recovering"], "seed %d", seed)
		})
		require.NoError(t, err)
	}
}
