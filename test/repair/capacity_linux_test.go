package repair

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var (
	filledNodeCount = flag.Int("filled-nodes", 10, "number of storage nodes that the test of unequal disks fills")
	diskUnit        = flag.Int("disk-mib", 12, "size of the smallest disk in the tests of capacity")
)

// largeBlockSize is the smallest size at which a move must free its space.
const largeBlockSize = 64 << 10

// mountDisk mounts a filesystem of unitCount times -disk-mib at directory, or skips the test.
func mountDisk(t *testing.T, directory string, unitCount int) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%dm,mode=700", unitCount**diskUnit)); err != nil {
		prerequisite.ReportMissing(t, "tmpfs mounts are not permitted: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
}

// startClusterOnDisks starts one storage node for each element of unitCounts, on a filesystem of that size.
func startClusterOnDisks(t *testing.T, options localcluster.Options, unitCounts ...int) *cluster {
	options.Directory, options.StorageNodeCount = t.TempDir(), len(unitCounts)
	for index, unitCount := range unitCounts {
		mountDisk(t, filepath.Join(options.Directory, "nodes", fmt.Sprint("storage-", index)), unitCount)
	}
	options.Settings = map[string]string{"block.size": fmt.Sprint(largeBlockSize)}
	return startCluster(t, options)
}

func (c *cluster) addNodeOnDisk(unitCount int) {
	added, err := c.PlanNode(node.RoleStorage, "")
	require.NoError(c.t, err)
	mountDisk(c.t, added.DataDirectory, unitCount)
	require.NoError(c.t, added.Start())
}

// measureFills returns the used share of each storage node's filesystem, and of their sum.
func (c *cluster) measureFills() (fills []float64, totalFill float64) {
	var usedBlocks, totalBlocks float64
	for _, storageNode := range c.ListNodes(node.RoleStorage) {
		var usage unix.Statfs_t
		require.NoError(c.t, unix.Statfs(storageNode.DataDirectory, &usage))
		fills = append(fills, float64(usage.Blocks-usage.Bavail)/float64(usage.Blocks))
		usedBlocks, totalBlocks = usedBlocks+float64(usage.Blocks-usage.Bavail), totalBlocks+float64(usage.Blocks)
	}
	return fills, usedBlocks / totalBlocks
}

// trySave saves a new file of 512 KiB.
func (c *cluster) trySave() error {
	saved := revision{seed: int(c.lastSeed.Add(1)), blockCount: 8 * largeBlockSize / blockSize}
	saved.path = fmt.Sprint("frame-", saved.seed)
	result, err := c.Admin.WriteFile(c.t.Context(), c.namespace, saved.path, 0, saved.generateContent())
	if saved.seq = result.Revision; err == nil {
		c.revisions = append(c.revisions, saved)
	}
	return err
}

func (c *cluster) fillDisks(fill float64) {
	for _, totalFill := c.measureFills(); totalFill < fill; _, totalFill = c.measureFills() {
		require.NoError(c.t, c.trySave())
	}
	expectedBytes := uint64(3 * 8 * largeBlockSize * len(c.revisions))
	c.waitForStatus("the nodes have reported their usage", func(status api.Cluster) bool { return status.Capacity.UsedBytes >= expectedBytes })
}

func TestUnequalDisksFillEvenlyAndNewNodesRelieveThem(t *testing.T) {
	unitCounts := make([]int, *filledNodeCount)
	for index := range unitCounts {
		unitCounts[index] = 1 + index%4
	}
	c := startClusterOnDisks(t, localcluster.Options{DomainCount: 5}, unitCounts...)
	c.fillDisks(0.75)
	fills, _ := c.measureFills()
	t.Logf("at a fill of 0.75: %.2f", fills)
	require.Less(t, slices.Max(fills), 0.95, "a disk is full")
	err := c.trySave()
	for err == nil {
		err = c.trySave()
	}
	require.Equal(t, api.CodeStorageFull, api.GetCode(err), err)
	fills, totalFill := c.measureFills()
	t.Logf("the first save was refused at a fill of %.3f: %.2f", totalFill, fills)
	require.GreaterOrEqual(t, totalFill, 0.9)
	c.waitForStatus("status shows the fullest disk", func(status api.Cluster) bool {
		return status.Capacity.FullestFill > 0.9 && hasAlarm(status, api.AlarmDiskFull, "storage-")
	})

	joinTime := time.Now()
	for range 5 {
		c.addNodeOnDisk(3)
	}
	testcluster.WaitUntil(t, "saves resume", func() bool { return c.trySave() == nil })
	t.Logf("saves resumed %s after the nodes started", time.Since(joinTime))
	c.waitForStatus("no partition moves", func(status api.Cluster) bool {
		return status.Healthy && status.Rebalance == api.RebalanceProgress{} && status.Capacity.FullestFill < 0.9 && len(status.Alarms) == 0
	})
	fills, totalFill = c.measureFills()
	t.Logf("balanced after %s at a fill of %.3f: %.2f", time.Since(joinTime), totalFill, fills)
	c.requireIntact()
}

func TestRepairFinishesElsewhereWhenItsTargetsFill(t *testing.T) {
	c := startClusterOnDisks(t, localcluster.Options{DomainCount: 7, PartitionCount: 32}, 2, 2, 2, 2, 2, 2, 2)
	c.fillDisks(0.25)
	for key, value := range slowRepair {
		c.updateSetting(key, value)
	}
	storageNodes := c.ListNodes(node.RoleStorage)
	require.NoError(t, storageNodes[0].Kill())
	c.waitUntilOut(storageNodes[0].ID)
	c.waitForBacklog()
	for _, target := range storageNodes[1:3] {
		require.ErrorIs(t, os.WriteFile(filepath.Join(target.DataDirectory, "ballast"), make([]byte, 2**diskUnit<<20), 0o600), unix.ENOSPC)
	}
	c.resetRepairRate()
	c.WaitUntilHealthy()
	c.requireIntact()
}

func TestDrainThatCannotFinishIsRefused(t *testing.T) {
	c := startClusterOnDisks(t, localcluster.Options{DomainCount: 4, PartitionCount: 32}, 1, 1, 1, 1)
	c.fillDisks(0.77)
	refusal := c.RunCLI(c.AdminToken, "node", "drain", "storage-0")
	require.Equal(t, 1, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "do not fit on the other nodes")
	require.NoError(t, c.trySave())

	require.NoError(t, c.FindNode("storage-3").Kill())
	c.waitUntilOut("storage-3")
	refusal = c.RunCLI(c.AdminToken, "node", "remove", "storage-0")
	require.Equal(t, 1, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "the storage nodes that are up span 2 failure domains")
	// Three nodes cannot hold the data of four.
	c.waitForStatus("an alarm reports the repair that does not fit", func(status api.Cluster) bool { return hasAlarm(status, api.AlarmUnplaced, "storage-3") })
}
