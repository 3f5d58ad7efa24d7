package control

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

// draft is the next version of the map while the leader edits it. It has no I/O or clock.
// Nodes and partitions are replaced, never modified, so a changed pointer marks a changed record.
type draft struct {
	clustermap.Map
	now   time.Time
	space placement.Space
	// reports holds the latest heartbeat of each node.
	reports map[string]*controlpb.NodeReport
	// rejoined holds the nodes that restarted or came back up in this version.
	rejoined map[string]bool
	// See placement.Input for lostDisks and imported.
	lostDisks    map[string]bool
	imported     []string
	changedRoles map[string]bool
}

func newDraft(base *clustermap.Map, now time.Time) *draft {
	d := &draft{Map: *base, now: now, rejoined: map[string]bool{}, lostDisks: map[string]bool{}, changedRoles: map[string]bool{}}
	d.Version++
	d.Nodes, d.Table, d.Settings = maps.Clone(base.Nodes), slices.Clone(base.Table), maps.Clone(base.Settings)
	return d
}

func (d *draft) putNode(node clustermap.Node) {
	previous := d.Nodes[node.ID]
	if previous != nil && *previous == node {
		return
	}
	d.Nodes[node.ID] = &node
	if previous != nil && previous.Domain != node.Domain {
		for index, partition := range d.Table {
			d.Table[index] = partition.WithRelabeled(node.ID)
		}
	}
	// A node that was down or full has missed writes, so its partitions must be reconciled again.
	if previous != nil && node.IsUp() && (previous.Incarnation != node.Incarnation || !previous.IsUp() || (previous.IsFull && !node.IsFull)) {
		d.rejoined[node.ID] = true
	}
	if previous == nil || previous.Node != node.Node || d.rejoined[node.ID] {
		d.changedRoles[node.Role] = true
	}
}

func (d *draft) updateNode(nodeID string, modify func(*clustermap.Node)) {
	node := *d.Nodes[nodeID]
	modify(&node)
	d.putNode(node)
}

// planAssignments updates the table and the groups for the nodes that changed.
func (d *draft) planAssignments() {
	if d.changedRoles[clustermap.RoleMetadata] {
		d.Groups = placement.PlanGroups(d.Groups, d.ListPlacementNodes(clustermap.RoleMetadata))
	}
	if !d.changedRoles[clustermap.RoleStorage] {
		return
	}
	input := d.makePlacementInput()
	if len(d.Table) > 0 {
		d.Table = d.Table.Plan(input)
		d.renewSuspicions()
	} else if len(input.Nodes) >= d.ExpectedStorageNodes {
		// With too few domains the table stays empty until another node registers.
		d.Table, _ = placement.NewTable(d.PartitionCount, input)
	}
}

func (d *draft) makePlacementInput() placement.Input {
	return placement.Input{
		Nodes: d.ListPlacementNodes(clustermap.RoleStorage), Rejoined: d.rejoined, LostDisks: d.lostDisks, Imported: d.imported,
		Version: d.Version, GCEpoch: d.GCEpoch, Space: d.space, PartitionsPerCopyset: d.PartitionsPerCopyset,
	}
}

