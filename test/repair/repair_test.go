package repair

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// slowRepair keeps a backlog until resetRepairRate, so that a test can inject a fault during repair.
var slowRepair = map[string]string{"repair.min_rate": "64KiB", "repair.max_rate": "64KiB", "repair.last_copy_rate": "64KiB"}

func (c *cluster) resetRepairRate() { c.updateSetting("repair.min_rate", "64MiB") }

func (c *cluster) waitForBacklog() (controlLeader *localcluster.Node) {
	c.waitForStatus("a repair backlog is visible", func(status api.Cluster) bool {
		controlLeader = c.FindNode(status.Groups[0].Leader)
		return controlLeader != nil && status.Repair.PendingBlocks > 0 && status.Repair.RemainingSeconds > 0
	})
	return controlLeader
}

func (c *cluster) restartNode(target *localcluster.Node) {
	require.NoError(c.t, target.Kill())
	require.NoError(c.t, target.Start())
	require.NoError(c.t, target.WaitUntilReady(c.t.Context()))
}

func TestRepairFinishesAfterALeaderRestartAndASecondDeath(t *testing.T) {
	c := startCluster(t, localcluster.Options{StorageNodeCount: 10, PartitionCount: 32, Settings: slowRepair})
	c.saveFile("render.mov", 0, 6000)
	stopWriter := c.startWriter()
	storageNodes := c.ListNodes(node.RoleStorage)
	require.NoError(t, storageNodes[0].Wipe())
	c.waitUntilOut(storageNodes[0].ID)
	controlLeader := c.waitForBacklog()
	require.NoError(t, storageNodes[1].Wipe())
	c.restartNode(controlLeader)
	c.waitUntilOut(storageNodes[1].ID)
	c.resetRepairRate()
	c.WaitUntilHealthy()
	stopWriter()
	c.requireIntact()
}

func TestNodesRejoinWithEmptyAndOldDisks(t *testing.T) {
	c := startCluster(t, localcluster.Options{Settings: map[string]string{"repair.out_delay": "1h"}})
	c.saveFile("before", 0, 300)
	emptied, rolledBack := c.ListNodes(node.RoleStorage)[0], c.ListNodes(node.RoleStorage)[1]
	oldDisk := t.TempDir()
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(rolledBack.DataDirectory)))
	c.saveFile("after", 0, 300)

	stopWriter := c.startWriter()
	require.NoError(t, emptied.Wipe())
	require.NoError(t, rolledBack.Wipe())
	require.NoError(t, os.CopyFS(rolledBack.DataDirectory, os.DirFS(oldDisk)))
	c.restartNode(emptied)
	c.restartNode(rolledBack)
	c.WaitUntilHealthy()
	stopWriter()
	c.requireIntact()
	c.waitForThreeCopies()
}

func TestInterruptedRebalanceAndDrainKeepThreeCopiesThroughout(t *testing.T) {
	c := startCluster(t, localcluster.Options{PartitionCount: 32, Settings: slowRepair})
	c.saveFile("render.mov", 0, 2000)
	stopWriter := c.startWriter()
	drained := c.ListNodes(node.RoleStorage)[0]
	added, err := c.AddNode(t.Context(), node.RoleStorage, "")
	require.NoError(t, err)
	require.NoError(t, c.Admin.SetNodeDraining(t.Context(), drained.ID, true))
	c.waitForBacklog()
	c.restartNode(added)
	c.resetRepairRate()
	for _, target := range []*localcluster.Node{drained, added, drained} {
		c.restartNode(target)
		c.waitForStatus("all nodes are up", func(status api.Cluster) bool {
			return !slices.ContainsFunc(status.Nodes, func(listed api.Node) bool { return listed.State != "up" })
		})
		report := c.runFsck()
		require.False(t, report.Damaged, "skipped nodes: %v", report.SkippedNodes)
	}
	c.waitForStatus("the drain has ended", func(status api.Cluster) bool {
		return slices.ContainsFunc(status.Nodes, func(listed api.Node) bool { return listed.ID == drained.ID && listed.AssignmentCount == 0 })
	})
	require.NoError(t, drained.Wipe())
	stopWriter()
	c.requireIntact()
	c.waitForThreeCopies()
}
