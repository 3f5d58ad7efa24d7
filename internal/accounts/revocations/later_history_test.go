package revocations

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

func TestGatewayDoesNotServeAHistoryThatStorageNodesHaveLeft(t *testing.T) {
	runWithHolders(t, func(t *testing.T, cluster *holderCluster) {
		gateway, restored := cluster.gateway, &clustermap.Map{Version: 7 << clustermap.HistoryNumberShift}
		gateway.progress.Store(progress{})
		restoredCount := 0
		for domain := range 4 {
			require.NoError(t, gateway.WaitUntilRepeated(t.Context()))
			require.Equal(t, restoredCount < requiredWitnessCount, gateway.WaitForAccounts(t.Context()) == nil, restoredCount)
			for index, holder := range cluster.startDomain(t.Context(), domain) {
				for _, selected := range selectStorageHolders(gateway.control.Map()) {
					if selected.ID == fmt.Sprint(domain+4*index) && restoredCount == domain {
						holder.getMap, restoredCount = func() *clustermap.Map { return restored }, restoredCount+1
					}
				}
			}
			time.Sleep(callTimeout) // The pool dials again.
		}
		gateway.control.Map().Version = restored.Version
		require.NoError(t, gateway.WaitForAccounts(t.Context()))
	})
}
