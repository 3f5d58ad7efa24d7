package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// importsPerNode keeps each node busy while other groups wait for their Raft rounds.
const importsPerNode = 3

// RestoreSource is the metadata of a restore point, which the caller has verified.
type RestoreSource struct {
	PointID    string
	GroupCount int
	// ReadGroup passes each chunk of group to receive. It is called concurrently.
	ReadGroup func(ctx context.Context, group int, receive func(*backup.Chunk) error) error
}

// FormerNodes says which nodes of a restore point can return.
type FormerNodes struct {
	// HasNewAuthority is set if no former node can connect with its certificate.
	HasNewAuthority bool
	// HasOtherGateways is set if no gateway will succeed a former one under its ID, as in a local cluster.
	HasOtherGateways bool
}

// RestoreOntoNewNodes is Restore for a cluster that has lost its storage nodes too. The first map has the nodes of spec, the gateways and the removed nodes, no
// partition table, a new revocation lineage, and the point as its pending restore.
// spec.Settings override the stored ones. The shard count and the version are the backup's.
func RestoreOntoNewNodes(ctx context.Context, pool *rpc.Pool, spec BootstrapSpec, source RestoreSource, former FormerNodes) error {
	backedUp, err := extractMap(func(receive func(*backup.Chunk) error) error { return source.ReadGroup(ctx, control.GroupID, receive) })
	if err != nil {
		return err
	}
	if backedUp.BaseShardCount > 0 { // Otherwise no split had started.
		records := splitRecords{}
		for group := control.GroupID + 1; group < source.GroupCount; group++ {
			if err := source.ReadGroup(ctx, group, records.storeChunk); err != nil && !errors.Is(err, errPastSplitStatus) {
				return err
			}
		}
		if err := records.rebuildRoutes(backedUp); err != nil {
			return err
		}
	}
	planned, err := planRestoredGroups(spec, backedUp, source.GroupCount)
	if err != nil {
		return err
	}
	first := *backedUp
	first.Nodes, first.Table, first.Losses.Suspects = map[string]*clustermap.Node{}, nil, nil
	gateways := &clustermap.Map{Nodes: map[string]*clustermap.Node{}}
	for nodeID, member := range backedUp.Nodes {
		if member.Role == clustermap.RoleGateway {
			gateways.Nodes[nodeID] = member
		}
		// Only its entry invalidates the certificate of a removed node.
		if isRemoved := member.State == placement.Removed; isRemoved && !former.HasNewAuthority || !isRemoved && member.Role == clustermap.RoleGateway && !former.HasOtherGateways {
			first.Nodes[nodeID] = member
		}
	}
	if !former.HasNewAuthority { // New storage nodes may run already, at the former addresses.
		if err := checkNodesAreStopped(ctx, pool, gateways); err != nil {
			return fmt.Errorf("start the gateways after the restore: %w", err)
		}
	}
	first.ExpectedStorageNodes, first.PartitionCount = planned.ExpectedStorageNodes, planned.PartitionCount
	first.PartitionsPerCopyset = placement.ChoosePartitionsPerCopyset(first.PartitionCount)
	first.Settings = map[string]string{}
	maps.Copy(first.Settings, backedUp.Settings)
	maps.Copy(first.Settings, spec.Settings)
	first.Settings[clustermap.PendingRestore.Key] = source.PointID
	first.Settings[clustermap.RevocationLineage.Key] = control.GenerateHistoryID()
	lineage := multiraft.Lineage(backedUp.Lineage).NewSuccessor(time.Now(), rand.Uint32())
	readAllGroups := func(receive func(*backup.Chunk) error) error {
		imports, ctx := errgroup.WithContext(ctx)
		imports.SetLimit(min(importsPerNode*len(spec.Nodes), backup.MaxParallelCount))
		for group := range source.GroupCount {
			imports.Go(func() error { return source.ReadGroup(ctx, group, receive) })
		}
		return imports.Wait()
	}
	_, err = importBackup(ctx, pool, spec.Nodes, readAllGroups, backup.Summary{BackupID: source.PointID, GroupCount: source.GroupCount}, &first, &planned, lineage)
	return err
}
