package resharding

import (
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// ShardReport is what the leader of a shard reports during a forced recovery.
type ShardReport struct {
	Status *journalpb.SplitStatus
	// NamespaceIDs has one namespace that the shard owns, or none. The record of a child does not name its parent.
	NamespaceIDs []uint64
}

// Adoption finds the splits that a forced recovery would otherwise undo, although their children have survived.
type Adoption struct {
	// Routes are those of the recovered control group.
	Routes routing.Table
	// Reports has the shards with a leader, by index.
	Reports map[int]ShardReport
	// RecoveryVersions has a key for each shard that had lost its quorum. Its survivors have taken
	// part in no earlier forced recovery that followed the history of this map version.
	RecoveryVersions map[int]uint64
}

// ListSplits returns the splits of the active children that Routes lacks, each after that of its parent.
// It omits a child that an earlier recovery may have given up, because its parent has served the range since.
func (a Adoption) ListSplits() (splits []routing.Split) {
	routes := a.Routes
	for _, child := range slices.Sorted(maps.Keys(a.Reports)) {
		origin := a.Reports[child].Status.GetOrigin()
		namespace, hasNamespace := a.findNamespace(child)
		if routes.IsRouted(child) || !origin.GetIsActive() || !hasNamespace {
			continue
		}
		record := origin.Record
		split := routing.Split{ID: record.SplitId, Parent: routes.FindShard(namespace), Child: child, First: record.FirstId, Last: record.LastId}
		recoveryVersion, isStopped := a.RecoveryVersions[split.Parent]
		isLosingCut := isStopped && recoveryVersion>>clustermap.HistoryNumberShift <= origin.Attempt>>clustermap.HistoryNumberShift
		if a.Reports[split.Parent].Status.IsCut(split.ID) || isLosingCut {
			routes, splits = routes.WithSplits([]routing.Split{split}), append(splits, split)
		}
	}
	return splits
}

// findNamespace returns a namespace of shard or of a descendant.
func (a Adoption) findNamespace(shard int) (namespace uint64, isFound bool) {
	report := a.Reports[shard]
	if len(report.NamespaceIDs) > 0 {
		return report.NamespaceIDs[0], true
	}
	for _, child := range report.Status.GetChildren() {
		if namespace, isFound = a.findNamespace(int(child.Shard)); isFound {
			break
		}
	}
	return namespace, isFound
}
