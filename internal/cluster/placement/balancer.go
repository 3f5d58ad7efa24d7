package placement

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
)

// imbalanceTolerance is the ratio of two nodes' loads up to which no assignment moves between them.
const imbalanceTolerance = 1.04

// candidate is a node with its number of assignments.
type candidate struct {
	*Node
	diskBudget
	domainIndex     int
	weight          float64
	assignmentCount int
	// tieBreaker is redrawn after each assignment, so that nodes of equal load are combined in a
	// different order each time and each node gets many repair peers, unless hasFixedOrder is set.
	tieBreaker uint64
	// heapIndex is the position in the heap of the domain, or -1 if the node can receive no assignment.
	heapIndex int
}

func (c *candidate) load() float64 { return float64(c.assignmentCount) / c.weight }

func (c *candidate) nextLoad() float64 { return float64(c.assignmentCount+1) / c.weight }

// precedes reports whether c should receive the next assignment before other.
func (c *candidate) precedes(other *candidate) bool {
	return cmp.Or(cmp.Compare(c.nextLoad(), other.nextLoad()), cmp.Compare(c.tieBreaker, other.tieBreaker)) < 0
}

// shouldMove reports whether moving one assignment from source to destination improves the balance, or the spread
// over sites, by enough to justify copying its data. otherDomains are those of the other nodes of the set.
func (b *balancer) shouldMove(source, destination *candidate, otherDomains []int) bool {
	if destination == nil {
		return false
	}
	limit := source.load() * b.computeSiteFactor(source.domainIndex, otherDomains) / b.computeSiteFactor(destination.domainIndex, otherDomains)
	return destination.nextLoad() < limit && destination.load()*imbalanceTolerance < limit
}

// computeCost returns the load that node would have in a set whose other nodes are in otherDomains, times its site factor.
func (b *balancer) computeCost(node *candidate, otherDomains []int) float64 {
	return node.nextLoad() * b.computeSiteFactor(node.domainIndex, otherDomains)
}

// domainHeap implements heap.Interface over the eligible nodes of one domain, least loaded first.
type domainHeap []*candidate

func (h domainHeap) Len() int           { return len(h) }
func (h domainHeap) Less(i, j int) bool { return h[i].precedes(h[j]) }
func (h domainHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *domainHeap) Push(element any) {
	node := element.(*candidate)
	node.heapIndex = len(*h)
	*h = append(*h, node)
}

func (h *domainHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h, last.heapIndex = (*h)[:len(*h)-1], -1
	return last
}

// balancer assigns replica sets to nodes in distinct domains, in proportion to the nodes' weights.
// It serves members, standbys and voters alike.
type balancer struct {
	candidates []*candidate
	byID       map[string]*candidate
	domains    []domainHeap
	random     *rand.Rand
	// hasFixedOrder combines nodes of equal load in the same order each time, so each node gets few peers.
	hasFixedOrder bool
	// domainSites is parallel to domains, or nil if sites are ignored. See computeSiteFactor for sitePenalty.
	domainSites []string
	sitePenalty float64

	// fillLimit is 0 if disk space is not counted. See canReceive.
	fillLimit, partitionBytes float64
	allowsUnmeasured          bool
}

// newBalancer returns a balancer that counts the assignments in sets.
func newBalancer(nodes []Node, sets [][]string, seed uint64) *balancer {
	b := &balancer{byID: make(map[string]*candidate, len(nodes)), random: rand.New(rand.NewPCG(seed, 0)), sitePenalty: memberSitePenalty}
	domainIndexes := make(map[string]int)
	for index := range nodes {
		node := &nodes[index]
		if _, ok := domainIndexes[node.Domain]; !ok {
			domainIndexes[node.Domain] = len(b.domains)
			b.domains = append(b.domains, nil)
		}
		entry := &candidate{
			Node: node, domainIndex: domainIndexes[node.Domain], weight: cmp.Or(node.Weight, 1),
			tieBreaker: b.random.Uint64(), heapIndex: -1,
		}
		b.candidates = append(b.candidates, entry)
		b.byID[node.ID] = entry
	}
	for _, set := range sets {
		for _, nodeID := range set {
			b.byID[nodeID].assignmentCount++
		}
	}
	b.indexSites()
	b.selectReceivers()
	return b
}

