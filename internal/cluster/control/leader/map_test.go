package control

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestRestartStampsPartitionsAndIgnoresOldProcess(t *testing.T) {
	runCluster(t, 6, 5, func(t *testing.T, h *harness) {
		epoch, err := h.gateway.AdvanceGCEpoch(t.Context(), h.gateway.Map().GCEpoch)
		require.NoError(t, err)
		require.EqualValues(t, 2, epoch)
		old := h.storage[0]
		old.stop()
		restarted := h.startProcess(old.runtime)
		require.NoError(t, restarted.WaitReady(t.Context()))
		for _, partition := range restarted.Map().Table {
			isHolder := partition.IsHolder("storage-0")
			require.Equal(t, isHolder, partition.StampEpoch == epoch)
			require.Equal(t, isHolder, !partition.IsReconciled())
			old.ReportReconciled(partition.ID, partition.Version)
		}
		old.sendReports(t.Context())
		require.Equal(t, restarted.Map().Version, h.getMap().Version)
	})
}

func TestEveryNodeConvergesOnLeadersMapThroughDeltas(t *testing.T) {
	for seed := range uint64(5) {
		runCluster(t, 12, 4, func(t *testing.T, h *harness) {
			require.NoError(t, h.gateway.UpdateSettings(t.Context(), map[string]string{OutDelay.Key: "2s"}))
			random := rand.New(rand.NewPCG(seed, 0))
			for range 15 {
				index := random.IntN(len(h.storage))
				h.storage[index].stop()
				time.Sleep(time.Duration(random.IntN(9000)) * time.Millisecond)
				h.storage[index] = h.startProcess(h.storage[index].runtime)
				h.electLeader(metadataIDs[random.IntN(len(metadataIDs))])
				if random.IntN(2) == 0 {
					h.reconcilePartitions()
				}
			}
			h.reconcilePartitions()
			for _, storage := range h.storage {
				require.Equal(t, h.getMap(), storage.Map(), "seed %d", seed)
			}
			require.Equal(t, len(h.getMap().Table), (&Survey{Map: h.getMap()}).countPartitions().Healthy, "seed %d", seed)
		})
	}
}

func TestDeltaHoldsOnlyChangedRecords(t *testing.T) {
	runCluster(t, 20, 5, func(t *testing.T, h *harness) {
		before := h.getMap()
		h.storage[0].stop()
		h.requireStateAfter(5*time.Second, placement.Down, "storage-0")
		delta := h.replicas[0].service.state.Load().selectMapDelta(before.Version)
		require.Nil(t, delta.Cluster)
		require.Len(t, delta.Nodes, 1)
		require.Len(t, delta.Partitions, before.CountAssignments()["storage-0"])
	})
}

func TestRegistrationRefusesUnsafeNodes(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		first, second := h.newRuntime(node.RoleStorage, "first", "rack-0"), h.newRuntime(node.RoleStorage, "second", "rack-1")
		first.Host, second.Host = "machine", "machine"
		require.NoError(t, h.startProcess(first).WaitReady(t.Context()))
		require.ErrorContains(t, <-h.startProcess(second).exit, `host "machine" cannot be in two failure domains`)

		h.storage[2].stop()
		require.ErrorContains(t, <-h.startProcess(h.newRuntime(node.RoleGateway, "storage-2", "rack-2")).exit, "is registered with role storage")

		duplicate := h.newRuntime(node.RoleStorage, "storage-1", "rack-1")
		duplicate.Address = "other-address"
		h.startProcess(duplicate)
		time.Sleep(10 * time.Second)
		require.Equal(t, "storage-1", h.getMap().Nodes["storage-1"].Address)
		h.storage[1].stop()
		time.Sleep(10 * time.Second)
		require.Equal(t, "other-address", h.getMap().Nodes["storage-1"].Address)
	})
}

