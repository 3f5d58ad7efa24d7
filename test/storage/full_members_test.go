package storage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

// startClusterWithOnePartition returns the members of the partition too.
func startClusterWithOnePartition(t *testing.T, storageNodeCount int) (*cluster, []*localcluster.Node) {
	c := startClusterWithOptions(t, localcluster.Options{
		StorageNodeCount: storageNodeCount, DomainCount: storageNodeCount, PartitionCount: 1,
		Settings: map[string]string{"repair.out_delay": "2s", "storage.min_hedge_delay": "2s"},
	})
	partitions, err := c.Admin.ListPartitions(t.Context())
	require.NoError(t, err)
	var members []*localcluster.Node
	for _, nodeID := range partitions[0].Members {
		members = append(members, c.FindNode(nodeID))
	}
	return c, members
}

func (c *cluster) fillDisks(nodes []*localcluster.Node) {
	for _, filled := range nodes {
		require.NoError(c.t, filled.SetConditions(fault.Conditions{IsDiskFull: true}))
	}
	c.waitForStatus("the disks are full", func(status api.Cluster) bool {
		return status.Healthy && len(slices.DeleteFunc(status.Nodes, func(listed api.Node) bool { return !listed.IsFull })) == len(nodes)
	})
}

// findHolders returns the storage nodes whose segments contain content.
func (c *cluster) findHolders(content []byte) (holders []*localcluster.Node) {
	for path := range c.findCopies(content) {
		if holder := c.FindNode(filepath.Base(filepath.Dir(filepath.Dir(path)))); !slices.Contains(holders, holder) {
			holders = append(holders, holder)
		}
	}
	return holders
}

func (c *cluster) destroyNode(destroyed *localcluster.Node) {
	require.NoError(c.t, destroyed.Kill())
	require.NoError(c.t, os.RemoveAll(filepath.Join(destroyed.DataDirectory, segment.DirectoryName)))
}

func TestBlockThatIsOnlyOnStandbysIsRepaired(t *testing.T) {
	t.Parallel()
	c, members := startClusterWithOnePartition(t, 7)
	c.fillDisks(members)
	c.saveSmallFile()
	content := c.contents["file-0"]
	c.destroyNode(c.findHolders(content)[0])
	c.waitForStatus("the block has three copies", func(status api.Cluster) bool { return status.Healthy && len(c.findHolders(content)) == 3 })
	c.requireReadable()
}

func TestClusterIsUnhealthyWhileFullMembersCannotReplaceCorruptCopies(t *testing.T) {
	t.Parallel()
	c, members := startClusterWithOnePartition(t, 3)
	c.saveSmallFile()
	c.fillDisks(members)
	c.corruptCopies(c.contents["file-0"], 2)
	report, err := c.Admin.RunFsck(t.Context(), api.FsckRequest{})
	require.NoError(t, err)
	require.True(t, report.Damaged)
	c.waitForStatus("the partition counts one copy", func(status api.Cluster) bool {
		require.False(t, status.Healthy)
		return status.Partitions.Critical == 1 && !slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmUncheckedBlocks })
	})
	c.setStorageConditions(fault.Conditions{})
	c.WaitUntilHealthy()
	require.Len(t, c.findHolders(c.contents["file-0"]), 3)
}