func (b *balancer) addAssignments(node *candidate, count int) {
	node.assignmentCount += count
	node.finalBytes += float64(count) * b.partitionBytes
	node.peakBytes += float64(max(count, 0)) * b.partitionBytes
	if !b.hasFixedOrder {
		node.tieBreaker = b.random.Uint64()
	}
	if node.heapIndex >= 0 && b.canReceive(node) {
		heap.Fix(&b.domains[node.domainIndex], node.heapIndex)
	} else if node.heapIndex >= 0 {
		heap.Remove(&b.domains[node.domainIndex], node.heapIndex)
	}
}

// listDomains returns the domain indexes of the nodes in set other than excludedID.
func (b *balancer) listDomains(set []string, excludedID string) []int {
	domains := make([]int, 0, len(set))
	for _, nodeID := range set {
		if nodeID != excludedID {
			domains = append(domains, b.byID[nodeID].domainIndex)
		}
	}
	return domains
}

// findOutside returns the eligible node outside excludedDomains with the lowest computeCost, or nil.
func (b *balancer) findOutside(excludedDomains []int) *candidate {
	var best *candidate
	var bestCost float64
	for index, domain := range b.domains {
		if len(domain) == 0 || slices.Contains(excludedDomains, index) {
			continue
		}
		if cost := b.computeCost(domain[0], excludedDomains); best == nil || cost < bestCost || (cost == bestCost && domain[0].precedes(best)) {
			best, bestCost = domain[0], cost
		}
	}
	return best
}

// findInDomain returns the least loaded eligible node of a domain that is not in excluded, or nil.
// At most two nodes of the domain may be excluded.
func (b *balancer) findInDomain(domainIndex int, excluded []*candidate) *candidate {
	var best *candidate
	domain := b.domains[domainIndex]
	// The three least loaded nodes of a binary heap are among its first seven entries.
	for _, node := range domain[:min(7, len(domain))] {
		if !slices.Contains(excluded, node) && (best == nil || node.precedes(best)) {
			best = node
		}
	}
	return best
}

// createSet assigns a new set of size nodes. It returns nil if too few domains are eligible.
func (b *balancer) createSet(size int) []string {
	set := make([]string, 0, size)
	for range size {
		node := b.findOutside(b.listDomains(set, ""))
		if node == nil {
			return nil
		}
		b.addAssignments(node, 1)
		set = append(set, node.ID)
	}
	return set
}

// moveAssignment replaces source with destination in set.
func (b *balancer) moveAssignment(set []string, source, destination *candidate) {
	set[slices.Index(set, source.ID)] = destination.ID
	b.addAssignments(source, -1)
	b.addAssignments(destination, 1)
}

// sharesDomain reports whether another node of set is in the domain of member.
func (b *balancer) sharesDomain(set []string, member *candidate) bool {
	return slices.ContainsFunc(set, func(nodeID string) bool {
		return nodeID != member.ID && b.byID[nodeID].domainIndex == member.domainIndex
	})
}

// canReplace reports whether destination may take the position of source in set.
func (b *balancer) canReplace(set []string, source, destination *candidate) bool {
	return destination.heapIndex >= 0 && b.fitsDomains(set, source, destination)
}

// fitsDomains reports whether set spans as many domains with destination in the position of source.
func (b *balancer) fitsDomains(set []string, source, destination *candidate) bool {
	return !slices.Contains(set, destination.ID) && !slices.Contains(b.listDomains(set, source.ID), destination.domainIndex)
}

