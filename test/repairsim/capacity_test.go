package repairsim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/repair"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

const capacityContentCount = 40

// isDiskFull measures the disk in blocks. The control group learns of it later, in reportFullDisks.
func (n *storageNode) isDiskFull() bool {
	return n.capacity > 0 && n.store.Stats().BlockCount >= n.capacity
}

// limitedPeer fails the copies to a full receiver.
type limitedPeer struct {
	repair.Peer
	receiver *storageNode
}

func (p limitedPeer) Fetch(ctx context.Context, request *repairpb.FetchRequest) (*repairpb.FetchResponse, error) {
	if p.receiver.isDiskFull() {
		return nil, segment.ErrFull
	}
	return p.Peer.Fetch(ctx, request)
}

// measureSpace models the heartbeats of the nodes with a capacity.
func (w *world) measureSpace() placement.Space {
	if w.nodes[0].capacity == 0 {
		return placement.Space{}
	}
	space := placement.Space{ByNode: map[string]placement.Usage{}}
	for _, node := range w.nodes {
		if node.running == nil || node.capacity == 0 {
			continue
		}
		usage := placement.Usage{CapacityBytes: float64(node.capacity), UsedBytes: float64(node.store.Stats().BlockCount)}
		for _, entry := range w.clusterMap.Table {
			if entry.IsMember(node.ID) || entry.IsIncoming(node.ID) {
				usage.AssignedBytes += float64(node.store.Count(entry.ID))
			}
		}
		space.ByNode[node.ID] = usage
		space.PartitionBytes += usage.AssignedBytes / float64(placement.MemberCount*w.partitionCount)
	}
	return space
}

func (w *world) reportFullDisks() {
	for _, node := range w.nodes {
		if node.running != nil && node.IsFull != node.isDiskFull() {
			node.IsFull = !node.IsFull
			w.planTable(placement.Input{Rejoined: map[string]bool{node.ID: node.IsUp() && !node.IsFull}})
		}
	}
}

// capacitySimulation adds small disks and frequent moves. The invariants of simulation hold at every
// step without the copies of incoming holders.
type capacitySimulation struct {
	*simulation
	// A quiet run has no fault and no garbage, so a move must have copied every earlier block when it switches.
	isQuiet bool
	// filesAtStart holds the acknowledged revisions at the start of each partition's move.
	filesAtStart  map[placement.PartitionID][]file
	previousTable placement.Table
	switchCount   int
	addDefect     func(s *capacitySimulation, previous, entry *placement.Partition)
}

func (s *capacitySimulation) drawCapacity() int64 { return 6 + s.random.Int64N(capacityContentCount) }

func (s *capacitySimulation) changeFleet(node *storageNode) {
	switch draw := s.random.IntN(4); {
	case draw < 1 && len(s.nodes) < maxNodeCount:
		s.addNode(s.random.IntN(s.domainCount)).restart(vfs.NewCrashableMem())
	case draw < 2:
		node.IsDraining = !node.IsDraining
	case draw < 3:
		node.Weight = 0.5 + 2*s.random.Float64()
	default: // Another program fills or frees the filesystem.
		node.capacity = s.drawCapacity()
	}
}

// checkMoves compares the table with that of the previous step.
func (s *capacitySimulation) checkMoves() error {
	for index, entry := range s.clusterMap.Table {
		previous := s.previousTable[index]
		if s.addDefect != nil {
			s.addDefect(s, previous, entry)
		}
		if previous.IsMoving() && entry.IsMember(previous.Move.Target) {
			s.switchCount++
			for _, saved := range s.filesAtStart[entry.ID] {
				for _, content := range saved.contents {
					if s.isQuiet && s.clusterMap.Table.Locate(content.Hash).ID == entry.ID && !s.getNode(previous.Move.Target).holds(content) {
						return fmt.Errorf("seed %d, step %d: %s became a member without %s", s.seed, s.step, previous.Move.Target, content.Data)
					}
				}
			}
		}
		if entry.Move.Target != previous.Move.Target {
			s.filesAtStart[entry.ID] = slices.Clone(s.files)
		}
	}
	s.previousTable = s.clusterMap.Table
	return nil
}

