package placement

import (
	"fmt"
	"maps"
	"slices"
)

// A cluster survives the loss of a site because of one rule, MaxDomainsPerSite. Copies in MemberCount domains
// then span two sites, whichever writer or repair chose them, and five writable domains include three outside
// any site. The planners only add a preference for distinct sites. See journal/sites.md.
const (
	// MaxDomainsPerSite applies to the nodes of each role.
	MaxDomainsPerSite = MemberCount - 1
	// memberSitePenalty is the ratio of loads up to which a member in a site of its own is preferred. Without
	// a bound, the first node of a new site would become a member of every partition.
	memberSitePenalty = 2
	// voterSitePenalty exceeds every ratio of loads, because two of three voters in one site are a majority.
	voterSitePenalty = 1e12
)

// listDomainsBySite returns the sorted domains of the nodes that match.
func listDomainsBySite(nodes []Node, matches func(*Node) bool) map[string][]string {
	domainsBySite := make(map[string][]string)
	for index := range nodes {
		node := &nodes[index]
		if position, isListed := slices.BinarySearch(domainsBySite[node.Site], node.Domain); !isListed && matches(node) {
			domainsBySite[node.Site] = slices.Insert(domainsBySite[node.Site], position, node.Domain)
		}
	}
	return domainsBySite
}

func checkSiteLabels(nodes []Node) error {
	domainsBySite := listDomainsBySite(nodes, func(node *Node) bool { return node.Site != "" && node.State != Removed })
	siteByDomain := make(map[string]string)
	for _, site := range slices.Sorted(maps.Keys(domainsBySite)) {
		domains := domainsBySite[site]
		for _, domain := range domains {
			if other, isKnown := siteByDomain[domain]; isKnown {
				return fmt.Errorf("failure domain %q cannot be in both site %q and site %q; use other domain names in each site", domain, other, site)
			}
			siteByDomain[domain] = site
		}
		if len(domains) > MaxDomainsPerSite {
			return fmt.Errorf("site %q cannot have the failure domains %q, because it could then hold every copy of a block; use at most %d domains in a site",
				site, domains, MaxDomainsPerSite)
		}
	}
	return nil
}

// CheckStorageSites returns an error unless the storage nodes in service span MemberCount domains without any one site.
func CheckStorageSites(nodes []Node) error {
	domainsBySite, err := listDomainsInService(nodes)
	if err != nil {
		return err
	}
	for _, site := range slices.Sorted(maps.Keys(domainsBySite)) {
		if count := CountDomains(nodes) - len(domainsBySite[site]); count < MemberCount {
			return fmt.Errorf("the storage nodes outside site %q span %d failure domains, but %d are required", site, count, MemberCount)
		}
	}
	return nil
}

// CheckMetadataSites returns an error unless the metadata nodes in service can form a group of voterCount voters
// that has a majority without any one site.
func CheckMetadataSites(nodes []Node, voterCount int) error {
	domainsBySite, err := listDomainsInService(nodes)
	if err != nil {
		return err
	}
	maxPerSite, count := (voterCount-1)/2, 0
	for _, domains := range domainsBySite {
		count += min(len(domains), maxPerSite)
	}
	if count < voterCount {
		return fmt.Errorf("with at most %d voters in a site, the metadata nodes provide %d voters, but %d are required", maxPerSite, count, voterCount)
	}
	return nil
}

// listDomainsInService returns the domains by site, or an error if a node in service has no site.
func listDomainsInService(nodes []Node) (map[string][]string, error) {
	for index := range nodes {
		if node := &nodes[index]; node.isInService() && node.Site == "" {
			return nil, fmt.Errorf("node %q has no --site", node.ID)
		}
	}
	return listDomainsBySite(nodes, (*Node).isInService), nil
}

// indexSites sets domainSites, unless a node in service has no site. Moves for incomplete labels could be in vain.
func (b *balancer) indexSites() {
	domainSites := make([]string, len(b.domains))
	for _, node := range b.candidates {
		if node.isInService() && node.Site == "" {
			return
		}
		if node.State != Removed && node.Site != "" {
			domainSites[node.domainIndex] = node.Site
		}
	}
	b.domainSites = domainSites
}

// computeSiteFactor returns the factor on the load of a node of domainIndex, in a set whose other nodes are in otherDomains.
// Each move lowers the product of all assignments' loads and of one sitePenalty per pair in a site, so moves cannot cycle.
func (b *balancer) computeSiteFactor(domainIndex int, otherDomains []int) float64 {
	factor := 1.0
	if b.domainSites == nil || b.domainSites[domainIndex] == "" {
		return factor
	}
	for _, other := range otherDomains {
		if b.domainSites[other] == b.domainSites[domainIndex] {
			factor *= b.sitePenalty
		}
	}
	return factor
}

// sharesSite reports whether two nodes of set are in one site.
func (b *balancer) sharesSite(set []string) bool {
	return b.domainSites != nil && slices.ContainsFunc(set, func(nodeID string) bool {
		return b.computeSiteFactor(b.byID[nodeID].domainIndex, b.listDomains(set, nodeID)) > 1
	})
}

// countInSite returns the number of nodes of set that are in the site of nodeID, or 0 if that has none.
func countInSite(set []string, nodeID string, nodes map[string]*candidate) (count int) {
	for _, otherID := range set {
		if site := nodes[nodeID].Site; site != "" && site == nodes[otherID].Site {
			count++
		}
	}
	return count
}

func countPairsInOneSite(set []string, nodes map[string]*candidate) (pairCount int) {
	for index, nodeID := range set {
		pairCount += countInSite(set[:index], nodeID, nodes)
	}
	return pairCount
}

func hasMajorityInOneSite(set []string, nodes map[string]*candidate) bool {
	return slices.ContainsFunc(set, func(nodeID string) bool { return 2*countInSite(set, nodeID, nodes) > len(set) })
}
