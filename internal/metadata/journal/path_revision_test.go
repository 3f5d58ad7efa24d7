package journal_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// newSwap returns the operations that exchange the entries at two paths.
func (f *fixture) newSwap(firstPath, secondPath string) (operations []api.Operation) {
	for _, move := range [][2]string{{firstPath, "temporary"}, {secondPath, firstPath}, {firstPath, secondPath}} {
		file, err := f.client.StatFile(f.ctx, f.owner, shard.Selector{Path: move[0]})
		require.NoError(f, err)
		operations = append(operations, api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: move[1]})
	}
	return operations
}

func TestEveryOperationByPathRefusesTheBaseOfAFormerOccupant(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("seen/f", 0, nil), newPut("unseen/f", 0, nil), api.Operation{Op: api.OpMkdir, Path: "live"})
	f.mustCommit(newPut("later/f", 0, nil))
	for _, directory := range []string{"seen", "later", "unseen"} {
		f.mustCommit(f.newSwap("live", directory)...)
	}
	for _, op := range []api.Op{api.OpPut, api.OpDelete, api.OpMove, api.OpCopy, api.OpRestore, api.OpResolve} {
		operation := api.Operation{Op: op, Path: "live/f", BaseRevision: 1, Destination: "moved", Source: "later/f", SourceRevision: 2}
		require.EqualValues(t, 5, *f.requireRefusal(api.CodeConflict, operation).CurrentRevision, op)
	}
	f.requireRefusal(api.CodeConflict, newMove("live", 5, "renamed"), newPut("renamed/f", 1, nil))
	f.mustCommit(newPut("live/f", 5, nil))
}

func TestDirectoryOperationByPathRefusesTheBaseOfAFormerOccupant(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("a/renders/first", 0, nil), newPut("b/renders/second", 0, nil))
	f.mustCommit(f.newSwap("a", "b")...)
	f.requireRefusal(api.CodeConflict, newMove("a/renders", 1, "moved"))
	require.EqualValues(t, 2, *f.requireRefusal(api.CodeConflict, newDelete("a/renders", 1)).CurrentRevision)
	f.mustCommit(newPut("b/renders/first", 1, nil), newDelete("a/renders", 2))
}

func TestPathWithLongHistoryRequiresTheSeqOfTheLastMove(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("live/f", 0, nil), newPut("unseen/f", 0, nil), api.Operation{Op: api.OpMkdir, Path: "empty"})
	result := f.mustCommit(f.newSwap("live", "unseen")...)
	for range 200 {
		result = f.mustCommit(f.newSwap("live", "empty")...)
	}
	require.Equal(t, result.Seq, *f.requireRefusal(api.CodeConflict, newPut("live/f", 1, nil)).CurrentRevision)
	f.mustCommit(newPut("live/f", result.Seq, nil))
}

// pathCondition is what an operation by path states about its target.
type pathCondition struct {
	parentID api.FileID
	path     string
	base     api.Seq
}

// conditionModel maps each condition that a device could have obtained to the entry that it described.
type conditionModel map[pathCondition]map[api.FileID]bool

func (m conditionModel) addCondition(condition pathCondition, fileID api.FileID) {
	if m[condition] == nil {
		m[condition] = map[api.FileID]bool{}
	}
	m[condition][fileID] = true
}

// checkEntry tries every base on file. Each accepted base must never have described another entry.
func (m conditionModel) checkEntry(f *fixture, file api.FileInfo, parentID api.FileID, path string, headSeq api.Seq) {
	previewMove := func(base api.Seq) error {
		move := api.Operation{Op: api.OpMove, ParentID: parentID, Path: path, BaseRevision: base, Destination: "unoccupied"}
		_, err := f.client.PreviewCommit(f.ctx, f.owner, shard.Commit{Operations: []api.Operation{move}})
		return err
	}
	for base := api.Seq(1); base <= headSeq; base++ {
		if condition := (pathCondition{parentID, path, base}); previewMove(base) == nil {
			m.addCondition(condition, file.FileID)
			require.Len(f, m[condition], 1, "%+v is accepted for file ID %d at seq %d", condition, file.FileID, headSeq)
		}
	}
	m.addCondition(pathCondition{parentID, path, file.Revision}, file.FileID)

	conflict, _ := errors.AsType[*api.Problem](previewMove(headSeq + 1))
	require.NoError(f, previewMove(*conflict.CurrentRevision))
	if parentID == 0 {
		_, content, err := f.client.OpenFile(f.ctx, f.owner, shard.Selector{Path: path})
		require.NoError(f, err)
		require.Equal(f, *conflict.CurrentRevision, content.PathRevision)
	}
}

// generateSwapsAndEdits returns a commit of up to one swap, mostly of directories, and two edits.
func generateSwapsAndEdits(f *fixture, random *rand.Rand, files []api.FileInfo) (operations []api.Operation) {
	for depth := pickElement(random, 0, 0, 0, 1, 1, 2); len(operations) == 0; {
		first, second := pickElement(random, files...), pickElement(random, files...)
		if first.FileID != second.FileID && strings.Count(first.Path, "/") == depth && strings.Count(second.Path, "/") == depth {
			operations = f.newSwap(first.Path, second.Path)
		}
	}
	for range random.IntN(3) {
		if file := pickElement(random, files...); file.Kind == api.KindFile {
			operations = append(operations, api.Operation{Op: api.OpPut, FileID: file.FileID, BaseRevision: file.Revision})
		}
	}
	return operations
}

func TestRandomMovesNeverLetAPathAndBaseMatchAnotherEntry(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f, random, expected := newFixture(t), rand.New(rand.NewPCG(uint64(seed), 1)), conditionModel{}
			f.mustCommit(newPut("a/x/f", 0, nil), newPut("a/y/f", 0, nil), newPut("b/x/f", 0, nil), newPut("c/y/g", 0, nil))
			result := f.mustCommit(newPut("c/x/f", 0, nil), newPut("d/x/f", 0, nil), api.Operation{Op: api.OpMkdir, Path: "b/y/f"})
			for range 20 {
				files := f.listTree(0, 100)
				var topDirectoryID api.FileID
				for _, file := range files {
					expected.checkEntry(f, file, 0, file.Path, result.Seq)
					if _, relativePath, isNested := strings.Cut(file.Path, "/"); isNested {
						expected.checkEntry(f, file, topDirectoryID, relativePath, result.Seq)
					} else {
						topDirectoryID = file.FileID
					}
				}
				result = f.mustCommit(generateSwapsAndEdits(f, random, files)...)
			}
		})
	}
}

func TestCopyBySourceFileIDIsNotAffectedByASwap(t *testing.T) {
	f := newFixture(t)
	sourceID := f.mustCommit(newPut("a/f", 0, newBlocks("source", 1)), newPut("b/f", 0, nil)).Files[0].FileID
	f.mustCommit(f.newSwap("a", "b")...)
	f.mustCommit(api.Operation{Op: api.OpCopy, Path: "copy", SourceFileID: sourceID, Source: "a/f"})
	require.Equal(t, newBlocks("source", 1), f.readBlocks(shard.Selector{Path: "copy"}))
	f.requireRefusal(api.CodeNotFound, api.Operation{Op: api.OpCopy, Path: "other", SourceFileID: 99})
	f.requireRefusal(api.CodeInvalidRequest, api.Operation{Op: api.OpCopy, Path: "other", SourceFileID: api.RootID})
}
