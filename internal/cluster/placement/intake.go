package placement

import (
	"cmp"
	"math/bits"
	"slices"
)

// An intake set is MemberCount nodes in distinct domains that take the small blocks of many partitions, so
// that those blocks share packets and fsyncs. Its nodes are standbys of these partitions, unless they are
// members, and write the blocks back to the members in batches. See journal/grouping-small-blocks.md.

// IsIntake reports whether nodeID is in the partition's intake set.
func (p *Partition) IsIntake(nodeID string) bool { return slices.Contains(p.Intake, nodeID) }

// ListFailoverStandbys returns the standbys that replace members, without those that are standbys only for their intake.
func (p *Partition) ListFailoverStandbys() []string {
	return slices.Clip(p.Standbys[:len(p.Standbys)-p.IntakeOnlyCount])
}

// countIntakeSets rounds down to a power of two, because a new count changes the version of most partitions.
func (i *Input) countIntakeSets() int {
	if i.NodesPerIntakeSet <= 0 {
		return 0
	}
	nodeCount := 0
	for index := range i.Nodes {
		if i.Nodes[index].isInService() {
			nodeCount++
		}
	}
	return 1 << bits.Len(uint(nodeCount/max(i.NodesPerIntakeSet, MemberCount))) >> 1
}

// intakeSets has the set of each partition at the index of its ID, modulo the length. An element may be nil.
type intakeSets [][]string

// planIntakeSets keeps the eligible nodes of the sets of previous, unless they are nearly full. No node is in two sets.
// previous is empty in a new cluster, whose nodes open their stores and report their space only afterwards.
func planIntakeSets(previous Table, input *Input) intakeSets {
	sets := make([][]*Node, input.countIntakeSets())
	if len(sets) == 0 {
		return nil
	}
	planner := intakePlanner{countsByHost: map[string]int{}, countsByDomain: map[string]int{}}
	for index := range input.Nodes {
		if node := &input.Nodes[index]; node.isEligible() {
			planner.unused = append(planner.unused, node)
		}
	}
	for index := range min(len(sets), len(previous)) {
		for _, nodeID := range previous[index].Intake {
			sets[index] = planner.addBestNode(sets[index], func(node *Node) bool { return node.ID == nodeID && !input.Space.exceedsFill(nodeID, NearlyFullFill) })
		}
	}
	planned := make(intakeSets, len(sets))
	for index, set := range sets {
		for range MemberCount - len(set) {
			set = planner.addBestNode(set, func(node *Node) bool { return len(previous) == 0 || input.Space.hasSpaceForIntake(node.ID) })
		}
		for position := 0; position < len(set) && len(set) == MemberCount; position++ {
			planned[index] = append(planned[index], set[position].ID)
		}
	}
	return planned
}

func (s Space) exceedsFill(nodeID string, fill float64) bool {
	usage, isReported := s.ByNode[nodeID]
	return isReported && usage.UsedBytes > fill*usage.CapacityBytes
}

// hasSpaceForIntake is false for a node that has not reported yet, which the next plan might have to replace.
func (s Space) hasSpaceForIntake(nodeID string) bool {
	_, isReported := s.ByNode[nodeID]
	return s.ByNode == nil || isReported && !s.exceedsFill(nodeID, balanceFillLimit)
}

type intakePlanner struct {
	unused                       []*Node
	countsByHost, countsByDomain map[string]int
}

// addBestNode appends a node that isAllowed accepts and that shares no domain with set, if there is one.
// It spreads the intake nodes over hosts, then the set over sites, and then all sets over domains.
func (p *intakePlanner) addBestNode(set []*Node, isAllowed func(*Node) bool) []*Node {
	countInSite := func(node *Node) (count int) {
		for _, other := range set {
			if other.Site == node.Site {
				count++
			}
		}
		return count
	}
	var best *Node
	for _, node := range p.unused {
		if isAllowed(node) && !slices.ContainsFunc(set, node.SharesFailureDomain) && (best == nil || cmp.Or(
			p.countsByHost[node.Host]-p.countsByHost[best.Host], countInSite(node)-countInSite(best),
			p.countsByDomain[node.Domain]-p.countsByDomain[best.Domain]) < 0) {
			best = node
		}
	}
	if best == nil {
		return set
	}
	p.unused = slices.DeleteFunc(p.unused, func(node *Node) bool { return node == best })
	if p.countsByDomain[best.Domain]++; best.Host != "" {
		p.countsByHost[best.Host]++
	}
	return append(set, best)
}

// writeSet is the nodes of a partition that accept writes. Its fields are those of Partition.
type writeSet struct {
	members, standbys, intake []string
	intakeOnlyCount           int
}

// newWriteSet adds the intake set of partition to its members and failover standbys, if MaxCurrentCount permits.
func (s intakeSets) newWriteSet(partition PartitionID, members, standbys []string) writeSet {
	set := writeSet{members: members, standbys: standbys}
	if len(s) == 0 || len(members)+len(standbys)+MemberCount > MaxCurrentCount {
		return set
	}
	set.intake = s[int(partition)%len(s)]
	for _, nodeID := range set.intake {
		if !slices.Contains(members, nodeID) {
			set.standbys = appendIfAbsent(set.standbys, nodeID)
		}
	}
	set.intakeOnlyCount = len(set.standbys) - len(standbys)
	return set
}

func (s writeSet) matchesPartition(p *Partition) bool {
	return slices.Equal(s.members, p.Members) && slices.Equal(s.standbys, p.Standbys) && slices.Equal(s.intake, p.Intake) && s.intakeOnlyCount == p.IntakeOnlyCount
}

func (s writeSet) newPartition(id PartitionID, input *Input) Partition {
	return Partition{
		ID: id, Version: input.Version, StampEpoch: input.GCEpoch,
		Members: s.members, Standbys: s.standbys, Intake: s.intake, IntakeOnlyCount: s.intakeOnlyCount,
	}
}
