package clustermap

import (
	"cmp"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

// SplitsClusterVersion is the first cluster version in which shards split.
const SplitsClusterVersion = 4

// PendingSplit is a split that the leader of its parent has to perform, or has not finished.
type PendingSplit struct {
	routing.Split
	// AttemptID is the version of the map that started the split, so it increases with each attempt.
	AttemptID uint64
}

// GetRoutes returns the routes of the published splits.
func (m *Map) GetRoutes() routing.Table {
	return routing.Table{BaseCount: cmp.Or(m.BaseShardCount, m.ShardCount()), Splits: m.Splits}
}

// FindPendingSplit returns the pending split whose parent or child is shard.
func (m *Map) FindPendingSplit(shard int) (pending PendingSplit, isFound bool) {
	index := slices.IndexFunc(m.PendingSplits, func(pending PendingSplit) bool { return pending.Parent == shard || pending.Child == shard })
	if index < 0 {
		return PendingSplit{}, false
	}
	return m.PendingSplits[index], true
}

// EncodeSplit returns the wire form of split.
func EncodeSplit(split routing.Split) *controlpb.Split {
	return &controlpb.Split{Parent: uint32(split.Parent), Child: uint32(split.Child), First: split.First, Last: split.Last}
}

// DecodeSplit inverts EncodeSplit.
func DecodeSplit(record *controlpb.Split) routing.Split {
	return routing.Split{Parent: int(record.GetParent()), Child: int(record.GetChild()), First: record.GetFirst(), Last: record.GetLast()}
}

func (m *Map) encodeSplits(cluster *controlpb.Cluster) {
	cluster.BaseShardCount = uint32(m.BaseShardCount)
	for _, split := range m.Splits {
		cluster.Splits = append(cluster.Splits, EncodeSplit(split))
	}
	for _, pending := range m.PendingSplits {
		record := EncodeSplit(pending.Split)
		record.AttemptId = pending.AttemptID
		cluster.PendingSplits = append(cluster.PendingSplits, record)
	}
}

func (m *Map) decodeSplits(cluster *controlpb.Cluster) {
	m.BaseShardCount, m.Splits, m.PendingSplits = int(cluster.BaseShardCount), nil, nil
	for _, record := range cluster.Splits {
		m.Splits = append(m.Splits, DecodeSplit(record))
	}
	for _, record := range cluster.PendingSplits {
		m.PendingSplits = append(m.PendingSplits, PendingSplit{DecodeSplit(record), record.AttemptId})
	}
}
