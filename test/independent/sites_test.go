package independent

import (
	"encoding/json"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
)

const (
	siteCount = 3
	// siteOutageDuration exceeds the bound of P7, control.down_delay and the test's repair.out_delay.
	siteOutageDuration = 10 * time.Second
)

func (c *cluster) listSiteNodes(siteIndex int) []*node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(member *node) bool { return member.Site != fmt.Sprint("site-", siteIndex%siteCount) })
}

// chooseSite waits until the status says that the cluster survives the loss of each site, and returns a random index.
func (f *faultInjector) chooseSite() (siteIndex int) {
	waitUntil(f.t, "the cluster survived the loss of each site", func() bool {
		var status api.Cluster
		require.NoError(f.t, json.Unmarshal(f.cluster.admin.requireStatus(f.t, 200, "GET", "/v1/cluster", nil).body, &status))
		return len(status.Sites) == siteCount && !slices.ContainsFunc(status.Sites, func(site api.Site) bool { return !site.SurvivesLoss })
	})
	return f.random.IntN(siteCount)
}

// holdSiteOutage also lasts until saves have been acknowledged, so that a slow machine cannot fail checkSiteOutages.
func (f *faultInjector) holdSiteOutage() {
	start := f.getTime()
	time.Sleep(siteOutageDuration)
	f.waitForSaves(f.t, 20)
	f.updateRecord(func(r *record) { r.SiteOutages = append(r.SiteOutages, interval{start, f.getTime()}) })
}

func (f *faultInjector) stopSite(modifyDisk func(directory string)) {
	targets := f.cluster.listSiteNodes(f.chooseSite())
	stopNodes(f.t, syscall.SIGKILL, targets)
	for _, target := range targets {
		modifyDisk(target.DataDirectory)
	}
	f.holdSiteOutage()
	f.cluster.startNodes(f.t, targets)
}

func (f *faultInjector) partitionSites(first, second []*node) {
	f.setConditions(first, fault.Conditions{BlockedAddresses: listAddresses(second)})
	f.setConditions(second, fault.Conditions{BlockedAddresses: listAddresses(first)})
	f.holdSiteOutage()
	f.setConditions(f.cluster.Nodes, fault.Conditions{})
}

func (f *faultInjector) listSiteScenarios() []scenario {
	return []scenario{
		{"site without power", func() { f.stopSite(f.revertUnsyncedWrites) }},
		{"site with empty disks", func() { f.stopSite(f.emptyDirectory) }},
		{"site paused", func() {
			targets := f.cluster.listSiteNodes(f.chooseSite())
			signalNodes(f.t, syscall.SIGSTOP, targets)
			f.holdSiteOutage()
			signalNodes(f.t, syscall.SIGCONT, targets)
		}},
		{"site isolated", func() {
			targets := f.cluster.listSiteNodes(f.chooseSite())
			f.partitionSites(targets, f.listOthers(targets))
		}},
		{"site link cut", func() {
			siteIndex := f.chooseSite()
			f.partitionSites(f.cluster.listSiteNodes(siteIndex), f.cluster.listSiteNodes(siteIndex+1))
		}},
	}
}

// checkSiteOutages requires that saves continue during each outage, without an operator.
func (c *checker) checkSiteOutages() {
	for _, outage := range c.record.SiteOutages {
		saveCount := 0
		for _, write := range c.record.Writes {
			if outcome := write.getOutcome(); isSuccess(outcome.Status) && write.Hash != "" && outcome.Start > outage.Start && outcome.End < outage.End {
				saveCount++
			}
		}
		if c.checkCounts["sites saves during an outage"] += saveCount; saveCount == 0 {
			c.addViolation("sites", "no save was acknowledged during the site outage %+v", outage)
		}
	}
}
