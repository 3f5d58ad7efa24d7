package placement

import (
	"cmp"
	"math"
	"slices"
)

// The load of a node is the sum over its replicas of their groups' GroupLoad.Utilization, with leaderFactor for a leader,
// divided by its weight. A move takes load from a busy node, and leaves each node that gains load below maxReceiverRatio
// of the busy node's. The sorted list of loads therefore falls with each move, so moves cannot cycle, and equal nodes
// have none. See journal/shard-balancer.md.
const (
	// leaderFactor is the cost of a leader, which also serves requests and feeds, in units of a follower's.
	leaderFactor     = 2
	maxReceiverRatio = 0.8
	// A node is busy if it uses busyCPUFraction of its cores, and has a load of at least minBusyLoad. Below that its shards are not the cause.
	busyCPUFraction = 0.7
	minBusyLoad     = 0.1
	// busyUtilization makes a shard busy by itself, because one thread applies its commands.
	busyUtilization = 0.6
	// A group below minMovedUtilization is idle, and stays.
	minMovedUtilization = 0.001
	// minSplitShare is the part of a busy node's load that a split by load must separate.
	minSplitShare = 0.1
)

// GroupLoad describes a journal shard over the last period of measurement. It is zero for any other group.
type GroupLoad struct {
	// Utilization is the time for which the leader applied commands, per second.
	Utilization float64
	// BusiestNamespace caused BusiestShare of that.
	BusiestNamespace uint64
	BusiestShare     float64
	NamespaceCount   uint64
	// LargestBytes is the part of Bytes in the largest namespace.
	Bytes, LargestBytes uint64
	// The namespaces from a median on have about half of the load or of the bytes. It is nil if they cannot be divided.
	MedianByLoad, MedianBySize *uint64
	CanSplit, CanMove          bool
}

// LoadInput is the input of PlanByLoad.
type LoadInput struct {
	// Groups and Loads are indexed by group ID.
	Groups []Group
	Loads  []GroupLoad
	// Nodes and Gateways are those of PlanGroups.
	Nodes, Gateways []Node
	// CPUFractions holds, by node ID, the share of its cores that a node has used throughout the period, and PeakCPUFractions
	// the highest share. The first shows that a node is busy, and only the second that it has cores to spare.
	CPUFractions, PeakCPUFractions map[string]float64
	MaxShardBytes                  uint64
}

// LoadActionKind says what a LoadAction does, and why.
type LoadActionKind string

// The kinds of a LoadAction.
const (
	MoveGroup        LoadActionKind = "move"
	IsolateNamespace LoadActionKind = "isolate"
	SplitByLoad      LoadActionKind = "split_by_load"
	SplitBySize      LoadActionKind = "split_by_size"
)

// LoadAction gives a group the Placement, or splits its namespaces First through Last off into a group with that Placement.
type LoadAction struct {
	Kind        LoadActionKind
	GroupID     int
	Placement   Group
	First, Last uint64
}

type loadPlanner struct {
	LoadInput
	candidates   map[string]*candidate
	gatewaySites map[string][]string
	nodeLoads    map[string]float64
	// voterSets holds the distinct sets of voters in use.
	voterSets [][]string
	// allowsNewSet is set once no action helps without one, because each further set gives its nodes more peers.
	allowsNewSet bool
}

// PlanByLoad returns the one change that the cluster needs most. The result depends only on input.
func PlanByLoad(input LoadInput) (action LoadAction, isNeeded bool) {
	p := &loadPlanner{LoadInput: input, candidates: newVoterBalancer(input.Nodes, nil).byID, gatewaySites: listGatewaySites(input.Gateways), nodeLoads: map[string]float64{}}
	for groupID, group := range input.Groups {
		for _, nodeID := range group.Voters {
			p.nodeLoads[nodeID] += p.computeReplicaLoad(group, nodeID, input.Loads[groupID].Utilization)
		}
		if voters := slices.Sorted(slices.Values(group.Voters)); !slices.ContainsFunc(p.voterSets, func(set []string) bool { return slices.Equal(set, voters) }) {
			p.voterSets = append(p.voterSets, voters)
		}
	}
	busyNodes := p.listBusyNodes()
	for _, p.allowsNewSet = range []bool{false, true} {
		if action, isNeeded = p.planMove(busyNodes); !isNeeded {
			action, isNeeded = p.planSplitByLoad(busyNodes)
		}
		if isNeeded {
			return action, true
		}
	}
	return p.planSplitBySize()
}

