package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDeferredSavesAreCommittedOnceAfterAnOverload(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1})
	namespace, storageNodes := cluster.CreateNamespace(cluster.Admin, "films"), cluster.ListNodes(node.RoleStorage)
	for _, storage := range storageNodes {
		require.NoError(t, storage.Pause())
	}
	// The saves exhaust the credit of the paused disks.
	var saves errgroup.Group
	saveCount := 0
	testcluster.WaitUntil(t, "the gateway defers a save", func() bool {
		device := cluster.Connect(cluster.AdminToken)
		for range 20 {
			path := fmt.Sprint(saveCount)
			saveCount++
			saves.Go(func() error {
				_, err := device.WriteFile(t.Context(), namespace, path, 0, fmt.Appendf(make([]byte, 64<<10), "%s", path))
				return err
			})
		}
		return readGatewayMetric(t, cluster, "tessera_gateway_deferred_requests_total") > 0
	})
	for _, storage := range storageNodes {
		require.NoError(t, storage.Resume())
	}
	require.NoError(t, saves.Wait())
	page, err := cluster.Admin.ReadJournal(t.Context(), api.Cursor{Namespace: namespace, Seq: api.Seq(saveCount - 1)}, 10)
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
}