func TestNodeIsRemovedOnlyAfterDrain(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, h *harness) {
		ctx := t.Context()
		requireCode(t, rpc.NotFound, h.gateway.SetDraining(ctx, "absent", true))
		for _, irreplaceable := range []string{"storage-1", "metadata-0", "gateway-0"} {
			requireCode(t, rpc.FailedPrecondition, h.gateway.SetDraining(ctx, irreplaceable, true))
		}
		require.NoError(t, h.gateway.SetDraining(ctx, "storage-0", true))
		requireCode(t, rpc.FailedPrecondition, h.gateway.SetDraining(ctx, "storage-3", true))
		requireCode(t, rpc.FailedPrecondition, h.gateway.RemoveNode(ctx, "storage-0", true))
		h.reconcilePartitions()
		require.NoError(t, h.gateway.RemoveNode(ctx, "storage-0", false))
		require.ErrorContains(t, <-h.storage[0].exit, "was removed from the cluster")
	})
}

func TestRemovalOfPossibleLastCopyNeedsForce(t *testing.T) {
	runCluster(t, 6, 6, func(t *testing.T, h *harness) {
		for _, storage := range h.storage[:3] {
			storage.stop()
		}
		h.requireStateAfter(6*time.Second, placement.Down, "storage-0")
		require.ErrorContains(t, h.gateway.RemoveNode(t.Context(), "storage-0", false), "last copy")
		require.NoError(t, h.gateway.RemoveNode(t.Context(), "storage-0", true))
		require.Zero(t, h.getMap().CountAssignments()["storage-0"])
	})
}

func TestSettingsAreValidatedAtomicallyAndDistributed(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		for _, invalid := range []map[string]string{{OutDelay.Key: "1s", "unknown": "1"}, {"unknown": ""}, {DownDelay.Key: "1ms"}} {
			requireCode(t, rpc.InvalidArgument, h.gateway.UpdateSettings(t.Context(), invalid))
			require.Empty(t, h.getMap().Settings)
		}
		for _, update := range []struct {
			value    string
			expected time.Duration
		}{{"1s", time.Second}, {"", 10 * time.Minute}} {
			require.NoError(t, h.gateway.UpdateSettings(t.Context(), map[string]string{OutDelay.Key: update.value}))
			time.Sleep(2 * minHeartbeatInterval)
			require.Equal(t, update.expected, OutDelay.Get(h.storage[0].runtime.Settings))
		}
	})
}

func TestNewHistorySuspendsGCAndExceedsLostVersions(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		before := h.getMap()
		historyID, err := h.storage[0].StartNewHistory(t.Context(), nil)
		require.NoError(t, err)
		after := h.gateway.Map()
		require.Equal(t, historyID, after.HistoryID)
		require.NotEqual(t, before.HistoryID, historyID)
		require.GreaterOrEqual(t, after.GCEpoch, before.GCEpoch+newHistoryEpochGap)
		require.Greater(t, after.Table[0].Version, before.Version+newHistoryVersionGap)
		_, err = h.gateway.Accounts.Authenticate(t.Context(), administratorToken)
		require.NoError(t, err)

		_, err = h.gateway.AdvanceGCEpoch(t.Context(), h.gateway.Map().GCEpoch)
		requireCode(t, rpc.FailedPrecondition, err)
		require.NoError(t, h.gateway.UpdateSettings(t.Context(), map[string]string{clustermap.GCSuspended.Key: "false"}))
		_, err = h.gateway.AdvanceGCEpoch(t.Context(), h.gateway.Map().GCEpoch)
		require.NoError(t, err)
	})
}

func TestSecondInitializationChangesNothing(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		requireCode(t, rpc.AlreadyExists, Initialize(t.Context(), h.gateway.Router(), clustermap.Map{}, "other-token"))
		_, err := h.gateway.Accounts.Authenticate(t.Context(), "other-token")
		require.ErrorIs(t, err, accounts.ErrInvalidToken)
	})
}
