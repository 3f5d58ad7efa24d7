package mapedit_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func startSiteModel(t *testing.T, seed uint64) *faultSequence {
	random := rand.New(rand.NewPCG(seed, 1))
	siteCount := 3 + random.IntN(2)
	domainCount := 5 + random.IntN(2*siteCount-4)
	return &faultSequence{copyModel: startCopyModel(t, random, domainCount+random.IntN(7), domainCount, siteCount), maxBlockCount: 10}
}

func newDrainUpdate(nodeID string, isDraining bool) *controlpb.MapUpdate {
	return &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Drain{Drain: &controlpb.DrainUpdate{NodeId: nodeID, IsDraining: isDraining}}}
}

func newRemovalUpdate(nodeID string) *controlpb.MapUpdate {
	return &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Remove{Remove: &controlpb.RemoveUpdate{NodeId: nodeID}}}
}

// restartWithLabels restarts node in domain of site, unless the map refuses that.
func (m *copyModel) restartWithLabels(node *modelNode, domain, site string) error {
	relabeled := *node
	relabeled.domain, relabeled.site, relabeled.incarnation, relabeled.isRunning = domain, site, node.incarnation+1, true
	err := m.RegisterNode(relabeled.makeHeartbeat())
	if err == nil {
		*node = relabeled
	}
	return err
}

// applyLosslessEvent applies an event that destroys no disk with blocks. The map may refuse an operator's request.
func (s *faultSequence) applyLosslessEvent(node *modelNode) (eventName string) {
	switch draw := s.random.IntN(30); {
	case s.Current.Nodes[node.id].State == placement.Removed:
		return "refused start"
	case draw < 2:
		node.isRunning = false
		s.markDown(node, []placement.NodeState{placement.Down, placement.Out}[draw])
		return "outage"
	case draw < 4:
		_ = s.ApplyUpdate(newDrainUpdate(node.id, draw == 2))
		return "change of a drain"
	case draw < 6 && s.Current.IsUp(node.id):
		node.isRunning = s.ApplyUpdate(newRemovalUpdate(node.id)) != nil
		return "removal"
	case draw < 8:
		_ = s.restartWithLabels(node, fmt.Sprint("rack-", s.random.IntN(10)), node.site)
		return "relabeling"
	case draw < 9:
		added := &modelNode{id: fmt.Sprint("storage-", len(s.nodes)), diskID: 1, hasBlock: map[block.Hash]bool{}}
		if s.restartWithLabels(added, fmt.Sprint("rack-", s.random.IntN(10)), node.site) == nil {
			s.nodes = append(s.nodes, added)
		}
		return "addition"
	case draw < 12:
		s.saveFile()
		return "save"
	case draw < 16:
		s.startNode(node)
		return "start"
	default:
		s.runRepair(node, len(s.blocks))
		return "repair"
	}
}

// requireCopyOutsideSite requires that every block is on a node outside site that is not removed and that isUsable.
func (s *faultSequence) requireCopyOutsideSite(site string, isUsable func(*modelNode) bool) {
	for index, saved := range s.blocks {
		if !slices.ContainsFunc(s.nodes, func(node *modelNode) bool {
			return node.site != site && node.hasBlock[saved.Hash] && s.Current.Table[0].IsHolder(node.id) && isUsable(node)
		}) {
			s.t.Fatalf("%sblock %d has no copy outside %s", s.describeEvents(), index, site)
		}
	}
}

func TestEveryBlockKeepsACopyOutsideEachSite(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/5; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := startSiteModel(t, seed)
			for range 3 * eventCount {
				node := s.nodes[s.random.IntN(len(s.nodes))]
				s.logEvent(s.applyLosslessEvent(node), node.id)
				s.requireCopyOutsideSite(s.nodes[s.random.IntN(len(s.nodes))].site, func(*modelNode) bool { return true })
				require.NoError(t, placement.CheckTopology(s.Current.ListPlacementNodes(clustermap.RoleStorage)))
				require.NoError(t, placement.CheckStorageSites(s.Current.ListPlacementNodes(clustermap.RoleStorage)))
			}
		})
	}
}

