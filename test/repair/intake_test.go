package repair

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// startIntakeCluster returns a cluster of eight storage nodes whose one intake set takes every small block, and that set.
func startIntakeCluster(t *testing.T, writeBackInterval string) (*cluster, []string) {
	c := startCluster(t, localcluster.Options{StorageNodeCount: 8, PartitionCount: 16, Settings: map[string]string{
		"storage.nodes_per_intake_set": "8", "storage.write_topology": "intake", "storage.write_back_interval": writeBackInterval, "storage.min_hedge_delay": "10s",
	}})
	partitions, err := c.Admin.ListPartitions(t.Context())
	require.NoError(t, err)
	require.Len(t, partitions[0].Intake, 3)
	// The gateway's map may not show yet that every partition is reconciled.
	for attempt := 0; ; attempt++ {
		saved := c.saveFile(fmt.Sprint("probe-", attempt), 0, 64)
		if c.countRecordsOn(partitions[0].Intake, saved) == 3*saved.blockCount {
			return c, partitions[0].Intake
		}
		require.Less(t, attempt, 1000, "no save went to the intake nodes")
	}
}

func (c *cluster) countRecordsOn(nodeIDs []string, saved revision) (count int) {
	var hashes []block.Hash
	for data := range slices.Chunk(saved.generateContent(), blockSize) {
		hashes = append(hashes, block.Sum(data))
	}
	c.visitRecords(func(holder *localcluster.Node, _ *os.File, hash block.Hash, _ int64) {
		if slices.Contains(nodeIDs, holder.ID) && slices.Contains(hashes, hash) {
			count++
		}
	})
	return count
}

func TestBlocksOnIntakeNodesSurviveTheLossOfTwoOfThem(t *testing.T) {
	c, intake := startIntakeCluster(t, "1000h")
	c.requireIntact()
	c.updateSetting("storage.min_hedge_delay", "")
	for _, nodeID := range intake[:2] {
		require.NoError(t, c.FindNode(nodeID).Kill())
	}
	c.saveFile("after", 0, 64)
	c.waitUntilOut(intake[0])
	c.waitUntilOut(intake[1])
	c.updateSetting("storage.write_back_interval", "1s")
	c.waitForThreeCopies()
	c.requireIntact()
}

func TestPurgeErasesBlocksFromIntakeNodesDuringWriteBacks(t *testing.T) {
	c, _ := startIntakeCluster(t, "1s")
	stopWriter := c.startWriter()
	purged := revision{seed: -1, blockCount: 64}
	_, err := c.Admin.WriteFile(t.Context(), c.namespace, "purged", 0, purged.generateContent())
	require.NoError(t, err)
	_, err = c.Admin.Purge(t.Context(), c.namespace, "purged")
	require.NoError(t, err)
	for report := (api.GCReport{DeferredPartitions: 1}); report.DeferredPartitions > 0; {
		report = c.runGC()
		require.Empty(t, report.SkippedNodes)
	}
	stopWriter()
	var nodeIDs []string
	for _, listed := range c.Nodes {
		nodeIDs = append(nodeIDs, listed.ID)
	}
	require.Zero(t, c.countRecordsOn(nodeIDs, purged))

	c.updateSetting("storage.nodes_per_intake_set", "0")
	c.waitForThreeCopies()
	c.requireIntact()
}
