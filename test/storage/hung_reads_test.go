package storage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestStorageNodeAndLeaderWithHungReadsAreReplaced(t *testing.T) {
	for groupID, name := range []string{"control group", "shard"} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithOptions(t, localcluster.Options{MetadataNodeCount: 4, VoterCount: 3, ShardCount: 1, Settings: map[string]string{
				"storage.disk_failure_timeout": "5s", "repair.out_delay": "1s", "metadata.log_size": "4KiB",
			}})
			var saveDurations []time.Duration
			saveDuplicate := func() { // A storage node reads its copy of a duplicate block.
				startTime := time.Now()
				require.NoError(t, c.saveFile(fmt.Sprint("file-", len(c.contents)), testcluster.GenerateContent(len(c.contents)%20, 1000)))
				saveDurations = append(saveDurations, time.Since(startTime))
			}
			// This commit causes a flush. Once that ends, the next apply reads the new, uncached table.
			require.NoError(t, c.saveFile(strings.Repeat(strings.Repeat("d", 249)+"/", 16)+"file", []byte{1}))
			time.Sleep(time.Second)
			status, err := c.Admin.GetCluster(t.Context())
			require.NoError(t, err)
			for _, nodeID := range []string{"storage-0", status.Groups[groupID].Leader} {
				require.NoError(t, c.FindNode(nodeID).SetConditions(fault.Conditions{ReadDelay: time.Hour}))
			}
			c.waitForStatus("both nodes are replaced", func(status api.Cluster) bool {
				saveDuplicate()
				return status.Healthy && countNodes(status, node.RoleStorage, "out") == 1 && countNodes(status, node.RoleMetadata, "out") == 1
			})
			t.Logf("the slowest of %d saves took %s", len(saveDurations), slices.Max(saveDurations))
			c.requireReadable()
		})
	}
}
