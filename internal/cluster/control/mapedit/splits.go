package mapedit

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// StartSplit adds a pending split of the namespaces first through last of parent, and a group for them on the voters of
// parent. It has no effect if that split is pending or published.
func (b *Builder) StartSplit(parent int, first, last uint64) error {
	routes := b.GetRoutes()
	isRequested := func(split routing.Split) bool {
		return split.Parent == parent && split.First == first && split.Last == last
	}
	pending, isPending := b.FindPendingSplit(parent)
	switch {
	case b.GetClusterVersion() < clustermap.SplitsClusterVersion:
		return rpc.Errorf(rpc.FailedPrecondition, "a split needs cluster version %d; run `tessera cluster finalize`", clustermap.SplitsClusterVersion)
	case isPending && isRequested(pending.Split) || slices.ContainsFunc(routes.Splits, isRequested):
		return nil
	case isPending:
		return rpc.Errorf(rpc.AlreadyExists, "group %d is part of another split", parent+1)
	}
	split := routing.Split{Parent: parent, Child: b.findUnusedShard(), First: first, Last: last}
	if _, err := routes.WithSplit(split); err != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "cannot split group %d: %v", parent+1, err)
	}
	b.placeChild(split)
	b.PendingSplits = append(slices.Clip(b.PendingSplits), clustermap.PendingSplit{Split: split, AttemptID: b.Version})
	return nil
}

// findUnusedShard prefers the group of an abandoned split to a new one.
func (b *Builder) findUnusedShard() int {
	routes := b.GetRoutes()
	for shard := routes.BaseCount; ; shard++ {
		if _, isPending := b.FindPendingSplit(shard); !isPending && !routes.IsRouted(shard) {
			return shard
		}
	}
}

// placeChild gives the child of split the placement of its parent, and adds the groups that the map lacks up to it.
func (b *Builder) placeChild(split routing.Split) {
	b.BaseShardCount, b.Groups = b.GetRoutes().BaseCount, slices.Clone(b.Groups)
	for b.ShardCount() <= split.Child {
		b.Groups = append(b.Groups, b.Groups[split.Parent+1])
	}
	b.Groups[split.Child+1] = b.Groups[split.Parent+1]
}

// publishSplit routes a split that its parent has committed in historyID. A forced recovery may have lost its pending record and its group.
func (b *Builder) publishSplit(historyID string, split routing.Split) error {
	if historyID != b.HistoryID {
		return rpc.Errorf(rpc.FailedPrecondition, "the split belongs to history %q, and the current history is %q", historyID, b.HistoryID)
	}
	routes, err := b.GetRoutes().WithSplit(split)
	if err != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "cannot publish the split of group %d: %v", split.Parent+1, err)
	}
	if split.Child >= b.ShardCount() {
		b.placeChild(split)
	}
	b.Splits = routes.Splits
	return nil
}

// finishSplits ends the pending splits that isFinished selects, after which the voters of their groups may move.
func (b *Builder) finishSplits(isFinished func(clustermap.PendingSplit) bool) {
	b.PendingSplits = slices.DeleteFunc(slices.Clone(b.PendingSplits), isFinished)
	b.ChangedRoles[clustermap.RoleMetadata] = true
}

// isGroupPinned keeps the replicas of a split on the same nodes, unless one of those leaves.
func (b *Builder) isGroupPinned(groupID int) bool {
	_, isPending := b.FindPendingSplit(groupID - 1)
	return isPending
}
