package journal_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestStaleBaseRefusesWholeCommit(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("d/f", 0, newBlocks("first", 1)))
	f.mustCommit(newPut("d/f", 1, newBlocks("second", 1)))
	references := f.listReferences()

	problem := f.requireRefusal(api.CodeConflict, newPut("other/g", 0, newBlocks("refused", 1)), newPut("d/f", 1, nil))
	require.EqualValues(t, 2, *problem.CurrentRevision)
	require.Equal(t, 1, *problem.OperationIndex)
	require.Zero(t, *f.requireRefusal(api.CodeConflict, newPut("absent", 1, nil)).CurrentRevision)
	f.requireRefusal(api.CodeConflict, newDelete("d", math.MaxInt64))

	require.Equal(t, []string{"d@1", "d/f@2"}, summarizeFiles(f.listTree(0, 10)))
	require.Len(t, f.readJournal(), 2)
	require.Equal(t, references, f.listReferences())
}

func TestEquivalentNamesInOneCommitConflict(t *testing.T) {
	f := newFixture(t)
	f.requireRefusal(api.CodeConflict, newPut("caf\u00e9", 0, newBlocks("first", 1)), newPut("CAFE\u0301", 0, newBlocks("second", 1)))
}

func TestDirectoryDeleteConflictsWithUnseenChangeBeneathIt(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("a/b/c/f", 0, nil), newPut("other/g", 0, nil))
	f.mustCommit(newPut("a/b/c/f", 1, newBlocks("edit", 1)))

	require.EqualValues(t, 2, *f.requireRefusal(api.CodeConflict, newDelete("a", 1)).CurrentRevision)
	f.requireRefusal(api.CodeConflict, newMove("a", 1, "other/a"), newDelete("other", 1))
	f.mustCommit(newDelete("other", 1), newDelete("a", 2))
	require.Empty(t, f.listTree(0, 10))
}

func TestMalformedOperationsAreRefused(t *testing.T) {
	f := newFixture(t)
	longPath := strings.Repeat("d/", api.MaxPathDepth-2) + "d"
	deepID := f.mustCommit(api.Operation{Op: api.OpMkdir, Path: longPath}).Files[0].FileID
	for code, operations := range map[api.Code][]api.Operation{
		api.CodeInvalidPath: {
			newPut("a/../b", 0, nil), newPut("a\x00", 0, nil), newPut("", 0, nil), newMove("d", 1, "/absolute"),
			{Op: api.OpSymlink, Path: "link"},
			{Op: api.OpCopy, Path: "copy"},
			{Op: api.OpPut, ParentID: deepID, Path: "too/deep"},
		},
		api.CodeInvalidRequest: {
			{Op: "truncate", Path: "f"},
			{Op: api.OpDelete, FileID: api.RootID, BaseRevision: 1},
			{Op: api.OpRestore, Path: "f"},
			{Op: api.OpMkdir, Path: "f", Pages: make([]block.Hash, 1)},
			{Op: api.OpPut, Path: "f", Pages: make([]block.Hash, 1), Blocks: make([]api.BlockClaim, 1)},
			{Op: api.OpPut, Path: "f", ConflictOf: 9999},
			{Op: api.OpPut, Path: "f", Attributes: api.Attributes{Target: "x"}},
			{Op: api.OpPut, Path: "f", Attributes: api.Attributes{ModifiedTime: f.now.AddDate(9000, 0, 0)}},
		},
		api.CodeInvalidBlock: {newPut("f", 0, block.List{{Size: 0}})},
		api.CodeTooLarge:     {newPut("f", 0, newBlocks("long", block.PageLength+1))},
		api.CodeFutureCursor: {{Op: api.OpRestore, Path: "f", SourceRevision: 2}, {Op: api.OpCopy, Path: "f", Source: "g", SourceRevision: 2}},
	} {
		for _, operation := range operations {
			require.Equal(t, 1, *f.requireRefusal(code, newPut("valid", 0, nil), operation).OperationIndex)
		}
	}
	f.requireRefusal(api.CodeInvalidRequest)
	f.requireRefusal(api.CodeTooLarge, slices.Repeat([]api.Operation{{Op: api.OpMkdir, Path: "d"}}, api.MaxOperationsPerCommit+1)...)
	require.Len(t, f.readJournal(), 1)
}

func TestChangesCarryAttributesAndSymlinksAreNotFollowed(t *testing.T) {
	f := newFixture(t)
	script := newPut("d/run", 0, newBlocks("script", 2))
	script.Attributes = api.Attributes{IsExecutable: true, ModifiedTime: time.Date(1601, 1, 1, 0, 0, 0, 5, time.UTC)}
	link := api.Operation{Op: api.OpSymlink, Path: "link", Attributes: api.Attributes{Target: "d"}}
	result := f.mustCommit(script, link)
	f.requireRefusal(api.CodeConflict, newPut("link/run", 1, nil))
	f.requireRefusal(api.CodeConflict, newPut("link", 1, nil))
	f.mustCommit(newMove("d/run", 1, "start"))

	entries := f.readJournal()
	require.Equal(t, link.Attributes, entries[0].Changes[2].Attributes)
	blocks := newBlocks("script", 2)
	require.Equal(t, api.JournalEntry{Seq: 2, User: "olga", Device: "olga-laptop", Time: f.now, Changes: []api.Change{{
		Op: api.ChangeMove, OldPath: "d/run",
		FileState: api.FileState{
			FileID: result.Files[0].FileID, ParentID: api.RootID, Path: "start", Kind: api.KindFile,
			Size: blocks.Size(), ContentID: blocks.ContentID(), Blocks: blocks, Attributes: script.Attributes,
		},
	}}}, entries[1])
}

func TestConflictIsListedUntilResolvedOrDeleted(t *testing.T) {
	f := newFixture(t)
	listConflicts := func() (files []api.FileInfo) {
		for pagination := (shard.Pagination{Limit: 1}); ; {
			page, err := f.client.ListConflicts(f.ctx, f.viewer, pagination)
			require.NoError(t, err)
			for _, conflict := range page.Conflicts {
				files = append(files, conflict.Copy, conflict.Original)
			}
			if pagination.Token = page.NextPageToken; pagination.Token == "" {
				return files
			}
		}
	}
	originalID := f.mustCommit(newPut("f", 0, nil)).Files[0].FileID
	f.mustCommit(api.Operation{Op: api.OpPut, Path: "copy", ConflictOf: originalID}, api.Operation{Op: api.OpPut, Path: "d/copy", ConflictOf: originalID})
	f.mustCommit(newPut("copy", 2, newBlocks("edit", 1)))
	require.Equal(t, []string{"copy@3", "f@1", "d/copy@2", "f@1"}, summarizeFiles(listConflicts()))

	f.mustCommit(newDelete("d", 3), newDelete("f", 1))
	require.Equal(t, []string{"copy@3", "delete f@4"}, summarizeFiles(listConflicts()))
	f.mustCommit(api.Operation{Op: api.OpResolve, Path: "copy", BaseRevision: 3})
	require.Empty(t, listConflicts())
	require.Equal(t, newBlocks("edit", 1), f.readBlocks(shard.Selector{Path: "copy"}))
}
