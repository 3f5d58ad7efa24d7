package multiraft

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestNothingIsQuarantinedWhileTheWholeDiskIsUnreadable(t *testing.T) {
	for expectedName, probeError := range map[string]error{StateDirectory: syscall.EIO, StateDirectory + damagedSuffix: nil} {
		disk := vfs.NewMem()
		quarantine := damageQuarantine{filesystem: disk, dataDirectory: "/", probeDisk: func() error { return probeError }}
		require.NoError(t, disk.MkdirAll(quarantine.getStatePath(), 0o700))
		var err error
		for range maxReadFailureCount {
			err = quarantine.handleFailure(&fs.PathError{Op: "read", Path: "/state/MANIFEST", Err: syscall.EIO})
		}
		names, listError := disk.List("/")
		require.NoError(t, listError)
		require.Equal(t, []string{expectedName}, names)
		require.ErrorIs(t, err, probeError)
	}
}
