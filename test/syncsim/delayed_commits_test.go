package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func TestDelayedAttemptOfARefusedCommitIsTheBaseOfTheNextSave(t *testing.T) {
	type variant struct {
		filePath string
		code     api.Code
	}
	runVariants(t, snapshot{"job/cut": "r1"}, map[string]variant{
		"edit, forbidden": {"job/cut", api.CodeForbidden}, "edit, full": {"job/cut", api.CodeStorageFull}, "new file": {"job/new", api.CodeStorageFull},
	}, func(t *testing.T, w *world, _, ben *device, current variant) {
		var attempts []client.Commit
		ben.intercept = func(operation, _ string) error {
			if operation != "commit" {
				return nil
			}
			attempts = append(attempts, ben.lastCommit)
			return api.NewProblem(current.code, "the commit and its cancellation are refused without a record")
		}
		ben.editFile(current.filePath, "first")
		w.runFor(time.Second)
		ben.editWhileStopped(func() { ben.writeFile(current.filePath, "second") })
		result, err := ben.server.Commit(t.Context(), w.namespace, attempts[0])
		require.NoError(t, err)
		ben.intercept, w.committedSeq = nil, result.Seq
		require.Equal(t, "second", w.requireConvergence()[current.filePath])
		require.Empty(t, w.listConflicts())
	})
}
