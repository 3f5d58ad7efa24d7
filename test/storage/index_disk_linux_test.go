package storage

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestFailedIndexDirectoryRaisesAnAlarmAndDoesNotPreventAStart(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, Settings: map[string]string{"gc.grace_period": "0s"}})
	indexDirectory := filepath.Join(t.TempDir(), "index")
	hasAlarm := func(status api.Cluster) bool {
		return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool { return strings.Contains(alarm.Message, "--index-directory") })
	}
	for _, storageNode := range c.ListNodes(node.RoleStorage) {
		storageNode.Command = append(storageNode.Command, "--index-directory", indexDirectory)
	}
	c.restartNodes(node.RoleStorage)
	c.saveSmallFile()
	require.NoError(t, os.Rename(indexDirectory, indexDirectory+".failed"))
	require.NoError(t, os.WriteFile(indexDirectory, nil, 0o600))
	_, err := c.Admin.UploadBlocks(t.Context(), c.namespace, []block.Block{block.New([]byte("garbage"))})
	require.NoError(t, err)
	c.waitForStatus("the flush of the trash has failed", func(status api.Cluster) bool {
		_, _ = c.Admin.RunGC(t.Context(), api.GCRequest{})
		return hasAlarm(status)
	})

	c.restartNodes(node.RoleStorage)
	c.waitForStatus("the nodes use their data directories", func(status api.Cluster) bool { return status.Healthy && hasAlarm(status) })
	c.requireReadable()
}
