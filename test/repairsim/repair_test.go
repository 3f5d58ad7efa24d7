package repairsim

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/repair"
)

func TestPinDuringAHandoffKeepsTheStandbyCopyEvenWithTwoMovers(t *testing.T) {
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		s.pinOn(append(s.members, s.standby)...)
		handOff := func() { _ = s.standby.runTask(repair.HandOff) }
		firstMover, isDone := s.startAndAdvance(stepCount, handOff)
		// The cycle stops after both shards have answered: 2 steps for each of 3 requests per shard.
		cycle, _ := s.startAndAdvance(6*shardCount+1, s.collectGarbage)
		require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.members[1], s.members[2], s.standby), nil, s.content))
		s.startAndAdvance(1, handOff)
		s.finish(firstMover)
		s.finish(cycle)
		require.NoError(t, s.checkCopies(3), "%d handoff steps", stepCount)
		return isDone
	})
}

func TestStandbyThatBecomesAMemberDuringAHandoffKeepsItsCopy(t *testing.T) {
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(append(s.members, s.standby)...), nil, s.content))
		mover, isDone := s.startAndAdvance(stepCount, func() { _ = s.standby.runTask(repair.HandOff) })
		for _, node := range s.nodes {
			node.IsDraining = !s.clusterMap.Table[0].IsHolder(node.ID)
		}
		s.destroyNode(s.members[0])
		require.True(t, s.clusterMap.Table[0].IsMember(s.standby.ID))
		s.reconcileMembers()
		s.finish(mover)
		require.NoError(t, s.checkCopies(3), "%d handoff steps", stepCount)
		return isDone
	})
}

func TestHandoffReplacesCorruptMemberCopiesBeforeItDrops(t *testing.T) {
	s := newScenario(t)
	require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(append(s.members, s.standby)...), nil, s.content))
	for _, member := range s.members {
		member.corrupt(s.content, s.random)
	}
	require.NoError(t, s.standby.runTask(repair.HandOff))
	require.False(t, s.standby.holds(s.content))
	require.False(t, s.runFsck().Damaged)
}

func TestLastCopyIsRepairedBeforeBlocksWithTwoCopies(t *testing.T) {
	s := newScenario(t)
	for index := range 30 {
		s.content = makeContent(index)
		s.pinOn(s.members...)
	}
	s.members[1].store.Quarantine(s.content.Hash)
	wiped := s.members[0]
	wiped.restart(vfs.NewCrashableMem())
	transfer := s.spawn(func() { require.NoError(t, wiped.runTask(repair.Transfer)) })
	for wiped.store.Count(0) == 0 {
		s.advance(transfer, 1)
	}
	require.True(t, wiped.holds(s.content))
	require.Equal(t, repair.Backlog{BlockCount: 29, ByteCount: 29 * contentSize}, wiped.running.GetBacklog())
	s.finish(transfer)
	require.Equal(t, 30, wiped.store.Count(0))
	require.Zero(t, wiped.running.GetBacklog())
}

func TestUnreachableHolderDelaysTheReportButNotTheCopies(t *testing.T) {
	s := newScenario(t)
	s.pinOn(s.members...)
	s.members[2].restart(vfs.NewCrashableMem())
	s.members[0].crash(cloneSynced(s.members[0].disk))
	require.ErrorIs(t, s.members[2].runTask(repair.Transfer), errUnreachable)
	require.True(t, s.members[2].holds(s.content))
	require.Empty(t, s.clusterMap.Table[0].Reconciled)
}

func TestFsckCountsDomainsInsteadOfCopies(t *testing.T) {
	s := newScenario(t)
	require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.members...), nil, s.content))
	s.clusterMap.Nodes[s.members[0].ID].Node = placement.Node{ID: s.members[0].ID, Domain: s.members[1].Domain}
	report := s.runFsck()
	require.EqualValues(t, 1, report.UnderReplicatedBlocks)
	require.Len(t, report.Blocks[0].ValidCopies, 3)
	require.Equal(t, s.files[0].path, report.Blocks[0].Revisions[0].Path)
}

func TestFsckReportsNoDamageForConcurrentHandoffsAndPurges(t *testing.T) {
	runAtEverySuspension(t, func(s *scenario, stepCount int) bool {
		require.NoError(t, s.saveFile(s.scopes[0], nil, makeContent(1)))
		require.NoError(t, s.commitFile(s.scopes[0], s.pinOn(s.members[0], s.members[1], s.standby), nil, s.content))
		check, isDone := s.startAndAdvance(stepCount, func() { require.False(t, s.runFsck().Damaged, "%d fsck steps", stepCount) })
		require.NoError(t, s.standby.runTask(repair.HandOff))
		s.purgeFile(0)
		s.collectGarbage()
		s.finish(check)
		return isDone
	})
}
