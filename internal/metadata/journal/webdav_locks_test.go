package journal_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestExplicitLockOutlastsAnEarlierLease(t *testing.T) {
	for _, isExpiry := range []bool{false, true} {
		f := newFixture(t)
		file := f.mustCommit(newPut("f", 0, nil)).Files[0]
		acquisition := &shard.WebDAVCommand{FileId: uint64(file.FileID), AcquiredLease: &shard.Lease{Token: "a"}, LeaseNanos: int64(time.Minute)}
		require.NoError(t, f.client.UpdateWebDAVState(f.ctx, f.editor, acquisition))
		_, err := f.client.AcquireLock(f.ctx, f.editor, "f")
		require.NoError(t, err)
		end := &shard.WebDAVCommand{FileId: uint64(file.FileID), ReleasedToken: "a"}
		if isExpiry {
			f.now, end.ReleasedToken = f.now.Add(time.Hour), ""
		}
		require.NoError(t, f.client.UpdateWebDAVState(f.ctx, f.editor, end))
		f.requireRefusal(api.CodeLocked, newDelete("f", file.Revision))
	}
}
