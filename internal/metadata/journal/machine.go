// Package journal is the replicated state machine of a shard: namespaces with
// their trees, journals, members, locks and block references. It has no I/O,
// clock or goroutine of its own.
//
// Invariants:
//
//  1. A command takes effect completely or not at all, and every check that
//     decides between the two runs in Machine.Apply.
//  2. The entries of a namespace have the seqs 1 to Head.Seq, and its tree can be
//     read as of each of them.
//  3. A node exists if it is not deleted and its parent exists with the recorded
//     incarnation. Moving or deleting a directory therefore rewrites one node.
//  4. A block has a reference record in a namespace if an unerased revision or a
//     stored page of that namespace contains it.
//  5. A command that adds references carries pins of at least the GC fence.
//  6. A command that states a history ID takes effect only in that history.
//  7. A shard accepts no request for a namespace after the entry that cuts it off, and a child none before it is active.
package journal

import (
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fieldversion"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// FormatVersion is the highest version of the stored state and of Raft entries.
// Entries of an earlier version apply as they did in its release.
const FormatVersion = api.LatestClusterVersion

// maxTypicalFrameBytes bounds the feed memory that is reserved for each command.
const maxTypicalFrameBytes = 384

// Removal reports that a user has lost access to a namespace.
type Removal struct {
	Namespace api.NamespaceID
	User      string
	// RemainsViewer is set if the user has lost only write access.
	RemainsViewer bool
}

// Purge reports that the entry at Seq has replaced changes in earlier entries with tombstones.
type Purge struct {
	Namespace api.NamespaceID
	Seq       uint64
}

// Events holds what subscribers learn from one batch.
type Events struct {
	// Frames is a concatenation of wire.EntryFrame encodings.
	Frames   []byte
	Removals []Removal
	Purges   []Purge
}

// IsEmpty reports whether there are no events.
func (e *Events) IsEmpty() bool { return len(e.Frames) == 0 && len(e.Removals) == 0 }

// Machine applies commands to the state of one shard. It is not safe for
// concurrent use, and must be replaced if the state changes by other means.
type Machine struct {
	shard   *journalpb.ShardState
	history *journalpb.History
	checked checkedState
	cache   *cachedState
	buffer  writeBuffer
}

// NewMachine returns a machine for state, which is empty for a new shard.
func NewMachine(state kv.Reader) (*Machine, error) {
	shard := getShardState(&writeBuffer{Reader: state})
	if !isSupportedVersion(shard.FormatVersion) {
		return nil, fmt.Errorf("shard state has format version %d, this release supports 1 to %d", shard.FormatVersion, FormatVersion)
	}
	cache := newCachedState()
	history := getRecord[journalpb.History](&writeBuffer{Reader: &checkedReader{Reader: state, shard: shard}}, newKey(prefixHistory))
	return &Machine{shard: shard, history: history, cache: cache, buffer: writeBuffer{Reader: cache}}, state.Err()
}

func isSupportedVersion(version uint32) bool { return 1 <= version && version <= FormatVersion }

func getShardState(state *writeBuffer) *journalpb.ShardState {
	if shard := getRecord[journalpb.ShardState](state, newKey(prefixShardState)); shard != nil {
		return shard
	}
	// Only entries raise the version, so that replicas agree whenever they apply them.
	return &journalpb.ShardState{FormatVersion: 1}
}

// FeedPosition returns the number of batches that have produced events. It is equal on all replicas.
func (m *Machine) FeedPosition() uint64 { return m.shard.FeedPosition }

// GetFormatVersion returns the highest version of an applied entry.
func (m *Machine) GetFormatVersion() uint32 { return m.shard.FormatVersion }

// Age returns the number of accepted AdvanceAge commands.
func (m *Machine) Age() uint64 { return m.shard.Age }

// Apply executes an encoded journalpb.Batch and returns one result for each
// command. It panics on a batch of an unknown format version, because skipping the
// batch would make this replica diverge.
func (m *Machine) Apply(stored kv.ReadWriter, encodedBatch []byte) ([]*journalpb.Result, Events) {
	batch := decodeRecord[journalpb.Batch](encodedBatch)
	if !isSupportedVersion(batch.FormatVersion) {
		panic(fmt.Sprintf("batch has format version %d, this release supports 1 to %d", batch.FormatVersion, FormatVersion))
	}
	raisesVersion := batch.FormatVersion > m.shard.FormatVersion
	m.shard.FormatVersion = max(m.shard.FormatVersion, batch.FormatVersion)
	state := &m.checked
	state.Reader, state.Writer, state.shard, m.cache.ReadWriter = stored, stored, m.shard, state
	if m.NeedsMigrationStep() && (raisesVersion || len(batch.Commands) == 0) {
		m.runMigrationStep(stored)
	}
	if m.shard.HistoryCount == 0 {
		m.numberHistory(state)
	}
	// A journal entry is about as long as its command. The limit excludes the block lists of large commands.
	events := Events{Frames: make([]byte, 0, min(len(encodedBatch)*3/2, len(batch.Commands)*maxTypicalFrameBytes))}
	command, execution := &journalpb.Command{}, transaction{}
	results := make([]*journalpb.Result, len(batch.Commands))
	previousAge := m.shard.Age
	var budget batchBudget
	for index, encodedCommand := range batch.Commands {
		*command = journalpb.Command{}
		if err := command.UnmarshalVTUnsafe(encodedCommand); err != nil {
			results[index] = &journalpb.Result{Refusal: convertValidationError(err)}
			continue
		}
		if fieldversion.FindLaterEncodedField(command, encodedCommand, m.shard.FormatVersion) != "" {
			fieldversion.HideLaterFields(command, m.shard.FormatVersion) // A leader of an earlier release does not check the fields.
		}
		if reason := CheckHistory(m.getValidHistory(batch.FormatVersion), batch.RecoveryEpoch, command.HistoryId); reason != nil {
			results[index] = &journalpb.Result{Refusal: reason}
			continue
		}
		if history := command.GetSetHistory(); history != nil {
			m.setHistory(state, history)
			results[index] = &journalpb.Result{}
			continue
		}
		if reason := checkCommandOwnership(m.shard.SplitStatus, command, batch.TimeUnixNano); reason != nil {
			results[index] = &journalpb.Result{Refusal: reason}
			continue
		}
		if command.GetSplit() != nil {
			results[index] = m.executeSplitCommand(command, batch.TimeUnixNano)
			continue
		}
		if batch.FormatVersion > 1 && budget.isExhausted(command.Namespace) {
			results[index] = &journalpb.Result{Refusal: &refusal{Code: string(CodeDeferred)}}
			continue
		}
		m.buffer.lookupCount, m.buffer.sizeCost = 0, 0
		if needsCoverage(command) {
			m.buffer.Reader = hideMovedKeys(m.cache, m.shard.SplitStatus)
		}
		execution = newTransaction(m.shard, &m.buffer, &events, command, batch.TimeUnixNano)
		execution.isVersion1 = batch.FormatVersion == 1
		results[index] = execution.executeCommand()
		budget.addCost(command.Namespace, execution.getApplyCost())
		m.logChangedKeys(command.Namespace)
		m.buffer.flushWrites(m.cache)
		m.buffer.Reader = m.cache
		// The result of an accepted commit holds only integers. Other results may alias the arena.
		if command.GetCommit() != nil && results[index].Refusal == nil {
			m.buffer.reuseArena()
		} else {
			m.buffer.retainArena()
		}
	}
	expireIdempotencyRecords(state, previousAge, m.shard.Age)
	if !events.IsEmpty() {
		m.shard.FeedPosition++
	}
	state.Set(newKey(prefixShardState), encodeRecord(m.shard))
	state.Reader, state.Writer = nil, nil
	return results, events
}

// EncodeBatch returns the Raft entry of formatVersion for encodedCommands at the leader's time and recovery epoch.
func EncodeBatch(formatVersion uint32, timeUnixNano int64, recoveryEpoch uint64, encodedCommands [][]byte) []byte {
	return encodeRecord(&journalpb.Batch{FormatVersion: formatVersion, TimeUnixNano: timeUnixNano, RecoveryEpoch: recoveryEpoch, Commands: encodedCommands})
}
