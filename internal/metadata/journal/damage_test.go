package journal

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// replaceValue stores the result of edit under a valid checksum, as an import does.
func (f *batchFixture) replaceValue(key []byte, edit func(value []byte) []byte) {
	state := &checkedState{checkedReader: *newCheckedReader(f.state), Writer: f.state}
	value, _ := state.Get(key)
	state.Set(key, edit(value))
}

func (f *batchFixture) listDamage(t *testing.T) (descriptions []string) {
	query := &journalpb.Query{Type: journalpb.Query_FIND_REVISIONS, ChecksRecords: true, Limit: 1}
	for hasMore := true; hasMore; hasMore = query.PageToken != "" {
		answer := AnswerQuery(f.state, query)
		require.Nil(t, answer.Refusal)
		for _, record := range answer.DamagedRecords {
			require.Equal(t, "films", record.NamespaceName)
			descriptions = append(descriptions, record.Description)
		}
		query.PageToken = answer.NextPageToken
	}
	return descriptions
}

func (f *batchFixture) purgeAndErase(t *testing.T, fileID uint64) {
	require.Nil(t, f.applyCommands(&journalpb.Command{Namespace: 1, User: "ana", Action: &journalpb.Command_Purge{Purge: &journalpb.Purge{FileId: fileID}}})[0].Refusal)
	for f.machine.HasPendingPurges() {
		require.Nil(t, f.applyCommands(&journalpb.Command{Action: &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{}}})[0].Refusal)
	}
}

func (f *batchFixture) getQueryCode(query *journalpb.Query) api.Code {
	query.Namespace, query.User = 1, "ana"
	return api.Code(AnswerQuery(f.state, query).Refusal.GetCode())
}

// commitLongEntry saves files with seq 1, whose entry exceeds minLargeValueBytes.
func (f *batchFixture) commitLongEntry(t *testing.T) (fileIDs []uint64) {
	steps := make([]*operation, 300)
	for index := range steps {
		steps[index] = newPutOperation(strings.Repeat(strings.Repeat("d", 240)+"/", 4)+fmt.Sprintf("frame%04d", index), 0)
	}
	result := f.commitOperations(steps...)
	require.Nil(t, result.Refusal)
	return result.FileIds
}

func TestDamagedJournalEntryFailsNoRequest(t *testing.T) {
	f := newBatchFixture(t, 4)
	fileIDs := f.commitLongEntry(t)
	require.Empty(t, f.listDamage(t))
	f.replaceValue(newKey(prefixEntry, 1, 1), func(value []byte) []byte { return slices.Delete(value, len(value)/2, len(value)/2+35) })

	require.Len(t, f.readEntry(t, 1).Changes, len(fileIDs)+4, "the files and their four directories")
	found := AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_FIND_SEQ, Namespace: 1, User: "ana", TimeUnixNano: 1})
	require.Nil(t, found.Refusal, "the time of the entry precedes the damage")
	require.EqualValues(t, 1, found.Seq)
	f.purgeAndErase(t, fileIDs[0])
	require.Empty(t, f.getQueryCode(&journalpb.Query{Type: journalpb.Query_READ_JOURNAL, Seq: 1}))
	require.Empty(t, f.getQueryCode(&journalpb.Query{Type: journalpb.Query_OPEN_FILE, FileId: fileIDs[1]}))
	require.Equal(t, []string{"journal entry 1 does not decode"}, f.listDamage(t))
}

func TestCheckFindsEveryShiftedJournalEntry(t *testing.T) {
	f := newBatchFixture(t, 4)
	f.commitLongEntry(t)
	var intact []byte
	f.replaceValue(newKey(prefixEntry, 1, 1), func(value []byte) []byte { intact = value; return value })
	var stored wire.JournalEntry
	require.NoError(t, stored.UnmarshalVT(intact))
	offset, changeLength := bytes.Index(intact, []byte("/frame0200"))-100, stored.Changes[200].SizeVT()+3
	for shift := 1; shift <= changeLength; shift++ {
		if shift > 100 && shift < changeLength-100 {
			continue // These end within the same path.
		}
		f.replaceValue(newKey(prefixEntry, 1, 1), func([]byte) []byte { return slices.Concat(intact[:offset], intact[offset+shift:]) })
		require.Len(t, f.listDamage(t), 1, "shift %d", shift)
	}
}

