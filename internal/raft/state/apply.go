package state

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// CommittedEntry is an entry to apply and the callback of its local proposer, if any.
type CommittedEntry struct {
	*raftpb.Entry
	Done func(result any, err error)
}

// maxBatchWriteBytes ends a batch after the current entry. An entry can write thousands of times
// its own size, so the size of a task's entries does not bound its memory.
const maxBatchWriteBytes = 8 << 20

// Task is one change to a group's state: either Entries or Replacement. A failure may leave a prefix of Entries applied.
type Task struct {
	Group   group.ID
	Entries []CommittedEntry
	// ObservedTerm is the replica's term when it learned that Entries are committed.
	ObservedTerm uint64
	// ForcedMembership, if set, durably makes the replica its only member, in
	// the same batch as the last of Entries.
	ForcedMembership *replicapb.Membership
	// ForcedCommands are applied atomically with ForcedMembership, and their results are discarded.
	// They need no entries, because every other replica of the new epoch starts from a snapshot.
	ForcedCommands [][]byte

	// Replacement durably replaces the whole state by a received snapshot, by
	// an empty state (Keyspace zero) or by a tombstone (ReplicaId zero).
	Replacement *replicapb.AppliedState
}

// FailProposals reports ErrOutcomeUnknown to the proposers of a task that did not complete.
func (t *Task) FailProposals() {
	for _, entry := range t.Entries {
		if entry.Done != nil {
			entry.Done(nil, group.ErrOutcomeUnknown)
		}
	}
}

// RunTask executes task and calls its proposers. After an error the Store must be closed.
func (s *Store) RunTask(task *Task) error {
	if task.Replacement != nil {
		return s.replaceState(task.Group, proto.CloneOf(task.Replacement))
	}
	local := s.getReplica(task.Group)
	for remainder := *task; ; {
		results, err := s.commitEntries(local, &remainder)
		if err != nil {
			remainder.FailProposals()
			return fmt.Errorf("apply entries of group %d: %w", task.Group, err)
		}
		if observer, ok := local.machine.(group.Observer); ok {
			observer.Publish(local.applied.Index)
		}
		for index, result := range results {
			if done := remainder.Entries[index].Done; done != nil {
				done(result, nil)
			}
		}
		if remainder.Entries = remainder.Entries[len(results):]; len(remainder.Entries) == 0 {
			return nil
		}
	}
}

// commitEntries applies a prefix of task.Entries in one batch, and returns one result for each entry of the prefix.
func (s *Store) commitEntries(local *replica, task *Task) (results []any, err error) {
	batch := s.engine.NewBatch()
	defer batch.Close()
	defer RecoverFromStorageError(batch, &err)
	data := newKeyspaceBatch(batch, local.applied.Keyspace)
	results = make([]any, len(task.Entries))
	for index, entry := range task.Entries {
		if data.writtenBytes >= maxBatchWriteBytes {
			results = results[:index]
			break
		}
		if results[index], err = local.applyEntry(data, entry.Entry); err != nil {
			return nil, err
		}
	}
	local.applied.ObservedTerm = max(local.applied.ObservedTerm, task.ObservedTerm)
	commit := Batch.Commit
	if forced := task.ForcedMembership; forced != nil && len(results) == len(task.Entries) {
		for _, command := range task.ForcedCommands {
			local.machine.Apply(data, local.applied.Index, command)
		}
		if err := data.Err(); err != nil {
			return nil, err
		}
		local.applied.Membership, local.applied.ReplicaId = forced, forced.Members[0].ReplicaId
		commit = s.commitDurably
	}
	if err := writeAppliedState(batch, task.Group, local.applied); err != nil {
		return nil, err
	}
	return results, commit(batch)
}

func (r *replica) applyEntry(batch kv.ReadWriter, entry *raftpb.Entry) (result any, err error) {
	if entry.GetIndex() != r.applied.Index+1 {
		panic(fmt.Sprintf("entry %d does not follow applied index %d", entry.GetIndex(), r.applied.Index))
	}
	r.applied.Index, r.applied.Term = entry.GetIndex(), entry.GetTerm()
	switch data := entry.GetData(); {
	case entry.GetType() == raftpb.EntryConfChange:
		_, r.applied.Membership, err = replicapb.DecodeMembershipChange(data)
		return nil, err
	case len(data) == 0:
		return nil, nil
	case data[0] == replicapb.KindHashCheck:
		keys, err := replicapb.DecodeHashCheck(data)
		r.applied.HashCursor = keys.Upper
		return nil, err
	case data[0] == replicapb.KindCommand:
		return r.machine.Apply(batch, entry.GetIndex(), data[1:]), batch.Err()
	default:
		return nil, fmt.Errorf("entry %d has unknown kind %d", entry.GetIndex(), data[0])
	}
}

// RecoverFromStorageError, when deferred, stores the sticky error of reader in
// *err. A failed read looks like a missing key, which a state machine may treat
// as a broken invariant, so it also stops a panic that follows such an error.
func RecoverFromStorageError(reader kv.Reader, err *error) {
	if storageError := reader.Err(); storageError != nil {
		*err = storageError
		if value := recover(); value != nil {
			*err = errors.Join(storageError, fmt.Errorf("state machine: %v", value))
		}
	}
}

func (s *Store) replaceState(id group.ID, applied *replicapb.AppliedState) error {
	batch := s.engine.NewBatch()
	defer batch.Close()
	if previous := s.getReplica(id).applied.GetKeyspace(); previous != systemKeyspace {
		deleteKeyspace(batch, previous)
	}
	if applied.Keyspace == systemKeyspace {
		applied.Keyspace = s.lastKeyspace.Add(1)
	}
	if err := writeAppliedState(batch, id, applied); err != nil {
		return err
	}
	if err := s.commitDurably(batch); err != nil {
		return fmt.Errorf("replace the state of group %d: %w", id, err)
	}
	return s.replaceMachine(id, applied)
}
