package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestCommitOfVersion2DeletesAStaleLog(t *testing.T) {
	f, databases := newBatchFixture(t, 2), &journalpb.Databases{ClassifiesPreviousVersions: true}
	newPut := func(path string, baseRevision uint64, content string) *operation {
		blocks := block.List{block.New([]byte("SQLite format 3\x00" + content)).Ref}
		contentID := blocks.ContentID()
		databases.ContentIds = append(databases.ContentIds, contentID[:]...)
		return &operation{Op: "put", Path: path, BaseRevision: baseRevision, Blocks: blocks.Pack()}
	}
	require.Nil(t, f.commitOperations(newPut("db", 0, "first"), newPut("db-wal", 0, "log")).Refusal)
	command := newCommitCommand(1, newPut("db", 1, "second"))
	command.GetCommit().Databases = databases
	require.Nil(t, f.applyCommands(command)[0].Refusal)
	answer := AnswerQuery(f.state, &journalpb.Query{Type: journalpb.Query_STAT_FILE, Namespace: 1, User: "ana", Path: "db-wal"})
	require.Equal(t, "not_found", answer.Refusal.GetCode())
}
