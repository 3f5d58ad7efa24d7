package repair

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDrainHandsOffTheTrash(t *testing.T) {
	const blockCount = 20
	c := startCluster(t, localcluster.Options{StorageNodeCount: 4, PartitionCount: 8, Settings: map[string]string{"gc.trash_period": "1h", "storage.min_hedge_delay": "1m"}})
	c.abandonUpload(testcluster.GenerateContent(-1, blockCount*blockSize))
	testcluster.WaitUntil(t, "a cycle has trashed the upload", func() bool { return c.runGC().TrashedCopies > 0 })
	result := c.RunCLI(c.AdminToken, "node", "drain", "storage-0", "--wait")
	require.Zero(t, result.ExitCode, result.Stderr)

	holdersByHash := map[block.Hash]map[string]bool{}
	c.visitRecords(func(holder *localcluster.Node, _ *os.File, hash block.Hash, _ int64) {
		if holdersByHash[hash] == nil {
			holdersByHash[hash] = map[string]bool{}
		}
		holdersByHash[hash][holder.ID] = true
	})
	require.Len(t, holdersByHash, blockCount)
	for hash, isHolder := range holdersByHash {
		delete(isHolder, "storage-0")
		require.Len(t, isHolder, 3, "block %s", hash)
	}
}