func TestStatusNeverOverlooksABlockThatOnlyOneSiteHolds(t *testing.T) {
	claimCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount/5; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := startSiteModel(t, seed)
			s.faultProbability = []float64{0.02, 0.1}[seed%2]
			s.saveFile()
			for range 2 * eventCount {
				node := s.nodes[s.random.IntN(len(s.nodes))]
				if s.logEvent(s.applyEvent(node), node.id); s.random.IntN(4) == 0 {
					s.runCheck()
				}
				if moved, other := s.nodes[s.random.IntN(len(s.nodes))], s.nodes[s.random.IntN(len(s.nodes))]; s.random.IntN(40) == 0 {
					_ = s.restartWithLabels(moved, other.domain, other.site) // The machine moves with its disk.
					s.logEvent("move to "+other.site, moved.id)
				}
				survey := clusterstatus.Survey{Map: s.Current, Reports: map[string]*controlpb.NodeReport{}}
				for _, node := range s.nodes {
					survey.Reports[node.id] = &controlpb.NodeReport{IsDisconnected: !node.isRunning}
				}
				for _, site := range survey.DescribeCluster().Sites {
					if site.IncompletePartitions == 0 && s.Current.Losses.Summary == nil {
						claimCount++
						s.requireCopyOutsideSite(site.Name, func(node *modelNode) bool { return node.isRunning })
					}
				}
			}
		})
	}
	require.Greater(t, claimCount, int(*seedCount))
}

func TestChangesThatEndTheToleranceOfASiteLossAreRefused(t *testing.T) {
	// site-0 has rack-0 and rack-3, site-1 has rack-1 and rack-4, and site-2 has rack-2.
	m := startCopyModel(t, rand.New(rand.NewPCG(0, 0)), 6, 5, 3)
	const refusal = "the cluster would not survive the loss of a site"
	require.ErrorContains(t, m.restartWithLabels(m.nodes[5], "third", "site-0"), `site "site-0" cannot have the failure domains`)
	require.ErrorContains(t, m.restartWithLabels(m.nodes[5], "rack-0", "site-2"), "cannot be in both")
	require.ErrorContains(t, m.restartWithLabels(m.nodes[5], "rack-0", ""), `node "storage-5" has no --site`)
	require.ErrorContains(t, m.restartWithLabels(m.nodes[4], "rack-1", "site-1"), refusal)
	require.ErrorContains(t, m.ApplyUpdate(newDrainUpdate("storage-2", true)), `without node "storage-2" `+refusal)
	require.NoError(t, m.ApplyUpdate(newDrainUpdate("storage-5", true)))

	m.Current.Settings = map[string]string{}
	settings := &controlpb.SettingsUpdate{Values: map[string]string{control.RequireSiteTolerance.Key: "false"}}
	permissive := mapedit.MapEditor{Current: m.Current}
	require.NoError(t, permissive.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_Settings{Settings: settings}}))
	require.NoError(t, permissive.ApplyUpdate(newDrainUpdate("storage-2", true)))

	for _, node := range m.nodes {
		m.runRepair(node, 0)
	}
	require.NoError(t, m.SetNodeState("storage-2", placement.Down))
	require.NoError(t, m.ApplyUpdate(newRemovalUpdate("storage-2")), "a node that is down protects nothing")
}

func TestSitesTakeEffectAtFinalizationWithoutStoppingANode(t *testing.T) {
	m := startCopyModel(t, rand.New(rand.NewPCG(0, 0)), 3, 3, 0)
	for _, node := range m.nodes {
		require.NoError(t, m.restartWithLabels(node, node.domain, "only"))
		require.Empty(t, m.Current.Nodes[node.id].Site)
	}
	m.Current.FinalizedVersion = clustermap.SitesClusterVersion
	for index, expected := range []string{"only", "only", ""} {
		m.sendHeartbeat(m.nodes[index])
		require.Equal(t, expected, m.Current.Nodes[m.nodes[index].id].Site)
	}
	require.ErrorContains(t, m.restartWithLabels(m.nodes[2], "rack-2", "only"), "use at most 2 domains in a site")
}

func TestNodesOfAHostGainASiteSinglyAndChangeItTogether(t *testing.T) {
	m := startCopyModel(t, rand.New(rand.NewPCG(0, 0)), 3, 3, 0)
	m.Current.FinalizedVersion = clustermap.SitesClusterVersion
	startOnHost := func(nodeID, site string, incarnation uint64) error {
		return m.RegisterNode(&controlpb.Heartbeat{Node: &controlpb.Node{
			Id: nodeID, Role: clustermap.RoleStorage, Domain: "shared", Host: "machine", Site: site, Incarnation: incarnation,
		}})
	}
	for incarnation, site := range []string{"", "wrong"} {
		require.NoError(t, startOnHost("first", site, uint64(incarnation)))
		require.NoError(t, startOnHost("second", site, uint64(incarnation)))
	}
	require.ErrorContains(t, startOnHost("first", "corrected", 2), `node "second" on host "machine" is up`)
	require.NoError(t, m.SetNodeState("second", placement.Down))
	require.NoError(t, startOnHost("first", "corrected", 2))
	require.Equal(t, "corrected", m.Current.Nodes["second"].Site)
}
