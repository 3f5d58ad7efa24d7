package storage

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestCopiesCountAgainWhenTheirReadErrorsEnd(t *testing.T) {
	t.Parallel()
	c := startMinimalCluster(t)
	c.saveSmallFile()
	c.setStorageConditions(fault.Conditions{IsReadFailing: true})
	c.restartNodes(node.RoleGateway) // Empties the block cache.
	testcluster.WaitUntil(t, "a read reaches the storage nodes", func() bool {
		status, body := c.sendFileRequest(http.MethodGet, "file-0", nil)
		require.NotContains(t, body, api.CodeBlockLost)
		return status == http.StatusServiceUnavailable && strings.Contains(body, "cannot read")
	})
	c.requireUnhealthy()
	c.setStorageConditions(fault.Conditions{})
	c.WaitUntilHealthy()
	report, err := c.Admin.RunFsck(t.Context(), api.FsckRequest{Quick: true})
	require.NoError(t, err)
	require.False(t, report.Damaged, "%+v", report)
}

func TestFullStorageNodeAndMetadataNodeWithDeadDisksAreReplaced(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{MetadataNodeCount: 4, VoterCount: 3, ShardCount: 1, Settings: map[string]string{
		"storage.disk_failure_timeout": "5s", "repair.out_delay": "1s",
	}})
	require.NoError(t, c.saveNewFile())
	c.fillDisks([]*localcluster.Node{c.FindNode("storage-0")})
	require.NoError(t, c.FindNode("storage-0").SetConditions(fault.Conditions{IsDiskFull: true, IsReadFailing: true}))
	require.NoError(t, c.FindNode("metadata-0").SetConditions(fault.Conditions{IsSyncFailing: true}))
	c.waitForStatus("both nodes are replaced", func(status api.Cluster) bool {
		c.saveSmallFile()
		return status.Healthy && countNodes(status, node.RoleStorage, "out") == 1 && countNodes(status, node.RoleMetadata, "out") == 1
	})
	c.requireReadable()
}
