package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func (c *cluster) restartStorageNodes(nodes []*localcluster.Node, changeFiles func(*localcluster.Node)) {
	require.NoError(c.t, localcluster.ForEachNode(nodes, (*localcluster.Node).Stop))
	for _, stopped := range nodes {
		changeFiles(stopped)
	}
	c.StartNodes(nodes...)
}

func TestCopiesThatAreMissingAtAStartStopCounting(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"segments/*.seg", "segments/*"} {
		t.Run(pattern, func(t *testing.T) {
			c, members := startClusterWithOnePartition(t, 3)
			c.saveSmallFile()
			c.fillDisks(members)
			c.restartStorageNodes(members[:2], func(stopped *localcluster.Node) { c.damageFiles(stopped.DataDirectory, pattern, "deletion") })
			c.waitForStatus("all nodes serve, and the partition counts one copy", func(status api.Cluster) bool {
				return status.Partitions.Critical == 1 && status.Repair.PendingBlocks == 2 && countNodes(status, node.RoleStorage, "up") == 3
			})
			c.setStorageConditions(fault.Conditions{})
			c.WaitUntilHealthy()
			require.Len(t, c.findHolders(c.contents["file-0"]), 3)
		})
	}
}

func TestQuarantineIsReportedAlthoughItsNodesRestartAtOnce(t *testing.T) {
	t.Parallel()
	c, members := startClusterWithOnePartition(t, 3)
	c.saveSmallFile()
	c.fillDisks(members)
	c.corruptCopies(c.contents["file-0"], 2)
	_, err := c.Admin.RunFsck(t.Context(), api.FsckRequest{})
	require.NoError(t, err)
	c.restartStorageNodes(members, func(*localcluster.Node) {})
	c.waitForStatus("all nodes serve, and the partition counts one copy", func(status api.Cluster) bool {
		require.False(t, status.Healthy)
		return status.Partitions.Critical == 1 && status.Partitions.Incomplete == 0 && status.Repair.PendingBlocks == 2
	})
}
