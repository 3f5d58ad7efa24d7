package chain

import (
	"context"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Guard confines a storage node's writes and pins to the partition versions in its map.
//
// The deciding check comes after a write or pin has reached the index. If it passes, the effect
// was visible before the map changed, so a new version never waits for requests in progress.
type Guard struct {
	nodeID  string
	cluster Cluster
}

// NewGuard returns the guard of the node nodeID. The map of cluster must have a partition table.
func NewGuard(nodeID string, cluster Cluster) *Guard { return &Guard{nodeID: nodeID, cluster: cluster} }

// WaitForVersion installs at least the given version of a partition. When it returns nil, every
// write or pin that this node has confirmed or will confirm under an older version is in the index.
func (g *Guard) WaitForVersion(ctx context.Context, id placement.PartitionID, version uint64) error {
	isInstalled := func(clusterMap *clustermap.Map) bool {
		return int(id) < len(clusterMap.Table) && clusterMap.Table[id].Version >= version
	}
	if isInstalled(g.cluster.Map()) {
		return nil
	}
	clusterMap, err := g.cluster.Refresh(ctx)
	if err == nil && !isInstalled(clusterMap) {
		return rpc.Errorf(rpc.FailedPrecondition, "partition %d has not reached version %d", id, version)
	}
	return err
}

// isCurrent reports whether this node is a member or standby of the partition of hash, at exactly version.
func (g *Guard) isCurrent(hash block.Hash, version uint64) bool {
	partition := g.cluster.Map().Table.Locate(hash)
	return partition.Version == version && partition.IsCurrent(g.nodeID)
}

// isBehind reports whether a sender knows a newer GC epoch, or a newer version of the partition of hash.
func (g *Guard) isBehind(hash block.Hash, version, epoch uint64) bool {
	clusterMap := g.cluster.Map()
	return clusterMap.GCEpoch < epoch || clusterMap.Table.Locate(hash).Version < version
}
