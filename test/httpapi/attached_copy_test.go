package httpapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestCommitCopiesAFileWhoseBlocksItCarries(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	namespace := cluster.CreateNamespace(cluster.Admin, "films")
	for _, storageNode := range cluster.ListNodes(node.RoleStorage) { // The pins of the source then precede the write.
		require.NoError(t, storageNode.SetConditions(fault.Conditions{SyncDelay: 50 * time.Millisecond}))
	}
	for index := range 10 {
		attached, path := block.New(testcluster.GenerateContent(index, 60<<10)), fmt.Sprint("file", index)
		_, err := cluster.Admin.Commit(t.Context(), namespace, client.Commit{Blocks: []block.Block{attached}, Operations: []api.Operation{
			{Op: api.OpPut, Path: path, Blocks: []api.BlockClaim{{Ref: attached.Ref}}}, {Op: api.OpCopy, Path: path + " copy", Source: path},
		}})
		require.NoError(t, err)
		content, err := cluster.Admin.ReadFile(t.Context(), namespace, path+" copy", 0)
		require.NoError(t, err)
		require.Equal(t, attached.Data, content)
	}
}
