// Package statemachine is the replicated state machine of the control group. It stores the cluster map,
// the jobs and the receipts of requests, and passes account commands to package accounts.
//
// It has no I/O, clock or goroutine: its state depends only on the applied entries. A map delta takes effect
// atomically, and only if its base version is current. A published State never changes.
package statemachine

import (
	"fmt"
	"maps"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/fieldversion"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// FormatVersion is the highest version of the control group's Raft entries.
const FormatVersion = api.LatestClusterVersion

// Keys of the control group's state. Numbers in keys and counters are big-endian uint64.
// Package accounts declares further keys.
const (
	keyMapVersion   = "mv" // counter
	keyCluster      = "mc" // Cluster
	prefixNode      = "mn" // node ID: Node
	prefixPartition = "mp" // partition ID: Partition
	prefixRequest   = "rq" // request ID of a successful command: Receipt

	// Added in version 2.
	prefixDeltaFragment = "mf" // index: DeltaFragment
)

// State is the immutable in-memory part of a replica's state.
type State struct {
	*clustermap.Map
	// The stored records of Map, from which a delta against any version is selected without a log.
	clusterRecord    *controlpb.Cluster
	nodeRecords      map[string]*controlpb.Node
	partitionRecords []*controlpb.Partition
	deltas           *deltaCache

	// AccountVersion and JobVersion increase with each change of the accounts and of the jobs.
	AccountVersion uint64
	JobVersion     uint64
}

func (s *State) withMapDelta(delta *controlpb.MapDelta) *State {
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

// selectMapDelta returns the records that changed after BaseVersion, or nil if there are none.
func (s *State) selectMapDelta(baseVersion uint64) *controlpb.MapDelta {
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

// Machine implements multiraft.StateMachine and multiraft.Observer for the control group.
type Machine struct {
	state   *State
	publish func(*State)
}

// Load returns the state machine over stored. It passes publish the loaded state, and later that of each Publish.
func Load(stored kv.Reader, publish func(*State)) (*Machine, error) {
	state := &State{Map: &clustermap.Map{}, AccountVersion: accounts.ReadVersion(stored), JobVersion: records.ReadCounter(stored, keyJobVersion)}
	if version := records.ReadCounter(stored, keyMapVersion); version > 0 {
		whole := &controlpb.MapDelta{
			Version:    version,
			Cluster:    records.Read[controlpb.Cluster](stored, keyCluster),
			Nodes:      records.Scan[controlpb.Node](stored, prefixNode, prefixNode, records.NoLimit),
			Partitions: records.Scan[controlpb.Partition](stored, prefixPartition, prefixPartition, records.NoLimit),
		}
		if stored.Err() == nil {
			state = state.withMapDelta(whole)
		}
	}
	if err := stored.Err(); err != nil {
		return nil, fmt.Errorf("load the control group's state: %w", err)
	}
	publish(state)
	return &Machine{state: state, publish: publish}, nil
}

// Publish makes the applied state visible to the service.
func (m *Machine) Publish(uint64) { m.publish(m.state) }

// Close does nothing: the last published state stays readable as a possibly stale copy.
func (m *Machine) Close() {}

// Apply executes a controlpb.Command. The result is a *controlpb.Receipt or an error.
func (m *Machine) Apply(batch kv.ReadWriter, _ uint64, encoded []byte) any {
	var command controlpb.Command
	if err := command.UnmarshalVT(encoded); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "decode the command: %v", err)
	}
	if command.FormatVersion > FormatVersion { // Skipping the unknown fields would make this replica diverge.
		panic(fmt.Sprintf("command has format version %d, this release supports %d", command.FormatVersion, FormatVersion))
	}
	// A leader may have stamped the command before it applied the finalization.
	command.FormatVersion = max(command.FormatVersion, m.state.clusterRecord.GetFinalizedVersion())
	fieldversion.HideLaterFields(&command, command.FormatVersion)
	if original := records.Read[controlpb.Receipt](batch, prefixRequest+command.RequestId); original != nil {
		return original
	}
	if command.StartJob != nil || command.UpdateJob != nil {
		return m.applyJobChange(batch, &command)
	}
	if command.MapDelta != nil {
		if err := m.applyMapDelta(batch, command.MapDelta); err != nil {
			return err
		}
	}
	if command.DeltaFragment != nil {
		if err := m.applyDeltaFragment(batch, command.DeltaFragment); err != nil {
			return err
		}
	}
	accountBatch := &kv.UndoBatch{ReadWriter: batch}
	accountVersion, err := accounts.ApplyCommand(accountBatch, m.state.AccountVersion, &command)
	if err != nil && command.FormatVersion >= 3 {
		accountBatch.UndoWrites()
		return err
	}
	if accountVersion != m.state.AccountVersion {
		next := *m.state
		next.AccountVersion = accountVersion
		m.state = &next
	}
	if err != nil {
		return err
	}
	if floor := command.AuditEvent.GetSeq(); floor > 0 && m.state.clusterRecord.GetFinalizedVersion() >= 5 {
		accounts.SkipAuditSeqs(batch, floor)
	}
	accounts.ApplyAuditEvents(batch, &command)
	receipt := &controlpb.Receipt{UnixMs: command.UnixMs, RequestDigest: command.RequestDigest, Salt: command.Salt}
	if reservation := command.ReserveNamespace; reservation != nil {
		receipt.NamespaceIdOffset = accounts.ReadNamespaceIDOffset(batch, reservation.Namespace)
	}
	if link := command.CreateShareLink; link != nil && command.FormatVersion >= 3 {
		receipt.ShareLink = &controlpb.ShareLink{FileId: link.FileId, Path: link.Path, LifetimeMs: link.LifetimeMs}
	}
	if command.RequestId != "" {
		records.Write(batch, prefixRequest+command.RequestId, receipt)
	}
	if command.FormatVersion >= 2 {
		accounts.DeleteExpiredKeys(batch, &command)
		if command.RequestId != "" {
			accounts.ScheduleDeletion(batch, prefixRequest+command.RequestId, command.UnixMs)
		}
	}
	return receipt
}

func (m *Machine) applyMapDelta(batch kv.Writer, delta *controlpb.MapDelta) error {
	if delta.BaseVersion == 0 && m.state.Version != 0 {
		return control.ErrAlreadyInitialized
	}
	if delta.BaseVersion != m.state.Version {
		return rpc.Errorf(rpc.Unavailable, "the change was planned for map version %d, but the version is %d",
			delta.BaseVersion, m.state.Version)
	}
	records.WriteCounter(batch, keyMapVersion, delta.Version)
	if delta.Cluster != nil {
		records.Write(batch, keyCluster, delta.Cluster)
	}
	for _, record := range delta.Nodes {
		records.Write(batch, prefixNode+record.Id, record)
	}
	for _, record := range delta.Partitions {
		records.Write(batch, records.FormatNumberKey(prefixPartition, uint64(record.Id)), record)
	}
	m.state = m.state.withMapDelta(delta)
	return nil
}
