package admin

import (
	"context"
	"crypto/rand"
	"maps"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

// InitializeFromBackup commits the first map of a restored control group, after
// which nodes can register. The map is backedUp with the nodes and groups of
// metadata, a new history ID, which it returns, and garbage collection suspended.
func InitializeFromBackup(ctx context.Context, router *route.Router, backedUp, metadata *clustermap.Map, backupID string) (historyID string, err error) {
	now := time.Now()
	first := mapedit.NewBuilder(backedUp, now)
	first.Secret = clustermap.NewSecret()
	maps.DeleteFunc(first.Nodes, func(_ string, node *clustermap.Node) bool {
		return node.Role == clustermap.RoleMetadata && node.State != placement.Removed
	})
	for nodeID := range first.Nodes {
		node := *first.Nodes[nodeID]
		// A gateway stays known, so that it can be removed, and need not announce itself to every metadata node. Devices do not learn of it until it starts.
		if node.Role == clustermap.RoleGateway && node.State != placement.Removed {
			node.State, node.URL, node.IsDraining, node.IsUnannounced = placement.Out, "", false, false
		}
		node.Incarnation, first.Nodes[nodeID] = 0, &node
	}
	for nodeID, planned := range metadata.Nodes {
		node := *planned
		if first.GetClusterVersion() < clustermap.SitesClusterVersion {
			node.Site = "" // metadata has the target version of a backup that was taken during a finalization.
		}
		first.Nodes[nodeID] = &node
	}
	first.Groups, first.Lineage, first.RecoveryEpoch, first.GroupEpochs = metadata.Groups, metadata.Lineage, 0, nil
	first.StartNewHistory(control.GenerateHistoryID())
	first.PlanAssignments()
	return first.HistoryID, control.ExecuteInFragments(&controlpb.Command{
		RequestId:  rand.Text(),
		UnixMs:     now.UnixMilli(),
		MapDelta:   first.ComputeDelta(&clustermap.Map{}),
		AuditEvent: &accounts.AuditEvent{Action: "cluster.restore", Target: first.HistoryID, Detail: "backup " + backupID, Seq: accounts.GetAuditSeqFloor(first.GetHistoryNumber())},
	}, func(command *controlpb.Command) error {
		return router.Call(ctx, control.GroupID, control.MethodExecute, command, nil)
	})
}
