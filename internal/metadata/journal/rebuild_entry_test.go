package journal

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// replayedTree is a device that requires each change to be valid after the previous one. It maps paths to their last changes.
type replayedTree map[string]*wire.Change

func (r replayedTree) findPath(fileID uint64) (string, bool) {
	for filePath, change := range r {
		if change.FileId == fileID {
			return filePath, true
		}
	}
	return "", false
}

// takeSubtree removes the entries at and beneath root, and returns them by their suffix.
func (r replayedTree) takeSubtree(root string) replayedTree {
	taken := replayedTree{}
	for filePath, change := range r {
		if filePath == root || strings.HasPrefix(filePath, root+"/") {
			taken[filePath[len(root):]] = change
			delete(r, filePath)
		}
	}
	return taken
}

func (r replayedTree) applyChange(t *testing.T, change *wire.Change) {
	currentPath, isPresent := r.findPath(change.FileId)
	op, moved := api.ChangeOp(change.Op), replayedTree{}
	switch op {
	case api.ChangePurge:
		delete(r, currentPath)
		return
	case api.ChangeDelete, api.ChangeUpdate:
		require.Equal(t, currentPath, change.Path, "%v", change)
	case api.ChangeMove:
		require.Equal(t, currentPath, change.OldPath, "%v", change)
	default:
		require.False(t, isPresent, "%v", change)
	}
	if isPresent {
		moved = r.takeSubtree(currentPath)
	}
	if op == api.ChangeDelete {
		return
	}
	require.Nil(t, r[change.Path], "the name is occupied: %v", change)
	if directory := path.Dir(change.Path); directory != "." || change.ParentId != rootID {
		require.Equal(t, change.ParentId, r[directory].GetFileId(), "the parent is absent: %v", change)
	}
	moved[""] = change
	for suffix, descendant := range moved {
		r[change.Path+suffix] = descendant
	}
}

func (r replayedTree) describeEntries() map[string]string {
	descriptions := map[string]string{}
	for filePath, change := range r {
		descriptions[filePath] = fmt.Sprintf("%d %s %d %x %x", change.FileId, change.Kind, change.Size, change.ContentId, change.Blocks)
	}
	return descriptions
}

func (f *batchFixture) readEntry(t *testing.T, seq uint64) *wire.JournalEntry {
	answer := AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_READ_JOURNAL, Namespace: 1, User: "ana", Seq: seq - 1, Limit: 1})
	require.Nil(t, answer.Refusal)
	return decodeRecord[wire.JournalEntry](answer.Entries[0])
}

func (f *batchFixture) replayEntry(t *testing.T, tree replayedTree, seq uint64) {
	for _, change := range f.readEntry(t, seq).Changes {
		tree.applyChange(t, change)
	}
}

// commitRandomOperations commits those of many random operations that are valid in turn. Few names make them collide.
func (f *batchFixture) commitRandomOperations(t *testing.T, random *rand.Rand, seq uint64, deletedIDs []uint64) *journalpb.Result {
	generatePath := func() string {
		names := make([]string, 1+random.IntN(3))
		for index := range names {
			names[index] = string(rune('a' + random.IntN(3)))
		}
		return path.Join(names...)
	}
	steps := []*operation{newPutOperation(fmt.Sprint("file-", seq), 0)}
	for range 60 {
		step := &operation{Op: []string{"put", "mkdir", "move", "move", "move", "move", "delete", "restore"}[random.IntN(8)], Path: generatePath(), BaseRevision: uint64(random.IntN(2)) * seq}
		if step.BaseRevision != 0 {
			step.OtherBaseRevisions = []uint64{0, seq - 1, seq - min(seq, 2), seq - min(seq, 3)}
		}
		switch api.Op(step.Op) {
		case api.OpPut:
			step.Blocks = block.New(fmt.Append(nil, random.Uint64())).AppendPacked(nil)
		case api.OpMove:
			step.Destination = generatePath()
		case api.OpRestore:
			if step = (&operation{Op: step.Op, SourceRevision: seq - min(seq, 1)}); len(deletedIDs) > 0 {
				step.FileId = deletedIDs[random.IntN(len(deletedIDs))]
			}
		}
		state := &writeBuffer{Reader: newCheckedReader(f.state)}
		execution := newTransaction(getShardState(state), state, &Events{}, newCommitCommand(1, append(slices.Clone(steps), step)...), 1)
		if execution.executeCommand().Refusal == nil {
			steps = append(steps, step)
		}
	}
	result := f.commitOperations(steps...)
	require.Nil(t, result.Refusal)
	return result
}

