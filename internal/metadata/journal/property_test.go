package journal_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

var (
	firstSeed = flag.Int("first-seed", 0, "first seed for the comparison with the model")
	seedCount = flag.Int("seeds", 40, "number of seeds for the comparison with the model")
)

// A few names that collide under case folding and normalization make every kind of conflict frequent.
var generatedNames = []string{"a", "A", "b", "c", "caf\u00e9", "cafe\u0301"}

type generator struct {
	*rand.Rand
	model *model
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (g generator) pickSeq() api.Seq { return api.Seq(g.IntN(len(g.model.trees))) }

// pickEntry returns an entry as of seq, or one that has only a random path.
func (g generator) pickEntry(seq api.Seq) modelEntry {
	entries := g.model.trees[seq].listDepthFirst()
	if len(entries) > 0 && g.IntN(4) > 0 {
		return pickElement(g.Rand, entries...)
	}
	return modelEntry{path: g.generatePath()}
}

func (g generator) generatePath() string {
	names := make([]string, 1+g.IntN(3))
	for index := range names {
		names[index] = pickElement(g.Rand, generatedNames...)
	}
	return strings.Join(names, "/")
}

func (g generator) generateOperation() api.Operation {
	headSeq := g.model.getHeadSeq()
	target := g.pickEntry(headSeq)
	var operation api.Operation
	switch op := pickElement(g.Rand, api.OpPut, api.OpPut, api.OpMkdir, api.OpMove, api.OpMove, api.OpDelete, api.OpCopy, api.OpRestore); {
	case op == api.OpPut || headSeq == 0:
		operation = newPut("", 0, newBlocks(fmt.Sprint(g.IntN(8)), pickElement(g.Rand, 0, 1, 2, 3, 32, 33, 40)))
	case op == api.OpCopy:
		operation = api.Operation{Op: op, SourceRevision: pickElement(g.Rand, 0, g.pickSeq())}
		operation.Source = g.pickEntry(pickElement(g.Rand, headSeq, operation.SourceRevision)).path
	case op == api.OpRestore:
		operation = api.Operation{Op: op, SourceRevision: max(1, g.pickSeq())}
		target = g.pickEntry(operation.SourceRevision)
		current, _ := g.model.trees[headSeq].findEntry(target.id, target.path)
		target.revision = current.revision
	default:
		operation = api.Operation{Op: op, Destination: g.generatePath()}
	}
	operation.Path, operation.FileID, operation.BaseRevision = target.path, pickElement(g.Rand, 0, target.id), target.revision
	if g.IntN(8) == 0 || (target.kind == api.KindDirectory && target.revision != 0) {
		operation.BaseRevision = pickElement(g.Rand, target.revision, headSeq, headSeq, headSeq+1, g.pickSeq(), target.subtreeSeq)
	}
	return operation
}

func TestRandomCommitsMatchModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			expected := &model{trees: []modelTree{{}}, lastID: api.RootID, isPurged: map[api.FileID]bool{}}
			random := generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), model: expected}
			for range 300 {
				applyRandomStep(f, random)
			}
			require.Greater(t, expected.getHeadSeq(), api.Seq(10))
			for seq := api.Seq(1); seq <= expected.getHeadSeq(); seq++ {
				requireTreeMatches(f, expected, seq, 1+random.IntN(6))
			}
			requireJournalReplays(f, expected)
			requireHistoriesMatch(f, expected)
			requireReferencesMatch(f, expected)
		})
	}
}

func applyRandomStep(f *fixture, random generator) {
	if random.IntN(20) == 0 {
		path := random.pickEntry(random.pickSeq()).path
		_, err := f.client.Purge(f.ctx, f.owner, "", path)
		require.Equal(f, random.model.applyPurge(path), api.GetCode(err), "purge %q: %v", path, err)
		if api.GetCode(err) == api.CodeInvalidState {
			file := pickElement(random.Rand, random.model.listOccupants(path)...)
			_, err = f.client.PurgeByID(f.ctx, f.owner, "", file.id)
			require.Equal(f, random.model.applyPurgeByID(file), api.GetCode(err), "purge file ID %d: %v", file.id, err)
		}
		if len(path)%2 == 0 { // The other purges stay pending, and must read the same.
			require.NoError(f, f.client.FinishPurges(f.ctx, 0))
		}
		return
	}
	operations := make([]api.Operation, pickElement(random.Rand, 1, 1, 2, 3, 5))
	for index := range operations {
		// Preferring accepted prefixes makes long accepted commits frequent.
		for range 1 + random.IntN(6) {
			operations[index] = random.generateOperation()
			if trial := *random.model; trial.applyCommit(operations[:index+1]) == "" {
				break
			}
		}
	}
	result, err := f.tryCommit(f.owner, "", operations...)
	code := random.model.applyCommit(operations)
	require.Equal(f, code, api.GetCode(err), "%+v: %v", operations, err)
	if code == "" {
		require.NoError(f, err)
		require.Equal(f, random.model.getHeadSeq(), result.Seq)
	}
}

