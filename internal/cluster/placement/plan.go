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
	// LostDisks holds the IDs of the nodes that returned with another disk, or an older state of theirs.
	LostDisks map[string]bool
	// Imported lists the nodes that are no longer removed. They become former members of every partition.
	Imported []string
	// Version is assigned to the partitions that change. It must exceed every version in the table.
	Version uint64
	// GCEpoch becomes the StampEpoch of the partitions that change.
	GCEpoch uint64
	// Space limits the partitions that each node receives.
	Space Space
	// PartitionsPerCopyset is constant for a table. Zero means 1.
	PartitionsPerCopyset int
	// NodesPerIntakeSet nodes in service share one intake set. Zero means no intake.
	NodesPerIntakeSet int
}

func (i *Input) hasRestarted(nodeID string) bool { return i.Rejoined[nodeID] || i.LostDisks[nodeID] }

// NewTable returns the first table of a cluster.
func NewTable(partitionCount int, input Input) (Table, error) {
	if err := CheckTopology(input.Nodes); err != nil {
		return nil, err
	}
	members := newBalancer(input.Nodes, nil, input.Version)
	standbys := newBalancer(input.Nodes, nil, input.Version+1)
	chains := make([][]string, input.countCopysets(partitionCount))
	for index := range chains {
		if chains[index] = members.createSet(MemberCount); chains[index] == nil {
			return nil, fmt.Errorf("%w: a partition needs storage nodes in %d domains", ErrTooFewDomains, MemberCount)
		}
	}
	members.rebalance(chains, allowMove)
	table, intake := make(Table, partitionCount), planIntakeSets(nil, &input)
	for index := range table {
		id, chain := PartitionID(index), chains[index%len(chains)]
		table[index] = new(intake.newWriteSet(id, chain, standbys.planStandbys(chain, nil)).newPartition(id, &input))
	}
	return table, nil
}

// Plan returns the table that follows t. It replaces failed members, starts and finishes moves, and
// assigns standbys so that writes continue while members are down or full.
func (t Table) Plan(input Input) Table {
	planner := newMemberPlanner(t, input)
	planner.planMembers()

	standbySets := make([][]string, len(t))
	for index, partition := range t {
		standbySets[index] = partition.ListFailoverStandbys()
	}
	standbys := newBalancer(input.Nodes, standbySets, input.Version+1)
	next, intake := make(Table, len(t)), planIntakeSets(t, &input)
	for index, partition := range t {
		members := planner.members[index]
		writers := intake.newWriteSet(partition.ID, members, standbys.planStandbys(members, standbySets[index]))
		next[index] = partition.withHolders(writers, planner.getMove(index), &input, planner.byID)
	}
	return next
}

// withHolders returns p with the given writers and move, or p itself if nothing changes.
// Every other holder, and the target of a cancelled move, becomes a former member unless it is removed.
func (p *Partition) withHolders(writers writeSet, move Move, input *Input, nodes map[string]*candidate) *Partition {
	next, members := writers.newPartition(p.ID, input), writers.members
	next.Lost, next.Move, next.Relabeled, next.IsPartlyChecked = p.Lost, move, p.Relabeled, p.IsPartlyChecked
	earlierHolders := slices.Concat(p.Members, p.Standbys, p.FormerMembers, p.Unmerged, input.Imported)
	if p.IsMoving() && move.Target != p.Move.Target {
		earlierHolders = append(earlierHolders, p.Move.Target)
	}
	hasRejoinedHolder := false
	for _, nodeID := range earlierHolders {
		hasRejoinedHolder = hasRejoinedHolder || input.hasRestarted(nodeID)
		if input.LostDisks[nodeID] && p.isWriter(nodeID) {
			next.Lost = appendIfAbsent(next.Lost, nodeID)
		}
		if next.IsCurrent(nodeID) {
			continue
		}
		if nodes[nodeID].State != Removed {
			next.FormerMembers = appendIfAbsent(next.FormerMembers, nodeID)
		}
		if p.isWriter(nodeID) {
			next.Unmerged = appendIfAbsent(next.Unmerged, nodeID)
		}
	}
	if !hasRejoinedHolder && writers.matchesPartition(p) && slices.Equal(next.FormerMembers, p.FormerMembers) {
		if move.IsCopied = p.Move.IsCopied && move.Target == p.Move.Target && !input.hasRestarted(move.Target); move == p.Move {
			return p
		}
		next = *p
		next.Move = move
		return new(next)
	}
	next.Replaced = p.Replaced
	for index, nodeID := range p.Members {
		if members[index] != nodeID && !nodes[nodeID].IsUp() && (p.Replaced == nil || p.Replaced[index] == "") {
			replaced := make([]string, MemberCount)
			copy(replaced, next.Replaced)
			replaced[index], next.Replaced = nodeID, replaced
		}
	}
	for _, nodeID := range p.Complete {
		if next.IsMember(nodeID) && !input.hasRestarted(nodeID) {
			next.Complete = append(next.Complete, nodeID)
		}
	}
	return new(next)
}

// appendIfAbsent never modifies the array of nodeIDs, which an earlier table may share.
func appendIfAbsent(nodeIDs []string, nodeID string) []string {
	if slices.Contains(nodeIDs, nodeID) {
		return nodeIDs
	}
	return append(slices.Clip(nodeIDs), nodeID)
}

// WithoutFormerMember returns p after former member nodeID has reported at version that it holds
// no block. It returns p itself if the report is stale or a duplicate.
func (p *Partition) WithoutFormerMember(nodeID string, version uint64, liveness Liveness) *Partition {
	if version != p.Version || !p.IsFormerMember(nodeID) {
		return p
	}
	isReporter := func(other string) bool { return other == nodeID }
	next := *p
	next.FormerMembers = slices.DeleteFunc(slices.Clone(p.FormerMembers), isReporter)
	next.Unmerged = slices.DeleteFunc(slices.Clone(p.Unmerged), isReporter)
	next.clearIfMerged(liveness)
	return &next
}
