package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

func TestBlockLimiterFollowsItsSetting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(settings.Store)
		admitBlocks := newBlockLimiter(store)
		measureAdmission := func(blockRate string) time.Duration {
			require.NoError(t, store.Replace(map[string]string{"repair.max_block_rate": blockRate}))
			require.NoError(t, admitBlocks(t.Context(), maxBatchLength)) // Empties the token bucket.
			startTime := time.Now()
			require.NoError(t, admitBlocks(t.Context(), 2048))
			return time.Since(startTime)
		}
		require.Equal(t, 2*time.Second, measureAdmission("1024"))
		require.Equal(t, time.Second, measureAdmission("2048"))
		require.Zero(t, measureAdmission("0"))
	})
}
