package repairsim

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/repair"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

// scenario is a reconciled cluster of five nodes with one partition and one block of interest.
type scenario struct {
	*world
	members []*storageNode
	standby *storageNode
	content segment.Block
}

func newScenario(t *testing.T) *scenario {
	return newScenarioInWorld(t, newWorld(t, 0, 1, 0, 1, 2, 3, 4))
}

func newScenarioInWorld(t *testing.T, w *world) *scenario {
	s := &scenario{world: w, content: makeContent(0)}
	t.Cleanup(s.close)
	for _, nodeID := range s.clusterMap.Table[0].Members {
		s.members = append(s.members, s.getNode(nodeID))
	}
	s.standby = s.getNode(s.clusterMap.Table[0].Standbys[0])
	s.reconcileMembers()
	return s
}

func (s *scenario) reconcileMembers() {
	for _, nodeID := range s.clusterMap.Table[0].Members {
		require.NoError(s.t, s.getNode(nodeID).runTask(repair.Transfer))
	}
	require.True(s.t, s.clusterMap.Table[0].IsReconciled())
}

// pinOn writes the block to nodes under the current map and returns the epoch of the pins.
func (s *scenario) pinOn(nodes ...*storageNode) uint64 {
	for _, node := range nodes {
		node.running.cachedMap = s.clusterMap
		_, err := deliver(node, writeRequest{s.content, s.clusterMap.Table[0].Version}, (*incarnation).write)
		require.NoError(s.t, err)
	}
	return s.clusterMap.GCEpoch
}

func (s *scenario) reclaimAllSpace() {
	for _, node := range s.nodes {
		node.reclaimSpace()
	}
}

func (s *scenario) destroyNode(node *storageNode) {
	node.crash(vfs.NewCrashableMem())
	node.setState(placement.Out)
}

// runAtEverySuspension calls run with stepCount 0, 1, 2 and so on, each time in a new scenario. run
// advances a process by stepCount steps and reports whether that completed it.
func runAtEverySuspension(t *testing.T, run func(s *scenario, stepCount int) (isDone bool)) {
	stepCount := 0
	for !run(newScenario(t), stepCount) {
		stepCount++
	}
	require.Greater(t, stepCount, 5)
}

// startAndAdvance spawns body, resumes it stepCount times and reports whether it has ended.
func (s *scenario) startAndAdvance(stepCount int, body func()) (started *process, isDone bool) {
	started = s.spawn(body)
	s.advance(started, stepCount)
	return started, started.isDone
}