func requireTreeMatches(f *fixture, expected *model, seq api.Seq, pageLimit int) {
	var expectedFiles, actualFiles []string
	for _, entry := range expected.trees[seq].listDepthFirst() {
		selector := shard.Selector{Path: entry.path, Seq: seq}
		if expected.isPurged[entry.id] {
			_, err := f.client.StatFile(f.ctx, f.viewer, selector)
			f.requireProblem(err, api.CodePurged)
			continue
		}
		expectedFiles = append(expectedFiles, fmt.Sprintln(entry.path, entry.id, entry.kind, entry.revision))
		if entry.kind == api.KindFile {
			require.True(f, slices.Equal(entry.blocks, f.readBlocks(selector)), "content of %+v", selector)
		}
	}
	for _, file := range f.listTree(seq, pageLimit) {
		actualFiles = append(actualFiles, fmt.Sprintln(file.Path, file.FileID, file.Kind, file.Revision))
	}
	require.Equal(f, expectedFiles, actualFiles, "tree at seq %d", seq)
}

// requireJournalReplays checks that a device that applies the entries by path reaches each tree.
func requireJournalReplays(f *fixture, expected *model) {
	replayed := modelTree{}
	summarizeTree := func(tree modelTree) (summaries []string) {
		for _, entry := range tree.listDepthFirst() {
			if !expected.isPurged[entry.id] {
				summaries = append(summaries, fmt.Sprintln(entry.path, entry.id, entry.revision))
			}
		}
		return summaries
	}
	entries := f.readJournal()
	require.Len(f, entries, int(expected.getHeadSeq()))
	for _, entry := range entries {
		for _, change := range entry.Changes {
			require.Equal(f, expected.isPurged[change.FileID], change.Op == api.ChangePurge)
			if change.Op == api.ChangeDelete || change.Op == api.ChangePurge {
				require.Zero(f, change.ContentID)
				if replayed[api.FoldName(change.Path)].id == change.FileID {
					replayed.removeSubtree(change.Path)
				}
				continue
			}
			if change.Op == api.ChangeMove {
				replayed.moveDescendants(change.OldPath, change.Path)
			}
			replayed[api.FoldName(change.Path)] = modelEntry{id: change.FileID, path: change.Path, revision: entry.Seq}
		}
		require.Equal(f, summarizeTree(expected.trees[entry.Seq]), summarizeTree(replayed), "replay of seq %d", entry.Seq)
	}
}

// requireHistoriesMatch checks that each history has exactly the seqs at which the entry changed or disappeared.
func requireHistoriesMatch(f *fixture, expected *model) {
	for id := api.RootID + 1; id <= expected.lastID; id++ {
		var expectedSeqs, actualSeqs []api.Seq
		isVisible := func(seq api.Seq) bool {
			before, _ := expected.trees[seq-1].findEntry(id, "")
			after, _ := expected.trees[seq].findEntry(id, "")
			return before.revision != after.revision
		}
		for seq := expected.getHeadSeq(); seq > 0; seq-- {
			if isVisible(seq) {
				expectedSeqs = append(expectedSeqs, seq)
			}
		}
		for _, revision := range f.listHistory(shard.Selector{FileID: id}) {
			if entry, exists := expected.trees[revision.Revision].findEntry(id, ""); exists {
				require.Equal(f, entry.path, revision.Path)
			} else {
				require.Contains(f, []api.ChangeOp{api.ChangeDelete, api.ChangePurge}, revision.Op)
			}
			if isVisible(revision.Revision) {
				actualSeqs = append(actualSeqs, revision.Revision)
			}
		}
		require.Equal(f, expectedSeqs, actualSeqs, "history of file ID %d", id)
	}
}

func requireReferencesMatch(f *fixture, expected *model) {
	var blocks block.List
	for _, tree := range expected.trees {
		for _, entry := range tree {
			if !expected.isPurged[entry.id] {
				blocks = append(blocks, entry.blocks...)
			}
		}
	}
	require.NoError(f, f.client.ExpirePages(f.ctx, 0, f.now))
	references := f.listReferences()
	for ref := range newBlockSet(blocks) {
		require.True(f, references[ref], "block %s of a readable revision is not referenced", ref.Hash)
		delete(references, ref)
	}
	// The only other references are those of files whose directory was deleted by the commit that wrote them.
	for ref := range references {
		uses, err := f.client.FindRevisions(f.ctx, 0, []block.Hash{ref.Hash}, 1)
		require.NoError(f, err)
		require.Len(f, uses, 1, "block %s is referenced by no revision", ref.Hash)
		require.False(f, expected.isPurged[uses[0].FileID])
	}
}
