package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// makeSiteNodes assigns nodes to domains, and domains to sites, round-robin.
func makeSiteNodes(nodeCount, domainCount, siteCount int) []Node {
	nodes := makeNodes(nodeCount, domainCount)
	for index := range nodes {
		nodes[index].Site = fmt.Sprintf("site-%d", index%domainCount%siteCount)
	}
	return nodes
}

func countBySite(nodes []Node, nodeIDs []string) map[string]int {
	counts := map[string]int{}
	for _, node := range nodes {
		if slices.Contains(nodeIDs, node.ID) {
			counts[node.Site]++
		}
	}
	return counts
}

func requireDistinctSites(t *testing.T, table Table, nodes []Node) {
	t.Helper()
	for _, partition := range table {
		require.Len(t, countBySite(nodes, partition.Members), MemberCount, "%+v", partition)
	}
}

func TestTopologyLimitsTheDomainsOfASite(t *testing.T) {
	nodes := makeSiteNodes(12, 6, 3)
	require.NoError(t, CheckTopology(nodes))
	nodes[0].Domain = "third"
	require.ErrorContains(t, CheckTopology(nodes), `site "site-0" cannot have the failure domains ["rack-0" "rack-3" "third"]`)
	nodes[0].State = Removed
	require.NoError(t, CheckTopology(nodes))
	nodes = makeSiteNodes(10, 5, 3)
	nodes[0].Site = "site-2"
	require.ErrorContains(t, CheckTopology(nodes), `failure domain "rack-0" cannot be in both site "site-0" and site "site-2"`)
}

func TestMembersAreInDistinctSitesAndBalanced(t *testing.T) {
	for _, size := range []struct{ nodeCount, siteCount, partitionCount, partitionsPerCopyset int }{{12, 3, 256, 1}, {402, 3, 4096, 1}, {40, 5, 512, 1}, {12, 3, 1024, 8}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			input := Input{Nodes: makeSiteNodes(size.nodeCount, 2*size.siteCount, size.siteCount), Version: 1, PartitionsPerCopyset: size.partitionsPerCopyset}
			created, err := NewTable(size.partitionCount, input)
			require.NoError(t, err)
			requireDistinctSites(t, created, input.Nodes)

			unlabeled, err := NewTable(size.partitionCount, Input{Nodes: makeNodes(size.nodeCount, 2*size.siteCount), Version: 1, PartitionsPerCopyset: size.partitionsPerCopyset})
			require.NoError(t, err)
			for _, table := range []Table{finishMoves(created, input), finishMoves(unlabeled, input)} {
				requireDistinctSites(t, table, input.Nodes)
				requireBalanced(t, table, input.Nodes)
			}
		})
	}
}

func TestIncompleteSiteLabelsMoveNothing(t *testing.T) {
	nodes := makeSiteNodes(12, 6, 3)
	initial := finishMoves(makeTable(t, 256, makeNodes(12, 6)), Input{Nodes: makeNodes(12, 6)})
	nodes[11].Site = ""
	require.Zero(t, countMoves(initial, finishMoves(initial, Input{Nodes: nodes})))
}

func TestFirstNodeOfASiteTakesABoundedShare(t *testing.T) {
	nodes := makeSiteNodes(40, 4, 2)
	initial := makeTable(t, 1024, nodes)
	nodes = append(nodes, Node{ID: "first", Domain: "new-rack", Site: "new-site"})
	counts := countMemberships(finishMoves(initial, Input{Nodes: nodes}))
	require.InEpsilon(t, memberSitePenalty*counts["node-0"], counts["first"], 0.1)
}

func TestMembersReturnToASiteThatWasReplaced(t *testing.T) {
	nodes := makeSiteNodes(12, 6, 3)
	table, lost := makeTable(t, 256, nodes), slices.Clone(nodes)
	for index := 0; index < len(lost); index += 3 {
		lost[index].State = Out
	}
	table = finishMoves(table, Input{Nodes: lost})
	requireBalanced(t, table, lost)
	table = finishMoves(table, Input{Nodes: nodes})
	requireDistinctSites(t, table, nodes)
	requireBalanced(t, table, nodes)
}

// makeRandomSiteNodes returns a topology that passes CheckStorageSites.
func makeRandomSiteNodes(random *rand.Rand) []Node {
	siteCount := 3 + random.IntN(3)
	domainCount := 5 + random.IntN(2*siteCount-4)
	nodes := makeSiteNodes(domainCount+random.IntN(12), domainCount, siteCount)
	for index := range nodes {
		nodes[index].Weight = float64(1 + random.IntN(4))
	}
	return nodes
}

