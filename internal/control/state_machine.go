package control

import (
	"encoding/binary"
	"fmt"
	"maps"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
	"github.com/tessera-drive/tessera/internal/rpc"
)

// formatVersion is the version of the control group's Raft entries.
const formatVersion = 1

// Keys of the control group's state. Numbers in keys and counters are big-endian uint64.
const (
	keyMapVersion      = "mv" // counter
	keyCluster         = "mc" // Cluster
	prefixNode         = "mn" // node ID: Node
	prefixPartition    = "mp" // partition ID: Partition
	keyAccountVersion  = "av" // counter
	prefixUser         = "au" // name: User
	prefixDevice       = "ad" // device ID: Device
	prefixChange       = "ac" // changed_at: AccountChange
	prefixDeviceCount  = "an" // user name: number of devices that are neither revoked nor browser sessions
	prefixActiveAdmin  = "aa" // name of an enabled administrator with a device: empty
	prefixSessionCount = "as" // user name: number of browser sessions that are not revoked
	prefixInvitation   = "ai" // user name: Invitation
	prefixShareLink    = "sl" // namespace ID and link ID: ShareLink
	keyAuditSeq        = "lv" // counter
	prefixAuditEvent   = "le" // seq: AuditEvent
	prefixAuditID      = "li" // ID of an event: its seq
	prefixRequest      = "rq" // request ID of a successful command: Receipt
)

// appliedState is the immutable in-memory part of a replica's state.
type appliedState struct {
	*Map
	// The stored records of Map, from which a delta against any version is selected without a log.
	clusterRecord    *controlpb.Cluster
	nodeRecords      map[string]*controlpb.Node
	partitionRecords []*controlpb.Partition
	deltas           *deltaCache

	accountVersion uint64
}

func (s *appliedState) withMapDelta(delta *controlpb.MapDelta) *appliedState {
	next := *s
	next.Map, next.deltas = s.WithDelta(delta), newDeltaCache()
	if delta.Cluster != nil {
		next.clusterRecord = delta.Cluster
	}
	if len(delta.Nodes) > 0 {
		next.nodeRecords = make(map[string]*controlpb.Node, len(next.Nodes))
		maps.Copy(next.nodeRecords, s.nodeRecords)
		for _, record := range delta.Nodes {
			next.nodeRecords[record.Id] = record
		}
	}
	if len(delta.Partitions) > 0 {
		next.partitionRecords = make([]*controlpb.Partition, len(next.Table))
		copy(next.partitionRecords, s.partitionRecords)
		for _, record := range delta.Partitions {
			next.partitionRecords[record.Id] = record
		}
	}
	return &next
}

// selectMapDelta returns the records that changed after baseVersion, or nil if there are none.
func (s *appliedState) selectMapDelta(baseVersion uint64) *controlpb.MapDelta {
	if s.Version <= baseVersion {
		return nil
	}
	delta := &controlpb.MapDelta{BaseVersion: baseVersion, Version: s.Version}
	if s.clusterRecord.ChangedAt > baseVersion {
		delta.Cluster = s.clusterRecord
	}
	for _, record := range s.nodeRecords {
		if record.ChangedAt > baseVersion {
			delta.Nodes = append(delta.Nodes, record)
		}
	}
	for _, record := range s.partitionRecords {
		if record.ChangedAt > baseVersion {
			delta.Partitions = append(delta.Partitions, record)
		}
	}
	return delta
}

// stateMachine implements multiraft.StateMachine and multiraft.Observer for the control group.
type stateMachine struct {
	state   *appliedState
	publish func(*appliedState)
}

func loadStateMachine(stored kv.Reader, publish func(*appliedState)) (*stateMachine, error) {
	state := &appliedState{Map: &Map{}, accountVersion: readCounter(stored, keyAccountVersion)}
	if version := readCounter(stored, keyMapVersion); version > 0 {
		whole := &controlpb.MapDelta{
			Version:    version,
			Cluster:    readRecord[controlpb.Cluster](stored, keyCluster),
			Nodes:      scanRecords[controlpb.Node](stored, prefixNode, prefixNode, noLimit),
			Partitions: scanRecords[controlpb.Partition](stored, prefixPartition, prefixPartition, noLimit),
		}
		if stored.Err() == nil {
			state = state.withMapDelta(whole)
		}
	}
	if err := stored.Err(); err != nil {
		return nil, fmt.Errorf("load the control group's state: %w", err)
	}
	publish(state)
	return &stateMachine{state: state, publish: publish}, nil
}

// Publish makes the applied state visible to the service.
func (m *stateMachine) Publish(uint64) { m.publish(m.state) }

// Close does nothing: the last published state stays readable as a possibly stale copy.
func (m *stateMachine) Close() {}

// Apply executes a controlpb.Command. The result is a *controlpb.Receipt or an error.
func (m *stateMachine) Apply(batch kv.ReadWriter, _ uint64, encoded []byte) any {
	var command controlpb.Command
	if err := command.UnmarshalVT(encoded); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "decode the command: %v", err)
	}
	if command.FormatVersion > formatVersion { // Skipping the unknown fields would make this replica diverge.
		panic(fmt.Sprintf("command has format version %d, this release supports %d", command.FormatVersion, formatVersion))
	}
	if original := readRecord[controlpb.Receipt](batch, prefixRequest+command.RequestId); original != nil {
		return original
	}
	if command.MapDelta != nil {
		if err := m.applyMapDelta(batch, command.MapDelta); err != nil {
			return err
		}
	}
	accounts := accountWriter{batch: batch, version: m.state.accountVersion}
	err := accounts.applyCommand(&command)
	if accounts.version != m.state.accountVersion {
		next := *m.state
		next.accountVersion = accounts.version
		m.state = &next
	}
	if err != nil {
		return err
	}
	applyAuditEvents(batch, &command)
	receipt := &controlpb.Receipt{UnixMs: command.UnixMs, RequestDigest: command.RequestDigest}
	if command.RequestId != "" {
		writeRecord(batch, prefixRequest+command.RequestId, receipt)
	}
	return receipt
}

func (m *stateMachine) applyMapDelta(batch kv.Writer, delta *controlpb.MapDelta) error {
	if delta.BaseVersion == 0 && m.state.Version != 0 {
		return ErrAlreadyInitialized
	}
	if delta.BaseVersion != m.state.Version {
		return rpc.Errorf(rpc.Unavailable, "the change was planned for map version %d, but the version is %d",
			delta.BaseVersion, m.state.Version)
	}
	writeCounter(batch, keyMapVersion, delta.Version)
	if delta.Cluster != nil {
		writeRecord(batch, keyCluster, delta.Cluster)
	}
	for _, record := range delta.Nodes {
		writeRecord(batch, prefixNode+record.Id, record)
	}
	for _, record := range delta.Partitions {
		writeRecord(batch, formatNumberKey(prefixPartition, uint64(record.Id)), record)
	}
	m.state = m.state.withMapDelta(delta)
	return nil
}

func formatNumberKey(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}
