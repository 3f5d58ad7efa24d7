package runner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

// With two failure domains in a site, the three copies of a block span two sites, and no site has a majority of five voters.
const (
	domainsPerSite        = 2
	storageNodesPerDomain = 2
)

// applySiteDefaults sizes a temporary cluster so that all sites are alike, with at least minGatewayCount gateways.
func applySiteDefaults(options *localcluster.Options, siteCount, minGatewayCount int) {
	options.DomainCount = siteCount * domainsPerSite
	options.MetadataNodeCount = cmp.Or(options.MetadataNodeCount, options.DomainCount)
	options.StorageNodeCount = cmp.Or(options.StorageNodeCount, options.DomainCount*storageNodesPerDomain)
	options.GatewayCount = cmp.Or(options.GatewayCount, (minGatewayCount+siteCount-1)/siteCount*siteCount)
}

// listSites returns the nodes of each site. It is the only definition of a site: the failure domains, in the
// order of their first node in the manifest, are assigned to the sites round-robin, as nodes are to domains.
func listSites(manifest *localcluster.Manifest, siteCount int) ([][]*localcluster.Node, error) {
	if siteCount == 0 {
		return nil, nil
	}
	var domains []string
	sites := make([][]*localcluster.Node, siteCount)
	for _, member := range manifest.Nodes {
		if !slices.Contains(domains, member.Domain) {
			domains = append(domains, member.Domain)
		}
		site := slices.Index(domains, member.Domain) % siteCount
		sites[site] = append(sites[site], member)
	}
	if len(domains) != siteCount*domainsPerSite {
		return nil, fmt.Errorf("the cluster has %d failure domains, expected %d for site_count %d", len(domains), siteCount*domainsPerSite, siteCount)
	}
	return sites, nil
}
