package control

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func (h *harness) setOutDelay(delay time.Duration) {
	require.NoError(h.t, h.gateway.UpdateSettings(h.t.Context(), map[string]string{OutDelay.Key: delay.String()}))
}

// restartStorage stops a storage node for the given time.
func (h *harness) restartStorage(index int, downtime time.Duration) {
	h.storage[index].stop()
	time.Sleep(downtime)
	h.storage[index] = h.startProcess(h.storage[index].runtime)
}

func (h *harness) listAlarms() []api.Alarm { return h.newSurvey().DescribeCluster().Alarms }

func TestElectionsDoNotRestartTheOutDelay(t *testing.T) {
	runCluster(t, 10, 5, func(_ *testing.T, h *harness) {
		h.setOutDelay(4 * time.Minute)
		h.storage[0].stop()
		for round := range 8 {
			h.requireStateAfter(30*time.Second, placement.Down, "storage-0")
			h.electLeader(metadataIDs[round%len(metadataIDs)])
		}
		h.requireStateAfter(20*time.Second, placement.Out, "storage-0")
	})
}

func TestUnavailabilityAddsUpAcrossShortReturnsAndDecaysWithService(t *testing.T) {
	for uptime, expected := range map[time.Duration]placement.NodeState{10 * time.Second: placement.Out, 3 * time.Minute: placement.Down} {
		runCluster(t, 5, 5, func(_ *testing.T, h *harness) {
			h.setOutDelay(time.Minute)
			h.restartStorage(0, 45*time.Second)
			h.requireStateAfter(uptime, placement.Up, "storage-0")
			h.electLeader(metadataIDs[1])
			h.storage[0].stop()
			h.requireStateAfter(45*time.Second, expected, "storage-0")
		})
	}
}

func TestNodeInACrashLoopIsReplacedAndReturnsAfterSustainedService(t *testing.T) {
	for _, loop := range []struct{ uptime, downtime time.Duration }{
		{150 * time.Millisecond, 0}, {3 * time.Second, time.Second}, {150 * time.Millisecond, 10 * time.Second},
	} {
		runCluster(t, 5, 5, func(t *testing.T, h *harness) {
			h.setOutDelay(30 * time.Second)
			for startTime := time.Now(); time.Since(startTime) < 70*time.Second; time.Sleep(loop.uptime) {
				h.restartStorage(0, loop.downtime)
			}
			h.requireStateAfter(0, placement.Out, "storage-0")
			require.Len(t, h.listAlarms(), 1)
			require.Contains(t, h.listAlarms()[0].Message, "storage-0 is out because its process started")
			h.electLeader(metadataIDs[0])
			h.requireStateAfter(3*time.Second, placement.Out, "storage-0")
			h.requireStateAfter(4*time.Second, placement.Up, "storage-0")
			h.reconcilePartitions()
			require.Empty(t, h.listAlarms())
		})
	}
}

func TestOrdinaryRestartsAreNoFault(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, h *harness) {
		for seconds := range 12 {
			h.restartStorage(0, time.Duration(seconds)*time.Second)
			for range 7 {
				h.requireStateAfter(time.Second, placement.Up, "storage-0")
			}
		}
	})
}

func TestNodeIsDownOnlyIfNoPeerReachesIt(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, h *harness) {
		for _, sourceID := range []string{"storage-1", "storage-2"} {
			h.network.SetBlocked(sourceID, "storage-0", true)
		}
		h.requireStateAfter(time.Minute, placement.Up, "storage-0", "storage-1", "storage-2")
		for _, sourceID := range []string{"storage-3", "storage-4"} {
			h.network.SetBlocked(sourceID, "storage-0", true)
		}
		h.requireStateAfter(40*time.Second, placement.Down, "storage-0")
		h.requireStateAfter(0, placement.Up, "storage-1", "storage-2", "storage-3", "storage-4")
		require.Contains(t, h.getMap().Nodes["storage-0"].Fault, "its peers cannot use it at storage-0")
	})
}

