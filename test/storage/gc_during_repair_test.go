package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestCycleIsIncompleteWhileARepairCarriesPurgedContent(t *testing.T) {
	t.Parallel()
	const blockSize = 4 << 20
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, PartitionCount: 1, Settings: map[string]string{
		"block.size": "4MiB", "gc.grace_period": "0s", "gc.trash_period": "0s", "purge.enabled": "true",
	}})
	content := testcluster.GenerateContent(0, blockSize)
	marker := content[:64]
	require.NoError(t, c.saveFile("purged", content))

	// The block would take 256 s on these links, so it stays in transit until their limit is removed.
	emptied := c.FindNode("storage-0")
	require.NoError(t, emptied.Wipe())
	c.setStorageConditions(fault.Conditions{Links: []fault.LinkConditions{{Addresses: []string{emptied.Address}, BytesPerSecond: 16 << 10}}})
	c.StartNodes(emptied)
	c.waitForStatus("the repair has begun", func(status api.Cluster) bool { return status.Repair.PendingBytes >= blockSize })
	_, err := c.Admin.Purge(t.Context(), c.namespace, "purged")
	require.NoError(t, err)

	runCycle := func() (isComplete bool) {
		report, err := c.Admin.RunGC(t.Context(), api.GCRequest{})
		require.NoError(t, err)
		return report.DeferredPartitions == 0 && len(report.SkippedNodes) == 0
	}
	isComplete := false
	testcluster.WaitUntil(t, "the sources have erased their copies", func() bool {
		isComplete = runCycle()
		return isComplete || len(c.findCopies(marker)) == 0
	})
	c.setStorageConditions(fault.Conditions{})
	c.waitForStatus("the repair has ended", func(status api.Cluster) bool { return status.Healthy && status.Repair.PendingBytes == 0 })
	t.Logf("the cycle's completion is %t, and the repair has left %d copies", isComplete, len(c.findCopies(marker)))
	testcluster.WaitUntil(t, "a cycle is complete", func() bool { return isComplete || runCycle() })
	require.Empty(t, c.findCopies(marker), "after the first complete cycle")
}
