package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fleet models disks, in units of one partition. A former member keeps its copy until it reports.
type fleet struct {
	t          *testing.T
	random     *rand.Rand
	nodes      []Node
	capacities map[string]float64
	table      Table
	copies     map[string]map[PartitionID]bool
	version    uint64
	// partitionBytes may grow between steps.
	partitionBytes       float64
	copiedCount          int
	partitionsPerCopyset int
}

// newFleet groups the partitions into copysets if seed is odd.
func newFleet(t *testing.T, seed uint64, partitionCount int, nodes []Node, getCapacity func(index int) float64) *fleet {
	f := &fleet{t: t, random: rand.New(rand.NewPCG(seed, 0)), capacities: map[string]float64{}, copies: map[string]map[PartitionID]bool{}, version: 1, partitionBytes: 1}
	for index, node := range nodes {
		f.addNode(node, getCapacity(index))
	}
	var err error
	f.partitionsPerCopyset = 1 + 3*int(seed%2)
	f.table, err = NewTable(partitionCount, Input{Nodes: nodes, Version: 1, PartitionsPerCopyset: f.partitionsPerCopyset})
	require.NoError(t, err)
	for _, partition := range f.table {
		for _, nodeID := range partition.Members {
			f.copies[nodeID][partition.ID] = true
		}
	}
	return f
}

func (f *fleet) addNode(node Node, capacity float64) {
	f.nodes, f.capacities[node.ID], f.copies[node.ID] = append(f.nodes, node), capacity, map[PartitionID]bool{}
}

func (f *fleet) getFill(nodeID string) float64 {
	return float64(len(f.copies[nodeID])) * f.partitionBytes / f.capacities[nodeID]
}

func (f *fleet) makeInput() Input {
	f.version++
	space := Space{ByNode: map[string]Usage{}, PartitionBytes: f.partitionBytes}
	for nodeID, copies := range f.copies {
		usage := Usage{CapacityBytes: f.capacities[nodeID], UsedBytes: float64(len(copies)) * f.partitionBytes}
		for id := range copies {
			if f.table[id].IsMember(nodeID) || f.table[id].IsIncoming(nodeID) {
				usage.AssignedBytes += f.partitionBytes
			}
		}
		space.ByNode[nodeID] = usage
	}
	return Input{Nodes: f.nodes, Version: f.version, GCEpoch: f.version, Space: space, PartitionsPerCopyset: f.partitionsPerCopyset}
}

// tryCopy reports whether nodeID has the partition, which it copies with a probability of one half.
func (f *fleet) tryCopy(nodeID string, id PartitionID) bool {
	if findNode(f.nodes, nodeID).IsUp() && !f.copies[nodeID][id] && f.random.IntN(2) == 0 {
		f.copies[nodeID][id] = true
		f.copiedCount++
		require.LessOrEqual(f.t, f.getFill(nodeID), 1.0, "%s overflows", nodeID)
	}
	return findNode(f.nodes, nodeID).IsUp() && f.copies[nodeID][id]
}

// runStep plans once and lets each node make some progress. It reports whether any work remains.
func (f *fleet) runStep() (isBusy bool) {
	input, liveness := f.makeInput(), makeLiveness(f.nodes)
	for index, partition := range f.table.Plan(input) {
		previous := f.table[index]
		for _, nodeID := range previous.Members {
			if !partition.IsMember(nodeID) && findNode(f.nodes, nodeID).IsUp() {
				require.Equal(f.t, Move{Source: nodeID, Target: previous.Move.Target, IsCopied: true}, previous.Move, "a live member left without a copied move")
				require.Equal(f.t, input.GCEpoch, partition.StampEpoch)
			}
		}
		isBusy = isBusy || partition != previous || partition.IsMoving() || !partition.IsReconciled()
		for _, nodeID := range partition.Members {
			if f.tryCopy(nodeID, partition.ID) || !findNode(f.nodes, nodeID).IsUp() {
				partition = partition.WithReconciled(nodeID, partition.Version, liveness)
			}
		}
		if partition.IsMoving() && f.tryCopy(partition.Move.Target, partition.ID) {
			partition = partition.WithCopied(partition.Move.Target, partition.Version)
		}
		for _, nodeID := range slices.Concat(partition.FormerMembers, partition.Standbys) {
			if partition.IsReconciled() && !partition.IsIncoming(nodeID) {
				isBusy = isBusy || f.copies[nodeID][partition.ID]
				delete(f.copies[nodeID], partition.ID)
				partition = partition.WithoutFormerMember(nodeID, partition.Version, liveness)
			}
		}
		f.table[index] = partition
	}
	return isBusy
}

func (f *fleet) runUntilStable() {
	for stepCount := 0; f.runStep(); stepCount++ {
		require.Less(f.t, stepCount, 500, "placement does not converge")
	}
}

var (
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first random fleet")
	seedCount = flag.Uint64("seeds", 20, "number of random fleets")
)

