package mapedit

import (
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// checkSiteTolerance returns an error, which starts with change, if the nodes of role can be placed so that
// they survive the loss of any site, and the nodes in next cannot.
func (b *Builder) checkSiteTolerance(role string, next []placement.Node, change string) error {
	checkSites := placement.CheckStorageSites
	if role == clustermap.RoleMetadata {
		checkSites = func(nodes []placement.Node) error {
			return placement.CheckMetadataSites(nodes, b.countRequiredDomains(role))
		}
	}
	current := b.ListPlacementNodes(role)
	if role == clustermap.RoleGateway || placement.CountDomains(current) == 0 || checkSites(current) != nil || !control.RequireSiteTolerance.Get(b.loadSettings()) {
		return nil
	}
	if err := checkSites(next); err != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "%s the cluster would not survive the loss of a site: %v; correct that first, or run `tessera cluster set %s=false`",
			change, err, control.RequireSiteTolerance.Key)
	}
	return nil
}

// checkServiceChange applies checkSiteTolerance to node leaving the service, or returning to it.
func (b *Builder) checkServiceChange(node *clustermap.Node, isLeaving bool) error {
	next := b.ListPlacementNodes(node.Role)
	next[slices.Index(next, node.Node)].IsDraining = isLeaving
	preposition := "with"
	if isLeaving {
		preposition = "without"
	}
	return b.checkSiteTolerance(node.Role, next, fmt.Sprintf("%s node %q", preposition, node.ID))
}
