package placement

import "slices"

// planStandbys returns the standbys for members, keeping those in previous where possible.
//
// The goal is that writes survive the loss of one more node: the writable members and standbys
// span four domains or, if only three are available, each of the three has two nodes.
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
	for _, nodeID := range previous {
		node := b.byID[nodeID]
		// A standby that is down or full keeps its position, so that its substitute is the one
		// dropped when it recovers.
		isSuspended := !node.isWritable() && !node.isLeaving()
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
	domains := make([]int, 0, MemberCount+1)
	for _, node := range nodes {
		domains = append(domains, node.domainIndex)
	}
	for len(domains) <= MemberCount {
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

// addSameDomainStandbys appends a second node from the domain of each entry of nodes.
func (b *balancer) addSameDomainStandbys(nodes, reusable []*candidate) []*candidate {
	for _, first := range slices.Clone(nodes) {
		second := findCandidate(reusable, func(node *candidate) bool {
			return node != first && node.domainIndex == first.domainIndex
		})
		if second == nil {
			second = b.findInSameDomain(first)
		}
		if second != nil {
			nodes = append(nodes, second)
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
