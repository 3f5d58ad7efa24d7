package placement

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

var loadSeedCount = flag.Int("load-seeds", 8, "number of seeds of each simulation of the balancer")

const (
	simulatedShardBytes = 1 << 30
	// quietRoundCount rounds without an action count as convergence.
	quietRoundCount = 30
)

type simulatedNamespace struct {
	id, bytes uint64
	share     float64
}

// loadSimulation runs PlanByLoad and PlanGroups on nodes of one core. It measures with errors, and its
// leaders cost another multiple of a follower than the planner assumes.
type loadSimulation struct {
	t          *testing.T
	random     *rand.Rand
	nodes      []Node
	groups     []Group
	routes     routing.Table
	namespaces []simulatedNamespace // in the order of IDs
	leaderCost float64
	// offeredLoad is the utilization that all namespaces would cause. The busiest node limits it.
	offeredLoad float64
	actions     []LoadAction
}

func newLoadSimulation(t *testing.T, seed uint64, nodeCount, voterCount, shardCount, siteCount int) *loadSimulation {
	s := &loadSimulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), routes: routing.Table{BaseCount: shardCount}, offeredLoad: math.Inf(1)}
	s.leaderCost = 1.5 + s.random.Float64()
	s.appendNodes(nodeCount, max(voterCount, 2*siteCount), siteCount)
	var err error
	s.groups, err = NewGroups(1+shardCount, voterCount, s.nodes)
	require.NoError(t, err)
	for index := range uint64(600) {
		s.namespaces = append(s.namespaces, simulatedNamespace{id: index<<50 | s.random.Uint64N(1<<50), bytes: 1000, share: 1})
	}
	return s
}

func (s *loadSimulation) appendNodes(count, domainCount, siteCount int) {
	for range count {
		domain := len(s.nodes) % domainCount
		added := Node{ID: fmt.Sprintf("node-%02d", len(s.nodes)), Domain: fmt.Sprint(domain)}
		if siteCount > 0 {
			added.Site = fmt.Sprint(domain % siteCount)
		}
		s.nodes = append(s.nodes, added)
		s.groups = PlanGroups(MarkPlacedByLoad(s.groups, false), s.nodes, nil)
	}
}

// applySkew gives the namespaces a Zipf distribution of load in random order.
func (s *loadSimulation) applySkew(exponent float64) {
	for rank, index := range s.random.Perm(len(s.namespaces)) {
		s.namespaces[index].share = math.Pow(float64(rank+1), -exponent)
	}
}

func (s *loadSimulation) listNamespaces() (byGroup [][]simulatedNamespace) {
	byGroup = make([][]simulatedNamespace, len(s.groups))
	for _, namespace := range s.namespaces {
		groupID := 1 + s.routes.FindShard(namespace.id)
		byGroup[groupID] = append(byGroup[groupID], namespace)
	}
	return byGroup
}

func sumWeights(namespaces []simulatedNamespace, getWeight func(simulatedNamespace) float64) (total float64) {
	for _, namespace := range namespaces {
		total += getWeight(namespace)
	}
	return total
}

func getShare(namespace simulatedNamespace) float64 { return namespace.share }

func getBytes(namespace simulatedNamespace) float64 { return float64(namespace.bytes) }

func findMedian(namespaces []simulatedNamespace, getWeight func(simulatedNamespace) float64) (median *uint64) {
	total, lower, best := sumWeights(namespaces, getWeight), 0.0, 0.0
	for _, namespace := range namespaces {
		if lighter := min(lower, total-lower); lighter > best {
			best, median = lighter, new(namespace.id)
		}
		lower += getWeight(namespace)
	}
	return median
}

