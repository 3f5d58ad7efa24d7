package repairsim

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/gc"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/repair"
)

func TestCommitThatDeduplicatesAPurgedBlockSurvivesACycleAtAnyPoint(t *testing.T) {
	refusalCount := 0
	for cycleStepCount, isCycleDone := 0, false; !isCycleDone; cycleStepCount++ {
		runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
			require.NoError(t, s.saveFile(s.scopes[0], nil, s.content))
			save, isDone := s.startAndAdvance(stepCount, func() {
				for errors.Is(s.saveFile(s.scopes[1], nil, s.content), shard.ErrStalePins) {
					refusalCount++
					for _, node := range s.nodes {
						node.running.cachedMap = s.clusterMap
					}
				}
			})
			s.purgeFile(0)
			_, isCycleDone = s.startAndAdvance(cycleStepCount, s.collectGarbage)
			s.reclaimAllSpace()
			s.finish(save)
			s.finishProcesses()
			require.Len(t, s.files, 1)
			require.NoError(t, s.checkCopies(3), "%d save steps, %d cycle steps", stepCount, cycleStepCount)
			return isDone
		})
	}
	require.Positive(t, refusalCount)
}

func TestCommitHeldWhileItsAbandonedBlocksAreCollectedIsRefused(t *testing.T) {
	s := newScenario(t)
	epoch := s.pinOn(s.members...)
	s.collectGarbage()
	require.Zero(t, s.countDomains(s.content))
	require.ErrorIs(t, s.commitFile(s.scopes[0], epoch, nil, s.content), shard.ErrStalePins)
}

func TestUnpinnedMemberKeepsItsCopyAfterThePinnedStandbyDies(t *testing.T) {
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		s.pinOn(append(s.members, s.standby)...)
		cycle, isDone := s.startAndAdvance(stepCount, s.collectGarbage)
		require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.members[0], s.members[1], s.standby), nil, s.content))
		s.destroyNode(s.standby)
		s.reconcileMembers()
		s.finish(cycle)
		require.NoError(t, s.checkCopies(3), "%d cycle steps", stepCount)
		return isDone
	})
}

func TestPinSurvivesARestartBeforeTheSweep(t *testing.T) {
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		cycle, isDone := s.startAndAdvance(stepCount, s.collectGarbage)
		require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.members...), nil, s.content))
		s.members[0].restart(cloneSynced(s.members[0].disk))
		s.finish(cycle)
		require.NoError(t, s.checkCopies(3), "%d cycle steps", stepCount)
		return isDone
	})
}

func TestCommitOfStagedPagesIsReadableOrRefused(t *testing.T) {
	outcomes := map[api.Code]bool{}
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		page, err := s.stagePage(s.scopes[0], s.content)
		require.NoError(t, err)
		cycle, isDone := s.startAndAdvance(stepCount, s.collectGarbage)
		outcomes[api.GetCode(s.commitFile(s.scopes[0], s.pinOn(s.members...), []block.Hash{page}, s.content))] = true
		s.finish(cycle)
		s.collectGarbage()
		require.NoError(t, s.standby.runTask(repair.HandOff))
		require.Equal(t, 3*len(s.files), s.countDomains(s.content), "%d cycle steps", stepCount)
		return isDone
	})
	require.Equal(t, map[api.Code]bool{"": true, api.CodeMissingBlocks: true}, outcomes)
}

func TestReconciliationDuringASweepDoesNotRestoreGarbage(t *testing.T) {
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		s.pinOn(s.members...)
		cycle, isDone := s.startAndAdvance(stepCount, s.collectGarbage)
		s.reclaimAllSpace()
		s.reconcileMembers()
		s.finish(cycle)
		require.Zero(t, s.countDomains(s.content), "%d cycle steps", stepCount)
		return isDone
	})
}

func TestGarbageWithUnequalStampsIsReclaimedByTheNextCycle(t *testing.T) {
	s := newScenario(t)
	s.pinOn(s.members...)
	cycle, _ := s.startAndAdvance(1, s.collectGarbage)
	s.pinOn(s.members[0])
	s.finish(cycle)
	cycle, _ = s.startAndAdvance(1, s.collectGarbage)
	s.reconcileMembers()
	require.Equal(t, 3, s.countDomains(s.content))
	s.finish(cycle)
	require.Zero(t, s.countDomains(s.content))
}

