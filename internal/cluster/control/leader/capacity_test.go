package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const terabyte = 1_000_000_000_000

// restartWithDisk restarts a storage node with a disk size and a source of statistics.
func (h *harness) restartWithDisk(index int, diskBytes uint64, statsSources ...func(*NodeStats)) {
	h.storage[index].stop()
	previous := h.storage[index].runtime
	runtime := h.newRuntime(node.RoleStorage, previous.NodeID, previous.Domain)
	runtime.DiskBytes = diskBytes
	h.storage[index] = h.startProcess(runtime, statsSources...)
	require.NoError(h.t, h.storage[index].WaitReady(h.t.Context()))
}

func (h *harness) describeCluster() api.Cluster {
	survey, reports := h.newSurvey(), h.replicas[0].service.leader.Load().listReports()
	survey.mapError, survey.growthBytesPerSecond = reports.MapError, reports.GrowthBytesPerSecond
	return survey.DescribeCluster()
}

func TestUpgradeKeepsWeightsAndNewNodesAreWeightedByTheirDisks(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, h *harness) {
		before := h.getMap()
		for index, size := range []uint64{4, 8, 8, 8, 20} {
			h.restartWithDisk(index, size*terabyte, func(stats *NodeStats) { stats.CapacityBytes = size * terabyte })
		}
		h.reconcilePartitions()
		for index, partition := range h.getMap().Table {
			require.Equal(t, before.Table[index].Members, partition.Members)
			require.False(t, partition.IsMoving())
		}
		require.EqualValues(t, 1, h.getMap().Nodes["storage-4"].Weight)

		for index, added := range []struct{ flag, expected float64 }{{0, 3}, {7, 7}} {
			runtime := h.newRuntime(node.RoleStorage, fmt.Sprint("added-", index), "rack-0")
			runtime.Weight, runtime.DiskBytes = added.flag, 24*terabyte
			require.NoError(t, h.startProcess(runtime).WaitReady(t.Context()))
			require.Equal(t, added.expected, h.getMap().Nodes[runtime.NodeID].Weight)
		}
		h.restartWithDisk(1, 16*terabyte)
		require.EqualValues(t, 2, h.getMap().Nodes["storage-1"].Weight, "a replaced disk")
	})
}

func TestStatusEstimatesTheTimeUntilSavesAreRefused(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		startTime := time.Now()
		for index, capacityBytes := range []uint64{100_000, 900_000, 900_000} {
			h.restartWithDisk(index, capacityBytes, func(stats *NodeStats) {
				stats.CapacityBytes, stats.UsedBytes = capacityBytes, uint64(time.Since(startTime).Milliseconds())
				stats.AssignedBytes = stats.UsedBytes
			})
		}
		time.Sleep(60 * time.Second)
		cluster := h.describeCluster()
		require.InEpsilon(t, 40, cluster.Capacity.SecondsUntilFull, 0.1, "the smallest domain holds one copy of every block")
		require.Equal(t, "storage-0", cluster.Capacity.FullestNode)
		require.Empty(t, cluster.Alarms)
		time.Sleep(35 * time.Second)
		require.Equal(t, api.AlarmNearlyFull, h.describeCluster().Alarms[0].Kind)
	})
}

func TestWritableBytesNeedThreeDomains(t *testing.T) {
	for expected, freeBytes := range map[uint64][]uint64{0: {9, 9}, 1: {1, 9, 9}, 12: {9, 9, 9, 9}, 3: {2, 90, 2, 2}, 4: {90, 2, 90, 2}} {
		require.Equal(t, expected, computeWritableBytes(freeBytes), freeBytes)
	}
}

func TestFailureIsCommittedAndAnAlarmRaisedWhileTheTableCannotChange(t *testing.T) {
	runCluster(t, 10, 5, func(t *testing.T, h *harness) {
		setLimit := func(byteCount int) {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.maxCommandBytes = byteCount
		}
		setLimit(500)
		h.storage[0].stop()
		h.requireStateAfter(6*time.Second, placement.Down, "storage-0")
		require.Equal(t, api.AlarmMapChangeFailed, h.describeCluster().Alarms[0].Kind)
		version := h.getMap().Version
		setLimit(4 << 20)
		time.Sleep(time.Second)
		require.Greater(t, h.getMap().Version, version)
		require.Empty(t, h.describeCluster().Alarms)
	})
}

func TestFragmentedDeltaAppliesWholeOrNotAtAll(t *testing.T) {
	first := clustermap.Map{Version: 1, Nodes: map[string]*clustermap.Node{}, PartitionCount: 8192}
	for index := range 10 {
		nodeID := fmt.Sprint(strings.Repeat("n", 60), index)
		first.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleStorage}
	}
	var err error
	first.Table, err = placement.NewTable(first.PartitionCount, placement.Input{Nodes: first.ListPlacementNodes(clustermap.RoleStorage), Version: 1})
	require.NoError(t, err)

	store, published := kv.NewMemory(), new(appliedState)
	// executeExcept applies all entries but one, each after a restart.
	executeExcept := func(skippedIndex uint32) error {
		return executeInFragments(&controlpb.Command{MapDelta: first.ComputeDelta(&clustermap.Map{})}, func(command *controlpb.Command) error {
			machine, err := loadStateMachine(store, func(state *appliedState) { published = state })
			require.NoError(t, err)
			require.Zero(t, published.Version)
			encoded, err := command.MarshalVT()
			require.NoError(t, err)
			require.Less(t, len(encoded), maxFragmentBytes+100)
			if command.DeltaFragment.Index == skippedIndex {
				return nil
			}
			err, _ = machine.Apply(store, 0, encoded).(error)
			machine.Publish(0)
			return err
		})
	}
	require.NoError(t, executeExcept(2), "a leader fails before its last fragment")
	requireCode(t, rpc.Unavailable, executeExcept(1))
	require.NoError(t, executeExcept(3))
	require.Equal(t, first.Table, published.Table)
	require.Empty(t, records.Scan[controlpb.DeltaFragment](store, prefixDeltaFragment, prefixDeltaFragment, records.NoLimit))
}