// computeRate returns the total utilization that the cluster serves, and the CPU fraction of each node at that rate.
func (s *loadSimulation) computeRate() (rate float64, cpuFractions map[string]float64) {
	cpuFractions, totalShare, highest := map[string]float64{}, sumWeights(s.namespaces, getShare), 0.0
	for groupID, namespaces := range s.listNamespaces() {
		share := sumWeights(namespaces, getShare) / totalShare
		cpuFractions[s.groups[groupID].PreferredLeader] += (s.leaderCost - 1) * share
		for _, nodeID := range s.groups[groupID].Voters {
			cpuFractions[nodeID] += share
			highest = max(highest, cpuFractions[nodeID])
		}
	}
	rate = min(s.offeredLoad, 1/highest)
	for nodeID := range cpuFractions {
		cpuFractions[nodeID] *= rate
	}
	return rate, cpuFractions
}

func (s *loadSimulation) measure() LoadInput {
	addError := func(value float64) float64 { return value * (0.93 + 0.14*s.random.Float64()) }
	rate, cpuFractions := s.computeRate()
	input := LoadInput{Groups: s.groups, Nodes: s.nodes, CPUFractions: map[string]float64{}, MaxShardBytes: simulatedShardBytes, Loads: make([]GroupLoad, len(s.groups))}
	for _, node := range s.nodes {
		input.CPUFractions[node.ID] = min(addError(cpuFractions[node.ID]), 1)
	}
	input.PeakCPUFractions = input.CPUFractions
	totalShare := sumWeights(s.namespaces, getShare)
	for groupID, namespaces := range s.listNamespaces() {
		share := sumWeights(namespaces, getShare)
		load := GroupLoad{
			Utilization: addError(rate * share / totalShare), NamespaceCount: uint64(len(namespaces)), Bytes: uint64(sumWeights(namespaces, getBytes)),
			MedianByLoad: findMedian(namespaces, getShare), MedianBySize: findMedian(namespaces, getBytes), CanSplit: groupID > 0, CanMove: groupID > 0,
		}
		for _, namespace := range namespaces {
			if load.LargestBytes = max(load.LargestBytes, namespace.bytes); namespace.share/share > load.BusiestShare {
				load.BusiestNamespace, load.BusiestShare = namespace.id, namespace.share/share
			}
		}
		input.Loads[groupID] = load
	}
	return input
}

// applyAction does what the control group does, including the plan that follows a split.
func (s *loadSimulation) applyAction(action LoadAction) {
	s.actions, s.groups = append(s.actions, action), slices.Clone(s.groups)
	if action.Kind == MoveGroup {
		s.groups[action.GroupID] = action.Placement
	} else {
		var err error
		s.routes, err = s.routes.WithSplit(routing.Split{ID: uint64(len(s.actions)), Parent: action.GroupID - 1, Child: len(s.groups) - 1, First: action.First, Last: action.Last})
		require.NoError(s.t, err)
		s.groups = append(s.groups, Group{Voters: action.Placement.Voters, PreferredLeader: action.Placement.PreferredLeader})
		require.NotEmpty(s.t, s.listNamespaces()[action.GroupID], "%+v", action)
		require.NotEmpty(s.t, s.listNamespaces()[len(s.groups)-1], "%+v", action)
	}
	if action.Kind != SplitBySize {
		s.groups = MarkPlacedByLoad(s.groups, true)
	}
	s.groups = PlanGroups(s.groups, s.nodes, nil)
	byID := newVoterBalancer(s.nodes, nil).byID
	for _, group := range s.groups {
		domains := map[string]bool{}
		for _, nodeID := range group.Voters {
			domains[byID[nodeID].Domain] = true
		}
		require.Len(s.t, domains, len(s.groups[0].Voters))
		require.False(s.t, hasMajorityInOneSite(group.Voters, byID), "%v", group.Voters)
		require.Contains(s.t, group.Voters, group.PreferredLeader)
	}
}

// converge returns the rate once the planner has been quiet. It fails after more than maxActionCount actions.
func (s *loadSimulation) converge(maxActionCount int) float64 {
	s.actions, s.groups = nil, PlanGroups(s.groups, s.nodes, nil)
	for quietCount := 0; quietCount < quietRoundCount; quietCount++ {
		if action, isNeeded := PlanByLoad(s.measure()); isNeeded {
			s.applyAction(action)
			require.LessOrEqual(s.t, len(s.actions), maxActionCount, "%+v", s.actions)
			quietCount = 0
		}
	}
	rate, _ := s.computeRate()
	return rate
}

