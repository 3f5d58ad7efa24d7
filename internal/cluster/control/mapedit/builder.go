// Package mapedit computes the next version of the cluster map from registrations, reports and operators' requests.
//
// It has no I/O, clock or goroutine: the caller passes the time and the nodes' reports. It never modifies
// the map from which it starts, and an edit that returns an error changes nothing.
package mapedit

import (
	"maps"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Builder holds the next version of the map while the leader edits it. It has no I/O or clock.
// Nodes and partitions are replaced, never modified, so a changed pointer marks a changed record.
type Builder struct {
	clustermap.Map
	now time.Time
	// Space is the result of MeasureSpace.
	Space placement.Space
	// Reports holds the latest heartbeat of each node.
	Reports map[string]*controlpb.NodeReport
	// rejoined holds the nodes that restarted or came back up in this version.
	rejoined map[string]bool
	// See placement.Input for LostDisks and imported.
	LostDisks map[string]bool
	imported  []string
	// ChangedRoles holds the roles whose assignments PlanAssignments updates.
	ChangedRoles map[string]bool
}

// NewBuilder starts the version after base, which it does not modify. now is the time of the change.
func NewBuilder(base *clustermap.Map, now time.Time) *Builder {
	b := &Builder{Map: *base, now: now, rejoined: map[string]bool{}, LostDisks: map[string]bool{}, ChangedRoles: map[string]bool{}}
	b.Version++
	b.Nodes, b.Table, b.Settings = maps.Clone(base.Nodes), slices.Clone(base.Table), maps.Clone(base.Settings)
	return b
}

// PutNode adds or replaces the record of node.
func (b *Builder) PutNode(node clustermap.Node) {
	previous := b.Nodes[node.ID]
	if previous != nil && *previous == node {
		return
	}
	b.Nodes[node.ID] = &node
	if previous == nil && node.Role == clustermap.RoleMetadata {
		b.Groups = placement.MarkPlacedByLoad(b.Groups, false)
	}
	if previous != nil && previous.Domain != node.Domain {
		for index, partition := range b.Table {
			b.Table[index] = partition.WithRelabeled(node.ID)
		}
	}
	// A node that was down or full has missed writes, so its partitions must be reconciled again.
	if previous != nil && node.IsUp() && (previous.Incarnation != node.Incarnation || !previous.IsUp() || (previous.IsFull && !node.IsFull)) {
		b.rejoined[node.ID] = true
	}
	if previous == nil || previous.Node != node.Node || b.rejoined[node.ID] {
		b.ChangedRoles[node.Role] = true
	}
}

func (b *Builder) updateNode(nodeID string, modify func(*clustermap.Node)) {
	node := *b.Nodes[nodeID]
	modify(&node)
	b.PutNode(node)
}

// PlanAssignments updates the table and the groups for the nodes that changed.
func (b *Builder) PlanAssignments() {
	if b.ChangedRoles[clustermap.RoleMetadata] || b.ChangedRoles[clustermap.RoleGateway] {
		b.Groups = placement.PlanPinnedGroups(b.Groups, b.ListPlacementNodes(clustermap.RoleMetadata), b.ListPlacementNodes(clustermap.RoleGateway), b.isGroupPinned)
	}
	if !b.ChangedRoles[clustermap.RoleStorage] {
		return
	}
	input := b.makePlacementInput()
	if len(b.Table) > 0 {
		b.Table = b.Table.Plan(input)
		b.renewSuspicions()
	} else if len(input.Nodes) >= b.ExpectedStorageNodes {
		// With too few domains the table stays empty until another node registers.
		b.Table, _ = placement.NewTable(b.PartitionCount, input)
	}
}

func (b *Builder) makePlacementInput() placement.Input {
	input := placement.Input{
		Nodes: b.ListPlacementNodes(clustermap.RoleStorage), Rejoined: b.rejoined, LostDisks: b.LostDisks, Imported: b.imported,
		Version: b.Version, GCEpoch: b.GCEpoch, Space: b.Space, PartitionsPerCopyset: b.PartitionsPerCopyset,
	}
	if b.GetClusterVersion() >= clustermap.IntakeClusterVersion {
		input.NodesPerIntakeSet = clustermap.NodesPerIntakeSet.Get(b.loadSettings())
	}
	return input
}

// ApplyUpdate applies the request of control.MethodUpdateMap. After an error b is unchanged.
func (b *Builder) ApplyUpdate(request *controlpb.MapUpdate) error {
	switch update := request.Update.(type) {
	case *controlpb.MapUpdate_Reports:
		b.applyReports(update.Reports)
	case *controlpb.MapUpdate_Suspects:
		b.applySuspects(update.Suspects)
	case *controlpb.MapUpdate_Losses:
		b.applyLossReport(update.Losses)
	case *controlpb.MapUpdate_NewHistoryId:
		return b.startRecoveredHistory(update.NewHistoryId, request)
	case *controlpb.MapUpdate_GroupEpoch:
		return b.raiseGroupEpoch(update.GroupEpoch)
	case *controlpb.MapUpdate_RetainedGrantDigest:
		b.retainGrant(update.RetainedGrantDigest)
	case *controlpb.MapUpdate_AdvanceGcEpoch:
		return b.advanceGCEpoch(request.BaseGcEpoch)
	case *controlpb.MapUpdate_ExpirePins:
		b.GCEpoch, b.GCEpochTime, b.PinExpiryCount = b.GCEpoch+1, b.now, b.PinExpiryCount+1
	case *controlpb.MapUpdate_TargetVersion:
		return b.startFinalization(update.TargetVersion)
	case *controlpb.MapUpdate_StartSplit, *controlpb.MapUpdate_PublishSplit, *controlpb.MapUpdate_FinishedSplitId, *controlpb.MapUpdate_MinShardCount,
		*controlpb.MapUpdate_GroupMove:
		return b.applyShardUpdate(request)
	case *controlpb.MapUpdate_Settings:
		return b.updateSettings(update.Settings.GetValues())
	case *controlpb.MapUpdate_MaxExpectedStorageNodes:
		b.ExpectedStorageNodes, b.ChangedRoles[clustermap.RoleStorage] = min(b.ExpectedStorageNodes, int(update.MaxExpectedStorageNodes)), true
	case *controlpb.MapUpdate_Drain:
		return b.setDraining(update.Drain.GetNodeId(), update.Drain.GetIsDraining())
	case *controlpb.MapUpdate_Remove:
		return b.removeNode(update.Remove)
	case *controlpb.MapUpdate_ImportNodeId:
		return b.importNode(update.ImportNodeId)
	case *controlpb.MapUpdate_Verified:
		if index := int(update.Verified.GetPartition()); index < len(b.Table) {
			b.Table[index] = b.Table[index].WithVerified(update.Verified.GetVersion())
		}
	default:
		return rpc.Errorf(rpc.InvalidArgument, "unknown map update %T", update)
	}
	return nil
}

// applyReports ignores reports from an earlier process of the node and about an earlier version.
func (b *Builder) applyReports(batch *controlpb.ReportBatch) {
	node := b.Nodes[batch.GetNodeId()]
	if node == nil || node.Incarnation != batch.Incarnation {
		return
	}
	for _, report := range batch.Reports {
		if int(report.Partition) >= len(b.Table) {
			continue
		}
		switch entry := &b.Table[report.Partition]; {
		case report.IsEmpty && slices.Contains((*entry).ListUnreachable(b.getPlannedLiveness), node.ID):
			// A check may have attributed copies to this node, and only its return repeats that check.
		case report.IsEmpty:
			*entry = (*entry).WithoutFormerMember(node.ID, report.Version, b.getPlannedLiveness)
		case report.IsCopied:
			*entry = (*entry).WithCopied(node.ID, report.Version)
		default:
			*entry = (*entry).WithReconciled(node.ID, report.Version, b.getPlannedLiveness)
		}
	}
}

// getPlannedLiveness excludes the nodes that rejoined in this version: the table does not reflect them yet.
func (b *Builder) getPlannedLiveness(nodeID string) (domain string, isLive bool) {
	domain, isLive = b.GetLiveness(nodeID)
	return domain, isLive && !b.rejoined[nodeID] && !b.LostDisks[nodeID]
}

func (b *Builder) advanceGCEpoch(baseEpoch uint64) error {
	if b.GCSuspended {
		return rpc.Errorf(rpc.FailedPrecondition,
			"garbage collection is suspended; resume it with `tessera cluster set %s=false`", clustermap.GCSuspended.Key)
	}
	if b.GCEpoch != baseEpoch {
		return nil
	}
	// A cycle with a shorter grace period may be cancelled, so later cycles must not collect on its behalf.
	if b.PinExpiryCount++; b.now.Sub(b.GCEpochTime).Abs() >= clustermap.GCGracePeriod.Get(b.loadSettings()) {
		b.PinExpiryCount = 0
	}
	b.GCEpoch, b.GCEpochTime = b.GCEpoch+1, b.now
	return nil
}

func (b *Builder) loadSettings() *settings.Store {
	var current settings.Store
	_ = current.Replace(b.Settings) // It skips unknown keys.
	return &current
}

func (b *Builder) updateSettings(values map[string]string) error {
	if value, isSet := values[clustermap.RevocationLineage.Key]; isSet && value != b.GetRevocationLineage() {
		return rpc.Errorf(rpc.InvalidArgument, "setting %s is read-only", clustermap.RevocationLineage.Key)
	}
	// An empty value for a key that is set or declared restores the default and needs no parsing.
	assigned := maps.Clone(values)
	maps.DeleteFunc(assigned, func(key, value string) bool {
		isDeclared := func(definition settings.Definition) bool { return definition.Key == key }
		return value == "" && (b.Settings[key] != "" || slices.ContainsFunc(settings.ListDefinitions(), isDeclared))
	})
	if err := settings.Validate(assigned); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "%v", err)
	}
	if value, isSet := values[clustermap.PendingRestore.Key]; isSet && value == "" && b.GetPendingRestore() != "" {
		b.suspectAllPartitions() // The repository may have lacked blocks, and the first map had no partition to suspect.
	}
	if _, isSet := values[clustermap.NodesPerIntakeSet.Key]; isSet {
		b.ChangedRoles[clustermap.RoleStorage] = true
	}
	for key := range values {
		delete(b.Settings, key)
	}
	maps.Copy(b.Settings, assigned)
	return nil
}
