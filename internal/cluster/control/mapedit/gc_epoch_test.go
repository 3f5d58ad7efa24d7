package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentAndRepeatedAdvancesBeginOneGCEpoch(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		for range 2 {
			epoch, err := h.gateway.AdvanceGCEpoch(t.Context(), 1)
			require.NoError(t, err)
			require.EqualValues(t, 2, epoch)
		}
	})
}
