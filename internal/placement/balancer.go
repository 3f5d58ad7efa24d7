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
	domainIndex     int
	weight          float64
	assignmentCount int
	// tieBreaker is redrawn after each assignment, so that nodes of equal load are combined in a
	// different order each time and each node gets many repair peers, unless hasFixedOrder is set.
	tieBreaker uint64
	// heapIndex is the position in the heap of the domain, or -1 if the node is not eligible.
	heapIndex int
}

func (c *candidate) load() float64 { return float64(c.assignmentCount) / c.weight }

func (c *candidate) nextLoad() float64 { return float64(c.assignmentCount+1) / c.weight }

// precedes reports whether c should receive the next assignment before other.
func (c *candidate) precedes(other *candidate) bool {
	return cmp.Or(cmp.Compare(c.nextLoad(), other.nextLoad()), cmp.Compare(c.tieBreaker, other.tieBreaker)) < 0
}

// shouldMove reports whether moving one assignment from source to destination improves the balance
// by enough to justify copying its data.
func shouldMove(source, destination *candidate) bool {
	return destination != nil && destination.nextLoad() < source.load() &&
		destination.load()*imbalanceTolerance < source.load()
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
	*h = (*h)[:len(*h)-1]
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
}

// newBalancer returns a balancer that counts the assignments in sets.
func newBalancer(nodes []Node, sets [][]string, seed uint64) *balancer {
	b := &balancer{byID: make(map[string]*candidate, len(nodes)), random: rand.New(rand.NewPCG(seed, 0))}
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
	for _, entry := range b.candidates {
		if entry.isEligible() {
			heap.Push(&b.domains[entry.domainIndex], entry)
		}
	}
	return b
}

func (b *balancer) addAssignments(node *candidate, count int) {
	node.assignmentCount += count
	if !b.hasFixedOrder {
		node.tieBreaker = b.random.Uint64()
	}
	if node.heapIndex >= 0 {
		heap.Fix(&b.domains[node.domainIndex], node.heapIndex)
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

// findOutside returns the least loaded eligible node outside excludedDomains, or nil.
func (b *balancer) findOutside(excludedDomains []int) *candidate {
	var best *candidate
	for index, domain := range b.domains {
		if len(domain) > 0 && !slices.Contains(excludedDomains, index) && (best == nil || domain[0].precedes(best)) {
			best = domain[0]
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

// replaceLeavingNodes replaces the draining, out and removed nodes in sets. A node without an
// eligible replacement stays, because a set never shrinks. preferredSets is nil or parallel to sets.
func (b *balancer) replaceLeavingNodes(sets, preferredSets [][]string) {
	for index, set := range sets {
		var preferred []string
		if preferredSets != nil {
			preferred = preferredSets[index]
		}
		for _, nodeID := range set {
			if source := b.byID[nodeID]; source.isLeaving() {
				if destination := b.findReplacement(b.listDomains(set, nodeID), preferred); destination != nil {
					b.moveAssignment(set, source, destination)
				}
			}
		}
	}
}

// findReplacement is findOutside, except that the first node of preferred with the same load wins.
func (b *balancer) findReplacement(excludedDomains []int, preferred []string) *candidate {
	best := b.findOutside(excludedDomains)
	for _, nodeID := range preferred {
		node := b.byID[nodeID]
		if node.isEligible() && !slices.Contains(excludedDomains, node.domainIndex) && node.nextLoad() <= best.nextLoad() {
			return node
		}
	}
	return best
}

func (b *balancer) isSetUp(set []string) bool {
	return !slices.ContainsFunc(set, func(nodeID string) bool { return !b.byID[nodeID].IsUp() })
}

// rebalance moves assignments from the most loaded to the least loaded nodes. Taking from the most
// loaded node first keeps the number of moves minimal. A set with a node that is not up is skipped.
func (b *balancer) rebalance(sets [][]string) {
	movableSets := make(map[*candidate][][]string)
	for _, index := range b.random.Perm(len(sets)) {
		if b.isSetUp(sets[index]) {
			for _, nodeID := range sets[index] {
				movableSets[b.byID[nodeID]] = append(movableSets[b.byID[nodeID]], sets[index])
			}
		}
	}
	compareLoads := func(x, y *candidate) int { return cmp.Compare(x.load(), y.load()) }
	sources := slices.SortedStableFunc(slices.Values(b.candidates), compareLoads)
	for len(sources) > 0 {
		source := sources[len(sources)-1]
		sources = sources[:len(sources)-1]
		for index, set := range movableSets[source] {
			if destination := b.findOutside(b.listDomains(set, source.ID)); shouldMove(source, destination) {
				b.moveAssignment(set, source, destination)
				movableSets[source] = movableSets[source][index+1:]
				position, _ := slices.BinarySearchFunc(sources, source, compareLoads)
				sources = slices.Insert(sources, position, source)
				break
			}
		}
	}
}
