package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestLastVersionIsListedInParts(t *testing.T) {
	f := newBatchFixture(t, 5)
	const pageCount, limit = 3, 700
	fileIDs, key := f.commitPagedFiles(t, pageCount)
	query := &journalpb.Query{Type: journalpb.Query_LIST_LAST_VERSION_BLOCKS, Namespace: 1, User: "root", IsAdministrator: true, FileId: fileIDs[0], Limit: limit}
	blockCount := 0
	for hasMore := true; hasMore; {
		answer := AnswerQuery(f.state, query)
		require.Nil(t, answer.Refusal)
		refs, err := block.UnpackList(answer.Blocks)
		require.NoError(t, err)
		require.LessOrEqual(t, len(refs), limit)
		if blockCount == 0 { // A later version must not replace the one that is being listed.
			require.Nil(t, f.commitOperations(newPutOperation("original", answer.Seq)).Refusal)
		}
		hasMore, blockCount, query.Seq, query.Offset = answer.HasMore, blockCount+len(refs), answer.Seq, query.Offset+uint64(refs.Size())
	}
	require.Equal(t, pageCount*block.PageLength, blockCount)

	require.Empty(t, f.getQueryCode(&journalpb.Query{Type: query.Type, FileId: 1000}))
	f.state.Delete(key)
	require.Equal(t, api.CodePurged, f.getQueryCode(&journalpb.Query{Type: query.Type, FileId: fileIDs[1]}), "an absent page list is not an empty file")
}
