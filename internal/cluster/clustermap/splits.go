package clustermap

import (
	"cmp"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

// SplitsClusterVersion is the first cluster version in which shards split.
const SplitsClusterVersion = 4

// GetRoutes returns the routes of the published splits.
func (m *Map) GetRoutes() routing.Table {
	return routing.Table{BaseCount: cmp.Or(m.BaseShardCount, m.ShardCount()), Splits: m.Splits}
}

// FindPendingSplit returns the pending split whose parent or child is shard.
func (m *Map) FindPendingSplit(shard int) (pending routing.Split, isFound bool) {
	index := slices.IndexFunc(m.PendingSplits, func(pending routing.Split) bool { return pending.Parent == shard || pending.Child == shard })
	if index < 0 {
		return routing.Split{}, false
	}
	return m.PendingSplits[index], true
}

// EncodeSplit returns the wire form of split.
func EncodeSplit(split routing.Split) *controlpb.Split {
	return &controlpb.Split{Id: split.ID, Parent: uint32(split.Parent), Child: uint32(split.Child), First: split.First, Last: split.Last}
}

// DecodeSplit inverts EncodeSplit.
func DecodeSplit(record *controlpb.Split) routing.Split {
	return routing.Split{ID: record.GetId(), Parent: int(record.GetParent()), Child: int(record.GetChild()), First: record.GetFirst(), Last: record.GetLast()}
}

func (m *Map) encodeSplits(cluster *controlpb.Cluster) {
	cluster.BaseShardCount = uint32(m.BaseShardCount)
	for _, split := range m.Splits {
		cluster.Splits = append(cluster.Splits, EncodeSplit(split))
	}
	for _, pending := range m.PendingSplits {
		cluster.PendingSplits = append(cluster.PendingSplits, EncodeSplit(pending))
	}
}

func (m *Map) decodeSplits(cluster *controlpb.Cluster) {
	m.BaseShardCount, m.Splits, m.PendingSplits = int(cluster.BaseShardCount), nil, nil
	for _, record := range cluster.Splits {
		m.Splits = append(m.Splits, DecodeSplit(record))
	}
	for _, record := range cluster.PendingSplits {
		m.PendingSplits = append(m.PendingSplits, DecodeSplit(record))
	}
}
