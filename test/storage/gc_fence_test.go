package storage

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// trySaveAcrossCycle holds a save between its pins and its proposal until GC has erased its block. It
// reports false if the save ended earlier, because the fault was not yet in force or the gateway timed out.
func (c *cluster) trySaveAcrossCycle(path string, content []byte) bool {
	const methodExecute = 300
	gateway, collector, statuses := c.FindNode("gateway-0"), c.Connect(c.AdminToken, c.Gateways[1]), make(chan int, 1)
	require.NoError(c.t, gateway.SetConditions(fault.Conditions{BlockedMethods: []uint32{methodExecute}}))
	go func() {
		status, _ := c.sendFileRequest(http.MethodPut, path, bytes.NewReader(content))
		statuses <- status
	}()
	testcluster.WaitUntil(c.t, "the block is written", func() bool { return len(statuses) > 0 || len(c.findCopies(content)) == 3 })
	testcluster.WaitUntil(c.t, "the block is erased", func() bool {
		_, err := collector.RunGC(c.t.Context(), api.GCRequest{})
		return len(statuses) > 0 || err == nil && len(c.findCopies(content)) == 0
	})
	if len(statuses) > 0 {
		return false
	}
	require.NoError(c.t, gateway.SetConditions(fault.Conditions{}))
	return <-statuses == http.StatusCreated
}

func TestFenceKeepsACommitFromReferencingABlockThatWasErasedAfterItsPins(t *testing.T) {
	t.Parallel()
	for defect, expectedCopyCount := range map[fault.Defect]int{"": 3, fault.SkipGCFence: 0} {
		t.Run("defect="+string(defect), func(t *testing.T) {
			c := startClusterWithOptions(t, localcluster.Options{
				StorageNodeCount: 3, GatewayCount: 2, ShardCount: 1, PartitionCount: 1, Environment: []string{fault.DefectsVariable + "=" + string(defect)},
				Settings: map[string]string{"gc.grace_period": "0s", "gc.trash_period": "0s"},
			})
			var content []byte
			attemptCount := 0
			testcluster.WaitUntil(t, "a save is acknowledged after a cycle has erased its block", func() bool {
				attemptCount++
				content = testcluster.GenerateContent(attemptCount, 1000)
				return c.trySaveAcrossCycle(fmt.Sprint("file-", attemptCount), content)
			})
			t.Logf("%d attempts", attemptCount)
			require.Len(t, c.findHolders(content), expectedCopyCount)
		})
	}
}
