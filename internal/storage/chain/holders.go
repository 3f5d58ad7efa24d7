package chain

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// nodeSet is a set of indexes into holderList.holders. It covers members and standbys only.
type nodeSet uint32

const (
	maxNodeSetSize         = placement.MaxCurrentCount
	memberSet      nodeSet = 1<<placement.MemberCount - 1
)

func (s nodeSet) contains(index int) bool { return s&(1<<index) != 0 }

func (s nodeSet) getFirstIndex() int { return bits.TrailingZeros32(uint32(s)) }

func (s nodeSet) iterateIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(rest.getFirstIndex()); rest &= rest - 1 {
		}
	}
}

// Costs of counting on a node for a copy. The quorum with the lowest sum is tried first.
const (
	costConfirmed = 0
	costInFlight  = 1
	costPreferred = 2
	costMember    = 3
	costStandby   = 4
	costIntake    = 5
	costLate      = 10
	costSuspect   = 30
	costFull      = 100
	costDown      = 400
	// costUnreachable is added to the costs above: the client's own evidence outranks the control group's.
	costUnreachable = 1500
	// costOverdue replaces costLate in the last hedge rounds, so that every other node is tried.
	costOverdue = 6000
)

type holder struct {
	*clustermap.Node
	health *nodeHealth
	// ringPosition spreads the storage nodes evenly over the range of uint32, which wraps around.
	ringPosition uint32
	// isNearby is set for a node in the client's site, if the partition has a member in another site.
	isNearby bool
}

func (h holder) isResponsive() bool { return h.IsUp() && !h.health.isSuspect() }

// holderList is one version of a partition with its node IDs resolved.
type holderList struct {
	partition *placement.Partition
	// holders lists the members, the standbys and the former members.
	holders []holder
	// current is the members and standbys.
	current nodeSet
	// intake is the intake set, and failover is current without the standbys that are only in that set.
	intake, failover nodeSet
	// isIntakeOpen is set while the intake nodes can write back.
	isIntakeOpen bool
	clientSite   string
	// quorums lists every three current nodes in distinct failure domains.
	quorums []nodeSet
	// isOnlyGateway is that of the clusterView.
	isOnlyGateway bool
}

func (l *holderList) hasQuorum(nodes nodeSet) bool {
	return slices.ContainsFunc(l.quorums, func(quorum nodeSet) bool { return quorum&nodes == quorum })
}

// selectCurrent returns the members and standbys that match.
func (l *holderList) selectCurrent(matches func(holder) bool) (selected nodeSet) {
	for index := range l.current.iterateIndexes() {
		if matches(l.holders[index]) {
			selected |= 1 << index
		}
	}
	return selected
}

// isClientIsolated reports whether the control group reaches a quorum and this client does not.
func (l *holderList) isClientIsolated() bool {
	isReachable := func(candidate holder) bool { return !candidate.health.isUnreachable() }
	return !l.isOnlyGateway && l.hasQuorum(l.selectCurrent(holder.IsUp)) && !l.hasQuorum(l.selectCurrent(isReachable))
}

// selectQuorum returns the cheapest quorum without an excluded node, or 0 if there is none.
func (l *holderList) selectQuorum(excluded nodeSet, getCost func(index int) int) nodeSet {
	var costs [maxNodeSetSize]int
	for index := range l.current.iterateIndexes() {
		costs[index] = getCost(index)
	}
	best, bestCost := nodeSet(0), math.MaxInt
	for _, quorum := range l.quorums {
		cost := 0
		for index := range quorum.iterateIndexes() {
			cost += costs[index]
		}
		if quorum&excluded == 0 && cost < bestCost {
			best, bestCost = quorum, cost
		}
	}
	return best
}

// appendChain appends nodes in ring order, starting after the widest gap. Each node then forwards
// mostly to its few nearest successors, so more frames share a system call, and heads as many
// chains as any other node. With sites, the chain starts in the client's site and enters each site once.
func (l *holderList) appendChain(chain []holder, nodes nodeSet) []holder {
	var buffer [placement.MemberCount]holder
	ring := buffer[:0]
	for index := range nodes.iterateIndexes() {
		ring = append(ring, l.holders[index])
	}
	slices.SortFunc(ring, func(a, b holder) int { return cmp.Compare(a.ringPosition, b.ringPosition) })
	headIndex, widestGap := 0, ring[0].ringPosition-ring[len(ring)-1].ringPosition
	for index := 1; index < len(ring); index++ {
		if gap := ring[index].ringPosition - ring[index-1].ringPosition; gap > widestGap {
			headIndex, widestGap = index, gap
		}
	}
	chain = append(append(chain, ring[headIndex:]...), ring[:headIndex]...)
	groupBySite(chain[len(chain)-len(ring):])
	return chain
}

