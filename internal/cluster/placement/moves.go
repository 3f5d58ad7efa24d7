package placement

import (
	"cmp"
	"fmt"
	"slices"
)

// sheddingMargin is the least difference in fill, after the move, for which a nearly full node sheds a partition.
const sheddingMargin = 0.02

// memberPlanner computes the members and moves of the next table. Repair replaces a member at once.
// Every other change is a Move, so its balancer counts the sets as they will be after the moves.
type memberPlanner struct {
	*balancer
	table Table
	input Input
	// members and finalSets are parallel to table. They differ at one index in a partition with a move.
	members, finalSets [][]string
	// copysetCount is the number of primary partitions. See copysets.go.
	copysetCount int
	// repairedSets are the elements of finalSets that needed repair at the start.
	repairedSets [][]string
}

func newMemberPlanner(table Table, input Input) *memberPlanner {
	p := &memberPlanner{table: table, input: input, members: make([][]string, len(table)), finalSets: make([][]string, len(table))}
	p.copysetCount = input.countCopysets(len(table))
	for index, partition := range table {
		p.members[index], p.finalSets[index] = partition.Members, slices.Clone(partition.Members)
	}
	p.balancer = newBalancer(input.Nodes, p.members, input.Version)
	for _, partition := range table {
		if partition.IsMoving() {
			p.byID[partition.Move.Target].assignmentCount++
		}
	}
	p.applySpace(input.Space)
	for index, partition := range table {
		if p.needsRepair(partition.Members) {
			p.repairedSets = append(p.repairedSets, p.finalSets[index])
		}
		if move := partition.Move; partition.IsMoving() {
			p.finalSets[index][slices.Index(partition.Members, move.Source)] = move.Target
			p.byID[move.Source].finalBytes -= p.partitionBytes
		}
	}
	return p
}

// planMembers runs the steps in the order of their claim to free space.
func (p *memberPlanner) planMembers() {
	p.runStep(repairFillLimit, true, func(index int) {
		p.advanceMove(index)
		p.undoRepair(index)
	})
	p.runStep(repairFillLimit, true, p.repairMembers)
	// A receiver above NearlyFullFill would shed other partitions, so it is the second choice.
	p.runStep(NearlyFullFill, false, p.evacuateMember)
	p.runStep(reliefFillLimit, false, p.evacuateMember)
	p.shedPartitions()
	p.relieveFullMembers()
	p.runStep(balanceFillLimit, false, func(index int) {
		if p.isPrimary(index) {
			p.moveToPreferredNode(index, p.table[index].FormerMembers) // A former member may still hold most blocks.
		}
	})
	p.countLoads(p.finalSets[:p.copysetCount])
	p.rebalance(p.finalSets[:p.copysetCount], p.canRebalance)
	for index := p.copysetCount; index < len(p.table); index++ {
		if p.table[index].IsReconciled() {
			p.moveToPreferredNode(index, p.getPrimarySet(index))
		}
	}
}

// getMove returns the difference between the members and the final set of a partition.
func (p *memberPlanner) getMove(index int) Move {
	for position, nodeID := range p.members[index] {
		if target := p.finalSets[index][position]; target != nodeID {
			return Move{Source: nodeID, Target: target}
		}
	}
	return Move{}
}

func (p *memberPlanner) canStartMove(index int) bool {
	return slices.Equal(p.members[index], p.finalSets[index]) && !p.needsRepair(p.members[index])
}

// canRebalance also waits for the end of the partition's repair, which a returning node may yet undo.
func (p *memberPlanner) canRebalance(index int) bool {
	return p.canStartMove(index) && p.table[index].CountCopies(p.getLiveness) == MemberCount
}

func (p *memberPlanner) switchMembers(index int) { p.members[index] = slices.Clone(p.finalSets[index]) }

func (p *memberPlanner) cancelMove(index int) {
	if move := p.getMove(index); move != (Move{}) {
		source, target := p.byID[move.Source], p.byID[move.Target]
		source.peakBytes -= p.partitionBytes // It still has the blocks.
		target.peakBytes -= p.partitionBytes
		p.moveAssignment(p.finalSets[index], target, source)
	}
}

// advanceMove cancels a move that cannot finish or has lost its reason, and switches one that is copied.
func (p *memberPlanner) advanceMove(index int) {
	partition := p.table[index]
	if !partition.IsMoving() {
		return
	}
	source, target := p.byID[partition.Move.Source], p.byID[partition.Move.Target]
	isUnusable := target.isLeaving() || target.IsFull || target.IsOverdue || p.computePeakFill(target, 0) > repairFillLimit ||
		p.sharesDomain(p.finalSets[index], target)
	isNeedless := source.isEligible() && source.isMeasured && p.computeFinalFill(source, 1) <= balanceFillLimit && p.improvesPlacement(index, target, source)
	switch {
	case isUnusable || isNeedless:
		p.cancelMove(index)
	case partition.Move.IsCopied && target.IsUp() && !p.input.hasRestarted(target.ID) && !p.isReconciling(partition):
		p.switchMembers(index)
	}
}

