package mapedit

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// applyShardUpdate applies an update that was derived from the state of shards in request.HistoryId.
func (b *Builder) applyShardUpdate(request *controlpb.MapUpdate) error {
	if request.HistoryId != b.HistoryID {
		return rpc.Errorf(rpc.FailedPrecondition, "the update belongs to history %q, and the current history is %q", request.HistoryId, b.HistoryID)
	}
	switch update := request.Update.(type) {
	case *controlpb.MapUpdate_StartSplit:
		requested := clustermap.DecodeSplit(update.StartSplit)
		if request.ChildPlacement != nil {
			return b.startSplitByLoad(requested, request.ChildPlacement)
		}
		return b.startSplit(requested.Parent, requested.First, requested.Last)
	case *controlpb.MapUpdate_GroupMove:
		return b.moveGroup(update.GroupMove)
	case *controlpb.MapUpdate_PublishSplit:
		return b.publishSplits(clustermap.DecodeSplit(update.PublishSplit))
	case *controlpb.MapUpdate_MinShardCount:
		b.addUnusedGroups(update.MinShardCount)
	case *controlpb.MapUpdate_FinishedSplitId:
		b.PendingSplits = slices.DeleteFunc(slices.Clone(b.PendingSplits), func(pending routing.Split) bool { return pending.ID == update.FinishedSplitId })
		b.ChangedRoles[clustermap.RoleMetadata] = true
	}
	return nil
}

// startSplit adds a pending split of the namespaces first through last of parent, and a group for them on the voters of
// parent. It has no effect if that split is pending or published.
func (b *Builder) startSplit(parent int, first, last uint64) error {
	routes := b.GetRoutes()
	isRequested := func(split routing.Split) bool {
		return split.Parent == parent && split.First == first && split.Last == last
	}
	pending, isPending := b.FindPendingSplit(parent)
	switch {
	case b.GetClusterVersion() < clustermap.SplitsClusterVersion:
		return rpc.Errorf(rpc.FailedPrecondition, "a split needs cluster version %d; run `tessera cluster finalize`", clustermap.SplitsClusterVersion)
	case isPending && isRequested(pending) || slices.ContainsFunc(routes.Splits, isRequested):
		return nil
	case isPending:
		return rpc.Errorf(rpc.AlreadyExists, "group %d is part of another split", parent+1)
	case routes.CountChildren(parent) >= routing.MaxChildCount:
		return rpc.Errorf(rpc.FailedPrecondition, "group %d has split %d times, which is the limit", parent+1, routing.MaxChildCount)
	}
	if slices.ContainsFunc(b.PendingSplits, func(other routing.Split) bool { return other.ID == b.Version }) {
		return rpc.Errorf(rpc.Unavailable, "map version %d has started a split already", b.Version)
	}
	// No group is reused: a forced recovery could return it to the namespaces of its earlier split.
	split := routing.Split{ID: b.Version, Parent: parent, Child: b.ShardCount(), First: first, Last: last}
	if _, err := routes.WithSplit(split); err != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "cannot split group %d: %v", parent+1, err)
	}
	// A new group elects no leader until each of its initial voters has answered. Routers do not repeat
	// rpc.Overloaded, so the message reaches the caller, with a status that permits a retry.
	for _, nodeID := range b.Groups[parent+1].Voters {
		if !b.IsUp(nodeID) {
			return rpc.Errorf(rpc.Overloaded, "cannot split group %d while its voter %q is down; start that node, or remove it", parent+1, nodeID)
		}
	}
	b.placeChild(split, true)
	b.PendingSplits = append(slices.Clip(b.PendingSplits), split)
	return nil
}

