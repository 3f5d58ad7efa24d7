package journal

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// readPages returns every page of the answer to query in namespace 1.
func (f *batchFixture) readPages(t *testing.T, query *journalpb.Query) (pages []*journalpb.Answer) {
	for query.Namespace, query.User = 1, "ana"; len(pages) == 0 || query.PageToken != ""; {
		page := AnswerQuery(f.state, query)
		require.Nil(t, page.Refusal)
		pages, query.PageToken = append(pages, page), page.NextPageToken
	}
	return pages
}

func (f *batchFixture) listChanges(t *testing.T, queryType journalpb.Query_Type, limit uint32) (changes []*wire.Change) {
	for _, page := range f.readPages(t, &journalpb.Query{Type: queryType, Limit: limit}) {
		for _, encoded := range page.Entries {
			changes = append(changes, decodeRecord[wire.JournalEntry](encoded).Changes...)
		}
	}
	return changes
}

func TestInterruptedUndeletionListsAndPlansExactlyItsRemainder(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newBatchFixture(t, FormatVersion), rand.New(rand.NewPCG(seed, 0))
		var seq uint64
		for index := range 40 {
			filePath := "job"
			for range random.IntN(4) {
				filePath += fmt.Sprint("/d", random.IntN(2))
			}
			seq = f.commitOperations(&operation{Op: "put", Path: fmt.Sprint(filePath, "/F", index)}).Seq
		}
		original := f.listChanges(t, journalpb.Query_LIST_TREE, 0)
		require.Nil(t, f.commitOperations(&operation{Op: "delete", Path: "job", BaseRevision: seq}).Refusal)
		for {
			isPresent := map[uint64]bool{rootID: true}
			for _, file := range f.listChanges(t, journalpb.Query_LIST_TREE, 0) {
				isPresent[file.FileId] = true
			}
			var expectedPaths, listedPaths []string
			for _, file := range original {
				if !isPresent[file.FileId] && isPresent[file.ParentId] {
					expectedPaths = append(expectedPaths, file.Path)
				}
			}
			for _, file := range f.listChanges(t, journalpb.Query_LIST_DELETED, 1+random.Uint32N(5)) {
				listedPaths = append(listedPaths, file.Path)
			}
			require.ElementsMatch(t, expectedPaths, listedPaths, "seed %d", seed)

			var steps []*operation
			for _, page := range f.readPages(t, &journalpb.Query{Type: journalpb.Query_PLAN_UNDELETION, Path: "job", Seq: seq, Limit: 1 + random.Uint32N(5)}) {
				for _, step := range page.UndeletionSteps {
					steps = append(steps, step.Operation)
				}
			}
			require.Len(t, steps, len(original)+1-len(isPresent), "seed %d", seed)
			if len(steps) == 0 {
				break
			}
			command := newCommitCommand(1, steps[:min(len(steps), 1+random.IntN(12))]...)
			command.GetCommit().Pins = &journalpb.Pins{ContentIds: original[len(original)-1].ContentId}
			require.Nil(t, f.applyCommands(command)[0].Refusal, "seed %d", seed)
		}
		require.Equal(t, original, f.listChanges(t, journalpb.Query_LIST_TREE, 0), "seed %d", seed)
		for key := range f.state.Scan(newKey(prefixDeletion), newKey(prefixDeletion+1)) {
			require.Fail(t, "a complete undeletion left a key", "seed %d, key %x", seed, key)
		}
	}
}
