package multiraft_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

func TestStaleMapOfARestoreDisplacesNoReplica(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	cluster.commitKeys(3)
	host := cluster.nodes[0].host
	restoredLineage := multiraft.Lineage(0).NewSuccessor(time.Now(), 1)
	isDisplaced := func() bool { return len(host.ListDisplacedDirectories()) > 0 }

	var checkCount atomic.Int64
	host.FollowLineage(restoredLineage, func() bool {
		checkCount.Add(1)
		return true
	})
	cluster.waitUntil("the host has checked the lineage", func() bool { return checkCount.Load() >= 3 || isDisplaced() })
	require.Empty(t, host.ListDisplacedDirectories())
	cluster.requireKeys(0)

	host.FollowLineage(restoredLineage, func() bool { return false })
	cluster.waitUntil("a current map displaces the replicas", isDisplaced)
}
