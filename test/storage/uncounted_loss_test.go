package storage

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestPartitionStaysSuspectWhileABlockHasFewerCopiesThanCounted(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, PartitionCount: 2})
	c.saveSmallFile()
	nodes, content := c.ListNodes(node.RoleStorage), c.contents["file-0"]
	c.fillDisks(nodes) // Postpones the repair.
	require.NoError(t, localcluster.ForEachNode(nodes[:2], (*localcluster.Node).Kill))
	for path, offset := range c.findCopies(content) {
		if !strings.HasPrefix(path, nodes[2].DataDirectory) {
			require.NoError(t, os.Truncate(path, int64(offset+1))) // Looks like a torn write, so the disk still counts.
		}
	}
	c.StartNodes(nodes[:2]...)
	c.waitForAlarm("1 partitions may have lost blocks")
	c.setStorageConditions(fault.Conditions{})
	c.WaitUntilHealthy()
	require.Len(t, c.findHolders(content), 3)
}