// changeRandomNode changes the state or the labels of one node, within what CheckTopology allows.
func changeRandomNode(random *rand.Rand, nodes []Node) (changedID string) {
	node, other := &nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))]
	switch {
	case node.State == Removed:
		return ""
	case random.IntN(5) == 0 && other.State != Removed:
		node.Domain, node.Site = other.Domain, other.Site
	default:
		node.State = []NodeState{Up, Up, Up, Up, Up, Up, Up, Up, Down, Down, Out, Removed}[random.IntN(12)]
		node.IsDraining, node.IsFull = random.IntN(8) == 0, random.IntN(8) == 0
	}
	return node.ID
}

func TestEveryPlanStaysWritableWithoutAnySite(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := makeRandomSiteNodes(random)
		require.NoError(t, CheckStorageSites(nodes))
		table := makeTable(t, 16, nodes)
		for version := uint64(2); version < 25; version++ {
			changeRandomNode(random, nodes)
			require.NoError(t, CheckTopology(nodes))
			table = table.Plan(Input{Nodes: nodes, Version: version * 1000})
			if random.IntN(4) == 0 {
				table = finishMoves(table, Input{Nodes: nodes}) // It also shows that the moves end.
			}
			for site := range listDomainsBySite(nodes, (*Node).isInService) {
				outside := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.Site == site })
				eligible := slices.DeleteFunc(slices.Clone(outside), func(node Node) bool { return !node.isEligible() })
				expectedCount := min(CountDomains(eligible), MemberCount)
				checkedCount += expectedCount / MemberCount
				for _, partition := range table {
					if actualCount := countWritableDomains(outside, partition.IsCurrent); actualCount < expectedCount {
						require.Failf(t, "too few writable domains", "seed %d: %+v has %d outside %s, expected %d", seed, partition, actualCount, site, expectedCount)
					}
				}
			}
		}
	}
	require.Greater(t, checkedCount, 4000)
}

func TestEveryPlanKeepsAMajorityOfVotersWithoutAnySite(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes, voterCount := makeRandomSiteNodes(random), 3+2*random.IntN(2)
		initialNodes := slices.Clone(nodes)
		for index := 0; seed%2 == 0 && index < len(nodes); index++ {
			initialNodes[index].Site = "" // The cluster gains its sites later.
		}
		groups, err := NewGroups(9, voterCount, initialNodes)
		require.NoError(t, err)
		for range 20 {
			// The control leader plans again after each change of a metadata node or gateway.
			groups = PlanGroups(groups, nodes, nil)
			isAvailable := !slices.ContainsFunc(nodes, func(node Node) bool { return node.isInService() && !node.isEligible() })
			if isAvailable && CheckMetadataSites(nodes, voterCount) == nil {
				checkedCount++
				for _, group := range groups {
					for site, count := range countBySite(nodes, group.Voters) {
						require.Greater(t, 2*(voterCount-count), voterCount, "seed %d: %v without %s", seed, group.Voters, site)
					}
				}
			}
			if changeRandomNode(random, nodes); random.IntN(2) == 0 {
				for index := range nodes {
					if nodes[index].State != Removed {
						nodes[index].State, nodes[index].IsFull = Up, false
					}
				}
			}
		}
	}
	require.Greater(t, checkedCount, 1000)
}

func TestLeadersAreInTheSitesOfGateways(t *testing.T) {
	nodes := makeSiteNodes(6, 6, 3)
	groups, err := NewGroups(12, 5, nodes)
	require.NoError(t, err)
	countLeaders := func(gateways ...Node) map[string]int {
		groups = PlanGroups(groups, nodes, gateways)
		counts := map[string]int{}
		for _, group := range groups {
			for site := range countBySite(nodes, []string{group.PreferredLeader}) {
				counts[site]++
			}
		}
		return counts
	}
	everywhere := map[string]int{"site-0": 4, "site-1": 4, "site-2": 4}
	require.Equal(t, everywhere, countLeaders(Node{Site: "site-0"}, Node{Site: "site-1"}, Node{Site: "site-2", State: Down}))
	require.Equal(t, map[string]int{"site-0": 6, "site-1": 6}, countLeaders(Node{Site: "site-0"}, Node{Site: "site-1"}, Node{Site: "site-2", State: Out}))
	require.Equal(t, map[string]int{"site-0": 12}, countLeaders(Node{Site: "site-0"}))
	require.Equal(t, everywhere, countLeaders(Node{Site: "site-0"}, Node{}))
	nodes[0].State, nodes[3].State = Down, Down
	require.Equal(t, map[string]int{"site-1": 6, "site-2": 6}, countLeaders(Node{Site: "site-0"}))
}
