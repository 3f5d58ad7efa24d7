package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestFollowerAppliesOncePerTickUnlessReadWaits(t *testing.T) {
	requireLoadScenarioHolds(t, 1<<30, func(s *simulation) {
		const tickCount, commandsPerTick = 5, 10
		leader, follower := s.nodes[nodeA].process, s.nodes[nodeB].process
		observedIndexes := map[uint64]bool{}
		for range tickCount * commandsPerTick {
			leader.proposeCommand(0)
			s.runFor(core.TickInterval / commandsPerTick)
			view, applied, err := follower.store.OpenView(0)
			require.NoError(t, err)
			view.Close()
			observedIndexes[applied.Index] = true
		}
		require.InDelta(t, tickCount+1, len(observedIndexes), 2)

		for range commandsPerTick {
			s.commitCommand(0)
			isAnswered := false
			follower.readState(0, func(kv.Reader) { isAnswered = true })
			s.runFor(core.TickInterval / 4)
			require.True(t, isAnswered)
		}
	})
}
