package chain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// resolveSiteHolders returns the holders of a partition whose node IDs start with the name of their site.
func resolveSiteHolders(clientSite string, nodeIDs ...string) *holderList {
	clusterMap := &clustermap.Map{Nodes: map[string]*clustermap.Node{}, Table: placement.Table{{Members: nodeIDs[:3], Standbys: nodeIDs[3:]}}}
	for _, nodeID := range nodeIDs {
		clusterMap.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID, Site: nodeID[:1]}, Role: clustermap.RoleStorage}
	}
	return newClusterView(&Client{site: clientSite}, clusterMap).locateHolders(block.Hash{})
}

func TestChainStartsInTheClientSiteAndEntersEachSiteOnce(t *testing.T) {
	for _, clientSite := range []string{"a", "b", "c", "elsewhere"} {
		list := resolveSiteHolders(clientSite, "a1", "b1", "c1", "a2", "b2", "c2")
		require.Len(t, list.quorums, 20)
		for _, quorum := range list.quorums {
			var sites []string
			for _, receiver := range list.appendChain(nil, quorum) {
				sites = append(sites, receiver.Site)
			}
			description := fmt.Sprint(clientSite, sites)
			require.Equal(t, slices.Contains(sites, clientSite), sites[0] == clientSite, description)
			require.NotEqual(t, sites[0], sites[2], description)
		}
	}
}

func TestReadStartsAtTheResponsiveMemberInTheClientSite(t *testing.T) {
	list := resolveSiteHolders("b", "a1", "b1", "c1", "b2")
	for lastByte := range byte(placement.MemberCount) {
		ordered := list.orderForRead(block.Hash{block.HashSize - 1: lastByte}, true)
		require.Equal(t, []string{"b1", "b2"}, []string{ordered[0].ID, ordered[3].ID})
	}
	list.holders[1].State = placement.Down
	require.Equal(t, "a1", list.orderForRead(block.Hash{}, true)[0].ID)
}