func TestRandomFleetsConvergeWithoutOverflowingADisk(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			nodes := makeNodes(8+random.IntN(8), 3+random.IntN(4))
			// Equal weights on unequal disks, as after an upgrade.
			drawCapacity := func(int) float64 { return 384 / float64(len(nodes)) * (1.4 + random.Float64()) }
			f := newFleet(t, seed, 128, nodes, drawCapacity)
			for range 12 {
				switch node := &f.nodes[random.IntN(len(f.nodes))]; random.IntN(5) {
				case 0:
					f.addNode(Node{ID: fmt.Sprint("node-", len(f.nodes)), Domain: node.Domain, Weight: 0.5 + 2*random.Float64()}, drawCapacity(0))
				case 1:
					node.State = Out
				case 2:
					node.IsDraining = !node.IsDraining
				default: // Saves arrive while no move has a reservation to outgrow.
					f.runUntilStable()
					maxFill := 0.0
					for nodeID := range f.copies {
						maxFill = max(maxFill, f.getFill(nodeID))
					}
					f.partitionBytes *= min(1.15, 0.99/maxFill)
				}
				for range random.IntN(6) {
					f.runStep()
				}
			}
			f.runUntilStable()
		})
	}
}

func TestSheddingFillsUnequalDisksOfEqualWeightAndNothingMovesBack(t *testing.T) {
	f := newFleet(t, 0, 256, makeNodes(20, 5), func(index int) float64 { return 100 * float64(1+index%4) })
	f.runUntilStable()
	require.Zero(t, f.copiedCount, "no disk is nearly full")
	for ; 768*f.partitionBytes/5000 < 0.92; f.partitionBytes *= 1.01 {
		f.runUntilStable()
		for _, node := range f.nodes {
			require.LessOrEqual(t, f.getFill(node.ID), 1.0, node.ID)
		}
	}
	// At equal fills, the smaller half of the disks has 3/10 of the 768 copies in place of 5/10.
	require.Less(t, f.copiedCount, 2*768*2/10)
}

func TestCancelledDrainCancelsItsMoves(t *testing.T) {
	nodes := makeNodes(10, 5)
	initial := finishMoves(makeTable(t, 256, nodes), Input{Nodes: nodes})
	nodes[0].IsDraining = true
	table := initial.Plan(Input{Nodes: nodes, Version: 10})
	for index, partition := range table {
		require.Equal(t, partition.IsMember("node-0"), partition.Move.Source == "node-0")
		require.Equal(t, initial[index].Members, partition.Members)
		require.Equal(t, partition.IsMoving(), partition.IsMember("node-0"))
	}
	nodes[0].IsDraining = false
	require.LessOrEqual(t, countMoves(initial, finishMoves(table, Input{Nodes: nodes})), countMemberships(initial)["node-0"]/20)
}

func TestRestartOfTheIncomingHolderPostponesTheSwitch(t *testing.T) {
	nodes := makeNodes(10, 5)
	table := finishMoves(makeTable(t, 1, nodes), Input{Nodes: nodes})
	findNode(nodes, table[0].Members[0]).IsDraining = true
	moving := table.Plan(Input{Nodes: nodes, Version: 10})[0]
	require.True(t, moving.IsHealthy(makeLiveness(nodes)))
	copied := Table{moving.WithCopied(moving.Move.Target, moving.Version)}
	require.True(t, copied.Plan(Input{Nodes: nodes, Version: 11})[0].IsMember(moving.Move.Target))
	restarted := copied.Plan(Input{Nodes: nodes, Version: 11, LostDisks: map[string]bool{moving.Move.Target: true}})[0]
	require.Equal(t, moving.Members, restarted.Members)
	require.Equal(t, moving.Move, restarted.Move)
}

func TestDrainThatPassesItsCheckFinishes(t *testing.T) {
	for fill, isRefused := range map[float64]bool{0.6: false, 0.77: true} {
		f := newFleet(t, 0, 64, makeNodes(4, 4), func(int) float64 { return 48 / fill })
		f.nodes[0].IsDraining = true
		err := f.table.CheckDrain("node-0", f.makeInput())
		require.Equal(t, isRefused, err != nil, err)
		f.runUntilStable()
		require.Equal(t, isRefused, len(f.copies["node-0"]) > 0)
	}
}

func TestNodesThatReturnOneByOneTakeBackTheirUnrepairedPartitions(t *testing.T) {
	f := newFleet(t, 0, 256, makeNodes(15, 5), func(int) float64 { return 70 })
	f.runUntilStable()
	initial := slices.Clone(f.table)
	for index := range 4 {
		f.nodes[index].State = Out
	}
	f.table = f.table.Plan(f.makeInput())
	replacedCount := countMoves(initial, f.table)
	for index := range 4 {
		f.nodes[index].State = Up
		input := f.makeInput()
		input.Rejoined = map[string]bool{f.nodes[index].ID: true}
		f.table = f.table.Plan(input)
	}
	f.runUntilStable()
	t.Logf("%d members were replaced, and %d partitions were copied", replacedCount, f.copiedCount)
	require.Less(t, f.copiedCount, replacedCount/10)
}

func TestDrainMakesNoNodeNearlyFullWhileOthersHaveSpace(t *testing.T) {
	f := newFleet(t, 0, 256, makeNodes(10, 10), func(index int) float64 { return 88 + 32*float64(index%2) })
	f.runUntilStable()
	drainedCount := len(f.copies["node-0"])
	f.nodes[0].IsDraining = true
	require.NoError(t, f.table.CheckDrain("node-0", f.makeInput()))
	f.runUntilStable()
	require.Empty(t, f.copies["node-0"])
	require.Equal(t, drainedCount, f.copiedCount, "a receiver had to shed partitions")
	for _, node := range f.nodes {
		require.LessOrEqual(t, f.getFill(node.ID), NearlyFullFill, node.ID)
	}
}
