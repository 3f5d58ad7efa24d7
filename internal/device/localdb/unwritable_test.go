package localdb

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestWritesStallWhileTheDirectoryIsUnwritable(t *testing.T) {
	for _, errno := range []error{syscall.EACCES, syscall.EPERM, syscall.EROFS} {
		failure := errno
		filesystem := &StallingFS{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return failure }))}
		filesystem.OnStall = func() {
			require.ErrorIs(t, filesystem.GetStallError(), errno)
			failure = nil
		}
		file, err := filesystem.ReuseForWrite("1.log", "2.log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		failure = errno
		_, err = file.Write([]byte("record"))
		require.NoError(t, errors.Join(err, file.Close()))
	}
}