func (p *loadPlanner) computeReplicaLoad(group Group, nodeID string, utilization float64) float64 {
	switch {
	case nodeID == group.PreferredLeader:
		return leaderFactor * utilization / p.candidates[nodeID].weight
	case slices.Contains(group.Voters, nodeID):
		return utilization / p.candidates[nodeID].weight
	}
	return 0
}

// listBusyNodes returns the busy nodes that another node could relieve, in descending order of load.
func (p *loadPlanner) listBusyNodes() (nodeIDs []string) {
	for _, node := range p.Nodes {
		isBusy := p.CPUFractions[node.ID] >= busyCPUFraction && p.nodeLoads[node.ID]*p.candidates[node.ID].weight >= minBusyLoad
		if isBusy && slices.ContainsFunc(p.Nodes, func(other Node) bool {
			return other.isEligible() && p.canReceive(other.ID, 0, node.ID, maxReceiverRatio)
		}) {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	slices.SortStableFunc(nodeIDs, func(a, b string) int { return cmp.Compare(p.nodeLoads[b], p.nodeLoads[a]) })
	return nodeIDs
}

func (p *loadPlanner) planMove(busyNodes []string) (action LoadAction, isNeeded bool) {
	for _, busyID := range busyNodes {
		bestGain := 0.0
		for groupID, load := range p.Loads {
			if !load.CanMove || load.Utilization < minMovedUtilization {
				continue
			}
			if placement, gain := p.findPlacement(p.Groups[groupID], load.Utilization, busyID, maxReceiverRatio); gain > bestGain {
				action, bestGain = LoadAction{Kind: MoveGroup, GroupID: groupID, Placement: placement}, gain
			}
		}
		if bestGain > 0 {
			return action, true
		}
	}
	return LoadAction{}, false
}

// findPlacement returns the best move of utilization from the placement current that relieves busyID, and leaves
// each receiver within maxRatio of its load. gain is 0 if there is none.
func (p *loadPlanner) findPlacement(current Group, utilization float64, busyID string, maxRatio float64) (best Group, gain float64) {
	if !slices.Contains(current.Voters, busyID) {
		return best, 0
	}
	tryVoters := func(voters []string) {
		if !p.canHost(current.Voters, voters) {
			return
		}
		for _, leaderID := range listLeaderCandidates(voters, p.candidates, p.gatewaySites) {
			next := Group{Voters: voters, PreferredLeader: leaderID}
			if nextGain := p.computeGain(current, next, utilization, busyID, maxRatio); nextGain > gain {
				best, gain = next, nextGain
			}
		}
	}
	if p.allowsNewSet {
		tryVoters(p.chooseIdleVoters(current, utilization))
		return best, gain
	}
	tryVoters(current.Voters) // It wins a tie, because a new leader copies no data.
	for _, voters := range p.voterSets {
		tryVoters(voters)
	}
	return best, gain
}

// canHost reports whether voters may replace current without weakening it.
func (p *loadPlanner) canHost(current, voters []string) bool {
	for index, nodeID := range voters {
		node := p.candidates[nodeID]
		if !node.isEligible() || slices.ContainsFunc(voters[:index], func(otherID string) bool { return node.SharesFailureDomain(p.candidates[otherID].Node) }) {
			return false
		}
	}
	return len(voters) == len(current) && countPairsInOneSite(voters, p.candidates) <= countPairsInOneSite(current, p.candidates)
}

func (p *loadPlanner) canReceive(nodeID string, addedLoad float64, busyID string, maxRatio float64) bool {
	return p.nodeLoads[nodeID]+addedLoad <= maxRatio*p.nodeLoads[busyID] && p.PeakCPUFractions[nodeID] < maxReceiverRatio*p.CPUFractions[busyID]
}

// computeGain returns by how much a move lowers the sum of the nodes' squared loads, or 0 if it is not allowed.
func (p *loadPlanner) computeGain(current, next Group, utilization float64, busyID string, maxRatio float64) (gain float64) {
	for _, nodeID := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Voters, next.Voters)))) {
		before := p.nodeLoads[nodeID]
		change := p.computeReplicaLoad(next, nodeID, utilization) - p.computeReplicaLoad(current, nodeID, utilization)
		if nodeID == busyID && change >= 0 || change > 0 && !p.canReceive(nodeID, change, busyID, maxRatio) {
			return 0
		}
		gain -= change * (2*before + change) * p.candidates[nodeID].weight
	}
	return max(gain, 0)
}