// groupBySite moves the nearby nodes of chain to its start, and the other nodes of one site next to each other.
func groupBySite(chain []holder) {
	for position := range chain {
		nextIndex := slices.IndexFunc(chain[position:], func(candidate holder) bool {
			return candidate.isNearby || (position > 0 && candidate.Site == chain[position-1].Site)
		})
		if nextIndex > 0 {
			chain[position], chain[position+nextIndex] = chain[position+nextIndex], chain[position]
		}
	}
}

// selectWriteQuorum returns the nodes to which a new write of class goes, or 0.
func (l *holderList) selectWriteQuorum(class workclass.Class, preferred nodeSet) nodeSet {
	return l.selectQuorum(0, func(index int) int { return l.getWriteCost(index, class, preferred) })
}

// getWriteCost returns the cost of a node to which nothing has been sent.
func (l *holderList) getWriteCost(index int, class workclass.Class, preferred nodeSet) int {
	candidate, penalty := l.holders[index], 0
	if candidate.health.isUnreachable() {
		penalty = costUnreachable
	}
	switch {
	case !candidate.IsUp():
		return costDown + penalty
	case candidate.IsFull:
		return costFull + penalty
	case candidate.health.isSuspectFor(class):
		return costSuspect + penalty
	case preferred.contains(index):
		return costPreferred + penalty
	case memberSet.contains(index):
		return costMember + penalty
	case l.failover.contains(index):
		return costStandby + penalty
	default:
		return costIntake + penalty
	}
}

// clusterView caches the holder lists of one map.
type clusterView struct {
	*clustermap.Map
	client        *Client
	lists         []atomic.Pointer[holderList]
	ringPositions map[string]uint32
	gatewayCount  int
	// isOnlyGateway means that a device cannot retry elsewhere, so the client never counts as isolated.
	isOnlyGateway bool
}

func newClusterView(client *Client, clusterMap *clustermap.Map) *clusterView {
	nodes := clusterMap.ListNodes(clustermap.RoleStorage)
	positions := make(map[string]uint32, len(nodes))
	for index, listed := range nodes {
		positions[listed.ID] = uint32(uint64(index) << 32 / uint64(len(nodes)))
	}
	gateways := clusterMap.ListNodes(clustermap.RoleGateway)
	return &clusterView{
		Map: clusterMap, client: client, lists: make([]atomic.Pointer[holderList], len(clusterMap.Table)), ringPositions: positions,
		isOnlyGateway: len(gateways) == 1 && gateways[0].ID == client.nodeID, gatewayCount: len(clusterMap.ListGatewayURLs()),
	}
}

func (v *clusterView) locateHolders(hash block.Hash) *holderList {
	id := placement.FindPartition(hash, len(v.Table))
	list := v.lists[id].Load()
	if list == nil {
		list = v.resolveHolders(v.Table[id])
		v.lists[id].Store(list)
	}
	for _, candidate := range list.holders {
		candidate.health.probeIfUnreachable(v.client.pins.pool, candidate.Address)
	}
	return list
}

func (v *clusterView) resolveHolders(partition *placement.Partition) *holderList {
	currentCount := min(len(partition.Members)+len(partition.Standbys), maxNodeSetSize)
	list := &holderList{partition: partition, current: 1<<currentCount - 1, isOnlyGateway: v.isOnlyGateway, clientSite: v.client.site}
	site := v.client.site
	spansSites := site != "" && slices.ContainsFunc(partition.Members, func(nodeID string) bool { return v.Nodes[nodeID].Site != site })
	for _, nodeID := range partition.Holders() {
		list.holders = append(list.holders, holder{
			Node: v.Nodes[nodeID], health: v.client.getHealth(nodeID), ringPosition: v.ringPositions[nodeID], isNearby: spansSites && v.Nodes[nodeID].Site == site,
		})
	}
	list.resolveIntake()
	isDistinct := func(a, b int) bool { return !list.holders[a].SharesFailureDomain(&list.holders[b].Node.Node) }
	for third := range currentCount {
		for second := range third {
			for first := range second {
				if isDistinct(first, second) && isDistinct(first, third) && isDistinct(second, third) {
					list.quorums = append(list.quorums, 1<<first|1<<second|1<<third)
				}
			}
		}
	}
	return list
}
