package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// restartOpening restarts a storage node, which answers probes only after openTime.
func (h *harness) restartOpening(index int, openTime time.Duration) {
	h.storage[index].stop()
	previous := h.storage[index].runtime
	runtime := h.newRuntime(node.RoleStorage, previous.NodeID, previous.Domain)
	ctx, stop := context.WithCancel(h.t.Context())
	started, endTime := &process{Client: NewClient(runtime), stop: stop}, time.Now().Add(openTime)
	started.AddStatsSource(func(stats *NodeStats) { stats.IsOpening = time.Now().Before(endTime) })
	timer := time.AfterFunc(openTime, started.ServeProbes)
	context.AfterFunc(ctx, func() { timer.Stop() })
	go runtime.Server.Serve(ctx, h.network.Listen(runtime.Address))
	go func() { _ = started.Run(ctx) }()
	h.storage[index] = started
}

func TestNodesThatOpenTheirStoresSlowlyAreNotReplaced(t *testing.T) {
	runCluster(t, 10, 5, func(t *testing.T, h *harness) {
		h.setOutDelay(5 * time.Second)
		before := h.getMap()
		for index := range h.storage {
			h.restartOpening(index, time.Duration(5+index*index)*time.Second)
		}
		h.requireStateAfter(50*time.Second, placement.Down, "storage-8", "storage-9")
		require.Contains(t, h.listAlarms()[len(h.listAlarms())-1].Message, "storage-9 is down because it is opening its block store")
		h.electLeader(metadataIDs[1])
		h.requireStateAfter(50*time.Second, placement.Up, "storage-8", "storage-9")
		for index, partition := range h.getMap().Table {
			require.Equal(t, before.Table[index].Members, partition.Members)
			require.False(t, partition.IsMoving())
		}
	})
}

func TestNodeThatKeepsCrashingOrDiesWhileItOpensIsReplaced(t *testing.T) {
	runCluster(t, 10, 5, func(_ *testing.T, h *harness) {
		h.setOutDelay(5 * time.Second)
		h.restartOpening(1, time.Hour)
		for range maxOpeningStarts + 1 {
			h.restartOpening(0, time.Hour)
			time.Sleep(20 * time.Second)
		}
		h.requireStateAfter(0, placement.Out, "storage-0")
		h.requireStateAfter(0, placement.Down, "storage-1")
		h.storage[1].stop()
		h.requireStateAfter(12*time.Second, placement.Out, "storage-1")
	})
}
