package placement

import (
	"errors"
	"fmt"
	"slices"
)

// ErrTooFewDomains is returned by NewTable and NewGroups if the nodes that are up, not full and not
// draining span fewer domains than one replica set needs.
var ErrTooFewDomains = errors.New("too few failure domains")

// Input is the cluster state from which a table is planned.
type Input struct {
	// Nodes must contain every node that the table names, and must pass CheckTopology.
	Nodes []Node
	// Rejoined holds the IDs of the nodes that restarted or returned since the previous plan.
	Rejoined map[string]bool
	// Version is assigned to the partitions that change. It must exceed every version in the table.
	Version uint64
	// GCEpoch becomes the StampEpoch of the partitions that change.
	GCEpoch uint64
}

// NewTable returns the first table of a cluster.
func NewTable(partitionCount int, input Input) (Table, error) {
	if err := CheckTopology(input.Nodes); err != nil {
		return nil, err
	}
	members := newBalancer(input.Nodes, nil, input.Version)
	standbys := newBalancer(input.Nodes, nil, input.Version+1)
	table := make(Table, partitionCount)
	for index := range table {
		chain := members.createSet(MemberCount)
		if chain == nil {
			return nil, fmt.Errorf("%w: a partition needs storage nodes in %d domains", ErrTooFewDomains, MemberCount)
		}
		table[index] = &Partition{
			ID: PartitionID(index), Version: input.Version, StampEpoch: input.GCEpoch,
			Members: chain, Standbys: standbys.planStandbys(chain, nil),
		}
	}
	return table, nil
}

// Plan returns the table that follows t. It replaces leaving members, rebalances, and assigns
// standbys so that writes continue while members are down or full.
func (t Table) Plan(input Input) Table {
	memberSets, standbySets := make([][]string, len(t)), make([][]string, len(t))
	for index, partition := range t {
		memberSets[index], standbySets[index] = slices.Clone(partition.Members), partition.Standbys
	}
	members := newBalancer(input.Nodes, memberSets, input.Version)
	for index, partition := range t {
		members.restoreFormerMembers(memberSets[index], partition)
	}
	// The first standby already holds the blocks that were written while a member was down.
	members.replaceLeavingNodes(memberSets, standbySets)
	members.rebalance(memberSets)

	standbys := newBalancer(input.Nodes, standbySets, input.Version+1)
	isRemoved := func(nodeID string) bool { return members.byID[nodeID].State == Removed }
	next := make(Table, len(t))
	for index, partition := range t {
		planned := standbys.planStandbys(memberSets[index], partition.Standbys)
		next[index] = partition.withHolders(memberSets[index], planned, input, isRemoved)
	}
	return next
}

// restoreFormerMembers gives an underloaded former member its assignment back in members, because
// it still holds most of the blocks. It prefers to displace a member that is still copying.
func (b *balancer) restoreFormerMembers(members []string, partition *Partition) {
	for _, formerID := range partition.FormerMembers {
		former := b.byID[formerID]
		if !former.isEligible() {
			continue
		}
		var source *candidate
		for _, memberID := range members {
			member := b.byID[memberID]
			if !shouldMove(member, former) || slices.Contains(b.listDomains(members, memberID), former.domainIndex) {
				continue
			}
			if source == nil || !slices.Contains(partition.Complete, memberID) {
				source = member
			}
		}
		if source != nil && b.isSetUp(members) {
			b.moveAssignment(members, source, former)
		}
	}
}

// withHolders returns p with the given members and standbys, or p itself if nothing changes.
// Every other holder becomes a former member unless it is removed.
func (p *Partition) withHolders(members, standbys []string, input Input, isRemoved func(string) bool) *Partition {
	next := &Partition{ID: p.ID, Version: input.Version, StampEpoch: input.GCEpoch, Members: members, Standbys: standbys}
	hasRejoinedHolder := false
	for _, nodeID := range p.Holders() {
		hasRejoinedHolder = hasRejoinedHolder || input.Rejoined[nodeID]
		if next.IsCurrent(nodeID) || isRemoved(nodeID) {
			continue
		}
		next.FormerMembers = append(next.FormerMembers, nodeID)
		if p.IsCurrent(nodeID) || slices.Contains(p.Unmerged, nodeID) {
			next.Unmerged = append(next.Unmerged, nodeID)
		}
	}
	if !hasRejoinedHolder && slices.Equal(members, p.Members) && slices.Equal(standbys, p.Standbys) &&
		slices.Equal(next.FormerMembers, p.FormerMembers) {
		return p
	}
	for _, nodeID := range p.Complete {
		if next.IsMember(nodeID) && !input.Rejoined[nodeID] {
			next.Complete = append(next.Complete, nodeID)
		}
	}
	return next
}

// WithReconciled returns p after member nodeID has reported reconciliation at version.
// It returns p itself if the report is stale or a duplicate.
func (p *Partition) WithReconciled(nodeID string, version uint64) *Partition {
	if version != p.Version || !p.IsMember(nodeID) || slices.Contains(p.Reconciled, nodeID) {
		return p
	}
	next := *p
	next.Reconciled = append(slices.Clone(p.Reconciled), nodeID)
	if !slices.Contains(p.Complete, nodeID) {
		next.Complete = append(slices.Clone(p.Complete), nodeID)
	}
	if next.IsReconciled() {
		next.Unmerged = nil
	}
	return &next
}

// WithoutFormerMember returns p after former member nodeID has reported at version that it holds
// no block. It returns p itself if the report is stale or a duplicate.
func (p *Partition) WithoutFormerMember(nodeID string, version uint64) *Partition {
	if version != p.Version || !p.IsFormerMember(nodeID) {
		return p
	}
	isReporter := func(other string) bool { return other == nodeID }
	next := *p
	next.FormerMembers = slices.DeleteFunc(slices.Clone(p.FormerMembers), isReporter)
	next.Unmerged = slices.DeleteFunc(slices.Clone(p.Unmerged), isReporter)
	return &next
}
