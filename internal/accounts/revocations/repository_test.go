package revocations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
)

func TestRestorePointHasTheRevocationsThatItsGatewayHasMissed(t *testing.T) {
	runWithHolders(t, func(t *testing.T, cluster *holderCluster) {
		cluster.gateway.progress.Store(progress{})
		_, isComplete, err := cluster.gateway.CollectGrants(t.Context())
		require.NoError(t, err)
		require.False(t, isComplete)

		for domain := range 3 {
			cluster.startDomain(t.Context(), domain, purgedFile)
		}
		cluster.gateway.addRecord(record{Revoked: revokedLink})
		grants, isComplete, err := cluster.gateway.CollectGrants(t.Context())
		require.NoError(t, err)
		require.True(t, isComplete)
		require.ElementsMatch(t, []accounts.Grant{revokedLink, purgedFile}, grants)
		require.False(t, cluster.gateway.store.containsGrant(purgedFile), "a new history would not repeat it")
	})
}
