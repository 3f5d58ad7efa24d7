package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestClusterIsUnhealthyRightAfterEachCommitRefusedForCorruptCopies(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, PartitionCount: 1})
	for seed := range 2 { // The second loss is in a partition that the gateway has reported before.
		content, path := testcluster.GenerateContent(seed, 1000), fmt.Sprint("original-", seed)
		require.NoError(t, c.saveFile(path, content))
		c.WaitUntilHealthy()
		c.corruptCopies(content, 3)
		_, err := c.commit(api.Operation{Op: api.OpCopy, Path: path + "-copy", Source: path})
		require.Error(t, err)
		c.requireUnhealthy()
		require.NoError(t, c.saveFile(path+"-again", content))
	}
}
