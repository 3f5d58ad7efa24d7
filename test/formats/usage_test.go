package formats

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// verifyUsage counts the blocks that an earlier release wrote, and purges its superseded versions. The recorded answers no longer hold afterwards.
func verifyUsage(t *testing.T, cluster *testcluster.Cluster) {
	runCLI(t, cluster, "cluster", "finalize")
	runCLI(t, cluster, "cluster", "set", "purge.enabled=true")
	ctx, sdk := t.Context(), cluster.Admin
	measureUsage := func(namespace api.NamespaceID) api.Usage {
		summary, err := sdk.UpdateNamespace(ctx, namespace, api.UpdateNamespaceRequest{QuotaBytes: new(int64(1))})
		require.NoError(t, err)
		usage, err := sdk.MeasureUsage(ctx, namespace)
		require.NoError(t, err)
		require.Equal(t, usage.TotalBytes, *summary.StoredBytes, usage.Name)
		return usage
	}
	var freedBytes int64
	for summary, err := range sdk.ListAllNamespaces(ctx, client.NamespaceQuery{}) {
		require.NoError(t, err)
		before := measureUsage(summary.ID)
		require.NoError(t, sdk.PurgeSuperseded(ctx, summary.ID, client.SupersededPurge{}, func(api.FileInfo) {}))
		after := measureUsage(summary.ID)
		require.Equal(t, before.CurrentBytes, after.CurrentBytes, summary.Name)
		freedBytes += before.HistoricalBytes - after.HistoricalBytes
	}
	require.Positive(t, freedBytes)
}
