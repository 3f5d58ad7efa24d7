package operations

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// threeSites has one node of each role in each domain, except for the gateways, of which each site has one.
var threeSites = localcluster.Options{SiteCount: 3, StorageNodeCount: 6, MetadataNodeCount: 6, GatewayCount: 3}

func listSurvivedSites(cluster api.Cluster) (names []string) {
	for _, site := range cluster.Sites {
		if site.SurvivesLoss {
			names = append(names, site.Name)
		}
	}
	return names
}

func (f *fixture) waitUntilEverySiteLossIsSurvived() {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "the cluster is healthy and would survive the loss of each site", func() bool {
		cluster, err := f.Admin.GetCluster(f.t.Context())
		return err == nil && cluster.Healthy && len(listSurvivedSites(cluster)) == 3 && cluster.Rebalance == api.RebalanceProgress{}
	})
}

func (f *fixture) saveFiles(count int) {
	f.t.Helper()
	for range count {
		require.NoError(f.t, f.saveNextFile())
	}
}

// Each site loses its data after the previous one has returned, so a file survives only if that site was refilled.
func TestFilesSurviveTheLossOfEachSiteInTurn(t *testing.T) {
	f := startFixture(t, threeSites)
	oldDisks := t.TempDir()
	require.NoError(t, localcluster.ForEachNode(f.ListSites()[0], func(member *localcluster.Node) error {
		return errors.Join(member.Kill(), os.CopyFS(filepath.Join(oldDisks, member.ID), os.DirFS(member.DataDirectory)))
	}))
	f.StartNodes(f.ListSites()[0]...)
	restoreOldDisk := func(member *localcluster.Node) error {
		return errors.Join(member.Wipe(), os.Rename(filepath.Join(oldDisks, member.ID), member.DataDirectory))
	}
	for index, test := range []struct {
		failNode, replaceDisk func(*localcluster.Node) error
	}{
		{(*localcluster.Node).Pause, restoreOldDisk},
		{(*localcluster.Node).Kill, (*localcluster.Node).Wipe},
		{(*localcluster.Node).Kill, (*localcluster.Node).Wipe},
	} {
		nodes := f.ListSites()[index]
		f.waitUntilEverySiteLossIsSurvived()
		f.saveFiles(20)
		f.runUnderLoad(func() {
			require.NoError(t, localcluster.ForEachNode(nodes, test.failNode))
			testcluster.WaitUntil(t, "only the loss of the absent site is survived", func() bool {
				cluster, err := f.Admin.GetCluster(t.Context())
				return err == nil && slices.Equal(listSurvivedSites(cluster), []string{nodes[0].Site}) && cluster.Sites[index].UpNodeCount == 0
			})
		})
		f.saveFiles(20)
		require.NoError(t, localcluster.ForEachNode(nodes, test.replaceDisk))
		f.StartNodes(nodes...)
	}
	f.waitUntilEverySiteLossIsSurvived()
	f.verifyFiles()
	f.runCommand("fsck")
}

func TestClusterGainsSitesUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{DomainCount: 6, StorageNodeCount: 6, MetadataNodeCount: 5, GatewayCount: 2, VoterCount: 3, ClusterVersion: 3})
	restartInSite := func(member *localcluster.Node) {
		require.NoError(t, member.Stop())
		member.Site = map[string]string{"rack-0": "a", "rack-1": "b", "rack-2": "a", "rack-3": "b", "rack-4": "c", "rack-5": "c"}[member.Domain]
		member.Command = append(member.Command, "--site", member.Site)
		f.StartNodes(member)
		f.WaitUntilHealthy()
	}
	f.runUnderLoad(func() {
		restartInSite(f.Nodes[0])
		f.waitForCluster("the site waits for the finalization", func(cluster api.Cluster) bool {
			require.Empty(t, cluster.Sites)
			return slices.ContainsFunc(cluster.Alarms, func(alarm api.Alarm) bool { return strings.Contains(alarm.Message, "--site a is ignored") })
		})
		f.runCommand("cluster", "finalize")
		f.waitForCluster("the map has the site", func(cluster api.Cluster) bool { return len(cluster.Sites) == 1 })
		require.Contains(t, f.runCommand("cluster", "status"), "site_at_risk: these nodes have no --site")
		for _, member := range f.Nodes[1:] {
			restartInSite(member)
		}
		f.waitUntilEverySiteLossIsSurvived()
	})
	require.Regexp(t, `\nc +3/3 +yes\n`, f.runCommand("cluster", "status"))
	var metrics string
	for _, member := range f.ListNodes(node.RoleMetadata) {
		_, body := f.readMonitoringEndpoint(member, "/metrics")
		metrics += body
	}
	require.Contains(t, metrics, `tessera_cluster_survives_site_loss{site="a"}`)
	f.requireRefusal(f.AdminToken, 1, "would not survive the loss of a site", "node", "remove", "metadata-4")

	require.NoError(t, localcluster.ForEachNode(f.ListSites()[0], (*localcluster.Node).Wipe))
	f.saveFiles(20)
	f.verifyFiles()
}

