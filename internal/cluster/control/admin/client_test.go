package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestNodeIsRemovedOnlyAfterDrain(t *testing.T) {
	controltest.RunCluster(t, 4, 3, func(t *testing.T, h *controltest.Harness) {
		ctx := t.Context()
		controltest.RequireCode(t, rpc.NotFound, h.Gateway.Admin.SetDraining(ctx, "absent", true))
		for _, irreplaceable := range []string{"storage-1", "metadata-0", "gateway-0"} {
			controltest.RequireCode(t, rpc.FailedPrecondition, h.Gateway.Admin.SetDraining(ctx, irreplaceable, true))
		}
		require.NoError(t, h.Gateway.Admin.SetDraining(ctx, "storage-0", true))
		controltest.RequireCode(t, rpc.FailedPrecondition, h.Gateway.Admin.SetDraining(ctx, "storage-3", true))
		controltest.RequireCode(t, rpc.FailedPrecondition, h.Gateway.Admin.RemoveNode(ctx, "storage-0", true))
		h.ReconcilePartitions()
		require.NoError(t, h.Gateway.Admin.RemoveNode(ctx, "storage-0", false))
		require.ErrorContains(t, <-h.Storage[0].Exit, "was removed from the cluster")
	})
}

func TestRemovalOfPossibleLastCopyNeedsForce(t *testing.T) {
	controltest.RunCluster(t, 6, 6, func(t *testing.T, h *controltest.Harness) {
		for _, storage := range h.Storage[:3] {
			storage.Stop()
		}
		h.RequireStateAfter(6*time.Second, placement.Down, "storage-0")
		require.ErrorContains(t, h.Gateway.Admin.RemoveNode(t.Context(), "storage-0", false), "last copy")
		require.NoError(t, h.Gateway.Admin.RemoveNode(t.Context(), "storage-0", true))
		require.Zero(t, h.GetMap().CountAssignments()["storage-0"])
	})
}

func TestSettingsAreValidatedAtomicallyAndDistributed(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		for _, invalid := range []map[string]string{{control.OutDelay.Key: "1s", "unknown": "1"}, {"unknown": ""}, {control.DownDelay.Key: "1ms"}} {
			controltest.RequireCode(t, rpc.InvalidArgument, h.Gateway.Admin.UpdateSettings(t.Context(), invalid))
			require.Empty(t, h.GetMap().Settings)
		}
		for _, update := range []struct {
			value    string
			expected time.Duration
		}{{"1s", time.Second}, {"", 10 * time.Minute}} {
			require.NoError(t, h.Gateway.Admin.UpdateSettings(t.Context(), map[string]string{control.OutDelay.Key: update.value}))
			time.Sleep(2 * control.MinHeartbeatInterval)
			require.Equal(t, update.expected, control.OutDelay.Get(h.Storage[0].Runtime.Settings))
		}
	})
}

func TestSecondInitializationChangesNothing(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		controltest.RequireCode(t, rpc.AlreadyExists, admin.Initialize(t.Context(), h.Gateway.Router(), clustermap.Map{}, "other-token"))
		_, err := h.Gateway.Accounts.Authenticate(t.Context(), "other-token")
		require.ErrorIs(t, err, accounts.ErrInvalidToken)
	})
}
