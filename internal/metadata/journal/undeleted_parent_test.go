package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestBaseOfAFormerIncarnationOfTheParentIsRefused(t *testing.T) {
	f := newFixture(t)
	jobID := f.mustCommit(api.Operation{Op: api.OpMkdir, Path: "job"}, newPut("job/audio/mix", 0, nil), newPut("other/mix", 0, nil)).Files[0].FileID
	f.mustCommit(newDelete("job", 1))
	f.mustCommit(api.Operation{Op: api.OpRestore, FileID: jobID, SourceRevision: 1})
	moveSeq := f.mustCommit(newMove("other", 1, "job/audio")).Seq

	for _, op := range []api.Op{api.OpPut, api.OpDelete} {
		stale := api.Operation{Op: op, ParentID: jobID, Path: "audio/mix", BaseRevision: 1}
		require.Equal(t, moveSeq, *f.requireRefusal(api.CodeConflict, stale).CurrentRevision)
	}
	f.mustCommit(api.Operation{Op: api.OpPut, ParentID: jobID, Path: "audio/mix", BaseRevision: moveSeq})
}
