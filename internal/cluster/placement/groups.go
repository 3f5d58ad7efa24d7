package placement

import (
	"fmt"
	"slices"
)

// Group is the desired membership of one Raft group, by node ID.
type Group struct {
	Voters []string
	// PreferredLeader is empty if no voter is eligible.
	PreferredLeader string
	// InitialVoters are those that create a group which a split has added. They never change.
	InitialVoters []string
	// IsPlacedByLoad exempts the group from moves that only even out the numbers of groups. A change by load sets it
	// in every group, because such moves would fill the node that it has relieved. A new metadata node clears it.
	IsPlacedByLoad bool
}

// Equal reports whether g and other have the same voters and preferred leader.
func (g Group) Equal(other Group) bool {
	return g.PreferredLeader == other.PreferredLeader && slices.Equal(g.Voters, other.Voters)
}

// MarkPlacedByLoad returns a copy of groups with IsPlacedByLoad set to isMarked in each.
func MarkPlacedByLoad(groups []Group, isMarked bool) []Group {
	marked := slices.Clone(groups)
	for index := range marked {
		marked[index].IsPlacedByLoad = isMarked
	}
	return marked
}

// newVoterBalancer returns a balancer that gives groups the same voters where it can. A node sends
// one message per peer and round for all its groups, so its cost then does not grow with the cluster.
func newVoterBalancer(nodes []Node, sets [][]string) *balancer {
	voters := newBalancer(nodes, sets, 0)
	voters.hasFixedOrder, voters.sitePenalty = true, voterSitePenalty
	return voters
}

// NewGroups assigns groupCount groups of voterCount voters in distinct domains to nodes.
// The result depends only on the arguments.
func NewGroups(groupCount, voterCount int, nodes []Node) ([]Group, error) {
	if err := CheckTopology(nodes); err != nil {
		return nil, err
	}
	voters := newVoterBalancer(nodes, nil)
	groups := make([]Group, groupCount)
	for index := range groups {
		if groups[index].Voters = voters.createSet(voterCount); groups[index].Voters == nil {
			return nil, fmt.Errorf("%w: a group needs metadata nodes in %d domains", ErrTooFewDomains, voterCount)
		}
	}
	assignLeaders(groups, voters.byID, nil)
	return groups, nil
}

// PlanGroups returns groups with leaving voters replaced where a spare node exists, and with voters
// and leaders balanced. nodes must contain every voter and must pass CheckTopology.
// Leaders are in the sites of gateways where possible.
func PlanGroups(groups []Group, nodes, gateways []Node) []Group {
	return PlanPinnedGroups(groups, nodes, gateways, func(int) bool { return false })
}

// PlanPinnedGroups is PlanGroups that replaces only leaving voters in the groups that isPinned selects.
func PlanPinnedGroups(groups []Group, nodes, gateways []Node, isPinned func(groupID int) bool) []Group {
	next, sets := slices.Clone(groups), make([][]string, len(groups))
	for index := range next {
		sets[index] = slices.Clone(groups[index].Voters)
		next[index].Voters = sets[index]
	}
	voters := newVoterBalancer(nodes, sets)
	for _, set := range sets {
		voters.replaceNodes(set, (*candidate).isLeaving, nil)
	}
	voters.rebalance(sets, func(groupID int) bool {
		return !isPinned(groupID) && (!groups[groupID].IsPlacedByLoad || hasMajorityInOneSite(sets[groupID], voters.byID))
	})
	assignLeaders(next, voters.byID, gateways)
	return next
}

// listGatewaySites includes a gateway that is down, so that its restart moves no leader.
func listGatewaySites(gateways []Node) map[string][]string {
	return listDomainsBySite(gateways, func(gateway *Node) bool { return !gateway.isLeaving() })
}

// listLeaderCandidates returns the eligible voters in gatewaySites or, if there is none, all eligible voters.
func listLeaderCandidates(voters []string, nodes map[string]*candidate, gatewaySites map[string][]string) []string {
	eligible := slices.DeleteFunc(slices.Clone(voters), func(nodeID string) bool { return !nodes[nodeID].isEligible() })
	nearby := slices.DeleteFunc(slices.Clone(eligible), func(nodeID string) bool { return gatewaySites[nodes[nodeID].Site] == nil })
	// A gateway without a site can be in any.
	if len(nearby) == 0 || gatewaySites[""] != nil {
		return eligible
	}
	return nearby
}

// assignLeaders sets PreferredLeader so that no leader has two groups more than another
// candidate of its group. It keeps the current choice where that already holds, and in a group that is placed by load.
func assignLeaders(groups []Group, nodes map[string]*candidate, gateways []Node) {
	gatewaySites := listGatewaySites(gateways)
	leaderCounts, candidates := make(map[string]int), make([][]string, len(groups))
	for index := range groups {
		group := &groups[index]
		if candidates[index] = listLeaderCandidates(group.Voters, nodes, gatewaySites); !slices.Contains(candidates[index], group.PreferredLeader) {
			group.PreferredLeader = ""
		}
		leaderCounts[group.PreferredLeader]++
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		// Descending order spreads the shards first; group 0 carries little load.
		for index := range slices.Backward(groups) {
			group := &groups[index]
			best := ""
			for _, nodeID := range candidates[index] {
				if best == "" || leaderCounts[nodeID] < leaderCounts[best] {
					best = nodeID
				}
			}
			if best != "" && (group.PreferredLeader == "" || !group.IsPlacedByLoad && leaderCounts[best]+1 < leaderCounts[group.PreferredLeader]) {
				leaderCounts[group.PreferredLeader]--
				leaderCounts[best]++
				group.PreferredLeader, hasChanged = best, true
			}
		}
	}
}