// commitPagedFiles saves an original with pageCount equal pages, and two copies. It returns their IDs and the key of the page list.
func (f *batchFixture) commitPagedFiles(t *testing.T, pageCount int) (fileIDs []uint64, key []byte) {
	page := bytes.Repeat(block.New([]byte("frame")).AppendPacked(nil), block.PageLength)
	require.Nil(t, f.applyCommands(&journalpb.Command{Namespace: 1, User: "ana", Action: &journalpb.Command_StagePage{StagePage: &journalpb.StagePage{Blocks: page}}})[0].Refusal)
	pageHashes := bytes.Repeat(computeHash(page), pageCount)
	for _, path := range []string{"original", "first copy", "second copy"} {
		result := f.commitOperations(&operation{Op: string(api.OpPut), Path: path, PageHashes: pageHashes})
		require.Nil(t, result.Refusal)
		fileIDs = append(fileIDs, result.FileIds[0])
	}
	return fileIDs, newHashKey(prefixPagedContent, 1, computeHash(pageHashes))
}

func TestPageListWithTooLowACountIsFoundAndNeverReadsAsEmpty(t *testing.T) {
	f := newBatchFixture(t, 4)
	fileIDs, key := f.commitPagedFiles(t, minLargeValueBytes/block.HashSize)
	require.Empty(t, f.listDamage(t))
	f.replaceValue(key, func(value []byte) []byte {
		paged := decodeRecord[journalpb.PagedContent](value)
		paged.ReferenceCount--
		return encodeRecord(paged)
	})
	require.Len(t, f.listDamage(t), 1)
	require.Contains(t, f.listDamage(t)[0], "3 revisions share the content")

	f.purgeAndErase(t, fileIDs[1])
	f.purgeAndErase(t, fileIDs[2])
	require.Equal(t, []string{fmt.Sprintf(`revision 1 of "original" (file ID %d) has no page list, so its content is lost`, fileIDs[0])}, f.listDamage(t))
	require.Equal(t, api.CodeInternal, f.getQueryCode(&journalpb.Query{Type: journalpb.Query_OPEN_FILE, Path: "original"}))
	copyCommand := newCommitCommand(1, &operation{Op: string(api.OpCopy), Path: "third copy", SourceFileId: fileIDs[0]})
	require.Equal(t, api.CodeInternal, f.getQueryCode(&journalpb.Query{Type: journalpb.Query_PREVIEW_COMMIT, Command: copyCommand}))
	require.ErrorContains(t, WalkExportedTree(f.state, 1, func(ExportedEntry) error { return nil }), `"original"`)

	f.purgeAndErase(t, fileIDs[0])
	require.Empty(t, f.listDamage(t))
}

func TestCommandThatReadsADamagedPageListIsRefused(t *testing.T) {
	f := newBatchFixture(t, 4)
	fileIDs, key := f.commitPagedFiles(t, 2)
	f.replaceValue(key, func(value []byte) []byte { return value[:len(value)-1] })
	results := f.applyCommands(
		newCommitCommand(1, newPutOperation("refused", 0), &operation{Op: string(api.OpCopy), Path: "third copy", SourceFileId: fileIDs[0]}),
		newCommitCommand(1, newPutOperation("accepted", 0)),
	)
	require.EqualValues(t, api.CodeInternal, results[0].Refusal.GetCode())
	require.EqualValues(t, 4, results[1].Seq)
	require.Equal(t, api.CodeNotFound, f.getQueryCode(&journalpb.Query{Type: journalpb.Query_STAT_FILE, Path: "refused"}))
	f.purgeAndErase(t, fileIDs[0])
	require.Len(t, f.listDamage(t), 1)
}
