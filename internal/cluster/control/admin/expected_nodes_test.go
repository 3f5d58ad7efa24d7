package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
)

func TestRestoreCanOnlyLowerTheExpectedStorageNodes(t *testing.T) {
	controltest.RunCluster(t, 4, 3, func(t *testing.T, h *controltest.Harness) {
		operator := admin.NewOperator(h.Gateway.Pool(), controltest.MetadataIDs)
		for _, nodeCount := range []int{3, 5} {
			require.NoError(t, operator.LowerExpectedStorageNodes(t.Context(), nodeCount))
			require.Equal(t, 3, operator.Map().ExpectedStorageNodes)
		}
	})
}