func TestDestroyedSiteIsReplacedByANewOne(t *testing.T) {
	f := startFixture(t, threeSites)
	f.waitUntilEverySiteLossIsSurvived()
	lost := f.ListSites()[0]
	require.NoError(t, localcluster.ForEachNode(lost, (*localcluster.Node).Wipe))
	f.runUnderLoad(func() {
		for _, member := range lost {
			added, err := f.PlanNode(member.Role, "new-"+member.Domain)
			require.NoError(t, err)
			added.Site, added.Command = "site-new", append(added.Command, "--site", "site-new")
			require.NoError(t, added.Start())
		}
		f.waitForCluster("the new site is up, the lost one is down, and no partition is critical", func(cluster api.Cluster) bool {
			isLostNodeUp := slices.ContainsFunc(cluster.Nodes, func(member api.Node) bool { return member.Site == "site-0" && member.State == "up" })
			return len(cluster.Sites) == 4 && cluster.Sites[3].UpNodeCount == len(lost) && !isLostNodeUp && cluster.Partitions.Critical == 0
		})
		for _, member := range lost {
			// A removal is refused while a partition of the node reconciles after the previous one.
			testcluster.WaitUntil(t, "the removal of "+member.ID+" is accepted", func() bool {
				result := f.RunCLI(f.AdminToken, "node", "remove", member.ID)
				require.True(t, result.ExitCode == 0 || strings.Contains(result.Stderr, "may hold the last copy"), result.Stderr)
				return result.ExitCode == 0
			})
		}
		f.waitUntilEverySiteLossIsSurvived()
	})
	require.NoError(t, localcluster.ForEachNode(f.ListSites()[1], (*localcluster.Node).Wipe))
	f.saveFiles(20)
	f.verifyFiles()
}

// Each group's sixth metadata node is its spare, so a replacement within a site takes two moves in some groups.
func TestMetadataNodeIsReplacedWithinItsSiteUnderLoad(t *testing.T) {
	f := startFixture(t, threeSites)
	f.waitUntilEverySiteLossIsSurvived()
	replaced := f.ListNodes(node.RoleMetadata)[0]
	f.runUnderLoad(func() {
		added, err := f.PlanNode(replaced.Role, replaced.Domain)
		require.NoError(t, err)
		require.NoError(t, added.Start())
		f.waitForNode(added.ID, "it is up", func(member api.Node) bool { return member.State == "up" && member.Site == replaced.Site })
		f.runCommand("node", "remove", replaced.ID)
		f.waitUntilEverySiteLossIsSurvived()
	})
	require.NoError(t, localcluster.ForEachNode(f.ListSites()[1], (*localcluster.Node).Wipe))
	f.saveFiles(20)
	f.verifyFiles()
}

func TestUnhealthyClusterClaimsSurvivalOnlyForConfirmedDisks(t *testing.T) {
	f := startFixture(t, threeSites)
	f.waitUntilEverySiteLossIsSurvived()
	require.NoError(t, f.ListNodes(node.RoleMetadata)[0].Kill())
	f.waitForCluster("only the loss of the site of the dead voter is survived", func(cluster api.Cluster) bool {
		return !cluster.Healthy && slices.Equal(listSurvivedSites(cluster), []string{"site-0"})
	})
	for _, member := range f.ListNodes(node.RoleStorage) {
		if member.Site == "site-1" {
			require.NoError(t, member.Pause())
		}
	}
	cluster, err := f.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	require.NotContains(t, listSurvivedSites(cluster), "site-0")
}
