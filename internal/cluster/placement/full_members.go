package placement

import "slices"

// A full node gives up 1/reliefDivisor of its partitions at a time, and at least minReliefCount,
// because their space may let it reconcile the others.
const reliefDivisor, minReliefCount = 10, 16

// relieveFullMembers moves unreconciled partitions from each full node that no move relieves yet. Such a node
// cannot take the blocks that went to standbys, and it sheds nothing if other data fills its disk.
func (p *memberPlanner) relieveFullMembers() {
	allowedCounts := map[string]int{}
	for _, node := range p.candidates {
		if node.IsFull && node.IsUp() {
			allowedCounts[node.ID] = max(node.assignmentCount/reliefDivisor, minReliefCount)
		}
	}
	if len(allowedCounts) == 0 {
		return
	}
	for index := range p.table {
		delete(allowedCounts, p.getMove(index).Source)
	}
	p.runStep(NearlyFullFill, false, func(index int) {
		partition, set := p.table[index], p.finalSets[index]
		for _, nodeID := range set {
			if allowedCounts[nodeID] == 0 || slices.Contains(partition.Reconciled, nodeID) || p.isReconciling(partition) || !p.canStartMove(index) {
				continue
			}
			if destination := p.findReplacement(p.listDomains(set, nodeID), partition.ListFailoverStandbys()); destination != nil {
				p.moveAssignment(set, p.byID[nodeID], destination)
				allowedCounts[nodeID]--
			}
		}
	})
}
