package statedb

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localdb"
)

// saveUntilFailure returns the last cursor whose durable save has succeeded, and the failure, if any.
func saveUntilFailure(t *testing.T, filesystem *localdb.FailStopFS) (savedCursor api.Seq, _ error) {
	database, err := Open(filesystem, "", slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, err
	}
	state, err := database.Load()
	for err == nil && savedCursor < 6 {
		state.Cursor++
		if err = errors.Join(database.Save(state, true), database.GetFailure()); err == nil {
			savedCursor = state.Cursor
			require.NoError(t, database.store.Flush()) // Writes a table, the manifest and a new log.
		}
	}
	return savedCursor, errors.Join(err, database.Close())
}

func TestEveryFailedWriteIsReportedAndLosesNoDurableSave(t *testing.T) {
	for failureIndex := int64(1); ; failureIndex++ {
		var writeCount atomic.Int64
		disk := vfs.NewCrashableMem()
		initial, err := Open(disk, "", slog.New(slog.DiscardHandler))
		require.NoError(t, errors.Join(err, initial.Close()))
		filesystem := &localdb.FailStopFS{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && writeCount.Add(1) == failureIndex {
				return syscall.EIO
			}
			return nil
		}))}
		savedCursor, saveErr := saveUntilFailure(t, filesystem)
		for _, recovered := range []vfs.FS{disk.CrashClone(vfs.CrashCloneCfg{}), disk} {
			database, err := Open(recovered, "", slog.New(slog.DiscardHandler))
			require.NoError(t, err, "failure at write %d", failureIndex)
			state, err := database.Load()
			require.NoError(t, errors.Join(err, database.Close()), "failure at write %d", failureIndex)
			require.GreaterOrEqual(t, state.Cursor, savedCursor, "failure at write %d", failureIndex)
		}
		if writeCount.Load() < failureIndex {
			require.NoError(t, saveErr)
			return
		}
	}
}