// replaceNodes replaces the nodes of set that match isReplaced, and a node that shares its domain with
// another after a label was corrected. A node without a replacement stays, because a set never shrinks.
func (b *balancer) replaceNodes(set []string, isReplaced func(*candidate) bool, preferred []string) {
	for _, nodeID := range set {
		if source := b.byID[nodeID]; isReplaced(source) || b.sharesDomain(set, source) {
			if destination := b.findReplacement(b.listDomains(set, nodeID), preferred); destination != nil {
				b.moveAssignment(set, source, destination)
			}
		}
	}
}

// findReplacement is findOutside, except that the first node of preferred with the same cost wins.
func (b *balancer) findReplacement(excludedDomains []int, preferred []string) *candidate {
	best := b.findOutside(excludedDomains)
	for _, nodeID := range preferred {
		node := b.byID[nodeID]
		if node.heapIndex >= 0 && !slices.Contains(excludedDomains, node.domainIndex) && b.computeCost(node, excludedDomains) <= b.computeCost(best, excludedDomains) {
			return node
		}
	}
	return best
}

func (b *balancer) countUp(nodeIDs []string) (count int) {
	for _, nodeID := range nodeIDs {
		if b.byID[nodeID].IsUp() {
			count++
		}
	}
	return count
}

func (b *balancer) isSetUp(set []string) bool { return b.countUp(set) == len(set) }

// listMovableSets returns, in random order, the indexes of each node's sets that pass canMove and whose nodes are all up.
func (b *balancer) listMovableSets(sets [][]string, canMove func(index int) bool) map[*candidate][]int {
	movable := make(map[*candidate][]int)
	for _, index := range b.random.Perm(len(sets)) {
		if b.isSetUp(sets[index]) && canMove(index) {
			for _, nodeID := range sets[index] {
				movable[b.byID[nodeID]] = append(movable[b.byID[nodeID]], index)
			}
		}
	}
	return movable
}

// moveFromHighest offers tryMove the sets of the source that is highest by compare, until no source has
// any left. Taking from the highest source first keeps the number of moves minimal.
func moveFromHighest(sources []*candidate, movable map[*candidate][]int, compare func(x, y *candidate) int, tryMove func(source *candidate, index int) bool) {
	sources = slices.SortedStableFunc(slices.Values(sources), compare)
	for len(sources) > 0 {
		source := sources[len(sources)-1]
		sources = sources[:len(sources)-1]
		if position := slices.IndexFunc(movable[source], func(index int) bool { return tryMove(source, index) }); position >= 0 {
			movable[source] = movable[source][position+1:]
			sources = insertSorted(sources, source, compare)
		}
	}
}

func insertSorted(nodes []*candidate, node *candidate, compare func(x, y *candidate) int) []*candidate {
	position, _ := slices.BinarySearchFunc(nodes, node, compare)
	return slices.Insert(nodes, position, node)
}

// rebalance moves assignments from the most loaded to the least loaded nodes and into distinct sites, in the sets that pass canMove.
func (b *balancer) rebalance(sets [][]string, canMove func(index int) bool) {
	leastLoaded := b.findOutside(nil)
	if !slices.ContainsFunc(b.candidates, func(source *candidate) bool { return b.shouldMove(source, leastLoaded, nil) }) && !slices.ContainsFunc(sets, b.sharesSite) {
		return
	}
	compareLoads := func(x, y *candidate) int { return cmp.Compare(x.load(), y.load()) }
	moveFromHighest(b.candidates, b.listMovableSets(sets, canMove), compareLoads, func(source *candidate, index int) bool {
		otherDomains := b.listDomains(sets[index], source.ID)
		destination := b.findOutside(otherDomains)
		if !b.shouldMove(source, destination, otherDomains) || !canMove(index) {
			return false
		}
		b.moveAssignment(sets[index], source, destination)
		return true
	})
}

func allowMove(int) bool { return true }