// placeChild gives the child of split the placement of its parent. It adds the groups that the map lacks up to
// that child, which the voters of the parent create if isNew is set.
func (b *Builder) placeChild(split routing.Split, isNew bool) {
	b.BaseShardCount, b.Groups = b.GetRoutes().BaseCount, slices.Clone(b.Groups)
	parent := b.Groups[split.Parent+1]
	for b.ShardCount() <= split.Child {
		if b.Groups = append(b.Groups, placement.Group{Voters: parent.Voters}); isNew {
			b.Groups[len(b.Groups)-1].InitialVoters = parent.Voters
		}
	}
	child := &b.Groups[split.Child+1]
	child.Voters, child.PreferredLeader, child.IsPlacedByLoad = parent.Voters, parent.PreferredLeader, false
}

// addUnusedGroups adds groups until the map has minShardCount shards.
func (b *Builder) addUnusedGroups(minShardCount uint32) {
	if shardCount := min(int(minShardCount), routing.MaxShardCount); shardCount > b.ShardCount() {
		b.placeChild(routing.Split{Child: shardCount - 1}, false)
	}
}

// publishSplits routes splits that their parents have cut, and makes them pending. A restore or a forced recovery may have lost their records and their groups.
func (b *Builder) publishSplits(splits ...routing.Split) (err error) {
	routes := b.GetRoutes()
	for _, split := range splits {
		if routes, err = routes.WithSplit(split); err != nil {
			return rpc.Errorf(rpc.FailedPrecondition, "cannot publish the split of group %d: %v", split.Parent+1, err)
		}
	}
	for _, split := range routes.Splits[len(b.Splits):] {
		if split.Child >= b.ShardCount() {
			b.placeChild(split, false)
		}
		if !slices.Contains(b.PendingSplits, split) {
			b.PendingSplits = append(slices.Clip(b.PendingSplits), split)
		}
	}
	b.Splits = routes.Splits
	return nil
}

// isGroupPinned keeps the replicas of a split on the same nodes, unless one of those leaves.
func (b *Builder) isGroupPinned(groupID int) bool {
	_, isPending := b.FindPendingSplit(groupID - 1)
	return isPending
}

// checkPlacement refuses a placement of groupID that was planned for nodes that are no longer in service.
func (b *Builder) checkPlacement(groupID int, next *controlpb.Group) error {
	isUnavailable := func(nodeID string) bool { return !b.IsUp(nodeID) || b.Nodes[nodeID].IsDraining }
	if groupID >= len(b.Groups) || b.isGroupPinned(groupID) || len(next.GetVoters()) != len(b.Groups[groupID].Voters) || slices.ContainsFunc(next.GetVoters(), isUnavailable) {
		return rpc.Errorf(rpc.FailedPrecondition, "group %d is part of a split, or cannot have the voters %v", groupID, next.GetVoters())
	}
	return nil
}

// startSplitByLoad is startSplit whose child starts with its own voters.
func (b *Builder) startSplitByLoad(requested routing.Split, next *controlpb.Group) error {
	groupCount := len(b.Groups)
	err := b.checkPlacement(requested.Parent+1, next)
	if err == nil {
		err = b.startSplit(requested.Parent, requested.First, requested.Last)
	}
	if err == nil && len(b.Groups) > groupCount {
		b.Groups[groupCount] = placement.Group{Voters: next.Voters, InitialVoters: next.Voters, PreferredLeader: next.PreferredLeader}
		b.Groups = placement.MarkPlacedByLoad(b.Groups, true)
	}
	return err
}

func (b *Builder) moveGroup(move *controlpb.GroupMove) error {
	groupID, next := int(move.GetGroup()), move.GetNext()
	if err := b.checkPlacement(groupID, next); err != nil {
		return err
	}
	if !b.Groups[groupID].Equal(placement.Group{Voters: move.GetFormer().GetVoters(), PreferredLeader: move.GetFormer().GetPreferredLeader()}) {
		return rpc.Errorf(rpc.FailedPrecondition, "the placement of group %d has changed since the move was planned", groupID)
	}
	b.Groups = placement.MarkPlacedByLoad(b.Groups, true)
	b.Groups[groupID].Voters, b.Groups[groupID].PreferredLeader = next.Voters, next.PreferredLeader
	return nil
}
