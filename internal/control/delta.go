package control

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"time"
	"unique"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/placement"
)

// WithDelta returns m with the records of delta. m must be at delta.BaseVersion or later in the
// same history, unless delta is a whole map.
func (m *Map) WithDelta(delta *controlpb.MapDelta) *Map {
	next := *m
	if delta.BaseVersion == 0 {
		next = Map{}
	}
	next.Version = delta.Version
	if delta.Cluster != nil {
		next.decodeCluster(delta.Cluster)
	}
	if len(delta.Nodes) > 0 {
		nodes := make(map[string]*Node, len(next.Nodes))
		maps.Copy(nodes, next.Nodes)
		for _, record := range delta.Nodes {
			node := decodeNode(record)
			nodes[node.ID] = node
		}
		next.Nodes = nodes
	}
	if len(delta.Partitions) > 0 {
		table := make(placement.Table, next.PartitionCount)
		copy(table, next.Table)
		for _, record := range delta.Partitions {
			table[record.Id] = next.decodePartition(record)
		}
		next.Table = table
	}
	return &next
}

// computeDelta returns the records of m that differ from those of base, or nil if there are none.
func (m *Map) computeDelta(base *Map) *controlpb.MapDelta {
	delta := &controlpb.MapDelta{BaseVersion: base.Version, Version: m.Version}
	if cluster := m.encodeCluster(m.Version); !proto.Equal(cluster, base.encodeCluster(m.Version)) {
		delta.Cluster = cluster
	}
	for nodeID, node := range m.Nodes {
		if node != base.Nodes[nodeID] {
			delta.Nodes = append(delta.Nodes, encodeNode(node, m.Version))
		}
	}
	for index, partition := range m.Table {
		if index >= len(base.Table) || partition != base.Table[index] {
			delta.Partitions = append(delta.Partitions, encodePartition(partition, m.Version))
		}
	}
	if delta.Cluster == nil && len(delta.Nodes) == 0 && len(delta.Partitions) == 0 {
		return nil
	}
	return delta
}

// internString returns a copy of text that does not reference the RPC buffer it was decoded from.
func internString(text string) string { return unique.Make(text).Value() }

func (m *Map) encodeCluster(changedAt uint64) *controlpb.Cluster {
	cluster := &controlpb.Cluster{
		ChangedAt: changedAt, HistoryId: m.HistoryID, GcEpoch: m.GCEpoch, GcEpochUnixMs: m.GCEpochTime.UnixMilli(),
		UploadTokenKey: m.UploadTokenKey, ExpectedStorageNodes: uint32(m.ExpectedStorageNodes),
		PartitionCount: uint32(m.PartitionCount), RecoveryEpoch: m.RecoveryEpoch,
	}
	for _, key := range slices.Sorted(maps.Keys(m.Settings)) {
		cluster.Settings = append(cluster.Settings, &controlpb.Setting{Key: key, Value: m.Settings[key]})
	}
	for _, group := range m.Groups {
		cluster.Groups = append(cluster.Groups, &controlpb.Group{Voters: group.Voters, PreferredLeader: group.PreferredLeader})
	}
	return cluster
}

func (m *Map) decodeCluster(cluster *controlpb.Cluster) {
	m.HistoryID, m.UploadTokenKey = internString(cluster.HistoryId), bytes.Clone(cluster.UploadTokenKey)
	m.RecoveryEpoch = cluster.RecoveryEpoch
	m.GCEpoch, m.GCEpochTime = cluster.GcEpoch, time.UnixMilli(cluster.GcEpochUnixMs)
	m.ExpectedStorageNodes, m.PartitionCount = int(cluster.ExpectedStorageNodes), int(cluster.PartitionCount)
	m.Settings = make(map[string]string, len(cluster.Settings))
	for _, setting := range cluster.Settings {
		m.Settings[internString(setting.Key)] = internString(setting.Value)
	}
	m.GCSuspended, _ = strconv.ParseBool(m.Settings[GCSuspended.Key]) // An absent value is false.
	m.Groups = make([]Group, len(cluster.Groups))
	for index, group := range cluster.Groups {
		m.Groups[index].PreferredLeader = internString(group.PreferredLeader)
		for _, nodeID := range group.Voters {
			m.Groups[index].Voters = append(m.Groups[index].Voters, internString(nodeID))
		}
	}
}

func encodeNode(node *Node, changedAt uint64) *controlpb.Node {
	return &controlpb.Node{
		ChangedAt: changedAt, Id: node.ID, Role: node.Role, Address: node.Address, Domain: node.Domain, Host: node.Host,
		Weight: node.Weight, Incarnation: node.Incarnation, State: uint32(node.State),
		IsDraining: node.IsDraining, IsFull: node.IsFull,
	}
}

func decodeNode(record *controlpb.Node) *Node {
	return &Node{
		Node: placement.Node{
			ID: internString(record.Id), Domain: internString(record.Domain), Host: internString(record.Host),
			Weight: record.Weight, State: placement.NodeState(record.State),
			IsDraining: record.IsDraining, IsFull: record.IsFull,
		},
		Role: internString(record.Role), Address: internString(record.Address), Incarnation: record.Incarnation,
	}
}

func encodePartition(partition *placement.Partition, changedAt uint64) *controlpb.Partition {
	return &controlpb.Partition{
		ChangedAt: changedAt, Id: uint32(partition.ID), Version: partition.Version, StampEpoch: partition.StampEpoch,
		Members: partition.Members, Standbys: partition.Standbys, FormerMembers: partition.FormerMembers,
		Unmerged: partition.Unmerged, Reconciled: partition.Reconciled, Complete: partition.Complete,
	}
}

// decodePartition converts record, sharing the ID strings of m.Nodes.
func (m *Map) decodePartition(record *controlpb.Partition) *placement.Partition {
	resolveIDs := func(nodeIDs []string) []string {
		resolved := slices.Clone(nodeIDs)
		for index, nodeID := range nodeIDs {
			resolved[index] = m.Nodes[nodeID].ID
		}
		return resolved
	}
	return &placement.Partition{
		ID: placement.PartitionID(record.Id), Version: record.Version, StampEpoch: record.StampEpoch,
		Members: resolveIDs(record.Members), Standbys: resolveIDs(record.Standbys),
		FormerMembers: resolveIDs(record.FormerMembers), Unmerged: resolveIDs(record.Unmerged),
		Reconciled: resolveIDs(record.Reconciled), Complete: resolveIDs(record.Complete),
	}
}
