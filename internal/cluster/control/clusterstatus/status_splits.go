package clusterstatus

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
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
	group.IsUnused = state == "" && shard >= routes.BaseCount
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
