package mapedit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
)

func TestConcurrentAndRepeatedAdvancesBeginOneGCEpoch(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		for range 2 {
			epoch, err := h.Gateway.AdvanceGCEpoch(t.Context(), 1)
			require.NoError(t, err)
			require.EqualValues(t, 2, epoch)
		}
	})
}
