package repairsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/gc"
)

func TestTrashOfAPeriodicCycleSurvivesACrashRightAfterIt(t *testing.T) {
	s := newScenario(t)
	s.pinOn(s.members...)
	report, err := s.runCycle(gc.JobArguments{IsPeriodic: true}, nil)
	require.NoError(t, err)
	require.EqualValues(t, len(s.members), report.TrashedCopies)
	for _, member := range s.members {
		member.restart(cloneSynced(member.disk))
		stored, _ := member.store.Lookup(s.content.Hash)
		require.True(t, stored.IsTrashed, member.ID)
	}
}
