package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func countNodes(status api.Cluster, role node.Role, state string) (count int) {
	for _, listed := range status.Nodes {
		if listed.Role == string(role) && listed.State == state {
			count++
		}
	}
	return count
}

func (c *cluster) saveSmallFile() {
	require.NoError(c.t, c.saveFile(fmt.Sprint("file-", len(c.contents)), testcluster.GenerateContent(len(c.contents), 1000)))
}

func TestStorageAndMetadataNodesWithHungDisksAreReplaced(t *testing.T) {
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 5, MetadataNodeCount: 4, VoterCount: 3, Settings: map[string]string{
		"storage.disk_failure_timeout": "5s", "repair.out_delay": "1s",
	}})
	status, err := c.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	for _, nodeID := range []string{"storage-0", status.Groups[0].Leader} {
		require.NoError(t, c.FindNode(nodeID).SetConditions(fault.Conditions{SyncDelay: time.Hour}))
	}
	c.waitForStatus("both nodes are replaced", func(status api.Cluster) bool {
		c.saveSmallFile()
		return status.Healthy && countNodes(status, node.RoleStorage, "out") == 1 && countNodes(status, node.RoleMetadata, "out") == 1
	})
	c.requireReadable()
}

// partitionDomains cuts two domains from two others. The fifth reaches all.
func (c *cluster) partitionDomains() {
	sides := map[string]int{"rack-0": -1, "rack-1": -1, "rack-2": 1, "rack-3": 1}
	for _, source := range c.Nodes {
		var conditions fault.Conditions
		for _, destination := range c.Nodes {
			if sides[source.Domain]*sides[destination.Domain] < 0 {
				conditions.BlockedAddresses = append(conditions.BlockedAddresses, destination.Address)
			}
		}
		require.NoError(c.t, source.SetConditions(conditions))
	}
}

func TestSavesSucceedDuringAPartialPartition(t *testing.T) {
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 5, GatewayCount: 4})
	c.partitionDomains()
	c.waitForStatus("one side is down", func(status api.Cluster) bool {
		c.saveSmallFile()
		return slices.ContainsFunc(status.Nodes, func(listed api.Node) bool { return listed.State != "up" })
	})
	for range 5 {
		require.NoError(t, c.saveNewFile())
	}
	for _, member := range c.Nodes {
		require.NoError(t, member.SetConditions(fault.Conditions{}))
	}
	c.WaitUntilHealthy()
	c.requireReadable()
}
