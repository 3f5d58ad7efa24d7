package control

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/placement"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/settings"
)

// A new history skips these many map versions and GC epochs, because nodes may have seen values
// from log entries that were lost.
const (
	newHistoryVersionGap = 1 << 32
	newHistoryEpochGap   = 1 << 16
)

// draft is the next version of the map while the leader edits it. It has no I/O or clock.
// Nodes and partitions are replaced, never modified, so a changed pointer marks a changed record.
type draft struct {
	Map
	now time.Time
	// rejoined holds the nodes that restarted or came back up in this version.
	rejoined     map[string]bool
	changedRoles map[string]bool
}

func newDraft(base *Map, now time.Time) *draft {
	d := &draft{Map: *base, now: now, rejoined: map[string]bool{}, changedRoles: map[string]bool{}}
	d.Version++
	d.Nodes, d.Table, d.Settings = maps.Clone(base.Nodes), slices.Clone(base.Table), maps.Clone(base.Settings)
	return d
}

func (d *draft) putNode(node Node) {
	if previous := d.Nodes[node.ID]; previous == nil || *previous != node {
		d.Nodes[node.ID] = &node
		d.changedRoles[node.Role] = true
	}
}

func (d *draft) updateNode(nodeID string, modify func(*Node)) {
	node := *d.Nodes[nodeID]
	modify(&node)
	d.putNode(node)
}

// planAssignments updates the table and the groups for the nodes that changed.
func (d *draft) planAssignments() {
	if d.changedRoles[RoleMetadata] {
		d.Groups = placement.PlanGroups(d.Groups, d.listPlacementNodes(RoleMetadata))
	}
	if !d.changedRoles[RoleStorage] {
		return
	}
	input := placement.Input{Nodes: d.listPlacementNodes(RoleStorage), Rejoined: d.rejoined, Version: d.Version, GCEpoch: d.GCEpoch}
	if len(d.Table) > 0 {
		d.Table = d.Table.Plan(input)
	} else if len(input.Nodes) >= d.ExpectedStorageNodes {
		// With too few domains the table stays empty until another node registers.
		d.Table, _ = placement.NewTable(d.PartitionCount, input)
	}
}

// registerNode records a node as it describes itself in a heartbeat.
func (d *draft) registerNode(node Node) error {
	if node.ID == "" || node.Weight < 0 || math.IsNaN(node.Weight) || math.IsInf(node.Weight, 0) {
		return rpc.Errorf(rpc.FailedPrecondition, "node ID %q or weight %v is invalid", node.ID, node.Weight)
	}
	previous := d.Nodes[node.ID]
	if previous != nil && previous.State == placement.Removed {
		return rpc.Errorf(rpc.FailedPrecondition, "node %q was removed from the cluster; use a new node ID", node.ID)
	}
	if previous != nil && (previous.Role != node.Role || (previous.Domain != node.Domain && node.Role != RoleGateway)) {
		return rpc.Errorf(rpc.FailedPrecondition, "node %q is registered with role %s in domain %q; use a new node ID to change either",
			node.ID, previous.Role, previous.Domain)
	}
	if node.Role != RoleGateway && node.Host != "" && (previous == nil || previous.Host != node.Host) {
		if err := placement.CheckTopology(append(d.listPlacementNodes(node.Role), node.Node)); err != nil {
			return rpc.Errorf(rpc.FailedPrecondition, "%v", err)
		}
	}
	node.State, node.IsDraining = placement.Up, previous != nil && previous.IsDraining
	// A node that was down or full has missed writes, so its partitions must be reconciled again.
	if previous != nil && (previous.Incarnation != node.Incarnation || !previous.IsUp() || (previous.IsFull && !node.IsFull)) {
		d.rejoined[node.ID] = true
	}
	d.putNode(node)
	return nil
}

func (d *draft) applyUpdate(request *controlpb.MapUpdate) error {
	switch update := request.Update.(type) {
	case *controlpb.MapUpdate_Reports:
		d.applyReports(update.Reports)
	case *controlpb.MapUpdate_NewHistoryId:
		d.startNewHistory(update.NewHistoryId)
	case *controlpb.MapUpdate_AdvanceGcEpoch:
		return d.advanceGCEpoch()
	case *controlpb.MapUpdate_Settings:
		return d.updateSettings(update.Settings.GetValues())
	case *controlpb.MapUpdate_Drain:
		return d.setDraining(update.Drain.GetNodeId(), update.Drain.GetIsDraining())
	case *controlpb.MapUpdate_Remove:
		return d.removeNode(update.Remove.GetNodeId(), update.Remove.GetForce())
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
		if entry := &d.Table[report.Partition]; report.IsEmpty {
			*entry = (*entry).WithoutFormerMember(node.ID, report.Version)
		} else {
			*entry = (*entry).WithReconciled(node.ID, report.Version)
		}
	}
}

func (d *draft) startNewHistory(historyID string) {
	if historyID == d.HistoryID {
		return
	}
	d.HistoryID = historyID
	d.Version += newHistoryVersionGap
	d.GCEpoch += newHistoryEpochGap
	d.Settings[GCSuspended.Key], d.GCSuspended = "true", true
	for nodeID := range d.Nodes {
		d.rejoined[nodeID] = true
	}
	d.changedRoles[RoleStorage] = true
}

func (d *draft) advanceGCEpoch() error {
	if d.GCSuspended {
		return rpc.Errorf(rpc.FailedPrecondition,
			"garbage collection is suspended; resume it with `tessera cluster set %s=false`", GCSuspended.Key)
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
