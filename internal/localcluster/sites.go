package localcluster

import (
	"cmp"
	"fmt"

	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const (
	minSiteCount = 3
	maxSiteCount = 100
	// storageNodesPerDomain is the default in a cluster with sites.
	storageNodesPerDomain = 2
)

func formatDomain(index int) string { return fmt.Sprintf("rack-%d", index) }

// applySiteDefaults sizes a new cluster so that all its sites are alike. It ignores a SiteCount that planSites refuses.
func (o *Options) applySiteDefaults() {
	if o.SiteCount < minSiteCount || o.SiteCount > maxSiteCount {
		return
	}
	o.DomainCount = cmp.Or(o.DomainCount, o.SiteCount*placement.MaxDomainsPerSite)
	o.MetadataNodeCount = cmp.Or(o.MetadataNodeCount, o.DomainCount)
	o.StorageNodeCount = cmp.Or(o.StorageNodeCount, o.DomainCount*storageNodesPerDomain)
	o.GatewayCount = cmp.Or(o.GatewayCount, o.SiteCount)
}

// planSites adopts the site count of the options, if the domains can be divided so that saves survive the loss of a site.
func (c *Cluster) planSites() error {
	count := c.options.SiteCount
	switch {
	case count == 0 || count == c.SiteCount:
		return nil
	case count < minSiteCount || count > maxSiteCount:
		return fmt.Errorf("site count is %d, expected %d to %d", count, minSiteCount, maxSiteCount)
	case c.SiteCount != 0:
		return fmt.Errorf("site count is %d, but the cluster in %s has %d", count, c.Directory, c.SiteCount)
	}
	lowest, highest := max(count, minDomainCount+placement.MaxDomainsPerSite), count*placement.MaxDomainsPerSite
	if c.DomainCount < lowest || c.DomainCount > highest {
		return fmt.Errorf("domain count is %d, expected %d to %d for %d sites", c.DomainCount, lowest, highest, count)
	}
	c.SiteCount = count
	return nil
}

// findSite assigns the domains of formatDomain to the sites round-robin. Any other domain has no site.
func (c *Cluster) findSite(domain string) string {
	for index := 0; index < c.DomainCount && c.SiteCount > 0; index++ {
		if domain == formatDomain(index) {
			return fmt.Sprintf("site-%d", index%c.SiteCount)
		}
	}
	return ""
}
