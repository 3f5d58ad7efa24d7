package storage

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// startMinimalCluster has three storage nodes, so each of them holds every block.
func startMinimalCluster(t *testing.T) *cluster {
	return startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, Settings: map[string]string{"storage.request_timeout": "3s"}})
}

func (c *cluster) waitForAlarm(text string) {
	c.waitForStatus("an alarm contains "+text, func(status api.Cluster) bool {
		return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return strings.Contains(alarm.Message, text) })
	})
}

func (c *cluster) stopNodes(role node.Role) {
	require.NoError(c.t, localcluster.ForEachNode(c.ListNodes(role), (*localcluster.Node).Stop))
}

// bindMount mounts source at target until the test ends, or skips the test.
func bindMount(t *testing.T, source, target string) {
	require.NoError(t, os.MkdirAll(target, 0o700))
	if err := unix.Mount(source, target, "", unix.MS_BIND, ""); err != nil {
		prerequisite.ReportMissing(t, "bind mounts are not permitted: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) }) // The test may have unmounted it.
}

func TestSavesAfterSegmentsAreDeletedSurviveARestart(t *testing.T) {
	t.Parallel()
	c := startMinimalCluster(t)
	content := testcluster.GenerateContent(-1, 1000)
	require.NoError(t, c.saveFile("old", content))
	c.requireReadable() // The nodes now hold descriptors for reading.
	for _, storageNode := range c.ListNodes(node.RoleStorage) {
		c.damageFiles(storageNode.DataDirectory, segment.FileGlob, "deletion")
	}
	require.NoError(t, c.saveFile("duplicate", content))
	c.saveSmallFile()
	require.Len(t, c.findCopies(content), 3)
	c.waitForAlarm("deleted, replaced or truncated")
	c.restartNodes(node.RoleStorage)
	c.requireReadable()
}

func TestDiskThatAppearsUnderARunningNodeStaysIntact(t *testing.T) {
	t.Parallel()
	c := startMinimalCluster(t)
	c.saveSmallFile()
	storageNodes := c.ListNodes(node.RoleStorage)
	c.stopNodes(node.RoleStorage)
	for _, storageNode := range storageNodes {
		require.NoError(t, os.Rename(storageNode.DataDirectory, storageNode.DataDirectory+".disk"))
	}
	c.StartNodes(storageNodes...)
	for _, storageNode := range storageNodes {
		require.NoError(t, os.Rename(storageNode.DataDirectory, storageNode.DataDirectory+".hidden"))
		require.NoError(t, os.Rename(storageNode.DataDirectory+".disk", storageNode.DataDirectory))
	}
	require.Error(t, c.saveFile("refused", []byte("content")))
	c.waitForAlarm("is no longer the directory that the node opened")
	c.restartNodes(node.RoleStorage)
	c.requireReadable()
}

func TestNodesWaitForTheirUnmountedDisks(t *testing.T) {
	t.Parallel()
	c := startMinimalCluster(t)
	c.saveSmallFile()
	nodes := append(c.ListNodes(node.RoleStorage), c.FindNode("metadata-0"))
	require.NoError(t, localcluster.ForEachNode(nodes, (*localcluster.Node).Stop))
	for _, member := range nodes {
		require.NoError(t, os.Rename(member.DataDirectory, member.DataDirectory+".disk"))
		bindMount(t, member.DataDirectory+".disk", member.DataDirectory)
	}
	c.StartNodes(nodes...)
	require.NoError(t, localcluster.ForEachNode(nodes, (*localcluster.Node).Stop))
	for _, member := range nodes {
		require.NoError(t, unix.Unmount(member.DataDirectory, unix.MNT_DETACH))
		require.NoError(t, member.Start())
		var entries []os.DirEntry
		testcluster.WaitUntil(t, member.ID+" waits or writes", func() bool {
			entries, _ = os.ReadDir(member.DataDirectory)
			return len(entries) > 0 || strings.Contains(member.ReadLogTail(1), "is not mounted")
		})
		require.Empty(t, entries)
	}
	for _, member := range nodes {
		bindMount(t, member.DataDirectory+".disk", member.DataDirectory)
	}
	c.WaitUntilHealthy()
	testcluster.WaitUntil(t, "saves succeed", func() bool { return c.saveNewFile() == nil })
	c.requireReadable()
}

func TestMetadataNodesAcknowledgeNothingIntoDeletedLogs(t *testing.T) {
	t.Parallel()
	c := startMinimalCluster(t)
	c.saveSmallFile()
	for _, metadataNode := range c.ListNodes(node.RoleMetadata) {
		paths, err := filepath.Glob(filepath.Join(metadataNode.DataDirectory, "raft-*.log"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	result := make(chan error, 1)
	go func() {
		_, err := c.Admin.WriteFile(t.Context(), c.namespace, "refused", 0, []byte("content"))
		result <- err
	}()
	testcluster.WaitUntil(t, "a metadata node reports its deleted log", func() bool {
		if len(result) > 0 {
			require.Error(t, <-result)
		}
		return slices.ContainsFunc(c.ListNodes(node.RoleMetadata), func(member *localcluster.Node) bool {
			return strings.Contains(member.ReadLogTail(50), "was deleted or replaced while it was open")
		})
	})
}

func TestStatusNamesADiskThatIsNotMounted(t *testing.T) {
	t.Parallel()
	c := startMinimalCluster(t)
	for _, member := range []*localcluster.Node{c.FindNode("storage-0"), c.FindNode("metadata-0")} {
		require.NoError(t, member.Stop())
		require.NoError(t, os.Rename(member.DataDirectory, member.DataDirectory+".disk"))
		bindMount(t, member.DataDirectory+".disk", member.DataDirectory)
		c.StartNodes(member)
		c.WaitUntilHealthy()
		require.NoError(t, member.Stop())
		require.NoError(t, unix.Unmount(member.DataDirectory, unix.MNT_DETACH))
		require.NoError(t, member.Start())
		c.waitForAlarm(member.ID + ": the disk of " + member.DataDirectory + " is not mounted")
		c.requireUnhealthy()
		bindMount(t, member.DataDirectory+".disk", member.DataDirectory)
		c.waitForStatus("the alarm has ended", func(status api.Cluster) bool { return status.Healthy && len(status.Alarms) == 0 })
	}
}

func TestStatusIsNeverHealthyAfterAllCopiesAreDeleted(t *testing.T) {
	t.Parallel()
	c := startMinimalCluster(t)
	require.NoError(t, c.saveFile("lost", testcluster.GenerateContent(-1, 1000)))
	c.WaitUntilHealthy()
	for _, storageNode := range c.ListNodes(node.RoleStorage) {
		c.damageFiles(storageNode.DataDirectory, segment.FileGlob, "deletion")
	}
	c.waitForStatus("the block is reported as lost", func(status api.Cluster) bool {
		require.False(t, status.Healthy)
		return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmLostBlocks })
	})
}
