package group

import "slices"

// PlanNextVoters returns the voters that follow voters on the way to p.Nodes, such that the group keeps a majority
// without any one site at every step. A step adds one voter, and then removes one.
//
// A site that already has its maximum cannot receive a voter, so a move within it goes through a spare node in
// another site. The result is p.Nodes if voters or p.Nodes lack that tolerance, or no step keeps it. See journal/sites.md.
func (p Placement) PlanNextVoters(voters []Peer) []Peer {
	missing := subtractPeers(p.Nodes, voters)
	if len(missing) == 0 || !p.toleratesSiteLoss(p.Nodes) || !p.toleratesSiteLoss(voters) {
		return p.Nodes
	}
	if len(voters) == len(p.Nodes) {
		candidates := slices.Concat(missing, subtractPeers(p.Spares, voters))
		index := slices.IndexFunc(candidates, func(candidate Peer) bool { return p.toleratesSiteLoss(append(slices.Clip(voters), candidate)) })
		if index < 0 {
			return p.Nodes
		}
		voters = append(slices.Clip(voters), candidates[index])
	}
	if len(voters) != len(p.Nodes)+1 {
		return p.Nodes
	}
	// The voter to remove is one that a missing node replaces in its site, if there is one.
	surplus, missing := subtractPeers(voters, p.Nodes), subtractPeers(p.Nodes, voters)
	index := max(0, slices.IndexFunc(surplus, func(voter Peer) bool { return p.countInSite(missing, p.Sites[voter.NodeID]) > 0 }))
	return subtractPeers(voters, surplus[index:index+1])
}

// toleratesSiteLoss reports whether every one of voters has a site, and those outside any site are a majority.
func (p Placement) toleratesSiteLoss(voters []Peer) bool {
	return !slices.ContainsFunc(voters, func(voter Peer) bool {
		site := p.Sites[voter.NodeID]
		return site == "" || 2*p.countInSite(voters, site) >= len(voters)
	})
}

func (p Placement) countInSite(peers []Peer, site string) (count int) {
	for _, peer := range peers {
		if p.Sites[peer.NodeID] == site {
			count++
		}
	}
	return count
}

// subtractPeers returns the peers whose node IDs are not in excluded.
func subtractPeers(peers, excluded []Peer) []Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool {
		return slices.ContainsFunc(excluded, func(other Peer) bool { return other.NodeID == peer.NodeID })
	})
}
