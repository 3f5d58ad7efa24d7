package placement

import "slices"

// Every distinct set of members, or copyset, is one more way in which three simultaneous failures lose
// data. Small partitions, however, spread a repair over many receivers. A large table gets both: its first
// partitions are primary and are balanced by weight, and every other one moves to the members of a primary.
// Repair and shedding separate a partition from its primary until there is time and space to reunite them.
const (
	// MinGroupedPartitionCount is the size of the smallest table whose partitions share copysets.
	MinGroupedPartitionCount    = 32768
	groupedPartitionsPerCopyset = 8
)

// ChoosePartitionsPerCopyset returns Input.PartitionsPerCopyset for a new cluster.
func ChoosePartitionsPerCopyset(partitionCount int) int {
	if partitionCount < MinGroupedPartitionCount {
		return 1
	}
	return groupedPartitionsPerCopyset
}

func (i *Input) countCopysets(partitionCount int) int {
	size := max(i.PartitionsPerCopyset, 1)
	return (partitionCount + size - 1) / size
}

func (p *memberPlanner) isPrimary(index int) bool { return index < p.copysetCount }

func (p *memberPlanner) getPrimarySet(index int) []string { return p.finalSets[index%p.copysetCount] }

// improvesPlacement reports whether a partition is better placed with destination than with source.
func (p *memberPlanner) improvesPlacement(index int, source, destination *candidate) bool {
	if p.isPrimary(index) {
		return p.shouldMove(source, destination, p.listDomains(p.finalSets[index], source.ID))
	}
	return slices.Contains(p.getPrimarySet(index), destination.ID) && !slices.Contains(p.getPrimarySet(index), source.ID)
}

// countLoads makes the balancer count the assignments of sets only. The disk budgets stay.
func (p *memberPlanner) countLoads(sets [][]string) {
	for _, node := range p.candidates {
		node.assignmentCount = 0
	}
	for _, set := range sets {
		for _, nodeID := range set {
			p.byID[nodeID].assignmentCount++
		}
	}
	p.selectReceivers()
}

// runStep calls step for each partition, with the receivers within fillLimit. For the partitions that are not
// primary only repair traffic counts as load, so their replacements spread over the nodes that have none.
func (p *memberPlanner) runStep(fillLimit float64, allowsUnmeasured bool, step func(index int)) {
	p.fillLimit, p.allowsUnmeasured = fillLimit, allowsUnmeasured
	p.countLoads(p.finalSets[:p.copysetCount])
	for index := range p.table {
		if index == p.copysetCount {
			p.countLoads(p.repairedSets)
		}
		step(index)
	}
}
