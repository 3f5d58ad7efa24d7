package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestEachGCRequestHasExactlyOneAuditEvent(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, ShardCount: 1, PartitionCount: 4})
	owner := newAdministrator(t, cluster)
	var expectedTargets, actualTargets []string
	for range 3 {
		report := owner.send("POST", "/v1/gc/runs", object{"grace_period": "0s"}).requireJSON(200)
		expectedTargets = append(expectedTargets, fmt.Sprint("epoch ", report["epoch"]))
	}
	page, err := cluster.Admin.ReadAudit(t.Context(), 0, 0)
	require.NoError(t, err)
	for _, event := range page.Events {
		if event.Action == "gc.run" {
			actualTargets = append(actualTargets, event.Target)
		}
	}
	require.Equal(t, expectedTargets, actualTargets)
}