func (d *draft) applyUpdate(request *controlpb.MapUpdate) error {
	switch update := request.Update.(type) {
	case *controlpb.MapUpdate_Reports:
		d.applyReports(update.Reports)
	case *controlpb.MapUpdate_Suspects:
		d.applySuspects(update.Suspects)
	case *controlpb.MapUpdate_Losses:
		d.applyLossReport(update.Losses)
	case *controlpb.MapUpdate_NewHistoryId:
		d.startHistoryAbove(update.NewHistoryId, request.ObservedCounters)
	case *controlpb.MapUpdate_GroupEpoch:
		return d.raiseGroupEpoch(update.GroupEpoch)
	case *controlpb.MapUpdate_RetainedGrantDigest:
		d.retainGrant(update.RetainedGrantDigest)
	case *controlpb.MapUpdate_AdvanceGcEpoch:
		return d.advanceGCEpoch(request.BaseGcEpoch)
	case *controlpb.MapUpdate_ExpirePins:
		d.GCEpoch, d.GCEpochTime, d.PinExpiryCount = d.GCEpoch+1, d.now, d.PinExpiryCount+1
	case *controlpb.MapUpdate_TargetVersion:
		return d.startFinalization(update.TargetVersion)
	case *controlpb.MapUpdate_Settings:
		return d.updateSettings(update.Settings.GetValues())
	case *controlpb.MapUpdate_Drain:
		return d.setDraining(update.Drain.GetNodeId(), update.Drain.GetIsDraining())
	case *controlpb.MapUpdate_Remove:
		return d.removeNode(update.Remove)
	case *controlpb.MapUpdate_ImportNodeId:
		return d.importNode(update.ImportNodeId)
	case *controlpb.MapUpdate_Verified:
		if index := int(update.Verified.GetPartition()); index < len(d.Table) {
			d.Table[index] = d.Table[index].WithVerified(update.Verified.GetVersion())
		}
	default:
		return rpc.Errorf(rpc.InvalidArgument, "unknown map update %T", update)
	}
	return nil
}

// applyReports ignores reports from an earlier process of the node and about an earlier version.
func (d *draft) applyReports(batch *controlpb.ReportBatch) {
	node := d.Nodes[batch.GetNodeId()]
	if node == nil || node.Incarnation != batch.Incarnation {
		return
	}
	for _, report := range batch.Reports {
		if int(report.Partition) >= len(d.Table) {
			continue
		}
		switch entry := &d.Table[report.Partition]; {
		case report.IsEmpty && slices.Contains((*entry).ListUnreachable(d.getPlannedLiveness), node.ID):
			// A check may have attributed copies to this node, and only its return repeats that check.
		case report.IsEmpty:
			*entry = (*entry).WithoutFormerMember(node.ID, report.Version, d.getPlannedLiveness)
		case report.IsCopied:
			*entry = (*entry).WithCopied(node.ID, report.Version)
		default:
			*entry = (*entry).WithReconciled(node.ID, report.Version, d.getPlannedLiveness)
		}
	}
}

// getPlannedLiveness excludes the nodes that rejoined in this version: the table does not reflect them yet.
func (d *draft) getPlannedLiveness(nodeID string) (domain string, isLive bool) {
	domain, isLive = d.GetLiveness(nodeID)
	return domain, isLive && !d.rejoined[nodeID] && !d.lostDisks[nodeID]
}

func (d *draft) advanceGCEpoch(baseEpoch uint64) error {
	if d.GCSuspended {
		return rpc.Errorf(rpc.FailedPrecondition,
			"garbage collection is suspended; resume it with `tessera cluster set %s=false`", clustermap.GCSuspended.Key)
	}
	if d.GCEpoch != baseEpoch {
		return nil
	}
	var current settings.Store
	_ = current.Replace(d.Settings) // It skips unknown keys.
	// A cycle with a shorter grace period may be cancelled, so later cycles must not collect on its behalf.
	if d.PinExpiryCount++; d.now.Sub(d.GCEpochTime).Abs() >= clustermap.GCGracePeriod.Get(&current) {
		d.PinExpiryCount = 0
	}
	d.GCEpoch, d.GCEpochTime = d.GCEpoch+1, d.now
	return nil
}

func (d *draft) updateSettings(values map[string]string) error {
	// An empty value for a key that is set or declared restores the default and needs no parsing.
	assigned := maps.Clone(values)
	maps.DeleteFunc(assigned, func(key, value string) bool {
		isDeclared := func(definition settings.Definition) bool { return definition.Key == key }
		return value == "" && (d.Settings[key] != "" || slices.ContainsFunc(settings.ListDefinitions(), isDeclared))
	})
	if err := settings.Validate(assigned); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "%v", err)
	}
	for key := range values {
		delete(d.Settings, key)
	}
	maps.Copy(d.Settings, assigned)
	return nil
}
