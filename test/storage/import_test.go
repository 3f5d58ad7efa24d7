package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestImportMergesTheSavesFromBeforeAndAfterALostIdentity(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3})
	restartStorage := func(changeFiles func()) {
		require.NoError(t, localcluster.ForEachNode(c.ListNodes(node.RoleStorage), (*localcluster.Node).Stop))
		changeFiles()
		c.StartNodes(c.ListNodes(node.RoleStorage)...)
	}
	c.saveSmallFile()
	restartStorage(func() {
		for _, member := range c.ListNodes(node.RoleStorage) {
			c.damageFiles(member.DataDirectory, "identity*", "deletion")
		}
	})
	c.saveSmallFile()
	restartStorage(func() {
		for _, member := range c.ListNodes(node.RoleStorage) {
			earlier, err := filepath.Glob(filepath.Join(member.DataDirectory, "unidentified-*", "segments"))
			require.NoError(t, err)
			current := filepath.Join(member.DataDirectory, "segments")
			require.NoError(t, os.Rename(current, filepath.Join(member.DataDirectory, "import")))
			require.NoError(t, os.Rename(earlier[0], current))
		}
	})
	c.WaitUntilHealthy()
	c.requireReadable()
}
