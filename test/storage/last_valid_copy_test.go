package storage

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func TestStoppedNodeWithTheOnlyValidCopyIsNotRemoved(t *testing.T) {
	t.Parallel()
	for name, shouldRestart := range map[string]bool{"repair finds the corruption": false, "a restart finds it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, members := startClusterWithOnePartition(t, 5)
			corrupt, destroyed, stopped := members[0], members[1], members[2]
			c.saveSmallFile()
			content := c.contents["file-0"]
			c.waitForStatus("only the members hold the block", func(status api.Cluster) bool {
				return !slices.ContainsFunc(status.Nodes, func(listed api.Node) bool {
					return (listed.BlockCount == 1) != slices.Contains(members, c.FindNode(listed.ID))
				})
			})
			for path, offset := range c.findCopies(content) {
				if strings.HasPrefix(path, corrupt.DataDirectory) {
					file, err := os.OpenFile(path, os.O_WRONLY, 0)
					require.NoError(t, err)
					_, err = file.WriteAt([]byte{^content[0]}, int64(offset))
					require.NoError(t, errors.Join(err, file.Close()))
				}
			}
			require.NoError(t, stopped.Kill())
			c.destroyNode(destroyed)
			if shouldRestart {
				require.NoError(t, corrupt.Kill())
				c.StartNodes(corrupt)
			}
			c.waitForStatus("the new members have reconciled", func(status api.Cluster) bool {
				return countNodes(status, node.RoleStorage, "out") == 2 && status.Partitions.Healthy+status.Partitions.Incomplete == 1
			})
			c.requireUnhealthy()
			require.Contains(t, c.RunCLI(c.AdminToken, "node", "remove", stopped.ID).Stderr, "may hold the last copy")
			c.StartNodes(stopped)
			c.WaitUntilHealthy()
			c.requireReadable()
		})
	}
}