func TestNodeWithoutADiskIsDownAndNamed(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, h *harness) {
		h.storage[0].AddStatsSource(func(stats *NodeStats) { stats.IsUnusable, stats.Alarms = true, []string{"not mounted"} })
		time.Sleep(2 * time.Second)
		require.False(t, h.newSurvey().DescribeCluster().Healthy)
		h.requireStateAfter(4*time.Second, placement.Down, "storage-0")
		require.Equal(t, []api.Alarm{{Kind: api.AlarmNodeFault, Message: "storage-0: not mounted"}}, h.listAlarms())
	})
}

func TestAnotherDiskOrAnOlderGenerationIsALoss(t *testing.T) {
	for _, test := range []struct {
		diskID, startGeneration uint64
		isLost                  bool
	}{{1, 6, false}, {1, 5, true}, {2, 6, true}} {
		runCluster(t, 3, 3, func(t *testing.T, h *harness) {
			var disk atomic.Pointer[controlpb.DiskState]
			restart := func(state *controlpb.DiskState) {
				disk.Store(state)
				h.storage[0].stop()
				h.storage[0] = h.startProcess(h.storage[0].runtime, func(stats *NodeStats) { stats.Disk = disk.Load() })
				require.NoError(t, h.storage[0].WaitReady(t.Context()))
			}
			restart(&controlpb.DiskState{Id: 1, StartGeneration: 1, Generation: 0})
			require.Empty(t, h.getMap().Table[0].Lost)
			h.finishChecks()
			version := h.getMap().Table[0].Version
			disk.Store(&controlpb.DiskState{Id: 1, StartGeneration: 1, Generation: 1})
			time.Sleep(2 * time.Second)
			require.EqualValues(t, 1, h.getMap().Nodes["storage-0"].DiskGeneration)
			disk.Store(&controlpb.DiskState{Id: 1, StartGeneration: 1, Generation: 5})
			time.Sleep(batchPeriod + 2*time.Second)
			require.Equal(t, version, h.getMap().Table[0].Version)

			h.electLeader(metadataIDs[0])
			restart(&controlpb.DiskState{Id: test.diskID, StartGeneration: test.startGeneration, Generation: 9})
			require.Equal(t, test.isLost, slices.Contains(h.getMap().Table[0].Lost, "storage-0"))
			h.reconcilePartitions()
			require.True(t, h.newSurvey().DescribeCluster().Healthy)
		})
	}
}

func TestPartitionIsIncompleteUntilItIsVerified(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		var diskID atomic.Uint64
		for _, storage := range h.storage {
			storage.AddStatsSource(func(stats *NodeStats) { stats.Disk = &controlpb.DiskState{Id: 1 + diskID.Load()} })
		}
		time.Sleep(2 * time.Second)
		h.finishChecks()
		diskID.Add(1)
		time.Sleep(2 * time.Second)
		h.reconcilePartitions()
		require.Equal(t, 64, h.newSurvey().countPartitions().Incomplete)
		for _, partition := range h.getMap().Table {
			require.True(t, h.getMap().NeedsVerification(partition))
			require.False(t, h.newSurvey().DescribeCluster().Healthy)
			require.NoError(t, h.storage[0].ReportVerified(t.Context(), partition.ID, partition.Version))
		}
		require.True(t, h.newSurvey().DescribeCluster().Healthy)
	})
}

func TestReportInTheVersionOfAReturnDoesNotClearTheReturningNode(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		base := newDraft(h.getMap(), time.Now())
		partition := *base.Table[0]
		partition.Reconciled, partition.Lost = []string{"storage-0", "storage-2"}, []string{"storage-0", "storage-1"}
		base.Table[0] = &partition
		base.updateNode("storage-2", func(node *clustermap.Node) { node.State = placement.Down })

		next := newDraft(&base.Map, time.Now())
		next.updateNode("storage-2", func(node *clustermap.Node) { node.State = placement.Up })
		next.applyReports(&controlpb.ReportBatch{
			NodeId: "storage-1", Incarnation: h.storage[1].incarnation, Reports: []*controlpb.PartitionReport{{Version: partition.Version}},
		})
		require.True(t, next.Table[0].IsReconciled())
		require.Equal(t, partition.Lost, next.Table[0].Lost)
	})
}
