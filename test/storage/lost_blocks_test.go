package storage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (c *cluster) requireUnhealthy() {
	status, err := c.Admin.GetCluster(c.t.Context())
	require.NoError(c.t, err)
	require.False(c.t, status.Healthy)
}

func TestLostBlocksRaiseAnAlarmUntilADeviceUploadsThem(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, Settings: map[string]string{"purge.enabled": "true"}})
	require.NoError(t, c.saveFile("footage/take.mov", testcluster.GenerateContent(1, 3<<20)))
	require.NoError(t, c.saveFile("cut.prproj", testcluster.GenerateContent(2, 1000)))
	directory := t.TempDir()
	runSync := func() {
		result := c.RunCLI(c.AdminToken, "sync", "project", directory, "--once")
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	runSync()

	t.Log("bit rot, which fsck finds")
	c.corruptCopies(c.contents["cut.prproj"], 3)
	require.Equal(t, 1, c.RunCLI(c.AdminToken, "fsck").ExitCode)
	c.requireUnhealthy()
	c.waitForAlarm("project:cut.prproj")
	c.restartNodes(node.RoleGateway) // Empties the block cache.
	result := c.RunCLI(c.AdminToken, "get", "project:cut.prproj", filepath.Join(t.TempDir(), "copy"))
	require.Contains(t, result.Stderr, "block_lost")
	c.restartNodes(node.RoleMetadata)
	c.restartNodes(node.RoleStorage) // The corrupt copies return to the indexes.
	c.waitForAlarm("project:cut.prproj")
	c.requireUnhealthy()
	runSync()
	c.WaitUntilHealthy()
	c.requireReadable()

	for description, loseBlocks := range map[string]func(*localcluster.Node) error{
		"empty disks": (*localcluster.Node).Wipe,
		"segments deleted from stopped nodes": func(member *localcluster.Node) error {
			return os.RemoveAll(filepath.Join(member.DataDirectory, "segments"))
		},
	} {
		t.Log(description)
		c.stopNodes(node.RoleStorage)
		require.NoError(t, localcluster.ForEachNode(c.ListNodes(node.RoleStorage), loseBlocks))
		c.StartNodes(c.ListNodes(node.RoleStorage)...)
		c.waitForAlarm("project:footage/take.mov")
		c.requireUnhealthy()
		running := c.NewCommand(c.AdminToken, "sync", "project", directory)
		require.NoError(t, running.Start())
		c.WaitUntilHealthy()
		require.NoError(t, running.Process.Kill())
		require.Error(t, running.Wait())
		require.Zero(t, c.RunCLI(c.AdminToken, "fsck").ExitCode)
		c.requireReadable()
	}

	t.Log("bit rot, which a read finds, in the middle of a file that no device holds")
	content := testcluster.GenerateContent(3, 1000)
	c.saveBlocks("unsynced", testcluster.GenerateContent(4, 100), testcluster.GenerateContent(5, 100<<10), content, testcluster.GenerateContent(6, 100))
	c.corruptCopies(content, 3)
	_, err := c.Admin.ReadFile(t.Context(), c.namespace, "unsynced", 0)
	require.EqualValues(t, "block_lost", api.GetCode(err))
	c.waitForAlarm("project:unsynced")
	require.NoError(t, c.saveFile("written later", testcluster.GenerateContent(7, 100)))
	emptyDirectory := t.TempDir()
	require.Equal(t, 1, c.RunCLI(c.AdminToken, "sync", "project", emptyDirectory, "--once").ExitCode)
	for path := range c.contents {
		require.FileExists(t, filepath.Join(emptyDirectory, path), "a lost block must not block intact files")
	}
	_, err = c.Admin.Purge(t.Context(), c.namespace, "unsynced")
	require.NoError(t, err)
	c.waitForStatus("the purge ends the alarm", func(status api.Cluster) bool {
		return status.Healthy && !slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return alarm.Kind == "lost_blocks" })
	})
}
