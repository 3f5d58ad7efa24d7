package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

func TestIndexMovesToASharedDirectoryAndIsRebuiltAfterDamage(t *testing.T) {
	t.Parallel()
	c, indexDirectory := startMinimalCluster(t), t.TempDir()
	c.saveSmallFile()
	storageNodes := c.ListNodes(node.RoleStorage)
	c.stopNodes(node.RoleStorage)
	for _, storageNode := range storageNodes {
		storageNode.Command = append(storageNode.Command, "--index-directory", indexDirectory)
	}
	c.StartNodes(storageNodes...)
	c.requireReadable()
	c.stopNodes(node.RoleStorage)
	c.StartNodes(storageNodes...)
	c.WaitUntilHealthy()
	listRuns := func(directoryPattern string) []string {
		paths, err := filepath.Glob(filepath.Join(directoryPattern, "*.run"))
		require.NoError(t, err)
		return paths
	}
	require.Len(t, listRuns(filepath.Join(indexDirectory, "*")), len(storageNodes))
	damaged := storageNodes[0]
	require.Empty(t, listRuns(filepath.Join(damaged.DataDirectory, segment.DirectoryName)))

	require.NoError(t, os.Truncate(listRuns(filepath.Join(indexDirectory, "*-"+damaged.ID))[0], 0))
	c.saveSmallFile()
	go func() { _, _ = c.Admin.RunFsck(t.Context(), api.FsckRequest{}) }() // It looks up every block on every node.
	select {
	case <-damaged.Exited():
	case <-time.After(time.Minute):
		t.Fatal("the node with the damaged index is still running")
	}
	require.Contains(t, damaged.ReadLogTail(20), "block index is damaged")
	c.StartNodes(damaged)
	c.WaitUntilHealthy()
	c.requireReadable()
}
