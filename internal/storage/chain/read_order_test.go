package chain

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestReadAsksASlowMemberAfterTheOthersAndBeforeStandbys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hedgeDelay = 30 * time.Millisecond
		list := resolveSiteHolders("", "a1", "b1", "c1", "d1")
		listOrder := func() (nodeIDs []string) {
			for _, ordered := range list.orderForRead(block.Hash{}, true) {
				nodeIDs = append(nodeIDs, ordered.ID)
			}
			return nodeIDs
		}
		list.holders[0].health.recordLatency(hedgeDelay, hedgeDelay)
		require.Equal(t, []string{"a1", "b1", "c1", "d1"}, listOrder())
		list.holders[0].health.recordLatency(2*hedgeDelay, hedgeDelay)
		require.Equal(t, []string{"b1", "c1", "a1", "d1"}, listOrder())
		time.Sleep(maxLatenessBackoff)
		require.Equal(t, []string{"a1", "b1", "c1", "d1"}, listOrder())
	})
}
