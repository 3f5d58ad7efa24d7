package multiraft

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestEveryKindOfReadErrorSelectsItsFileForQuarantine(t *testing.T) {
	quarantine := damageQuarantine{filesystem: vfs.NewMem(), dataDirectory: "/data"}
	for _, testCase := range []struct{ operation, path, expectedPath string }{
		{"readdirent", "/data/state", "/data/state"},
		{"open", "/data/state/MANIFEST-000001", "/data/state"},
		{"stat", "/data/raft-0.log", "/data/raft-0.log"},
		{"readdirent", "/data/state/log-archive", "/data/state/log-archive"},
		{"open", "/data", ""},
		{"write", "/data/raft-0.log", ""},
		{"sync", "/data/state", ""},
	} {
		failure := &fs.PathError{Op: testCase.operation, Path: testCase.path, Err: syscall.EIO}
		require.Equal(t, testCase.expectedPath, quarantine.findUnreadablePath(failure), failure.Error())
	}
}
