package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testcluster"
)

func TestOnlyAFullGCRunRewritesSegmentsWithFewDeadBytes(t *testing.T) {
	// With three nodes there is no standby, whose handoff could pin the purged block.
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, Settings: map[string]string{
		"gc.grace_period": "0s", "gc.trash_period": "0s", "purge.enabled": "true", "storage.min_hedge_delay": "10s",
	}})
	require.NoError(t, c.saveNewFile())
	purged := testcluster.GenerateContent(-1, 1000)
	_, err := c.Admin.WriteFile(t.Context(), c.namespace, "purged", 0, purged)
	require.NoError(t, err)
	_, err = c.Admin.Purge(t.Context(), c.namespace, "purged")
	require.NoError(t, err)

	require.Zero(t, c.RunCLI(c.AdminToken, "gc", "run", "--quick").ExitCode)
	require.Len(t, c.findCopies(purged), 3)
	require.Zero(t, c.RunCLI(c.AdminToken, "gc", "run").ExitCode)
	require.Empty(t, c.findCopies(purged))
	c.requireReadable()
}