func runCapacitySeed(t *testing.T, seed uint64, configure func(*capacitySimulation)) (switchCount int, err error) {
	s := &capacitySimulation{
		simulation: newSimulationWithPartitions(t, seed, func(random *rand.Rand) int { return 4 + random.IntN(5) }),
		isQuiet:    seed%3 == 0, filesAtStart: map[placement.PartitionID][]file{},
	}
	defer s.close()
	for len(s.contents) < capacityContentCount {
		s.contents = append(s.contents, makeContent(len(s.contents)))
	}
	s.previousTable = s.clusterMap.Table
	configure(s)
	for s.step < faultStepCount {
		for _, node := range s.nodes {
			if node.capacity == 0 {
				node.capacity = s.drawCapacity()
			}
		}
		if content := drawElement(s.world, s.contents); s.drawEvent(0.2) {
			s.spawn(func() { _ = s.saveFile(s.scopes[0], nil, content) })
		}
		if s.drawEvent(0.04) {
			s.changeFleet(drawElement(s.world, s.nodes))
		}
		if !s.isQuiet {
			s.startOperations()
			// Half of the faults hit the source or the target of a move.
			victim := drawElement(s.world, s.nodes)
			if entry := drawElement(s.world, s.clusterMap.Table); entry.IsMoving() && s.drawEvent(0.5) {
				victim = s.getNode(drawElement(s.world, []string{entry.Move.Source, entry.Move.Target}))
			}
			if s.drawEvent(0.03) {
				s.injectFault(victim)
			}
			if s.drawEvent(0.3) {
				s.recoverNode(drawElement(s.world, s.nodes))
			}
		}
		if s.drawEvent(0.2) {
			s.reportFullDisks()
		}
		if err := s.runStep(); err != nil {
			return 0, err
		}
		if err := s.checkMoves(); err != nil {
			return 0, err
		}
	}
	for _, node := range s.nodes {
		node.capacity = 0
	}
	s.finishProcesses()
	for _, node := range s.nodes {
		s.recoverNode(node)
	}
	s.reportFullDisks()
	return s.switchCount, s.checkConvergence()
}

func TestMovesBetweenSmallDisksNeverReduceCopies(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) error {
		if seed-*firstSeed >= *seedCount/4 { // A run has several times as many blocks and partitions as in the other modes.
			return nil
		}
		_, err := runCapacitySeed(t, seed, func(*capacitySimulation) {})
		return err
	})
}

func TestSimulationDetectsDefectiveMoves(t *testing.T) {
	switchCount, err := runCapacitySeed(t, 0, func(*capacitySimulation) {})
	require.NoError(t, err)
	require.Positive(t, switchCount)
	for _, defect := range []struct {
		name, expected string
		add            func(s *capacitySimulation, previous, entry *placement.Partition)
	}{
		{"the switch does not wait for the copy", "became a member without", func(s *capacitySimulation, _, entry *placement.Partition) {
			s.updatePartition(entry.ID, entry.WithCopied(entry.Move.Target, entry.Version))
		}},
		{"the source drops its copies at the switch", "domains, expected at least", func(s *capacitySimulation, previous, entry *placement.Partition) {
			for _, content := range s.contents {
				if hashes := []block.Hash{content.Hash}; previous.IsMoving() && entry.IsMember(previous.Move.Target) && s.clusterMap.Table.Locate(content.Hash) == entry {
					s.getNode(previous.Move.Source).store.PrepareDrop(hashes)
					s.getNode(previous.Move.Source).store.Drop(hashes)
				}
			}
		}},
		{"a write counts the incoming holder", "expected at least 3", func(s *capacitySimulation, _, _ *placement.Partition) {
			s.writesToIncoming = true
		}},
	} {
		var err error
		for seed := uint64(0); seed < 300 && err == nil; seed += 3 {
			_, err = runCapacitySeed(t, seed, func(s *capacitySimulation) { s.addDefect = defect.add })
		}
		require.ErrorContains(t, err, defect.expected, defect.name)
		t.Log(defect.name, err)
	}
}
