package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestPagedListingIgnoresLaterCommits(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("d/a", 0, nil), newPut("d/B", 0, nil), newPut("d/c/nested", 0, nil), newPut("d/e", 0, nil))
	laterOperations := []api.Operation{newMove("d/e", 1, "d/0"), newPut("d/z", 0, nil), newDelete("d", 3), newPut("d", 0, nil)}
	files := f.collectPages(1, func(pagination shard.Pagination) (api.Listing, error) {
		listing, err := f.client.ListChildren(f.ctx, f.viewer, shard.Selector{Path: "d"}, pagination)
		f.mustCommit(laterOperations[0])
		laterOperations = laterOperations[1:]
		return listing, err
	})
	require.Equal(t, []string{"d/a@1", "d/B@1", "d/c@1", "d/e@1"}, summarizeFiles(files))
}

func TestHistoryAndDeletedListingFollowDeletedDirectories(t *testing.T) {
	f := newFixture(t)
	listDeleted := func() []string {
		return summarizeFiles(f.collectPages(1, func(pagination shard.Pagination) (api.Listing, error) {
			return f.client.ListDeleted(f.ctx, f.viewer, pagination)
		}))
	}
	f.mustCommit(newPut("f", 0, newBlocks("first", 1)), newPut("g", 0, nil), newPut("h", 0, nil))
	f.mustCommit(newMove("f", 1, "d/f"), newDelete("g", 1), newDelete("h", 1))
	_, err := f.tryCommit(f.editor, "", newDelete("d", 2))
	require.NoError(t, err)

	history := f.listHistory(shard.Selector{Path: "d/f"})
	require.Equal(t, []string{"delete d/f@3", "move d/f@2", "create f@1"}, summarizeFiles(history))
	require.Equal(t, f.editor.User, history[0].User)
	require.Equal(t, []string{"delete d@3", "delete h@2", "delete g@2"}, listDeleted())

	f.mustCommit(api.Operation{Op: api.OpRestore, Path: "d", SourceRevision: 2})
	require.Equal(t, []string{"d@4"}, summarizeFiles(f.listTree(0, 10)))
	require.Equal(t, []string{"delete d/f@3", "delete h@2", "delete g@2"}, listDeleted())
}

func TestFindSeqToleratesClockThatMovesBackward(t *testing.T) {
	f := newFixture(t)
	startTime := f.now
	for index, offset := range []time.Duration{0, 2 * time.Hour, time.Hour, 3 * time.Hour} {
		f.now = startTime.Add(offset)
		f.mustCommit(newPut("f", api.Seq(index), nil))
	}
	for timestamp, expected := range map[time.Time]api.Seq{
		{}: 0, startTime: 1, startTime.Add(time.Hour): 1, startTime.Add(2 * time.Hour): 3, startTime.AddDate(7000, 0, 0): 4,
	} {
		seq, err := f.client.FindSeq(f.ctx, f.viewer, timestamp)
		require.NoError(t, err)
		require.Equal(t, expected, seq, timestamp)
	}
}

func TestInvalidReadsAreRefused(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("f", 0, nil))
	_, err := f.client.ReadJournal(f.ctx, f.viewer, 2, 0, 0)
	f.requireProblem(err, api.CodeFutureCursor)
	_, err = f.client.ListTree(f.ctx, f.viewer, 0, shard.Pagination{Token: "not a token"})
	f.requireProblem(err, api.CodeInvalidRequest)
	_, err = f.client.ListChildren(f.ctx, f.viewer, shard.Selector{Path: "f"}, shard.Pagination{})
	f.requireProblem(err, api.CodeInvalidRequest)
	for selector, code := range map[shard.Selector]api.Code{
		{Path: "f", Seq: 2}: api.CodeFutureCursor, {Path: "../f"}: api.CodeInvalidPath, {Path: "f/g"}: api.CodeNotFound, {FileID: 99}: api.CodeNotFound,
	} {
		_, err = f.client.StatFile(f.ctx, f.viewer, selector)
		f.requireProblem(err, code)
		_, err = f.client.ListHistory(f.ctx, f.viewer, selector, shard.Pagination{})
		f.requireProblem(err, code)
	}
}

func TestListingOfALargeDirectoryEqualsLookups(t *testing.T) {
	const fileCount = 200
	f := newFixture(t)
	var puts []api.Operation
	for index := range fileCount {
		// Names are not in the order of file IDs, which have small and large gaps.
		puts = append(puts, newPut(fmt.Sprintf("large/%03d", index*7%fileCount), 0, nil), newPut(fmt.Sprintf("other/%d/a/b/c/%d", index/45, index), 0, nil))
	}
	f.mustCommit(puts...)
	f.mustCommit(newPut("large/010", 1, newBlocks("edit", 1)), newDelete("large/020", 1), newPut("large/new", 0, nil))
	for _, seq := range []api.Seq{1, 2} {
		listing, err := f.client.ListChildren(f.ctx, f.viewer, shard.Selector{Path: "large", Seq: seq}, shard.Pagination{})
		require.NoError(t, err)
		require.Len(t, listing.Files, fileCount)
		for _, file := range listing.Files {
			expected, err := f.client.StatFile(f.ctx, f.viewer, shard.Selector{Path: file.Path, Seq: seq})
			require.NoError(t, err)
			require.Equal(t, expected, file)
		}
		require.IsIncreasing(t, summarizeFiles(listing.Files))
	}
}
