package clustermap

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"time"
	"unique"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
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
			node := DecodeNode(record)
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

// ComputeDelta returns the records of m that differ from those of base, or nil if there are none.
func (m *Map) ComputeDelta(base *Map) *controlpb.MapDelta {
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

// InternString returns a copy of text that does not reference the RPC buffer it was decoded from.
func InternString(text string) string { return unique.Make(text).Value() }

func (m *Map) encodeCluster(changedAt uint64) *controlpb.Cluster {
	cluster := &controlpb.Cluster{
		ChangedAt: changedAt, HistoryId: m.HistoryID, GcEpoch: m.GCEpoch, GcEpochUnixMs: m.GCEpochTime.UnixMilli(),
		UploadTokenKey: m.Secret, ExpectedStorageNodes: uint32(m.ExpectedStorageNodes),
		PartitionCount: uint32(m.PartitionCount), RecoveryEpoch: m.RecoveryEpoch, Losses: m.Losses.encode(),
		PartitionsPerCopyset: uint32(m.PartitionsPerCopyset), PinExpiryCount: m.PinExpiryCount,
		Lineage: m.Lineage, AncestorLineages: m.AncestorLineages, GroupEpochs: m.GroupEpochs, HistoryUnixMs: m.HistoryUnixMs,
		FinalizedVersion: m.FinalizedVersion, TargetVersion: m.TargetVersion,
	}
	for _, key := range slices.Sorted(maps.Keys(m.Settings)) {
		cluster.Settings = append(cluster.Settings, &controlpb.Setting{Key: key, Value: m.Settings[key]})
	}
	for _, digest := range slices.Sorted(maps.Keys(m.RetainedGrants)) {
		cluster.RetainedGrants = append(cluster.RetainedGrants, &controlpb.RetainedGrant{Digest: digest, RetentionId: m.RetainedGrants[digest]})
	}
	for _, group := range m.Groups {
		cluster.Groups = append(cluster.Groups, EncodeGroup(group))
	}
	m.encodeSplits(cluster)
	return cluster
}

func (m *Map) decodeCluster(cluster *controlpb.Cluster) {
	m.HistoryID, m.Secret = InternString(cluster.HistoryId), bytes.Clone(cluster.UploadTokenKey)
	m.RecoveryEpoch, m.Losses = cluster.RecoveryEpoch, decodeLosses(cluster.Losses)
	m.FinalizedVersion, m.TargetVersion = cluster.FinalizedVersion, cluster.TargetVersion
	m.AncestorLineages = slices.Clone(cluster.AncestorLineages)
	m.Lineage, m.GroupEpochs, m.HistoryUnixMs = cluster.Lineage, slices.Clone(cluster.GroupEpochs), cluster.HistoryUnixMs
	m.GCEpoch, m.GCEpochTime = cluster.GcEpoch, time.UnixMilli(cluster.GcEpochUnixMs)
	m.ExpectedStorageNodes, m.PartitionCount = int(cluster.ExpectedStorageNodes), int(cluster.PartitionCount)
	m.PartitionsPerCopyset, m.PinExpiryCount = int(cluster.PartitionsPerCopyset), cluster.PinExpiryCount
	m.Settings = make(map[string]string, len(cluster.Settings))
	for _, setting := range cluster.Settings {
		m.Settings[InternString(setting.Key)] = InternString(setting.Value)
	}
	if m.RetainedGrants = nil; len(cluster.RetainedGrants) > 0 {
		m.RetainedGrants = make(map[uint64]uint64, len(cluster.RetainedGrants))
	}
	for _, retained := range cluster.RetainedGrants {
		m.RetainedGrants[retained.Digest] = retained.RetentionId
	}
	m.GCSuspended, _ = strconv.ParseBool(m.Settings[GCSuspended.Key]) // An absent value is false.
	m.decodeSplits(cluster)
	m.Groups = make([]Group, len(cluster.Groups))
	for index, group := range cluster.Groups {
		m.Groups[index].PreferredLeader, m.Groups[index].IsPlacedByLoad = InternString(group.PreferredLeader), group.IsPlacedByLoad
		for _, nodeID := range group.InitialVoters {
			m.Groups[index].InitialVoters = append(m.Groups[index].InitialVoters, InternString(nodeID))
		}
		for _, nodeID := range group.Voters {
			m.Groups[index].Voters = append(m.Groups[index].Voters, InternString(nodeID))
		}
	}
}

// EncodeGroup returns the wire form of group.
func EncodeGroup(group Group) *controlpb.Group {
	return &controlpb.Group{Voters: group.Voters, PreferredLeader: group.PreferredLeader, InitialVoters: group.InitialVoters, IsPlacedByLoad: group.IsPlacedByLoad}
}

func encodeNode(node *Node, changedAt uint64) *controlpb.Node {
	return &controlpb.Node{
		ChangedAt: changedAt, Id: node.ID, Role: node.Role, Address: node.Address, Url: node.URL, Domain: node.Domain, Site: node.Site, Host: node.Host,
		Weight: node.Weight, Incarnation: node.Incarnation, State: uint32(node.State),
		IsDraining: node.IsDraining, IsFull: node.IsFull, IsOverdue: node.IsOverdue, Fault: node.Fault,
		DiskId: node.DiskID, DiskGeneration: node.DiskGeneration, DiskBytes: node.DiskBytes, IsUnannounced: node.IsUnannounced,
		UnavailableMs: node.UnavailableFor.Milliseconds(), ReplaceableMs: node.ReplaceableFor.Milliseconds(),
	}
}

// DecodeNode converts record. The result does not reference its RPC buffer.
func DecodeNode(record *controlpb.Node) *Node {
	return &Node{
		Node: placement.Node{
			ID: InternString(record.Id), Domain: InternString(record.Domain), Site: InternString(record.Site), Host: InternString(record.Host),
			Weight: record.Weight, State: placement.NodeState(record.State),
			IsDraining: record.IsDraining, IsFull: record.IsFull, IsOverdue: record.IsOverdue,
		},
		Role: InternString(record.Role), Address: InternString(record.Address), URL: record.Url, Incarnation: record.Incarnation,
		DiskID: record.DiskId, DiskGeneration: record.DiskGeneration, DiskBytes: record.DiskBytes, Fault: InternString(record.Fault),
		UnavailableFor: time.Duration(record.UnavailableMs) * time.Millisecond,
		ReplaceableFor: time.Duration(record.ReplaceableMs) * time.Millisecond,
		IsUnannounced:  record.IsUnannounced,
	}
}

func encodePartition(partition *placement.Partition, changedAt uint64) *controlpb.Partition {
	return &controlpb.Partition{
		ChangedAt: changedAt, Id: uint32(partition.ID), Version: partition.Version, StampEpoch: partition.StampEpoch,
		Members: partition.Members, Standbys: partition.Standbys, FormerMembers: partition.FormerMembers,
		Unmerged: partition.Unmerged, Reconciled: partition.Reconciled, Complete: partition.Complete, Lost: partition.Lost, Relabeled: partition.Relabeled,
		MoveSource: partition.Move.Source, MoveTarget: partition.Move.Target, IsMoveCopied: partition.Move.IsCopied, Replaced: partition.Replaced,
		IsPartlyChecked: partition.IsPartlyChecked, Intake: partition.Intake, IntakeOnlyCount: uint32(partition.IntakeOnlyCount),
	}
}

// decodePartition converts record, sharing the ID strings of m.Nodes.
func (m *Map) decodePartition(record *controlpb.Partition) *placement.Partition {
	resolveIDs := func(nodeIDs []string) []string {
		resolved := slices.Clone(nodeIDs)
		for index, nodeID := range nodeIDs {
			if nodeID != "" {
				resolved[index] = m.Nodes[nodeID].ID
			}
		}
		return resolved
	}
	var move placement.Move
	if record.MoveTarget != "" {
		move = placement.Move{Source: m.Nodes[record.MoveSource].ID, Target: m.Nodes[record.MoveTarget].ID, IsCopied: record.IsMoveCopied}
	}
	return &placement.Partition{
		ID: placement.PartitionID(record.Id), Version: record.Version, StampEpoch: record.StampEpoch, Move: move,
		Members: resolveIDs(record.Members), Standbys: resolveIDs(record.Standbys),
		FormerMembers: resolveIDs(record.FormerMembers), Unmerged: resolveIDs(record.Unmerged), Relabeled: resolveIDs(record.Relabeled),
		Reconciled: resolveIDs(record.Reconciled), Complete: resolveIDs(record.Complete), Lost: resolveIDs(record.Lost),
		Replaced: resolveIDs(record.Replaced), IsPartlyChecked: record.IsPartlyChecked,
		Intake: resolveIDs(record.Intake), IntakeOnlyCount: min(int(record.IntakeOnlyCount), len(record.Standbys)),
	}
}
