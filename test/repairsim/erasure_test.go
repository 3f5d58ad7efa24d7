package repairsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/storage/gc"
	"github.com/tessera-drive/tessera/internal/storage/repair"
)

// runStepWithFaults is runStep after a possible fault and a possible recovery.
func (s *simulation) runStepWithFaults(faultProbability float64) {
	if s.drawEvent(faultProbability) {
		s.injectFault(drawElement(s.world, s.nodes))
	}
	s.recoverNode(drawElement(s.world, s.nodes))
	s.requireNoError(s.runStep())
}

// collectDuringFaults reports whether a cycle deferred nothing, and skipped only nodes that were destroyed before it.
func (s *simulation) collectDuringFaults(faultProbability float64) (isComplete bool) {
	var report api.GCReport
	destroyed := slices.DeleteFunc(slices.Clone(s.nodes), func(node *storageNode) bool { return !node.isDestroyed })
	run := s.spawn(func() {
		var err error
		report, err = s.runCycle(gc.JobArguments{}, nil)
		s.requireNoError(err)
	})
	for !run.isDone {
		s.runStepWithFaults(faultProbability)
	}
	maps.DeleteFunc(report.SkippedNodes, func(nodeID, _ string) bool { return slices.Contains(destroyed, s.getNode(nodeID)) })
	return report.DeferredPartitions == 0 && len(report.SkippedNodes) == 0
}

// checkErasure purges every file, and requires that a complete cycle leaves no copy, also after the repairs in progress.
func checkErasure(t *testing.T, seed uint64) (isComplete bool) {
	s := &simulation{world: newWorld(t, seed, 2, 0, 1, 2, 3, 4, 0), domainCount: 5, intervals: repair.Intervals{Reconcile: 10 * time.Second}}
	defer s.close()
	s.isReclaimPermanent = true // No report can cover a rollback that follows a node's last answer.
	for index := range 4 {
		s.contents = append(s.contents, makeContent(index))
	}
	s.requireNoError(s.saveFile(s.scopes[0], nil, s.contents...))
	s.purgeFile(0)
	s.pauseProbability = drawElement(s.world, []float64{0.002, 0.03})
	for range s.random.IntN(150) {
		s.runStepWithFaults(0.05)
	}
	isComplete = s.collectDuringFaults(drawElement(s.world, []float64{0, 0.03}))
	s.finishProcesses()
	for _, content := range s.contents {
		require.False(t, isComplete && s.countDomains(content) > 0, "seed %d: %s remains after a complete cycle", seed, content.Data)
	}
	return isComplete
}

func TestCycleThatReportsCompletionLeavesNoGarbage(t *testing.T) {
	t.Parallel()
	checkErasure(t, 9040) // A node defers a partition, and is no longer a holder in the repetition.
	checkErasure(t, 2996) // A node has lost its mark before the sweep.
	completeCount := uint64(0)
	for offset := range *seedCount {
		if checkErasure(t, *firstSeed+offset) {
			completeCount++
		}
	}
	require.Greater(t, completeCount, *seedCount/3)
	t.Logf("%d of %d cycles were complete", completeCount, *seedCount)
}

// A cluster that is younger than a long grace period collects epoch 0.
func TestCycleOfEpochZeroDefersNothing(t *testing.T) {
	s := newScenario(t)
	s.updateMap(func(next *clustermap.Map) { next.GCEpochTime = s.getTime() })
	report, err := s.runCycle(gc.JobArguments{GracePeriod: time.Hour}, nil)
	require.NoError(t, err)
	require.Zero(t, report.Epoch)
	require.Zero(t, report.DeferredPartitions)
}
