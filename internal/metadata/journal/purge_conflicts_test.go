package journal

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestReplayPurgesAVersionThatAReopenedConflictOrMarkNeeds(t *testing.T) {
	for _, hasMark := range []bool{false, true} {
		f := newBatchFixture(t, FormatVersion)
		fileID := f.requireCommit(t, newSaveOperation("cut", 0, "first")).FileIds[0]
		second, conflictCopy := newSaveOperation("cut", 1, "second"), newSaveOperation("cut (conflict)", 0, "third")
		if hasMark {
			second.SupersededRevision = 1
		} else {
			conflictCopy.ConflictOf = fileID
		}
		f.requireCommit(t, second, conflictCopy)
		require.False(t, f.purgeVersion(t, "ana", fileID, 1))
		require.True(t, f.purgeVersion(t, "", fileID, 1))
		require.False(t, f.purgeVersion(t, "", fileID, 2), "the last version")
	}
}

func TestConflictCopiesBeneathADeletedDirectoryDoNotBlockAPurge(t *testing.T) {
	const batchLength = 1000
	f := newBatchFixture(t, FormatVersion)
	fileID := f.requireCommit(t, newSaveOperation("cut", 0, "first")).FileIds[0]
	last := f.requireCommit(t, newSaveOperation("cut", 1, "second"))
	for firstIndex := 0; firstIndex <= maxOpenConflictCount; firstIndex += batchLength {
		steps := make([]*operation, batchLength)
		for index := range steps {
			steps[index] = &operation{Op: string(api.OpPut), Path: fmt.Sprint("frames/", firstIndex+index), ConflictOf: fileID}
		}
		last = f.requireCommit(t, steps...)
	}
	f.requireCommit(t, &operation{Op: string(api.OpDelete), Path: "frames", BaseRevision: last.Seq})
	require.Equal(t, []uint64{1}, f.listSupersededRevisions(t))
	for commandCount := 1; !f.purgeVersion(t, "ana", fileID, 1); commandCount++ {
		require.LessOrEqual(t, commandCount*maxSupersededWrites, maxOpenConflictCount+batchLength)
	}

	f.requireCommit(t, &operation{Op: string(api.OpRestore), Path: "frames/7", SourceRevision: last.Seq, ConflictOf: fileID})
	require.Len(t, AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_LIST_CONFLICTS, Namespace: 1, User: "ana"}).Entries, 2)
}

func TestNoBlockIsNamedByHashUntilASupersededPurgeHasReleasedItsPages(t *testing.T) {
	f, packed := newBatchFixture(t, 4), block.New([]byte("frame")).AppendPacked(nil)
	fileID := f.requireCommit(t, &operation{Op: string(api.OpPut), Path: "render", Blocks: bytes.Repeat(packed, maxInlineBlocks+1)}).FileIds[0]
	f.requireCommit(t, newSaveOperation("render", 1, "second"))
	require.True(t, f.purgeVersion(t, "ana", fileID, 1))
	query := &journalpb.Query{Type: journalpb.Query_FIND_MISSING_BLOCKS, Blocks: packed}
	require.Equal(t, CodePendingPurge, f.getQueryCode(query))
	for f.machine.HasPendingPurges() {
		f.applyCommands(&journalpb.Command{Action: &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{}}})
	}
	require.Len(t, AnswerQuery(f.state, query).Hashes, block.HashSize)
}

func TestOpenConflictKeepsTheVersionsOfItsWholeDocument(t *testing.T) {
	for original, memberPath := range map[string]string{"film.fcpbundle": "film.fcpbundle/event/index", "catalog.db": "catalog.db-wal"} {
		f := newBatchFixture(t, FormatVersion)
		originalStep, copyStep := newSaveOperation(original, 0, "original"), newSaveOperation("copy", 0, "copy")
		if strings.HasPrefix(memberPath, original+"/") {
			originalStep, copyStep = &operation{Op: string(api.OpMkdir), Path: original}, &operation{Op: string(api.OpMkdir), Path: "copy"}
		}
		saved := f.requireCommit(t, originalStep, newSaveOperation(memberPath, 0, "first"), newSaveOperation("unrelated", 0, "first"))
		copyStep.ConflictOf = saved.FileIds[0]
		conflict := f.requireCommit(t, copyStep)
		f.requireCommit(t, newSaveOperation(memberPath, 1, "second"), newSaveOperation("unrelated", 1, "second"))
		require.Len(t, f.listSupersededRevisions(t), 1, original)
		require.False(t, f.purgeVersion(t, "ana", saved.FileIds[1], 1), original)
		require.True(t, f.purgeVersion(t, "ana", saved.FileIds[2], 1), original)

		f.requireCommit(t, &operation{Op: string(api.OpDelete), Path: "copy", BaseRevision: conflict.Seq})
		require.True(t, f.purgeVersion(t, "ana", saved.FileIds[1], 1), original)
	}
}

func TestEveryLockChangeOfAPurgedFileIsMasked(t *testing.T) {
	f := newBatchFixture(t, FormatVersion)
	fileIDs := f.requireCommit(t, newSaveOperation("purged", 0, "first"), newSaveOperation("kept", 0, "first")).FileIds
	f.purgeAndErase(t, fileIDs[0])
	current := &view{state: &writeBuffer{Reader: newCheckedReader(f.state)}, namespace: 1, seq: currentSeq}
	require.Nil(t, current.loadHead())
	journalEntry := &wire.JournalEntry{Seq: 1, Changes: []*wire.Change{
		{Op: string(api.ChangeUnlock), FileId: fileIDs[0], Size: 5}, {Op: string(api.ChangeLock), FileId: fileIDs[0], Size: 5}, {Op: string(api.ChangeLock), FileId: fileIDs[1], Size: 5},
	}}
	current.maskLockChange(journalEntry)
	for index, expectedSize := range []int64{0, 0, 5} {
		require.Equal(t, expectedSize, journalEntry.Changes[index].Size, "change %d", index)
	}
}
