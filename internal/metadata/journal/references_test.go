package journal_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestDelayedLowerFenceAdmitsNoStalePins(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("source", 0, newBlocks("source", 1)))
	paged := f.stagePages("paged", newBlocks("paged", block.PageLength+1))
	require.NoError(t, f.client.RaiseFence(f.ctx, 0, 2))
	require.NoError(t, f.client.RaiseFence(f.ctx, 0, 1))

	f.pinEpoch = 1
	for _, operation := range []api.Operation{
		newPut("f", 0, newBlocks("new", 1)), paged,
		{Op: api.OpCopy, Path: "copy", Source: "source"},
		{Op: api.OpRestore, Path: "source", BaseRevision: 1, SourceRevision: 1},
	} {
		_, err := f.tryCommit(f.owner, "", operation)
		require.ErrorIs(t, err, shard.ErrStalePins)
	}
	_, err := f.client.StagePage(f.ctx, f.owner, newBlocks("page", 1), f.newPins())
	require.ErrorIs(t, err, shard.ErrStalePins)
	f.mustCommit(newMove("source", 1, "moved"), newPut("empty", 0, nil))

	_, _, err = f.client.ListReferences(f.ctx, 0, 3, block.Hash{}, block.Hash{}, 1)
	f.requireProblem(err, api.CodeInvalidState)
}

func TestRetryAfterFenceOrMissingBlocksSucceedsUnderSameKey(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.client.RaiseFence(f.ctx, 0, 1))
	commit := shard.Commit{IdempotencyKey: "key", Operations: []api.Operation{newPut("f", 0, newBlocks("f", 1))}}
	_, err := f.client.Commit(f.ctx, f.owner, commit)
	f.requireProblem(err, api.CodeMissingBlocks)

	commit.Pins = f.newPins()
	_, err = f.client.Commit(f.ctx, f.owner, commit)
	require.ErrorIs(t, err, shard.ErrStalePins)
	require.Empty(t, f.listReferences())

	commit.Pins.Epoch = 1
	result, err := f.client.Commit(f.ctx, f.owner, commit)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Seq)
}

func TestClaimedBlockMustBeReferencedBySameNamespace(t *testing.T) {
	f := newFixture(t)
	blocks := newBlocks("private", 1)
	f.mustCommit(newPut("f", 0, blocks))
	other := shard.Scope{Namespace: 8, User: "nina"}
	_, err := f.client.CreateNamespace(f.ctx, other, "other")
	require.NoError(t, err)

	claim := shard.Commit{Operations: []api.Operation{newPut("g", 0, blocks), newPut("h", 0, blocks)}}
	_, err = f.client.Commit(f.ctx, other, claim)
	require.Contains(t, f.requireProblem(err, api.CodeMissingBlocks).MissingBlocks, blocks[0].Hash)
	_, err = f.client.StagePage(f.ctx, other, blocks, shard.Pins{})
	f.requireProblem(err, api.CodeMissingBlocks)
	_, err = f.client.Commit(f.ctx, f.editor, claim)
	require.NoError(t, err)

	missing, err := f.client.FindMissingBlocks(f.ctx, f.viewer, block.List{blocks[0], {Hash: blocks[0].Hash, Size: 1}})
	require.NoError(t, err)
	require.Len(t, missing, 1)
}

func TestCopyIsRefusedIfSourceChangedAfterPinning(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("source", 0, newBlocks("pinned", 1)))
	commit := shard.Commit{Operations: []api.Operation{{Op: api.OpCopy, Path: "copy", Source: "source"}}}
	preview, err := f.client.PreviewCommit(f.ctx, f.owner, commit)
	require.NoError(t, err)
	require.Equal(t, newBlocks("pinned", 1), preview.Sources[0].Blocks)

	f.mustCommit(newPut("source", 1, newBlocks("unpinned", 1)))
	commit.Pins.ContentIDs = []block.Hash{preview.Sources[0].ID}
	_, err = f.client.Commit(f.ctx, f.owner, commit)
	require.ErrorIs(t, err, shard.ErrStalePins)
}

func TestExpiryRemovesOnlyUncommittedPages(t *testing.T) {
	f := newFixture(t)
	committed, abandoned, recent := newBlocks("committed", 2*block.PageLength+5), newBlocks("abandoned", 10*block.PageLength), newBlocks("recent", 2)
	f.mustCommit(f.stagePages("committed", committed))
	f.stagePages("restaged", committed)
	expired := f.stagePages("abandoned", abandoned)
	cutoff := f.now
	f.now = f.now.Add(time.Second)
	unexpired := f.stagePages("recent", recent)
	require.Len(t, f.listReferences(), len(committed)+len(abandoned)+len(recent))

	require.NoError(t, f.client.ExpirePages(f.ctx, 0, cutoff))
	require.Equal(t, newBlockSet(slices.Concat(committed, recent)), f.listReferences())
	require.Equal(t, committed, f.readBlocks(shard.Selector{Path: "committed"}))
	require.Equal(t, abandoned.PageHashes(), f.requireRefusal(api.CodeMissingBlocks, expired).MissingPages)
	for page, expected := range map[block.Hash]bool{committed.PageHashes()[0]: true, recent.PageHash(): false} {
		_, isCommitted, err := f.client.DescribePage(f.ctx, f.viewer, page)
		require.NoError(t, err)
		require.Equal(t, expected, isCommitted)
	}
	f.mustCommit(unexpired)
	require.Equal(t, recent, f.readJournal()[1].Changes[0].Blocks)
}