// isReconciling ignores a full member: it cannot reconcile, and only moves give it space.
func (p *memberPlanner) isReconciling(partition *Partition) bool {
	return slices.ContainsFunc(partition.Members, func(nodeID string) bool {
		return p.byID[nodeID].isWritable() && !slices.Contains(partition.Reconciled, nodeID)
	})
}

// hasFailed reports whether a member must be replaced without a move.
func (c *candidate) hasFailed() bool { return c.isLeaving() && !c.IsUp() }

func (p *memberPlanner) needsRepair(members []string) bool {
	return slices.ContainsFunc(members, func(nodeID string) bool {
		node := p.byID[nodeID]
		return node.hasFailed() || p.sharesDomain(members, node) || (node.IsOverdue && p.countUp(members) < MemberCount-1)
	})
}

// repairMembers replaces failed members. The incoming holder is the first choice, and then a
// standby, which holds the blocks that were written while the member was down.
func (p *memberPlanner) repairMembers(index int) {
	if !p.needsRepair(p.members[index]) {
		return
	}
	partition, set, incoming := p.table[index], p.finalSets[index], p.byID[p.getMove(index).Target]
	p.cancelMove(index)
	for _, nodeID := range set {
		if member := p.byID[nodeID]; member.hasFailed() && incoming != nil && p.canReplace(set, member, incoming) {
			p.moveAssignment(set, member, incoming)
		}
	}
	p.replaceNodes(set, (*candidate).hasFailed, partition.ListFailoverStandbys())
	p.addSecondCopies(set, partition)
	p.switchMembers(index)
}

// addSecondCopies replaces overdue nodes in members until two members are up, provided that a live
// holder has the blocks. It first replaces a node whose domain is not down as a whole.
func (b *balancer) addSecondCopies(members []string, partition *Partition) {
	if b.countUp(members) >= MemberCount-1 || b.countUp(partition.Members)+b.countUp(partition.Unmerged) == 0 {
		return
	}
	countPeers := func(nodeID string) int { return len(b.domains[b.byID[nodeID].domainIndex]) }
	byPeerCount := slices.SortedStableFunc(slices.Values(members), func(x, y string) int { return countPeers(y) - countPeers(x) })
	for _, nodeID := range byPeerCount {
		if source := b.byID[nodeID]; source.IsOverdue && b.countUp(members) < MemberCount-1 {
			if destination := b.findReplacement(b.listDomains(members, nodeID), partition.ListFailoverStandbys()); destination != nil {
				b.moveAssignment(members, source, destination)
			}
		}
	}
}

// undoRepair gives a member that returns before its repair has finished its position back. It needs no
// reservation, because it has the blocks.
func (p *memberPlanner) undoRepair(index int) {
	partition := p.table[index]
	for _, formerID := range partition.Replaced {
		if !p.input.Rejoined[formerID] || p.input.LostDisks[formerID] || slices.Contains(partition.Lost, formerID) || !p.byID[formerID].isEligible() {
			continue
		}
		for position, memberID := range p.members[index] {
			member, former := p.byID[memberID], p.byID[formerID]
			isReplacement := partition.Replaced[position] != "" && !slices.Contains(partition.Replaced, memberID)
			if isReplacement && p.fitsDomains(p.members[index], member, former) {
				p.cancelMove(index)
				former.peakBytes -= p.partitionBytes
				p.moveAssignment(p.finalSets[index], member, former)
				p.switchMembers(index)
			}
		}
	}
}

// evacuateMember starts the move of a draining member, or of a full one that is a repair target.
func (p *memberPlanner) evacuateMember(index int) {
	partition, set := p.table[index], p.finalSets[index]
	for _, nodeID := range set {
		member := p.byID[nodeID]
		isFullTarget := member.IsFull && member.IsUp() && p.mustReceiveCopies(partition, nodeID)
		if (member.IsDraining || isFullTarget) && p.canStartMove(index) {
			destination := p.findReplacement(p.listDomains(set, nodeID), partition.ListFailoverStandbys())
			for _, primaryID := range p.getPrimarySet(index) {
				if !isFullTarget && p.canReplace(set, member, p.byID[primaryID]) {
					destination = p.byID[primaryID]
				}
			}
			if destination != nil {
				p.moveAssignment(set, member, destination)
			}
		}
	}
}