func TestRebuiltEntryHasTheEffectOfTheOriginal(t *testing.T) {
	const commitCount = 8
	changeCounts := map[string]int{}
	for seed := range uint64(40) {
		f, random, tree := newBatchFixture(t, FormatVersion), rand.New(rand.NewPCG(seed, 0)), replayedTree{}
		var deletedIDs []uint64
		for seq := range uint64(commitCount) {
			f.commitRandomOperations(t, random, seq, deletedIDs)
			deletedIDs = nil
			for _, change := range f.readEntry(t, seq+1).Changes {
				if change.Op == string(api.ChangeDelete) {
					deletedIDs = append(deletedIDs, change.FileId)
				}
			}
			f.replayEntry(t, tree, seq+1)
		}
		for _, filePath := range slices.Sorted(maps.Keys(tree)) {
			if tree[filePath].Kind == kindFile && random.IntN(4) == 0 {
				f.purgeAndErase(t, tree[filePath].FileId)
			}
		}
		expected, actual := replayedTree{}, replayedTree{}
		for seq := uint64(1); seq <= commitCount; seq++ {
			original := f.readEntry(t, seq)
			f.replayEntry(t, expected, seq)
			f.replaceValue(newKey(prefixEntry, 1, seq), func(value []byte) []byte { return append(value, 0xff) })
			rebuilt := f.readEntry(t, seq)
			f.replayEntry(t, actual, seq)
			require.Equal(t, expected.describeEntries(), actual.describeEntries(), "seed %d, seq %d", seed, seq)
			for _, change := range rebuilt.Changes {
				if changeCounts[change.Op]++; strings.HasPrefix(path.Base(change.Path), "moved-") {
					changeCounts["temporary name"]++
				}
			}
			original.Changes, rebuilt.Changes = nil, nil
			require.Equal(t, encodeRecord(original), encodeRecord(rebuilt))
		}
	}
	for _, kind := range []string{"create", "update", "mkdir", "move", "delete", "purge", "temporary name"} {
		require.Greater(t, changeCounts[kind], 10, kind)
	}
}

func TestRebuiltEntryKeepsItsOpenMark(t *testing.T) {
	f, save := newBatchFixture(t, FormatVersion), newPutOperation("cut", 1)
	fileID := f.commitOperations(newPutOperation("cut", 0)).FileIds[0]
	save.SupersededRevision = 1
	require.Nil(t, f.commitOperations(save).Refusal)
	original := f.readEntry(t, 2).Changes
	require.Equal(t, fileID, original[0].SupersededFileId)
	f.replaceValue(newKey(prefixEntry, 1, 2), func(value []byte) []byte { return value[:len(value)-1] })
	rebuilt := f.readEntry(t, 2).Changes
	require.Equal(t, encodeRecord(original[0]), encodeRecord(rebuilt[len(rebuilt)-1]))
}

func TestEveryShiftedJournalEntryIsRebuilt(t *testing.T) {
	f := newBatchFixture(t, 4)
	f.purgeAndErase(t, f.commitLongEntry(t)[0])
	expected := replayedTree{}
	f.replayEntry(t, expected, 1)
	var intact []byte
	f.replaceValue(newKey(prefixEntry, 1, 1), func(value []byte) []byte { intact = value; return value })
	offset, changeLength := strings.Index(string(intact), "/frame0200")-100, decodeRecord[wire.JournalEntry](intact).Changes[200].SizeVT()-block.HashSize-2+3
	for _, shift := range []int{1, 35, changeLength - 1, changeLength, changeLength + 1} {
		f.replaceValue(newKey(prefixEntry, 1, 1), func([]byte) []byte { return slices.Concat(intact[:offset], intact[offset+shift:]) })
		actual := replayedTree{}
		f.replayEntry(t, actual, 1)
		require.Equal(t, expected.describeEntries(), actual.describeEntries(), "shift %d", shift)
	}
}

func TestReadEndsBeforeAnEntryThatCannotBeRebuilt(t *testing.T) {
	f := newBatchFixture(t, FormatVersion)
	f.commitOperations(newPutOperation("cut", 0))
	require.Nil(t, f.applyCommands(&journalpb.Command{Namespace: 1, User: "ana", Action: &journalpb.Command_AcquireLock{AcquireLock: &journalpb.AcquireLock{Path: "cut"}}})[0].Refusal)
	f.replaceValue(newKey(prefixEntry, 1, 2), func(value []byte) []byte { return value[:len(value)-1] })
	answer := AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_READ_JOURNAL, Namespace: 1, User: "ana"})
	require.Len(t, answer.Entries, 1)
	require.True(t, answer.HasMore)
	require.Equal(t, api.CodeInternal, f.getQueryCode(&journalpb.Query{Type: journalpb.Query_READ_JOURNAL, Seq: 1}))
}
