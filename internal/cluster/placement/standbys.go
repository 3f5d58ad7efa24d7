package placement

import "slices"

// toleratedFailureCount is the number of nodes that can fail together without a write having to
// wait for a new table.
const toleratedFailureCount = 2

// MaxCurrentCount bounds the members and standbys of a partition, so that a writer considers all of them.
const MaxCurrentCount = 32

// planStandbys returns the standbys for members, keeping those in previous where possible.
//
// The goal is that writes survive the loss of toleratedFailureCount more nodes: the writable members
// and standbys span five domains or, if fewer are available, include several nodes of each.
func (b *balancer) planStandbys(members, previous []string) []string {
	var writable, reusable []*candidate
	for _, nodeID := range members {
		if node := b.byID[nodeID]; node.isWritable() {
			writable = append(writable, node)
		}
	}
	for _, nodeID := range previous {
		if node := b.byID[nodeID]; node.isEligible() && !slices.Contains(members, nodeID) {
			reusable = append(reusable, node)
		}
	}
	selected := b.extendWriteSet(writable, reusable)[len(writable):]

	var standbys []string
	spareCount := MaxCurrentCount - len(members) - len(selected)
	for _, nodeID := range previous {
		node := b.byID[nodeID]
		// A standby that is down or full keeps its position, so that its substitute is the one
		// dropped when it recovers.
		isSuspended := !node.isWritable() && !node.isLeaving() && spareCount > 0
		if isSuspended {
			spareCount--
		}
		if isSuspended || slices.Contains(selected, node) {
			standbys = append(standbys, nodeID)
		} else {
			b.addAssignments(node, -1)
		}
	}
	for _, node := range selected {
		if !slices.Contains(previous, node.ID) {
			standbys = append(standbys, node.ID)
			b.addAssignments(node, 1)
		}
	}
	return standbys
}

// extendWriteSet appends standbys to nodes, taking them from reusable where possible.
func (b *balancer) extendWriteSet(nodes, reusable []*candidate) []*candidate {
	domains := make([]int, 0, MemberCount+toleratedFailureCount)
	for _, node := range nodes {
		domains = append(domains, node.domainIndex)
	}
	for len(domains) < MemberCount+toleratedFailureCount {
		next := findCandidate(reusable, func(node *candidate) bool { return !slices.Contains(domains, node.domainIndex) })
		if next == nil {
			next = b.findOutside(domains)
		}
		if next == nil {
			return b.addSameDomainStandbys(nodes, reusable)
		}
		nodes, domains = append(nodes, next), append(domains, next.domainIndex)
	}
	return nodes
}

// addSameDomainStandbys appends further nodes from the domains of nodes, which are distinct.
// With three domains each needs three nodes. With four, one domain may be lost, so two nodes in
// each of the first three suffice.
func (b *balancer) addSameDomainStandbys(nodes, reusable []*candidate) []*candidate {
	addedPerDomain := toleratedFailureCount - max(len(nodes)-MemberCount, 0)
	for _, first := range slices.Repeat(nodes[:min(len(nodes), MemberCount)], addedPerDomain) {
		next := findCandidate(reusable, func(node *candidate) bool {
			return node.domainIndex == first.domainIndex && !slices.Contains(nodes, node)
		})
		if next == nil {
			next = b.findInDomain(first.domainIndex, nodes)
		}
		if next != nil {
			nodes = append(nodes, next)
		}
	}
	return nodes
}

func findCandidate(nodes []*candidate, matches func(*candidate) bool) *candidate {
	if index := slices.IndexFunc(nodes, matches); index >= 0 {
		return nodes[index]
	}
	return nil
}