// mustReceiveCopies reports whether a repair or drain waits for member nodeID. A complete member
// that is full still lacks the blocks that were written to standbys instead.
func (p *memberPlanner) mustReceiveCopies(partition *Partition, nodeID string) bool {
	if slices.Contains(partition.Reconciled, nodeID) {
		return false
	}
	hasDeparted := func(holderID string) bool { return p.byID[holderID].isLeaving() || p.byID[holderID].IsOverdue }
	return len(partition.Lost) > 0 || slices.ContainsFunc(partition.Unmerged, hasDeparted) || slices.ContainsFunc(partition.Standbys, hasDeparted) ||
		(!partition.IsComplete(nodeID) && partition.CountCopies(p.getLiveness) < MemberCount)
}

func (p *memberPlanner) getLiveness(nodeID string) (domain string, isLive bool) {
	return p.byID[nodeID].Domain, p.byID[nodeID].IsUp()
}

// shedPartitions moves partitions from the nearly full nodes, fullest first, to the emptiest ones, whatever their weights.
func (p *memberPlanner) shedPartitions() {
	isNearlyFull := func(node *candidate) bool { return node.IsUp() && p.computeFinalFill(node, 0) > NearlyFullFill }
	sources := slices.DeleteFunc(slices.Clone(p.candidates), func(node *candidate) bool { return !isNearlyFull(node) })
	if len(sources) == 0 {
		return
	}
	receivers := slices.DeleteFunc(slices.Clone(p.candidates), func(node *candidate) bool { return !p.canReceive(node) })
	compareFills := func(x, y *candidate) int { return cmp.Compare(p.computeFinalFill(x, 1), p.computeFinalFill(y, 1)) }
	slices.SortStableFunc(receivers, compareFills)
	movable := p.listMovableSets(p.finalSets, p.canStartMove)
	// Shedding a partition that is not copied yet saves the rest of that copy. A primary one would take its whole copyset along.
	for _, source := range sources {
		getRank := func(index int) int {
			switch {
			case !p.table[index].IsComplete(source.ID):
				return 0
			case !p.isPrimary(index):
				return 1
			}
			return 2
		}
		slices.SortStableFunc(movable[source], func(x, y int) int { return getRank(x) - getRank(y) })
	}
	moveFromHighest(sources, movable, compareFills, func(source *candidate, index int) bool {
		if !isNearlyFull(source) || !p.canStartMove(index) {
			return false
		}
		for position, receiver := range receivers {
			if p.computeFinalFill(receiver, 1)+sheddingMargin > p.computeFinalFill(source, -1) {
				break
			}
			if p.canReplace(p.finalSets[index], source, receiver) {
				p.moveAssignment(p.finalSets[index], source, receiver)
				receivers = insertSorted(slices.Delete(receivers, position, position+1), receiver, compareFills)
				return true
			}
		}
		return false
	})
}

// moveToPreferredNode starts a move to one of preferredIDs if that improves the placement.
func (p *memberPlanner) moveToPreferredNode(index int, preferredIDs []string) {
	set := p.finalSets[index]
	for _, preferredID := range preferredIDs {
		if slices.Contains(set, preferredID) {
			continue
		}
		var source *candidate
		destination := p.byID[preferredID]
		for _, memberID := range set {
			member := p.byID[memberID]
			if p.improvesPlacement(index, member, destination) && p.canReplace(set, member, destination) && (source == nil || member.load() > source.load()) {
				source = member
			}
		}
		if source != nil && p.canRebalance(index) && p.isSetUp(set) {
			p.moveAssignment(set, source, destination)
		}
	}
}

// CheckDrain returns an error unless the nodes that are up can take every partition of nodeID,
// which input lists as draining, without becoming nearly full.
func (t Table) CheckDrain(nodeID string, input Input) error {
	liveDomains := map[string]bool{}
	for _, node := range input.Nodes {
		if node.IsUp() && !node.IsDraining {
			liveDomains[node.Domain] = true
		}
	}
	if len(liveDomains) < MemberCount {
		return fmt.Errorf("without node %q the storage nodes that are up span %d failure domains, but %d are required; start or add a node first",
			nodeID, len(liveDomains), MemberCount)
	}
	p, remainingCount := newMemberPlanner(t, input), 0
	p.runStep(NearlyFullFill, true, func(index int) {
		if p.replaceNodes(p.finalSets[index], (*candidate).isLeaving, nil); slices.Contains(p.finalSets[index], nodeID) {
			remainingCount++
		}
	})
	if remainingCount > 0 {
		return fmt.Errorf("%d partitions (%.0f MiB) of node %q do not fit on the other nodes without filling them beyond %.0f%%; add capacity first",
			remainingCount, float64(remainingCount)*p.partitionBytes/(1<<20), nodeID, 100*NearlyFullFill)
	}
	return nil
}

// WithCopied returns p after the incoming holder nodeID has reported at version that its backlog is small.
// It returns p itself if the report is stale or a duplicate.
func (p *Partition) WithCopied(nodeID string, version uint64) *Partition {
	if version != p.Version || !p.IsIncoming(nodeID) || p.Move.IsCopied {
		return p
	}
	next := *p
	next.Move.IsCopied = true
	return &next
}
