package clusterstatus

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// describeSites returns nil if no node has a site.
func (s *Survey) describeSites(cluster *api.Cluster) (sites []api.Site) {
	sitesByName := map[string]api.Site{}
	for _, node := range cluster.Nodes {
		site := sitesByName[node.Site]
		if site.Name, site.NodeCount = node.Site, site.NodeCount+1; s.isLive(node.ID) {
			site.UpNodeCount++
		}
		sitesByName[node.Site] = site
	}
	delete(sitesByName, "")
	for _, name := range slices.Sorted(maps.Keys(sitesByName)) {
		site := sitesByName[name]
		s.simulateSiteLoss(&site, cluster.Groups)
		sites = append(sites, site)
	}
	return sites
}

// simulateSiteLoss sets the fields of site that describe its loss. A node without a site may be in it, so it is lost too.
func (s *Survey) simulateSiteLoss(site *api.Site, groups []api.Group) {
	isAbsent := make(map[string]bool, len(s.Map.Nodes))
	for nodeID, node := range s.Map.Nodes {
		isAbsent[nodeID] = node.Site == site.Name || node.Site == "" || !s.isLive(nodeID) ||
			slices.Contains(s.damagedDisks, nodeID) || slices.Contains(s.unconfirmedDisks, nodeID)
		if node.Role == clustermap.RoleGateway && !isAbsent[nodeID] && !node.IsDraining {
			site.RemainingGateways++
		}
	}
	getLiveness := func(nodeID string) (string, bool) { return s.Map.Nodes[nodeID].Domain, !isAbsent[nodeID] }
	for _, partition := range s.Map.Table {
		if partition.IsIncomplete(getLiveness) || s.Map.Losses.Suspects[partition.ID] != 0 {
			site.IncompletePartitions++
		}
		if !s.Map.IsWritable(partition, isAbsent) {
			site.UnwritablePartitions++
		}
	}
	for _, described := range groups {
		remaining := slices.DeleteFunc(slices.Clone(described.CurrentVoters), func(nodeID string) bool { return isAbsent[nodeID] || s.Map.Nodes[nodeID] == nil })
		if _, leader := s.FindLeader(uint32(described.ID)); 2*len(remaining) <= int(leader.GetVoterCount()) && holdsData(described) {
			site.GroupsWithoutQuorum++
		}
	}
	site.SurvivesLoss = len(s.listSiteRisks(*site)) == 0
}

// listSiteRisks returns the reasons for which the cluster may not survive the loss of site.
func (s *Survey) listSiteRisks(site api.Site) (risks []string) {
	addIf := func(condition bool, format string, arguments ...any) {
		if condition {
			risks = append(risks, fmt.Sprintf(format, arguments...))
		}
	}
	addIf(s.IsStale, "the control group does not answer")
	addIf(len(s.Map.Table) == 0, "there is no partition table")
	addIf(s.Map.Losses.Summary != nil, "blocks are lost already")
	addIf(site.IncompletePartitions > 0, "%d partitions may have blocks without another copy", site.IncompletePartitions)
	addIf(site.UnwritablePartitions > 0, "%d partitions would be writable in fewer than %d domains", site.UnwritablePartitions, placement.MemberCount)
	addIf(site.GroupsWithoutQuorum > 0, "%d groups would have no quorum", site.GroupsWithoutQuorum)
	addIf(site.RemainingGateways == 0, "no gateway would remain")
	return risks
}

func (s *Survey) addSiteAlarms(alarms *alarmList, cluster *api.Cluster) {
	var unlabeledIDs []string
	for _, node := range cluster.Nodes {
		if node.Site == "" {
			unlabeledIDs = append(unlabeledIDs, node.ID)
		}
	}
	alarms.addIf(len(cluster.Sites) > 0 && len(unlabeledIDs) > 0, api.AlarmSiteAtRisk,
		"these nodes have no --site, so they count as lost with any site: %s", control.JoinNodeIDs(unlabeledIDs))
	for _, site := range cluster.Sites {
		alarms.addIf(!site.SurvivesLoss, api.AlarmSiteAtRisk, "the cluster may not survive the loss of site %s: %s", site.Name, strings.Join(s.listSiteRisks(site), "; "))
	}
}
