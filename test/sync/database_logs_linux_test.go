package sync

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
)

func testDatabaseReplacement(t *testing.T, ana, _ *device) {
	const signature = "SQLite format 3\x00"
	var directory string
	var hasConflict bool
	statFile := func(name string) api.FileInfo {
		file, _ := ana.Stat(t.Context(), ana.namespace, client.Query{Path: directory + name})
		return file
	}
	commit := func(request client.Commit, operations ...api.Operation) api.Seq {
		request.Operations = operations
		result, err := ana.Commit(t.Context(), ana.namespace, request)
		require.False(t, hasConflict, "an earlier commit in %q conflicted", directory)
		if hasConflict = api.GetCode(err) == api.CodeConflict; hasConflict {
			require.ErrorContains(t, err, "db-wal")
		} else {
			require.NoError(t, err, directory)
		}
		return result.Seq
	}
	apply := func(operations ...api.Operation) api.Seq { return commit(client.Commit{}, operations...) }
	newOperation := func(op api.Op, name string) api.Operation {
		return api.Operation{Op: op, Path: directory + name, BaseRevision: statFile(name).Revision}
	}
	// newPut claims content that the namespace already has, so that the commit carries no header.
	newPut := func(name, content string) api.Operation {
		_, err := ana.WriteFile(t.Context(), ana.namespace, "content/"+client.NewIdempotencyKey(), 0, []byte(content))
		require.NoError(t, err)
		operation := newOperation(api.OpPut, name)
		operation.Blocks = []api.BlockClaim{{Ref: block.New([]byte(content)).Ref}}
		return operation
	}
	newCopy := func(source string) api.Operation {
		operation := newOperation(api.OpCopy, "db")
		operation.Source = directory + source
		return operation
	}
	newMove := func(source, destination string) api.Operation {
		operation := newOperation(api.OpMove, source)
		operation.Destination = directory + destination
		return operation
	}
	restore := func(seq api.Seq) {
		operation := newOperation(api.OpRestore, "db")
		operation.SourceRevision = seq
		apply(operation)
	}
	var seqWithoutLog, seqWithLog api.Seq
	for _, test := range []struct {
		name       string
		isAccepted bool
		replace    func()
	}{
		{"put", false, func() { apply(newPut("db", signature+"new")) }},
		{"put of many blocks", false, func() {
			_, err := ana.WriteFile(t.Context(), ana.namespace, directory+"db", statFile("db").Revision, []byte(signature+strings.Repeat("x", 3<<20)))
			require.ErrorContains(t, err, "db-wal")
			hasConflict = api.GetCode(err) == api.CodeConflict
		}},
		{"copy", false, func() { apply(newCopy("other")) }},
		{"restore", false, func() { restore(seqWithoutLog) }},
		{"delete and move", false, func() { apply(newOperation(api.OpDelete, "db"), newMove("other", "db")) }},
		{"two moves", false, func() { apply(newMove("db", "backup")); apply(newMove("other", "db")) }},
		{"put and move of the parent", false, func() {
			parent := api.Operation{Op: api.OpMove, Path: strings.TrimSuffix(directory, "/"), BaseRevision: seqWithLog, Destination: "moved"}
			apply(newPut("db", signature+"new"), parent)
		}},
		{"put of equal content", true, func() { apply(newPut("db", signature+"current")) }},
		{"put of no database", true, func() { apply(newPut("db", "notes that are longer than a header")) }},
		{"put with its log", true, func() { apply(newPut("db", signature+"new"), newPut("db-wal", "new log")) }},
		{"keep_logs", true, func() { commit(client.Commit{KeepLogs: true}, newPut("db", signature+"new")) }},
		{"copy with an equal log", true, func() { apply(newPut("other-wal", "log")); apply(newCopy("other")) }},
		{"restore with an equal log", true, func() {
			commit(client.Commit{KeepLogs: true}, newPut("db", signature+"new"))
			restore(seqWithLog)
		}},
		{"move away and back", true, func() { apply(newMove("db", "backup")); apply(newMove("backup", "db")) }},
		{"undelete", true, func() { apply(newOperation(api.OpDelete, "db")); restore(seqWithLog) }},
	} {
		directory, hasConflict = test.name+"/", false
		seqWithoutLog = apply(newPut("db", signature+"first"), newPut("other", signature+"other"))
		seqWithLog = apply(newPut("db", signature+"current"), newPut("db-wal", "log"))
		test.replace()
		assert.Equal(t, test.isAccepted, !hasConflict, test.name)
		assert.NotZero(t, statFile("db-wal").Revision, test.name)
	}
}
