// Package storage tests the block store on clusters of real processes.
package storage

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

type cluster struct {
	*testcluster.Cluster
	t         *testing.T
	namespace api.NamespaceID
	contents  map[string][]byte
}

func startCluster(t *testing.T) *cluster {
	return startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 5, Settings: map[string]string{
		"gc.grace_period": "0s", "gc.trash_period": "0s", "purge.enabled": "true",
	}})
}

func startClusterWithOptions(t *testing.T, options localcluster.Options) *cluster {
	started := testcluster.Start(t, options)
	started.WaitUntilHealthy()
	return &cluster{Cluster: started, t: t, namespace: started.CreateNamespace(started.Admin, "project"), contents: map[string][]byte{}}
}

func (c *cluster) saveFile(path string, content []byte) error {
	_, err := c.Admin.WriteFile(c.t.Context(), c.namespace, path, 0, content)
	if err == nil {
		c.contents[path] = content
	}
	return err
}

func (c *cluster) saveNewFile() error {
	return c.saveFile(fmt.Sprint("file-", len(c.contents)), testcluster.GenerateContent(len(c.contents), 1<<20))
}

func (c *cluster) restartNodes(role node.Role) {
	require.NoError(c.t, localcluster.ForEachNode(c.ListNodes(role), (*localcluster.Node).Kill))
	c.StartNodes(c.ListNodes(role)...)
}

func (c *cluster) requireReadable() {
	c.restartNodes(node.RoleGateway) // Empties the block cache.
	for path, expected := range c.contents {
		actual, err := c.Admin.ReadFile(c.t.Context(), c.namespace, path, 0)
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(expected, actual), "%s differs", path)
	}
}

func (c *cluster) setStorageConditions(conditions fault.Conditions) {
	for _, storageNode := range c.ListNodes(node.RoleStorage) {
		require.NoError(c.t, storageNode.SetConditions(conditions))
	}
}

func (c *cluster) waitForStatus(description string, condition func(api.Cluster) bool) {
	testcluster.WaitUntil(c.t, description, func() bool {
		status, err := c.Admin.GetCluster(c.t.Context())
		return err == nil && condition(status)
	})
}

// findCopies maps each segment file that contains content to the offset of content.
func (c *cluster) findCopies(content []byte) map[string]int {
	offsets := map[string]int{}
	for _, storageNode := range c.ListNodes(node.RoleStorage) {
		paths, err := filepath.Glob(filepath.Join(storageNode.DataDirectory, segment.FileGlob))
		require.NoError(c.t, err)
		for _, path := range paths {
			if data, _ := os.ReadFile(path); bytes.Contains(data, content) { // Compaction may have deleted the file.
				offsets[path] = bytes.Index(data, content)
			}
		}
	}
	return offsets
}

func TestSavesSucceedWhileOneStorageNodeIsFaulty(t *testing.T) {
	c := startCluster(t)
	faulty := c.FindNode("storage-0")
	for _, injectFault := range []func() error{
		func() error { return faulty.SetConditions(fault.Conditions{IsDiskFull: true}) },
		func() error { return faulty.SetConditions(fault.Conditions{SyncDelay: time.Hour}) },
		faulty.Pause,
		faulty.Kill,
	} {
		require.NoError(t, injectFault())
		for range 5 {
			require.NoError(t, c.saveNewFile())
		}
	}
	c.requireReadable()
}

func TestFailingFsyncRaisesAnAlarmUntilTheDiskRecovers(t *testing.T) {
	c := startCluster(t)
	faulty := c.FindNode("storage-0")
	for _, isFailing := range []bool{true, false} {
		require.NoError(t, faulty.SetConditions(fault.Conditions{IsSyncFailing: isFailing}))
		c.waitForStatus(fmt.Sprint("the alarm state is ", isFailing), func(status api.Cluster) bool {
			require.NoError(t, c.saveNewFile())
			return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == api.AlarmNodeFault }) == isFailing
		})
	}
	c.requireReadable()
}