func TestOneCommandExpiresManyShortPages(t *testing.T) {
	const pageCount, pagesPerCommand = 600, 512
	f := newFixture(t)
	for _, ref := range newBlocks("announced", pageCount) {
		_, err := f.client.StagePage(f.ctx, f.owner, block.List{ref}, shard.Pins{IsProven: func(block.Ref) bool { return true }})
		require.NoError(t, err)
	}
	action := &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{BeforeUnixNano: f.now.UnixNano()}}
	for _, expectedCount := range []int{pageCount - pagesPerCommand, 0} {
		result, err := f.transport.Execute(f.ctx, 0, &journalpb.Command{Action: action})
		require.NoError(t, err)
		require.Len(t, f.listReferences(), expectedCount)
		require.Equal(t, expectedCount > 0, result.HasMore)
	}
}

func TestOnlyLastPageMayBeShort(t *testing.T) {
	f := newFixture(t)
	put := f.stagePages("f", newBlocks("f", block.PageLength+1))
	slices.Reverse(put.Pages)
	f.requireRefusal(api.CodeInvalidRequest, put)
}

func TestPurgeKeepsSharedBlocksAndLeavesNoGap(t *testing.T) {
	for _, blockCount := range []int{1, 100, 10 * block.PageLength} {
		f := newFixture(t)
		shared := newBlocks("shared", blockCount)
		f.mustCommit(f.stagePages("secret", slices.Concat(shared, newBlocks("secret", blockCount))), f.stagePages("kept", shared))
		f.mustCommit(api.Operation{Op: api.OpCopy, Path: "secret", BaseRevision: 1, Source: "kept"})
		f.mustCommit(newMove("secret", 2, "renamed"))
		for range 2 {
			result, err := f.client.Purge(f.ctx, shard.Scope{Namespace: f.owner.Namespace, User: "admin"}, "key", "renamed")
			require.NoError(t, err)
			require.EqualValues(t, 4, result.Revision)
		}

		require.NoError(t, f.client.ExpirePages(f.ctx, 0, f.now))
		require.Equal(t, newBlockSet(shared), f.listReferences())
		require.Equal(t, shared, f.readBlocks(shard.Selector{Path: "kept"}))
		require.Len(t, f.readJournal(), 4)
		for _, selector := range []shard.Selector{{Path: "secret", Seq: 1}, {Path: "renamed", Seq: 3}, {Path: "renamed"}} {
			_, _, err := f.client.OpenFile(f.ctx, f.viewer, selector)
			f.requireProblem(err, api.CodePurged)
		}
	}
}

func TestFindRevisionsNamesOldAndCurrentRevisions(t *testing.T) {
	f := newFixture(t)
	blocks := newBlocks("damaged", block.PageLength+1)
	f.mustCommit(f.stagePages("d/old", blocks))
	f.mustCommit(newPut("d/old", 1, nil), newMove("d", 1, "e"), newPut("current", 0, blocks[block.PageLength:]))

	uses, err := f.client.FindRevisions(f.ctx, 0, []block.Hash{blocks[block.PageLength].Hash}, 10)
	require.NoError(t, err)
	revisionByPath := map[string]api.Seq{}
	for _, use := range uses {
		revisionByPath[use.NamespaceName+":"+use.Path] = use.Revision
	}
	require.Equal(t, map[string]api.Seq{"project:d/old": 1, "project:current": 2}, revisionByPath)
}

func TestFindRevisionsContinuesAcrossQueries(t *testing.T) {
	const commitCount, fileCount = 40, 500
	f := newFixture(t)
	damaged, intact := newBlocks("damaged", 1), newBlocks("intact", 1)
	for commitIndex := range commitCount {
		operations := []api.Operation{newPut("damaged", api.Seq(commitIndex), damaged)}
		for file := range fileCount {
			operations = append(operations, newPut(fmt.Sprint(commitIndex, "/", file), 0, intact))
		}
		f.mustCommit(operations...)
	}
	for _, search := range []struct {
		blocks               block.List
		limit, expectedCount int
	}{{damaged, 1000, commitCount}, {damaged, 7, 7}, {intact, 30_000, commitCount * fileCount}, {intact, 19_000, 19_000}} {
		uses, err := f.client.FindRevisions(f.ctx, 0, []block.Hash{search.blocks[0].Hash}, search.limit)
		require.NoError(t, err)
		require.Equal(t, search.expectedCount, len(slices.Compact(uses)))
	}
}
