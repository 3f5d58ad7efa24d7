package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func reportBaseVersion(stats *control.NodeStats) {
	stats.SupportedVersion, stats.DirectoryVersion = 0, 0
}

// replaceStorageProcess restarts storage-0 with a new data directory.
func replaceStorageProcess(h *controltest.Harness, statsSources ...func(*control.NodeStats)) *controltest.Process {
	h.Storage[0].Stop()
	time.Sleep(time.Second)
	h.Storage[0] = h.StartProcess(h.NewRuntime(node.RoleStorage, "storage-0", "rack-0"), statsSources...)
	time.Sleep(2 * time.Second)
	return h.Storage[0]
}

func finalizeUpgrade(h *controltest.Harness) (api.ClusterVersionStatus, error) {
	return h.Gateway.Admin.FinalizeUpgrade(h.T.Context(), &accounts.AuditEvent{Action: "cluster.finalize"})
}

func TestFinalizationNeedsEveryNodeUpAndUpgraded(t *testing.T) {
	controltest.RunClusterAtVersion(t, 0, 4, 4, func(t *testing.T, h *controltest.Harness) {
		requireRefusal := func() {
			_, err := finalizeUpgrade(h)
			require.ErrorContains(t, err, "or remove: storage-0")
			err = h.Gateway.UpdateMap(t.Context(), &controlpb.MapUpdate{Update: &controlpb.MapUpdate_TargetVersion{TargetVersion: statemachine.FormatVersion}})
			controltest.RequireCode(t, rpc.FailedPrecondition, err)
			require.Zero(t, h.GetMap().TargetVersion)
			require.Zero(t, h.Gateway.Runtime.DirectoryVersion.Get())
		}
		replaceStorageProcess(h, reportBaseVersion)
		requireRefusal()
		replaceStorageProcess(h).Stop()
		time.Sleep(time.Second)
		requireRefusal()

		replaceStorageProcess(h)
		h.ElectLeader(controltest.MetadataIDs[1])
		for range 2 {
			status, err := finalizeUpgrade(h)
			require.NoError(t, err)
			require.Equal(t, api.ClusterVersionStatus{Current: statemachine.FormatVersion, Target: statemachine.FormatVersion, Supported: statemachine.FormatVersion}, status)
		}
		require.EqualValues(t, statemachine.FormatVersion, h.Storage[0].Runtime.DirectoryVersion.Get())
		require.ErrorContains(t, <-replaceStorageProcess(h, reportBaseVersion).Exit, "supports up to version 3")
	})
}

func TestFinalizationWaitsForEveryDataDirectory(t *testing.T) {
	controltest.RunClusterAtVersion(t, 0, 4, 4, func(t *testing.T, h *controltest.Harness) {
		replaceStorageProcess(h, func(stats *control.NodeStats) { stats.DirectoryVersion = api.BaseClusterVersion })
		status, err := finalizeUpgrade(h)
		require.NoError(t, err)
		expected := api.ClusterVersionStatus{Current: api.BaseClusterVersion, Target: statemachine.FormatVersion, Supported: statemachine.FormatVersion, WaitingFor: []string{"storage-0"}}
		require.Equal(t, expected, status)
		require.ErrorContains(t, <-replaceStorageProcess(h, reportBaseVersion).Exit, "supports up to version 3")
		require.Zero(t, h.GetMap().FinalizedVersion)

		h.ElectLeader(controltest.MetadataIDs[1])
		replaceStorageProcess(h)
		time.Sleep(5 * time.Second)
		require.EqualValues(t, statemachine.FormatVersion, h.Gateway.Map().GetClusterVersion())
	})
}

func TestRaisedDataDirectoryRepeatsALostFinalization(t *testing.T) {
	controltest.RunClusterAtVersion(t, 0, 4, 4, func(t *testing.T, h *controltest.Harness) {
		oldProcess := replaceStorageProcess(h, reportBaseVersion)
		require.NoError(t, h.Storage[1].Runtime.DirectoryVersion.Raise(statemachine.FormatVersion))
		time.Sleep(5 * time.Second)
		require.Empty(t, oldProcess.Exit, "one node's report must not stop the others")

		replaceStorageProcess(h)
		time.Sleep(5 * time.Second)
		require.EqualValues(t, statemachine.FormatVersion, h.Gateway.Map().GetClusterVersion())
	})
}