func (s *loadSimulation) countVoterSets() int {
	isUsed := map[string]bool{}
	for _, group := range s.groups {
		isUsed[fmt.Sprint(slices.Sorted(slices.Values(group.Voters)))] = true
	}
	return len(isUsed)
}

func forEachSeed(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range uint64(*loadSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { run(t, seed) })
	}
}

func TestTwiceTheNodesServeOneBusyShardFaster(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		voterCount := 3 + 2*int(seed%2)
		s := newLoadSimulation(t, seed, voterCount, voterCount, 1, 0)
		s.applySkew(0.6)
		before := s.converge(15)
		s.appendNodes(voterCount, voterCount, 0)
		after := s.converge(25)
		t.Logf("ratio %.2f after %d actions, with %d groups on %d sets", after/before, len(s.actions), len(s.groups), s.countVoterSets())
		require.GreaterOrEqual(t, after/before, 1.7)
		require.LessOrEqual(t, s.countVoterSets(), len(s.nodes))
	})
}

func TestIdleAndUniformlyOverloadedClustersAreLeftAlone(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		uniform := newLoadSimulation(t, seed, 10, 5, 20, 0)
		for index := range uniform.namespaces {
			uniform.namespaces[index].id = uint64(index)
		}
		uniform.converge(0)
		idle := newLoadSimulation(t, seed, 10, 5, 1, 0)
		idle.applySkew(2)
		idle.offeredLoad = 0.1
		idle.converge(0)
	})
}

func TestHotNamespaceEndsUpAloneOnItsLeader(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		s := newLoadSimulation(t, seed, 6, 3, 4, 0)
		hot := &s.namespaces[s.random.IntN(len(s.namespaces))]
		hot.share = 10 * float64(len(s.namespaces))
		s.converge(10)
		hotGroupID := 1 + s.routes.FindShard(hot.id)
		require.Len(t, s.listNamespaces()[hotGroupID], 1)
		for groupID := 1; groupID < len(s.groups); groupID++ {
			require.True(t, groupID == hotGroupID || !slices.Contains(s.groups[groupID].Voters, s.groups[hotGroupID].PreferredLeader), "%+v", s.groups)
		}
	})
}

func TestGrowingShardsStayBelowTheSizeLimitAndSpread(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		s := newLoadSimulation(t, seed, 9, 3, 2, 0)
		s.offeredLoad, s.namespaces[7].bytes = 0.01, 3*simulatedShardBytes
		for range 4 {
			for index := range s.namespaces {
				s.namespaces[index].bytes += s.random.Uint64N(simulatedShardBytes / 100)
			}
			s.converge(20)
		}
		for _, load := range s.measure().Loads {
			require.True(t, load.Bytes <= simulatedShardBytes || load.Bytes-load.LargestBytes < simulatedShardBytes/4, "%+v", load)
		}
		require.Less(t, len(s.groups), 35)
		replicaCounts := map[string]int{}
		for _, group := range s.groups {
			for _, nodeID := range group.Voters {
				replicaCounts[nodeID]++
			}
		}
		for _, node := range s.nodes {
			require.InDelta(t, len(s.groups)/3, replicaCounts[node.ID], 1)
		}
	})
}

func TestRandomLoadsConvergeWithinTheSiteRulesAndKeepTheirRate(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := newLoadSimulation(t, seed, 6+random.IntN(13), 3+2*random.IntN(2), 1+random.IntN(16), 3*random.IntN(2))
		for range 3 {
			s.applySkew(1.2 * random.Float64())
			before, _ := s.computeRate()
			after := s.converge(6 * len(s.nodes))
			t.Logf("ratio %.2f after %d actions, with %d groups on %d sets of %d nodes", after/before, len(s.actions), len(s.groups), s.countVoterSets(), len(s.nodes))
			require.GreaterOrEqual(t, after/before, 0.99)
		}
	})
}
