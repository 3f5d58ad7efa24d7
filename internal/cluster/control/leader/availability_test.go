package leader_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/control/leader"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func listAlarms(h *controltest.Harness) []api.Alarm { return h.NewSurvey().DescribeCluster().Alarms }

func TestElectionsDoNotRestartTheOutDelay(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(_ *testing.T, h *controltest.Harness) {
		h.SetOutDelay(4 * time.Minute)
		h.Storage[0].Stop()
		for round := range 8 {
			h.RequireStateAfter(30*time.Second, placement.Down, "storage-0")
			h.ElectLeader(controltest.MetadataIDs[round%len(controltest.MetadataIDs)])
		}
		h.RequireStateAfter(20*time.Second, placement.Out, "storage-0")
	})
}

func TestUnavailabilityAddsUpAcrossShortReturnsAndDecaysWithService(t *testing.T) {
	for uptime, expected := range map[time.Duration]placement.NodeState{10 * time.Second: placement.Out, 3 * time.Minute: placement.Down} {
		controltest.RunCluster(t, 5, 5, func(_ *testing.T, h *controltest.Harness) {
			h.SetOutDelay(time.Minute)
			h.RestartStorage(0, 45*time.Second)
			h.RequireStateAfter(uptime, placement.Up, "storage-0")
			h.ElectLeader(controltest.MetadataIDs[1])
			h.Storage[0].Stop()
			h.RequireStateAfter(45*time.Second, expected, "storage-0")
		})
	}
}

func TestNodeInACrashLoopIsReplacedAndReturnsAfterSustainedService(t *testing.T) {
	for _, loop := range []struct{ uptime, downtime time.Duration }{
		{150 * time.Millisecond, 0}, {3 * time.Second, time.Second}, {150 * time.Millisecond, 10 * time.Second},
	} {
		controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
			h.SetOutDelay(30 * time.Second)
			for startTime := time.Now(); time.Since(startTime) < 70*time.Second; time.Sleep(loop.uptime) {
				h.RestartStorage(0, loop.downtime)
			}
			h.RequireStateAfter(0, placement.Out, "storage-0")
			require.Len(t, listAlarms(h), 1)
			require.Contains(t, listAlarms(h)[0].Message, "storage-0 is out because its process started")
			h.ElectLeader(controltest.MetadataIDs[0])
			h.RequireStateAfter(3*time.Second, placement.Out, "storage-0")
			h.RequireStateAfter(4*time.Second, placement.Up, "storage-0")
			h.ReconcilePartitions()
			require.Empty(t, listAlarms(h))
		})
	}
}

func TestOrdinaryRestartsAreNoFault(t *testing.T) {
	controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
		for seconds := range 12 {
			h.RestartStorage(0, time.Duration(seconds)*time.Second)
			for range 7 {
				h.RequireStateAfter(time.Second, placement.Up, "storage-0")
			}
		}
	})
}

func TestNodeIsDownOnlyIfNoPeerReachesIt(t *testing.T) {
	controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
		for _, sourceID := range []string{"storage-1", "storage-2"} {
			h.Network.SetBlocked(sourceID, "storage-0", true)
		}
		h.RequireStateAfter(time.Minute, placement.Up, "storage-0", "storage-1", "storage-2")
		for _, sourceID := range []string{"storage-3", "storage-4"} {
			h.Network.SetBlocked(sourceID, "storage-0", true)
		}
		h.RequireStateAfter(40*time.Second, placement.Down, "storage-0")
		h.RequireStateAfter(0, placement.Up, "storage-1", "storage-2", "storage-3", "storage-4")
		require.Contains(t, h.GetMap().Nodes["storage-0"].Fault, "its peers cannot use it at storage-0")
	})
}

func TestNodeWithoutADiskIsDownAndNamed(t *testing.T) {
	controltest.RunCluster(t, 5, 5, func(t *testing.T, h *controltest.Harness) {
		h.Storage[0].AddStatsSource(func(stats *control.NodeStats) { stats.IsUnusable, stats.Alarms = true, []string{"not mounted"} })
		time.Sleep(2 * time.Second)
		require.False(t, h.NewSurvey().DescribeCluster().Healthy)
		h.RequireStateAfter(4*time.Second, placement.Down, "storage-0")
		require.Equal(t, []api.Alarm{{Kind: api.AlarmNodeFault, Message: "storage-0: not mounted"}}, listAlarms(h))
	})
}

func TestAnotherDiskOrAnOlderGenerationIsALoss(t *testing.T) {
	for _, test := range []struct {
		diskID, startGeneration uint64
		isLost                  bool
	}{{1, 6, false}, {1, 5, true}, {2, 6, true}} {
		controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
			var disk atomic.Pointer[controlpb.DiskState]
			restart := func(state *controlpb.DiskState) {
				disk.Store(state)
				h.Storage[0].Stop()
				h.Storage[0] = h.StartProcess(h.Storage[0].Runtime, func(stats *control.NodeStats) { stats.Disk = disk.Load() })
				require.NoError(t, h.Storage[0].WaitReady(t.Context()))
			}
			restart(&controlpb.DiskState{Id: 1, StartGeneration: 1, Generation: 0})
			require.Empty(t, h.GetMap().Table[0].Lost)
			h.FinishChecks()
			version := h.GetMap().Table[0].Version
			disk.Store(&controlpb.DiskState{Id: 1, StartGeneration: 1, Generation: 1})
			time.Sleep(2 * time.Second)
			require.EqualValues(t, 1, h.GetMap().Nodes["storage-0"].DiskGeneration)
			disk.Store(&controlpb.DiskState{Id: 1, StartGeneration: 1, Generation: 5})
			time.Sleep(leader.BatchPeriod + 2*time.Second)
			require.Equal(t, version, h.GetMap().Table[0].Version)

			h.ElectLeader(controltest.MetadataIDs[0])
			restart(&controlpb.DiskState{Id: test.diskID, StartGeneration: test.startGeneration, Generation: 9})
			require.Equal(t, test.isLost, slices.Contains(h.GetMap().Table[0].Lost, "storage-0"))
			h.ReconcilePartitions()
			require.True(t, h.NewSurvey().DescribeCluster().Healthy)
		})
	}
}

func TestPartitionIsIncompleteUntilItIsVerified(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		var diskID atomic.Uint64
		for _, storage := range h.Storage {
			storage.AddStatsSource(func(stats *control.NodeStats) { stats.Disk = &controlpb.DiskState{Id: 1 + diskID.Load()} })
		}
		time.Sleep(2 * time.Second)
		h.FinishChecks()
		diskID.Add(1)
		time.Sleep(2 * time.Second)
		h.ReconcilePartitions()
		require.Equal(t, 64, h.NewSurvey().DescribeCluster().Partitions.Incomplete)
		for _, partition := range h.GetMap().Table {
			require.True(t, h.GetMap().NeedsVerification(partition))
			require.False(t, h.NewSurvey().DescribeCluster().Healthy)
			require.NoError(t, h.Storage[0].ReportVerified(t.Context(), partition.ID, partition.Version))
		}
		require.True(t, h.NewSurvey().DescribeCluster().Healthy)
	})
}
