package leader_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/control/leader"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// restartOpening restarts a storage node, which answers probes only after openTime.
func restartOpening(h *controltest.Harness, index int, openTime time.Duration) {
	h.Storage[index].Stop()
	previous := h.Storage[index].Runtime
	runtime := h.NewRuntime(node.RoleStorage, previous.NodeID, previous.Domain)
	ctx, stop := context.WithCancel(h.T.Context())
	started, endTime := controltest.NewProcess(runtime, stop), time.Now().Add(openTime)
	started.AddStatsSource(func(stats *control.NodeStats) { stats.IsOpening = time.Now().Before(endTime) })
	timer := time.AfterFunc(openTime, started.ServeProbes)
	context.AfterFunc(ctx, func() { timer.Stop() })
	go runtime.Server.Serve(ctx, h.Network.Listen(runtime.Address))
	go func() { _ = started.Run(ctx) }()
	h.Storage[index] = started
}

func TestNodesThatOpenTheirStoresSlowlyAreNotReplaced(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(t *testing.T, h *controltest.Harness) {
		h.SetOutDelay(5 * time.Second)
		before := h.GetMap()
		for index := range h.Storage {
			restartOpening(h, index, time.Duration(5+index*index)*time.Second)
		}
		h.RequireStateAfter(50*time.Second, placement.Down, "storage-8", "storage-9")
		require.Contains(t, listAlarms(h)[len(listAlarms(h))-1].Message, "storage-9 is down because it is opening its block store")
		h.ElectLeader(controltest.MetadataIDs[1])
		h.RequireStateAfter(50*time.Second, placement.Up, "storage-8", "storage-9")
		for index, partition := range h.GetMap().Table {
			require.Equal(t, before.Table[index].Members, partition.Members)
			require.False(t, partition.IsMoving())
		}
	})
}

func TestNodeThatKeepsCrashingOrDiesWhileItOpensIsReplaced(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(_ *testing.T, h *controltest.Harness) {
		h.SetOutDelay(5 * time.Second)
		restartOpening(h, 1, time.Hour)
		for range leader.MaxOpeningStarts + 1 {
			restartOpening(h, 0, time.Hour)
			time.Sleep(20 * time.Second)
		}
		h.RequireStateAfter(0, placement.Out, "storage-0")
		h.RequireStateAfter(0, placement.Down, "storage-1")
		h.Storage[1].Stop()
		h.RequireStateAfter(12*time.Second, placement.Out, "storage-1")
	})
}
