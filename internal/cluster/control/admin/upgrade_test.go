package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func reportBaseVersion(stats *NodeStats) { stats.SupportedVersion, stats.DirectoryVersion = 0, 0 }

// replaceStorageProcess restarts storage-0 with a new data directory.
func (h *harness) replaceStorageProcess(statsSources ...func(*NodeStats)) *process {
	h.storage[0].stop()
	time.Sleep(time.Second)
	h.storage[0] = h.startProcess(h.newRuntime(node.RoleStorage, "storage-0", "rack-0"), statsSources...)
	time.Sleep(2 * time.Second)
	return h.storage[0]
}

func (h *harness) finalizeUpgrade() (api.ClusterVersionStatus, error) {
	return h.gateway.FinalizeUpgrade(h.t.Context(), &accounts.AuditEvent{Action: "cluster.finalize"})
}

func TestFinalizationNeedsEveryNodeUpAndUpgraded(t *testing.T) {
	runClusterAtVersion(t, 0, 4, 4, func(t *testing.T, h *harness) {
		requireRefusal := func() {
			_, err := h.finalizeUpgrade()
			require.ErrorContains(t, err, "or remove: storage-0")
			err = h.replicas[0].service.leader.Load().submitEdit(t.Context(), h.replicas[0].service.leader.Load().edits,
				func(next *draft) error { return next.startFinalization(formatVersion) })
			requireCode(t, rpc.FailedPrecondition, err)
			require.Zero(t, h.getMap().TargetVersion)
			require.Zero(t, h.gateway.runtime.DirectoryVersion.Get())
		}
		h.replaceStorageProcess(reportBaseVersion)
		requireRefusal()
		h.replaceStorageProcess().stop()
		time.Sleep(time.Second)
		requireRefusal()

		h.replaceStorageProcess()
		h.electLeader(metadataIDs[1])
		for range 2 {
			status, err := h.finalizeUpgrade()
			require.NoError(t, err)
			require.Equal(t, api.ClusterVersionStatus{Current: formatVersion, Target: formatVersion, Supported: formatVersion}, status)
		}
		require.EqualValues(t, formatVersion, h.storage[0].runtime.DirectoryVersion.Get())
		require.ErrorContains(t, <-h.replaceStorageProcess(reportBaseVersion).exit, "supports up to version 3")
	})
}

func TestFinalizationWaitsForEveryDataDirectory(t *testing.T) {
	runClusterAtVersion(t, 0, 4, 4, func(t *testing.T, h *harness) {
		h.replaceStorageProcess(func(stats *NodeStats) { stats.DirectoryVersion = api.BaseClusterVersion })
		status, err := h.finalizeUpgrade()
		require.NoError(t, err)
		expected := api.ClusterVersionStatus{Current: api.BaseClusterVersion, Target: formatVersion, Supported: formatVersion, WaitingFor: []string{"storage-0"}}
		require.Equal(t, expected, status)
		require.ErrorContains(t, <-h.replaceStorageProcess(reportBaseVersion).exit, "supports up to version 3")
		require.Zero(t, h.getMap().FinalizedVersion)

		h.electLeader(metadataIDs[1])
		h.replaceStorageProcess()
		time.Sleep(5 * time.Second)
		require.EqualValues(t, formatVersion, h.gateway.Map().GetClusterVersion())
	})
}

func TestRaisedDataDirectoryRepeatsALostFinalization(t *testing.T) {
	runClusterAtVersion(t, 0, 4, 4, func(t *testing.T, h *harness) {
		oldProcess := h.replaceStorageProcess(reportBaseVersion)
		require.NoError(t, h.storage[1].runtime.DirectoryVersion.Raise(formatVersion))
		time.Sleep(5 * time.Second)
		require.Empty(t, oldProcess.exit, "one node's report must not stop the others")

		h.replaceStorageProcess()
		time.Sleep(5 * time.Second)
		require.EqualValues(t, formatVersion, h.gateway.Map().GetClusterVersion())
	})
}
