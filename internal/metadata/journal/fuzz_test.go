package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// FuzzCommandAndQuery checks that no request stops a replica or changes an acknowledged revision.
func FuzzCommandAndQuery(fuzzer *testing.F) {
	operations := []api.Operation{
		newPut("d/f", 1, newBlocks("seed", 1)), newMove("d", 2, "e"), newDelete("d", 2),
		{Op: api.OpCopy, Path: "copy", Source: "d/f"}, {Op: api.OpRestore, Path: "g", SourceRevision: 1},
	}
	for queryType := range len(journalpb.Query_Type_name) {
		commit := &journalpb.Commit{Operations: []*journalpb.Operation{journalpb.NewOperation(&operations[queryType%len(operations)])}}
		command := &journalpb.Command{Namespace: 7, User: "olga", Action: &journalpb.Command_Commit{Commit: commit}}
		encoded, err := (&journalpb.Query{Type: journalpb.Query_Type(queryType), Namespace: 7, User: "olga", Path: "d", PageToken: "AWQ", Command: command}).MarshalVT()
		require.NoError(fuzzer, err)
		fuzzer.Add(encoded)
	}
	fuzzer.Fuzz(func(t *testing.T, encoded []byte) {
		var query journalpb.Query
		if query.UnmarshalVT(encoded) != nil {
			return
		}
		f := newFixture(t)
		blocks := newBlocks("acknowledged", 40)
		f.mustCommit(newPut("d/f", 0, blocks), newPut("g", 0, nil))
		f.mustCommit(newDelete("g", 1))

		_, err := f.transport.Execute(f.ctx, 0, query.Command)
		require.NoError(t, err)
		_, err = f.transport.Query(f.ctx, 0, &query)
		require.NoError(t, err)
		if query.Command.GetPurge() == nil && query.Command.GetSetMember() == nil {
			require.Equal(t, blocks, f.readBlocks(shard.Selector{Path: "d/f", Seq: 1}))
		}
	})
}
