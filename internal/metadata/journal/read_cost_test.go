package journal_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// newLargeSymlinks returns operations that add about 4 kB each to a journal entry.
func newLargeSymlinks(directory string, count int) (operations []api.Operation) {
	for index := range count {
		operations = append(operations, api.Operation{Op: api.OpSymlink, Path: fmt.Sprint(directory, "/", index), Attributes: api.Attributes{Target: strings.Repeat("t", 4000)}})
	}
	return operations
}

// listAllConflicts uses the largest pages.
func (f *fixture) listAllConflicts() (conflicts []api.Conflict, pageCount int) {
	f.Helper()
	for pagination := (shard.Pagination{Limit: api.MaxListLimit}); ; {
		page, err := f.client.ListConflictsAndMarks(f.ctx, f.viewer, pagination)
		require.NoError(f, err)
		if conflicts, pagination.Token, pageCount = append(conflicts, page.Conflicts...), page.NextPageToken, pageCount+1; pagination.Token == "" {
			return conflicts, pageCount
		}
	}
}

// It is the regression test of X163 and X167. Decoding a change allocates, so the allocations count the decoded changes.
func TestMarksOfADeletedDirectoryDoNotDecodeTheChangesOfItsDeletion(t *testing.T) {
	const markCount, changeCount = 20, 900
	f := newFixture(t)
	var last api.Seq
	for index := range markCount {
		path := fmt.Sprint("old/", index)
		last = f.saveOver(path, f.mustCommit(newPut(path, 0, newBlocks(path, 1))).Seq)
	}
	deletion := f.mustCommit(append(newLargeSymlinks("new", changeCount), newDelete("old", last))...)

	var marks []api.Conflict
	require.Less(t, testing.AllocsPerRun(1, func() { marks, _ = f.listAllConflicts() }), float64(markCount*changeCount/2))
	require.Len(t, marks, markCount)
	var ends []api.Operation
	for _, mark := range marks {
		require.Equal(t, deletion.Seq, mark.Copy.Revision)
		ends = append(ends, mark.NewEndOperation(0))
	}
	require.Less(t, testing.AllocsPerRun(1, func() { _, _ = f.tryCommit(f.owner, "", ends...) }), float64(markCount*changeCount/2))
	require.Empty(t, f.listConflictsAndMarks())
}

// It is the regression test of X508.
func TestPageOfConflictsIsBoundedInBytes(t *testing.T) {
	const batchCount, batchSize = 3, 800
	f := newFixture(t)
	original := f.mustCommit(newLargeSymlinks("originals", 1)...).Files[0]
	for batch := range batchCount {
		copies := newLargeSymlinks(fmt.Sprint("copies-", batch), batchSize)
		for index := range copies {
			copies[index].ConflictOf = original.FileID
		}
		f.mustCommit(copies...)
	}
	conflicts, pageCount := f.listAllConflicts()
	require.Equal(t, 2, pageCount)
	isListed := map[api.FileID]bool{}
	for _, conflict := range conflicts {
		isListed[conflict.Copy.FileID] = true
	}
	require.Len(t, conflicts, batchCount*batchSize)
	require.Len(t, isListed, batchCount*batchSize)
}

// It is the regression test of X506.
func TestMissingPathAfterAPurgeSearchesABoundedHistory(t *testing.T) {
	const directory = "build/a/b/c/d/e/f/g"
	f := newFixture(t)
	secret := f.mustCommit(newPut(directory+"/secret", 0, newBlocks("secret", 1)))
	_, err := f.client.Purge(f.ctx, f.owner, "", directory+"/secret")
	require.NoError(t, err)
	seq := secret.Seq + 1
	addGenerations := func(count int) {
		for range count {
			seq = f.mustCommit(newDelete("build", seq), api.Operation{Op: api.OpMkdir, Path: directory}).Seq
		}
	}
	countAllocations := func(name string, expected api.Code) float64 {
		return testing.AllocsPerRun(1, func() {
			_, _, err := f.client.OpenFile(f.ctx, f.viewer, shard.Selector{Path: directory + "/" + name})
			f.requireProblem(err, expected)
		})
	}
	addGenerations(2)
	countAllocations("secret", api.CodePurged)
	addGenerations(98)
	allocationCount := countAllocations("missing", api.CodeNotFound)
	addGenerations(400)
	require.Less(t, countAllocations("missing", api.CodeNotFound), 2*allocationCount)
}