func TestRepeatedCycleCollectsGarbageThatAnOverlappingHandoffPinned(t *testing.T) {
	// Two steps for each request: three per shard, and two per holder.
	const maxFirstPassStepCount = 2 * (3*shardCount + 2*5)
	survivalCount := 0
	for cycleStepCount, isCycleDone := 0, false; !isCycleDone; cycleStepCount++ {
		for _, isHandOffFinishedFirst := range []bool{false, true} {
			runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
				s.pinOn(s.members[0], s.members[1], s.standby)
				handOff, isDone := s.startAndAdvance(stepCount, func() { require.NoError(t, s.standby.runTask(repair.HandOff)) })
				var report api.GCReport
				var err error
				repetitionCount := 0
				var run *process
				run, isCycleDone = s.startAndAdvance(cycleStepCount, func() {
					report, err = s.runCycle(gc.JobArguments{IsPeriodic: true}, func() error {
						for !handOff.isDone {
							s.yield()
						}
						repetitionCount, survivalCount = repetitionCount+1, survivalCount+s.countDomains(s.content)
						return nil
					})
				})
				isCycleDone = isCycleDone || cycleStepCount > maxFirstPassStepCount
				if !isHandOffFinishedFirst {
					s.advance(run, maxFirstPassStepCount)
				}
				s.finish(handOff)
				s.finish(run)
				require.NoError(t, err)
				require.False(t, isDone && repetitionCount > 0, "a handoff in an earlier epoch defers nothing")
				require.LessOrEqual(t, repetitionCount, 1)
				require.Zero(t, report.DeferredPartitions)
				require.Zero(t, s.countDomains(s.content), "%d handoff steps, %d cycle steps", stepCount, cycleStepCount)
				return isDone
			})
		}
	}
	require.Positive(t, survivalCount)
}

func TestRepeatedCycleCollectsGarbageThatARestartProtected(t *testing.T) {
	s := newScenario(t)
	require.NoError(t, s.saveFile(s.scopes[0], nil, makeContent(1)))
	s.pinOn(s.members...)
	var report api.GCReport
	var err error
	repetitionCount := 0
	cycle, _ := s.startAndAdvance(1, func() {
		report, err = s.runCycle(gc.JobArguments{IsPeriodic: true}, func() error {
			require.Positive(t, s.countDomains(s.content))
			repetitionCount++
			return nil
		})
	})
	firstEpoch := s.clusterMap.GCEpoch
	s.members[0].restart(cloneSynced(s.members[0].disk))
	s.finish(cycle)
	require.NoError(t, err)
	require.Equal(t, 1, repetitionCount)
	// Only the first epoch covers every partition.
	require.Equal(t, api.GCReport{Epoch: firstEpoch, ReferencedBlocks: 1, TrashedCopies: 3, SkippedNodes: map[string]string{}}, report)
	require.NoError(t, s.checkCopies(3))
}

func TestReplacementOfACorruptPinnedCopyIsNotSwept(t *testing.T) {
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		cycle, isDone := s.startAndAdvance(stepCount, s.collectGarbage)
		require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.members...), nil, s.content))
		s.members[0].store.Quarantine(s.content.Hash)
		s.reconcileMembers()
		s.finish(cycle)
		require.NoError(t, s.checkCopies(3), "%d cycle steps", stepCount)
		return isDone
	})
}

func TestRestoreDuringACycleStopsTheSweep(t *testing.T) {
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		s.pinOn(s.members...)
		cycle, isDone := s.startAndAdvance(stepCount, func() { _, _ = s.runCycle(gc.JobArguments{IsPeriodic: true}, nil) })
		expected := s.countDomains(s.content)
		s.updateMap(func(next *clustermap.Map) { next.HistoryID, next.GCSuspended = "restored", true })
		for _, node := range s.nodes {
			node.running.cachedMap = s.clusterMap
		}
		s.finish(cycle)
		_, err := s.runCycle(gc.JobArguments{IsPeriodic: true}, nil)
		require.ErrorIs(t, err, gc.ErrSuspended)
		require.Equal(t, expected, s.countDomains(s.content), "%d cycle steps", stepCount)
		return isDone
	})
}

func TestMalformedMarkCondemnsNothing(t *testing.T) {
	s := newScenario(t)
	scope := &gcpb.Scope{HistoryId: s.clusterMap.HistoryID, Epoch: s.pinOn(s.members...) + 1}
	first, last := block.Hash{}, block.Hash{0xff, 0xff}
	unordered := block.List{{Hash: last, Size: 1}, s.content.Ref()}.Pack()
	for _, request := range []*gcpb.MarkRequest{
		{FirstHash: first[:], LastHash: last[:]},
		{Scope: scope, LastHash: last[:]},
		{Scope: scope, FirstHash: first[:], LastHash: last[:], Refs: unordered},
		{Scope: scope, FirstHash: first[:], LastHash: last[:], Refs: unordered[1:]},
	} {
		_, err := s.members[0].Mark(t.Context(), request)
		require.Error(t, err)
	}
	response, err := s.members[0].Sweep(t.Context(), scope)
	require.NoError(t, err)
	require.Zero(t, response.TrashedCopies)
}
