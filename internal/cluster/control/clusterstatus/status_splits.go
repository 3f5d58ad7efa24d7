package clusterstatus

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// describeShard sets the fields of group that only a journal shard has.
func (s *Survey) describeShard(group *api.Group) {
	shard, routes := group.ID-1, s.Map.GetRoutes()
	if group.ID == control.GroupID || routes.BaseCount == 0 {
		return
	}
	split, isRouted := routes.FindOrigin(shard)
	pending, isPending := s.Map.FindPendingSplit(shard)
	var state api.SplitState
	switch {
	case isRouted && slices.Contains(s.Map.PendingSplits, split):
		state = api.SplitPruning
	case isRouted:
		state = api.SplitFinished
	case isPending && pending.Child == shard:
		split, state = pending, api.SplitCopying
	}
	if state != "" {
		group.Split = &api.GroupSplit{ParentGroup: split.Parent + 1, FirstNamespace: api.NamespaceID(split.First), LastNamespace: api.NamespaceID(split.Last), State: state}
	}
	if group.IsUnused = s.isUnused(group.ID); group.IsUnused && group.Leader == "" {
		group.Healthy, group.WaitingFor = true, []string{} // Its split may have been abandoned before it was created.
	}
	if host, _ := s.FindLeader(control.GroupID); host != nil {
		for _, load := range s.Reports[host.NodeId].GetStats().GetShardLoads() {
			if int(load.Shard) == shard {
				group.Load = &api.GroupLoad{CommandsPerSecond: load.CommandsPerSecond, Utilization: load.Utilization, Bytes: load.Bytes}
			}
		}
	}
}

// holdsData is false for a group whose loss of a quorum delays no request.
func holdsData(group api.Group) bool {
	return !group.IsUnused && (group.Split == nil || group.Split.State != api.SplitCopying)
}

// isUnused reports whether a group of the map is neither routed nor the child of a pending split.
func (s *Survey) isUnused(groupID int) bool {
	_, isPending := s.Map.FindPendingSplit(groupID - 1)
	return groupID != control.GroupID && groupID < len(s.Map.Groups) && !isPending && !s.Map.GetRoutes().IsRouted(groupID-1)
}

// isUnformedChild reports whether a group is not routed, and no node that has answered has applied an entry of it.
// A replica is created at index 1.
func (s *Survey) isUnformedChild(groupID int) bool {
	hasApplied := func(host *controlpb.HostStatus) bool { return FindReplica(host, uint32(groupID)).GetAppliedIndex() > 1 }
	return groupID != control.GroupID && !s.Map.GetRoutes().IsRouted(groupID-1) && !slices.ContainsFunc(s.Hosts, hasApplied)
}

// ListGroupsToRecover returns the IDs below CountGroups, without the unused groups of which no node has a replica.
func (s *Survey) ListGroupsToRecover() (groupIDs []uint32) {
	for groupID := range s.CountGroups() {
		if !s.isUnused(int(groupID)) || slices.ContainsFunc(s.Hosts, func(host *controlpb.HostStatus) bool { return len(FindReplica(host, groupID).GetMembers()) > 0 }) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
}

// ListUnmappedChildren returns the groups that s.Map lacks and that have applied entries on a node that has answered.
// It returns nil without a map, which alone tells a child from an initial shard.
func (s *Survey) ListUnmappedChildren() (groupIDs []uint32) {
	for groupID := uint32(len(s.Map.Groups)); len(s.Map.Groups) > 0 && groupID < s.CountGroups(); groupID++ {
		if !s.isUnformedChild(int(groupID)) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
}

// FindAbsentMetadataNode returns the ID of a metadata node that is not removed and has not answered, or "".
func (s *Survey) FindAbsentMetadataNode() string {
	for _, member := range s.Map.ListNodes(clustermap.RoleMetadata) {
		if !slices.ContainsFunc(s.Hosts, func(host *controlpb.HostStatus) bool { return host.NodeId == member.ID }) {
			return member.ID
		}
	}
	return ""
}

// CountGroupsInLineage is CountGroups without the replicas that a restore has displaced.
func (s *Survey) CountGroupsInLineage() int {
	current := Survey{Map: s.Map, Hosts: slices.DeleteFunc(slices.Clone(s.Hosts), func(host *controlpb.HostStatus) bool { return host.GetLineage() != s.Map.Lineage })}
	return int(current.CountGroups())
}
