package repairsim

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/storage/gc"
	"github.com/tessera-drive/tessera/internal/storage/repair"
)

// firstIntakeSeed is the lowest seed whose world has intake sets.
const firstIntakeSeed = 1 << 40

func (w *world) hasIntake() bool { return w.seed >= firstIntakeSeed }

func TestRandomFaultsWithIntakeNeverReduceCopiesAndTheClusterConverges(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) error {
		_, err := runSeed(t, firstIntakeSeed+seed)
		return err
	})
}

func TestHealthyWithIntakeImpliesThreeCopiesAfterAnyNumberOfLostDisks(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) error {
		return runUnboundedSeed(t, firstIntakeSeed+seed, func(*simulation) {})
	})
}

func TestCycleWithIntakeThatReportsCompletionLeavesNoGarbage(t *testing.T) {
	t.Parallel()
	completeCount := uint64(0)
	for offset := range *seedCount {
		if checkErasure(t, firstIntakeSeed+*firstSeed+offset) {
			completeCount++
		}
	}
	require.Greater(t, completeCount, *seedCount/3)
	t.Logf("%d of %d cycles were complete", completeCount, *seedCount)
}

// intakeScenario is a scenario of eight nodes, in which no intake node is a member.
type intakeScenario struct {
	*scenario
	intake []*storageNode
}

// runIntakeAtEverySuspension is runAtEverySuspension for an intakeScenario.
func runIntakeAtEverySuspension(t *testing.T, run func(s intakeScenario, stepCount int) (isDone bool)) {
	for stepCount, isDone := 0, false; !isDone; stepCount++ {
		w := newWorld(t, firstIntakeSeed, 1, 0, 1, 2, 3, 4, 0, 1, 2)
		entry := *w.clusterMap.Table[0]
		entry.Members, entry.Standbys = []string{"storage-5", "storage-6", "storage-7"}, []string{"storage-3", "storage-4", "storage-0", "storage-1", "storage-2"}
		entry.Intake, entry.IntakeOnlyCount = entry.Standbys[2:], 3
		w.updatePartition(0, &entry)
		for _, node := range w.nodes {
			node.running.cachedMap = w.clusterMap
		}
		isDone = run(intakeScenario{newScenarioInWorld(t, w), w.nodes[:3]}, stepCount)
	}
}

func (s intakeScenario) writeBackAll() {
	for _, node := range s.intake {
		_ = node.runTask(repair.WriteBack) // A test checks the copies.
	}
}

func (s intakeScenario) startCycle(stepCount int, report *api.GCReport) (cycle *process, isDone bool) {
	return s.startAndAdvance(stepCount, func() {
		var err error
		*report, err = s.runCycle(gc.JobArguments{}, nil)
		require.NoError(s.t, err)
	})
}

func TestBlockThatIsSavedAndWrittenBackDuringACycleSurvivesIt(t *testing.T) {
	for _, wasGarbage := range []bool{false, true} {
		runIntakeAtEverySuspension(t, func(s intakeScenario, stepCount int) bool {
			if wasGarbage {
				s.pinOn(slices.Concat(s.members, s.intake)...)
			}
			var report api.GCReport
			cycle, isDone := s.startCycle(stepCount, &report)
			require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.intake...), nil, s.content))
			s.writeBackAll()
			require.False(t, slices.ContainsFunc(s.intake, func(node *storageNode) bool { return node.holds(s.content) }))
			s.finish(cycle)
			s.reclaimAllSpace()
			require.NoError(t, s.checkCopies(3), "%d cycle steps", stepCount)
			require.Zero(t, report.DeferredPartitions)
			return isDone
		})
	}
}

func TestWriteBackKeepsAPinThatTheIntakeNodeForgotAtItsRestart(t *testing.T) {
	runIntakeAtEverySuspension(t, func(s intakeScenario, stepCount int) bool {
		cycle, isDone := s.startAndAdvance(stepCount, s.collectGarbage)
		require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.intake...), nil, s.content))
		entry := s.clusterMap.Table[0]
		for _, node := range s.intake {
			node.restart(cloneSynced(node.disk))
		}
		s.updatePartition(0, entry) // A node that cannot register at its start changes no partition version.
		s.writeBackAll()
		s.finish(cycle)
		require.NoError(t, s.checkCopies(3), "%d cycle steps", stepCount)
		return isDone
	})
}

func TestCycleCollectsGarbageThatAnOverlappingWriteBackCopies(t *testing.T) {
	for writeBackStepCount, isWriteBackDone := 0, false; !isWriteBackDone; writeBackStepCount += 3 {
		runIntakeAtEverySuspension(t, func(s intakeScenario, stepCount int) bool {
			s.pinOn(s.intake...)
			var writeBack *process
			writeBack, isWriteBackDone = s.startAndAdvance(writeBackStepCount, func() { _ = s.intake[0].runTask(repair.WriteBack) })
			var report api.GCReport
			cycle, isDone := s.startCycle(stepCount, &report)
			s.finish(writeBack)
			s.finish(cycle)
			require.False(t, report.DeferredPartitions == 0 && s.countDomains(s.content) > 0, "%d write-back steps, %d cycle steps", writeBackStepCount, stepCount)
			return isDone
		})
	}
}

func TestWriteBackOfNewBlocksDefersNoPartition(t *testing.T) {
	runIntakeAtEverySuspension(t, func(s intakeScenario, stepCount int) bool {
		var report api.GCReport
		cycle, _ := s.startCycle(0, &report)
		for index := 1; !cycle.isDone; index++ {
			s.advance(cycle, 1)
			s.content = makeContent(index)
			s.pinOn(s.intake...)
			s.writeBackAll()
		}
		require.Zero(t, report.DeferredPartitions)
		require.EqualValues(t, 2, s.clusterMap.GCEpoch, "the cycle repeated a partition")
		return true
	})
}

func TestBlockSurvivesTheLossOfTwoDisksAtAnyPointOfItsWriteBack(t *testing.T) {
	for _, lostIndexes := range [][2]int{{1, 2}, {0, 1}, {1, 5}, {5, 6}} {
		runIntakeAtEverySuspension(t, func(s intakeScenario, stepCount int) bool {
			require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.intake...), nil, s.content))
			writeBack, isDone := s.startAndAdvance(stepCount, s.writeBackAll)
			for _, index := range lostIndexes {
				s.nodes[index].hasLostDisk = true
				s.nodes[index].restart(vfs.NewCrashableMem())
			}
			s.finish(writeBack)
			require.NoError(t, s.checkCopies(1), "%d steps", stepCount)
			s.reconcileMembers()
			require.NoError(t, s.checkCopies(3), "%d steps", stepCount)
			return isDone
		})
	}
}