// chooseIdleVoters returns the least loaded nodes that spread over domains and sites, disregarding the load that would move.
func (p *loadPlanner) chooseIdleVoters(current Group, utilization float64) (voters []string) {
	for range current.Voters {
		bestID, bestPairCount, bestLoad := "", math.MaxInt, 0.0
		for _, node := range p.Nodes {
			if !node.isEligible() || slices.ContainsFunc(voters, func(otherID string) bool { return node.SharesFailureDomain(p.candidates[otherID].Node) }) {
				continue
			}
			pairCount := countPairsInOneSite(append(slices.Clip(voters), node.ID), p.candidates)
			load := p.nodeLoads[node.ID] - p.computeReplicaLoad(current, node.ID, utilization)
			if cmp.Or(cmp.Compare(pairCount, bestPairCount), cmp.Compare(load, bestLoad)) < 0 {
				bestID, bestPairCount, bestLoad = node.ID, pairCount, load
			}
		}
		if bestID == "" {
			return nil
		}
		voters = append(voters, bestID)
	}
	slices.Sort(voters)
	return voters
}

// planSplitByLoad splits the busiest shard for which that helps.
func (p *loadPlanner) planSplitByLoad(busyNodes []string) (action LoadAction, isNeeded bool) {
	highestUtilization := 0.0
	for groupID, load := range p.Loads {
		split, childShare := LoadAction{Kind: SplitByLoad, GroupID: groupID, Last: math.MaxUint64}, 0.5
		switch {
		case !load.CanSplit || load.Utilization <= highestUtilization:
			continue
		case load.BusiestShare > 0.5 && load.NamespaceCount > 1:
			split.Kind, split.First, split.Last, childShare = IsolateNamespace, load.BusiestNamespace, load.BusiestNamespace, load.BusiestShare
		case load.MedianByLoad != nil:
			split.First = *load.MedianByLoad
		default:
			continue
		}
		var isUseful bool
		if split.Placement, isUseful = p.placeChild(p.Groups[groupID], load.Utilization, childShare, busyNodes); isUseful {
			action, isNeeded, highestUtilization = split, true, load.Utilization
		}
	}
	return action, isNeeded
}

// placeChild places a child with childShare of the utilization of parent. The split is useful if one
// thread limits parent, or if one of the two parts can leave a busy node.
func (p *loadPlanner) placeChild(parent Group, utilization, childShare float64, busyNodes []string) (child Group, isUseful bool) {
	for _, busyID := range busyNodes {
		if p.computeReplicaLoad(parent, busyID, childShare*utilization) < minSplitShare*p.nodeLoads[busyID] {
			continue
		}
		// A child that starts on other nodes is copied once, and at their cost. A split cannot repeat, so it needs no margin.
		if _, gain := p.findPlacement(parent, max((1-childShare)*utilization, minMovedUtilization), busyID, maxReceiverRatio); gain > 0 {
			if child, gain = p.findPlacement(parent, childShare*utilization, busyID, 1); gain > 0 {
				return child, true
			}
			return parent, true
		}
	}
	return parent, utilization >= busyUtilization && !slices.ContainsFunc(parent.Voters, func(nodeID string) bool { return p.PeakCPUFractions[nodeID] >= busyCPUFraction })
}

// planSplitBySize splits the largest shard above the limit. A namespace cannot be divided, so the others must be worth a group.
func (p *loadPlanner) planSplitBySize() (action LoadAction, isNeeded bool) {
	largestBytes := p.MaxShardBytes
	for groupID, load := range p.Loads {
		if load.CanSplit && load.Bytes > largestBytes && load.MedianBySize != nil && load.Bytes-load.LargestBytes >= p.MaxShardBytes/4 {
			action = LoadAction{Kind: SplitBySize, GroupID: groupID, Placement: p.Groups[groupID], First: *load.MedianBySize, Last: math.MaxUint64}
			isNeeded, largestBytes = true, load.Bytes
		}
	}
	return action, isNeeded
}
