package journal

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func newSaveOperation(path string, baseRevision uint64, content string) *operation {
	return &operation{Op: string(api.OpPut), Path: path, BaseRevision: baseRevision, Blocks: block.New([]byte(content)).AppendPacked(nil)}
}

func (f *batchFixture) requireCommit(t *testing.T, steps ...*operation) *journalpb.Result {
	result := f.commitOperations(steps...)
	require.Nil(t, result.Refusal)
	return result
}

func (f *batchFixture) listSupersededRevisions(t *testing.T) (revisions []uint64) {
	answer := AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_LIST_SUPERSEDED, Namespace: 1, User: "ana", IsAdministrator: true, TimeUnixNano: math.MaxInt64})
	require.Nil(t, answer.Refusal)
	for _, encoded := range answer.Entries {
		revisions = append(revisions, decodeRecord[wire.JournalEntry](encoded).Seq)
	}
	return revisions
}

// purgeVersion reports whether user has purged the version. An empty user is a replay.
func (f *batchFixture) purgeVersion(t *testing.T, user string, fileID, revision uint64) bool {
	purge := &journalpb.PurgeSuperseded{BeforeUnixNano: math.MaxInt64, Versions: []*journalpb.SupersededVersion{{FileId: fileID, Revision: revision}}}
	result := f.applyCommands(&journalpb.Command{Namespace: 1, User: user, IsAdministrator: true, Action: &journalpb.Command_PurgeSuperseded{PurgeSuperseded: purge}})[0]
	require.Nil(t, result.Refusal)
	return len(result.FileIds) == 1
}

func TestSaveThatNoSeqShowsSupersedesNothing(t *testing.T) {
	for _, deletedPath := range []string{"job", "job/cut"} {
		f := newBatchFixture(t, FormatVersion)
		fileID := f.requireCommit(t, newSaveOperation("job/cut", 0, "first")).FileIds[0]
		f.requireCommit(t, newSaveOperation("job/cut", 1, "hidden"), &operation{Op: string(api.OpDelete), Path: deletedPath, BaseRevision: 1})
		require.Empty(t, f.listSupersededRevisions(t), deletedPath)
		require.False(t, f.purgeVersion(t, "ana", fileID, 1), deletedPath)
	}
}

func TestVersion4PurgesAfterAHiddenSaveAndTheUndeletionNamesTheFile(t *testing.T) {
	f := newBatchFixture(t, 4)
	fileID := f.requireCommit(t, newSaveOperation("job/cut", 0, "first")).FileIds[0]
	f.requireCommit(t, newSaveOperation("job/cut", 1, "hidden"), &operation{Op: string(api.OpDelete), Path: "job", BaseRevision: 1})
	require.Empty(t, f.listSupersededRevisions(t))
	require.True(t, f.purgeVersion(t, "ana", fileID, 1), "a replica of 7b4767fc accepts the command")

	steps := AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_PLAN_UNDELETION, Namespace: 1, User: "ana", Path: "job", Seq: 1}).UndeletionSteps
	require.Len(t, steps, 2)
	require.Equal(t, "job/cut", steps[1].Path)
	require.Nil(t, steps[1].Operation)
}

func TestVersionsOfAFileWhoseLastOneIsLostAreNotListed(t *testing.T) {
	f := newBatchFixture(t, FormatVersion)
	for _, path := range []string{"damaged", "intact"} {
		f.requireCommit(t, newSaveOperation(path, f.requireCommit(t, newSaveOperation(path, 0, "first")).Seq, path))
	}
	require.Equal(t, []uint64{1, 3}, f.listSupersededRevisions(t))
	lost := &journalpb.RecordLostBlocks{Lost: block.New([]byte("damaged")).AppendPacked(nil)}
	require.Nil(t, f.applyCommands(&journalpb.Command{Action: &journalpb.Command_RecordLostBlocks{RecordLostBlocks: lost}})[0].Refusal)
	require.Equal(t, []uint64{3}, f.listSupersededRevisions(t))
	f.requireCommit(t, newSaveOperation("damaged", 2, "hidden"), &operation{Op: string(api.OpDelete), Path: "damaged", BaseRevision: 2})
	require.Equal(t, []uint64{3}, f.listSupersededRevisions(t))
}