func TestSavingTheSameContentReplacesCorruptCopies(t *testing.T) {
	c := startCluster(t)
	for _, shouldCorruptAll := range []bool{false, true} {
		content := testcluster.GenerateContent(len(c.contents), 1000)
		require.NoError(t, c.saveFile(fmt.Sprint("original-", shouldCorruptAll), content))
		for path, offset := range c.findCopies(content) {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^content[0]}, int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			if !shouldCorruptAll {
				break
			}
		}
		require.NoError(t, c.saveFile(fmt.Sprint("duplicate-", shouldCorruptAll), content))
		require.GreaterOrEqual(t, len(c.findCopies(content)), 3)
		c.requireReadable()
	}
}

func TestFullClusterRefusesSavesButRestartsReadsAndCollects(t *testing.T) {
	c := startCluster(t)
	require.NoError(t, c.saveNewFile())
	c.setStorageConditions(fault.Conditions{IsDiskFull: true})
	c.restartNodes(node.RoleStorage)
	c.waitForStatus("every storage node is full", func(status api.Cluster) bool {
		return !slices.ContainsFunc(status.Nodes, func(listed api.Node) bool { return listed.Role == "storage" && !listed.IsFull })
	})
	err := c.saveNewFile()
	require.Equal(t, api.CodeStorageFull, api.GetCode(err), "%v", err)
	c.requireReadable()

	_, err = c.Admin.Purge(t.Context(), c.namespace, "file-0")
	require.NoError(t, err)
	report, err := c.Admin.RunGC(t.Context(), api.GCRequest{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, report.ReclaimedBytes, uint64(3<<20))
	c.setStorageConditions(fault.Conditions{})
	testcluster.WaitUntil(t, "saves succeed", func() bool { return c.saveNewFile() == nil })
}

func TestRunningNodeWithFailedDiskIsReplacedAndReturnsWhenTheDiskRecovers(t *testing.T) {
	c := startCluster(t)
	require.NoError(t, c.saveNewFile())
	_, err := c.Admin.UpdateSettings(t.Context(), map[string]string{"storage.disk_failure_timeout": "1s", "repair.out_delay": "1s"})
	require.NoError(t, err)
	faulty := c.FindNode("storage-0")
	hasState := func(status api.Cluster, state string) bool {
		return slices.ContainsFunc(status.Nodes, func(listed api.Node) bool { return listed.ID == faulty.ID && listed.State == state })
	}

	require.NoError(t, faulty.SetConditions(fault.Conditions{IsSyncFailing: true}))
	c.waitForStatus("the node is out", func(status api.Cluster) bool {
		require.NoError(t, c.saveFile(fmt.Sprint("file-", len(c.contents)), testcluster.GenerateContent(len(c.contents), 1000)))
		return hasState(status, "out")
	})
	require.NoError(t, faulty.SetConditions(fault.Conditions{}))
	c.waitForStatus("the node is up", func(status api.Cluster) bool { return hasState(status, "up") })
	c.requireReadable()
}

func TestGCRunRemovesPurgedContentThatAHandoffPinsDuringTheCycle(t *testing.T) {
	c := startCluster(t)
	member := c.FindNode("storage-0")
	require.NoError(t, member.SetConditions(fault.Conditions{IsDiskFull: true}))
	c.waitForStatus("the member is full", func(status api.Cluster) bool {
		return slices.ContainsFunc(status.Nodes, func(listed api.Node) bool { return listed.IsFull })
	})
	require.NoError(t, c.saveNewFile())
	_, err := c.Admin.Purge(t.Context(), c.namespace, "file-0")
	require.NoError(t, err)

	// The standbys retry their handoffs to the full member at least once in this grace period.
	_, err = c.Admin.RunGC(t.Context(), api.GCRequest{GracePeriod: "6s"})
	require.NoError(t, err)
	for chunk := range slices.Chunk(c.contents["file-0"], 32<<10) {
		require.Empty(t, c.findCopies(chunk[:64]))
	}
}
