package leader_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func TestEveryNodeConvergesOnLeadersMapThroughDeltas(t *testing.T) {
	for seed := range uint64(5) {
		controltest.RunCluster(t, 12, 4, func(t *testing.T, h *controltest.Harness) {
			require.NoError(t, h.Gateway.Admin.UpdateSettings(t.Context(), map[string]string{control.OutDelay.Key: "2s"}))
			random := rand.New(rand.NewPCG(seed, 0))
			for range 15 {
				index := random.IntN(len(h.Storage))
				h.Storage[index].Stop()
				time.Sleep(time.Duration(random.IntN(9000)) * time.Millisecond)
				h.Storage[index] = h.StartProcess(h.Storage[index].Runtime)
				h.ElectLeader(controltest.MetadataIDs[random.IntN(len(controltest.MetadataIDs))])
				if random.IntN(2) == 0 {
					h.ReconcilePartitions()
				}
			}
			h.ReconcilePartitions()
			for _, storage := range h.Storage {
				require.Equal(t, h.GetMap(), storage.Map(), "seed %d", seed)
			}
			require.Equal(t, len(h.GetMap().Table), (&clusterstatus.Survey{Map: h.GetMap()}).DescribeCluster().Partitions.Healthy, "seed %d", seed)
		})
	}
}

func TestRegistrationRefusesUnsafeNodes(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		first, second := h.NewRuntime(node.RoleStorage, "first", "rack-0"), h.NewRuntime(node.RoleStorage, "second", "rack-1")
		first.Host, second.Host = "machine", "machine"
		require.NoError(t, h.StartProcess(first).WaitReady(t.Context()))
		require.ErrorContains(t, <-h.StartProcess(second).Exit, `host "machine" cannot be in two failure domains`)

		h.Storage[2].Stop()
		require.ErrorContains(t, <-h.StartProcess(h.NewRuntime(node.RoleGateway, "storage-2", "rack-2")).Exit, "is registered with role storage")

		duplicate := h.NewRuntime(node.RoleStorage, "storage-1", "rack-1")
		duplicate.Address = "other-address"
		h.StartProcess(duplicate)
		time.Sleep(10 * time.Second)
		require.Equal(t, "storage-1", h.GetMap().Nodes["storage-1"].Address)
		h.Storage[1].Stop()
		time.Sleep(10 * time.Second)
		require.Equal(t, "other-address", h.GetMap().Nodes["storage-1"].Address)
	})
}
