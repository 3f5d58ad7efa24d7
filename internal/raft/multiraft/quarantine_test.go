package multiraft_test

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// restartWithReadErrors restarts node 0 with up to maxFailureCount failing reads of the paths that
// contain pathPart. They stop when data is quarantined, which the result reports once the node serves.
func restartWithReadErrors(t *testing.T, pathPart string, maxFailureCount int64) bool {
	cluster := startCluster(t, 3, 3)
	cluster.commitKeys(5)
	cluster.nodes[0].stop()
	var failureCount atomic.Int64
	var isQuarantined atomic.Bool
	cluster.nodes[0].diskFault.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpRename:
			if operation.Path == "/state" || operation.Path == pathPart {
				isQuarantined.Store(true)
			}
		case errorfs.OpFileRead, errorfs.OpFileReadAt:
			if !isQuarantined.Load() && strings.Contains(operation.Path, pathPart) && failureCount.Add(1) <= maxFailureCount {
				return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
			}
		}
		return nil
	})))
	cluster.startNode(0)
	cluster.requireKeys(0)
	cluster.waitUntilConverged()
	require.Positive(t, failureCount.Load())
	return isQuarantined.Load()
}

func TestNodeWithAnUnreadableFileRejoins(t *testing.T) {
	for _, pathPart := range []string{"/raft-1.log", "MANIFEST", "OPTIONS", ".sst"} {
		t.Run(pathPart, func(t *testing.T) { require.True(t, restartWithReadErrors(t, pathPart, 1<<62)) })
	}
}

func TestTransientReadErrorsQuarantineNothing(t *testing.T) {
	for _, pathPart := range []string{"/raft-1.log", "MANIFEST", "OPTIONS", ".sst"} {
		t.Run(pathPart, func(t *testing.T) { require.False(t, restartWithReadErrors(t, pathPart, 3)) })
	}
}
