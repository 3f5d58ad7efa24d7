package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// entryID identifies a log entry and, by Raft's log matching, all before it.
type entryID struct{ term, index uint64 }

// isAfter is Raft's "more up to date" order.
func (id entryID) isAfter(other entryID) bool {
	return id.term > other.term || id.term == other.term && id.index > other.index
}

type membershipChange struct {
	index      uint64
	membership *replicapb.Membership
}

// replicaLog is a replica's hard state and entries, including those whose write
// is still in progress. Whatever depends on their durability goes through
// replica.runWhenDurable.
type replicaLog struct {
	replicaID          uint64
	term, vote, commit uint64
	base               entryID
	// entries follow base. Slices of it are shared, so no element is overwritten.
	entries []*raftpb.Entry
	changes []membershipChange
	// flushedIndex is at least base.index. The entries through it are durably applied, and archived.
	flushedIndex uint64
	incarnations incarnationVector
}

func replayRecords(records []*replicapb.LogRecord) map[group.ID]*replicaLog {
	logs := make(map[group.ID]*replicaLog)
	for _, record := range records {
		id := group.ID(record.Group)
		if record.BaseIndex != 0 {
			logs[id] = &replicaLog{replicaID: record.ReplicaId, base: entryID{record.BaseTerm, record.BaseIndex}}
		}
		log := logs[id]
		log.term, log.vote, log.commit = record.Term, record.Vote, record.Commit
		log.appendEntries(decodeEntries(record.Entries))
		if len(record.Incarnations) > 0 {
			log.incarnations = record.Incarnations
		}
	}
	return logs
}

// ListUnappliedCommands returns the commands in records that follow each of states. Some may be uncommitted.
func ListUnappliedCommands(states map[group.ID]*replicapb.AppliedState, records []*replicapb.LogRecord) map[group.ID][][]byte {
	commands := make(map[group.ID][][]byte)
	for id, log := range replayRecords(records) {
		applied := states[id]
		if applied == nil || log.replicaID != applied.ReplicaId || !log.contains(entryID{applied.Term, applied.Index}) {
			continue
		}
		for _, entry := range log.getEntriesAfter(applied.Index) {
			if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 1 && entry.Data[0] == replicapb.KindCommand {
				commands[id] = append(commands[id], entry.Data[1:])
			}
		}
	}
	return commands
}

func (l *replicaLog) getLastIndex() uint64 { return l.base.index + uint64(len(l.entries)) }

func (l *replicaLog) getLastID() entryID { return l.getID(l.getLastIndex()) }

// getID returns term zero for an index outside the log.
func (l *replicaLog) getID(index uint64) entryID {
	switch {
	case index == l.base.index:
		return l.base
	case index < l.base.index || index > l.getLastIndex():
		return entryID{index: index}
	default:
		return entryID{l.entries[index-l.base.index-1].GetTerm(), index}
	}
}

func (l *replicaLog) contains(id entryID) bool { return l.getID(id.index) == id }

func (l *replicaLog) getEntriesAfter(index uint64) []*raftpb.Entry {
	return slices.Clip(l.entries[index-l.base.index:])
}

// appendEntries replaces the log from the first index of entries on.
func (l *replicaLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].GetIndex()
	if first <= l.base.index || first > l.getLastIndex()+1 {
		panic(fmt.Sprintf("entry %d does not connect to log (%d, %d]", first, l.base.index, l.getLastIndex()))
	}
	if first <= l.getLastIndex() {
		l.entries = slices.Clip(l.entries[:first-l.base.index-1])
		l.changes = slices.DeleteFunc(l.changes, func(change membershipChange) bool { return change.index >= first })
	}
	l.entries = append(l.entries, entries...)
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			_, membership := mustDecodeMembershipChange(entry)
			l.changes = append(l.changes, membershipChange{entry.GetIndex(), membership})
		}
	}
}

// truncateThrough discards the entries up to index, which must be applied.
func (l *replicaLog) truncateThrough(index uint64) {
	if index > l.base.index {
		l.base, l.entries = l.getID(index), slices.Clone(l.getEntriesAfter(index))
		l.changes = slices.DeleteFunc(l.changes, func(change membershipChange) bool { return change.index <= index })
	}
}

// exceedsSize reports whether the entries in (after, through] take more than maxBytes.
func (l *replicaLog) exceedsSize(after, through uint64, maxBytes int) bool {
	for _, entry := range l.getEntriesAfter(after)[:through-after] {
		if maxBytes -= getEntrySize(entry.Data); maxBytes < 0 {
			return true
		}
	}
	return false
}

// hasChangeBetween reports whether a membership change is in (after, through].
func (l *replicaLog) hasChangeBetween(after, through uint64) bool {
	return slices.ContainsFunc(l.changes, func(change membershipChange) bool {
		return after < change.index && change.index <= through
	})
}

func mustDecodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, *replicapb.Membership) {
	change, membership, err := replicapb.DecodeMembershipChange(entry.GetData())
	if err != nil {
		panic(fmt.Sprintf("entry %d: %v", entry.GetIndex(), err))
	}
	return change, membership
}

func getEntrySize(data []byte) int { return len(data) + entryOverheadBytes }

// limitEntries returns the longest prefix within maxBytes, and at least one entry.
func limitEntries(entries []*raftpb.Entry, maxBytes uint64) []*raftpb.Entry {
	var size uint64
	for count, entry := range entries {
		if size += uint64(getEntrySize(entry.Data)); size > maxBytes && count > 0 {
			return entries[:count:count]
		}
	}
	return slices.Clip(entries)
}

// raftStorage presents a replicaLog as a raft.Storage.
type raftStorage struct {
	log     *replicaLog
	initial *replicapb.Membership
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	configuration := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range s.initial.Members {
		if member.IsVoter {
			configuration.Voters = append(configuration.Voters, member.ReplicaId)
		} else {
			configuration.Learners = append(configuration.Learners, member.ReplicaId)
		}
	}
	return &raftpb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)}, configuration, nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.base.index {
		return nil, raft.ErrCompacted
	}
	return limitEntries(s.log.getEntriesAfter(low - 1)[:high-low], maxBytes), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.index:
		return 0, raft.ErrCompacted
	case index > s.log.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return s.log.getID(index).term, nil
	}
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLastIndex(), nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.index + 1, nil }

// Snapshot names only the start of the memory log. The follower fetches what precedes it.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.log.base.index), Term: new(s.log.base.term)}}, nil
}
