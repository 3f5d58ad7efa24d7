package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

type queuedTask struct {
	state.Task
	// done is set for a task that replaces the replica's state or identity.
	done func()
	// queueTick is when the first of Entries was queued, and size is their total size.
	queueTick, size int
	// isUrgent is set if Entries holds anything but commands that another node proposed.
	isUrgent bool
}

// taskQueue runs one group's state changes in order. Entries that commit while
// a task runs are merged into the next one.
type taskQueue struct {
	queue     []*queuedTask
	isRunning bool
	// isFull makes a follower whose state machine lags drop further entries.
	isFull bool
	// lastIndex is the index of the last entry queued since the state was adopted.
	lastIndex uint64
}

func (t *queuedTask) endsWithHashCheck() bool {
	last := t.Entries[len(t.Entries)-1]
	return last.GetType() == raftpb.EntryNormal && len(last.Data) > 0 && last.Data[0] == replicapb.KindHashCheck
}

func (t *queuedTask) addEntry(entry state.CommittedEntry) {
	isCommand := entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == replicapb.KindCommand
	t.Entries, t.size = append(t.Entries, entry), t.size+getEntrySize(entry.Data)
	t.isUrgent = t.isUrgent || !isCommand || entry.Done != nil
}

func (r *replica) queueTask(task *queuedTask) {
	task.Group, task.queueTick = r.group, r.node.tick
	r.tasks.queue = append(r.tasks.queue, task)
	r.markDirty()
}

func (r *replica) queueCommittedEntries(entries []*raftpb.Entry) {
	var task *queuedTask
	if count := len(r.tasks.queue); count > 0 {
		task = r.tasks.queue[count-1]
	}
	for _, entry := range entries {
		if task == nil || task.endsWithHashCheck() {
			task = &queuedTask{Task: state.Task{Entries: make([]state.CommittedEntry, 0, len(entries))}}
			r.queueTask(task)
		}
		task.addEntry(state.CommittedEntry{Entry: entry, Done: r.takeProposalCallback(entry)})
		task.ObservedTerm, r.tasks.lastIndex = r.log.term, entry.GetIndex()
	}
}

// canDeferTask reports whether no request waits for task, which is the first in the queue.
func (r *replica) canDeferTask(task *queuedTask) bool {
	return r.election.leader != raft.None && !r.isLeader() && r.reads.count == 0 &&
		len(r.tasks.queue) == 1 && task.done == nil && !task.isUrgent && task.size < maxDeferredBytes
}

// startNextTask lets a follower collect entries until the next tick, because a
// large batch runs with warm CPU caches (journal/metadata-cpu.md). During that tick
// the deferred tasks run one at a time, which leaves the other threads to the leaders.
func (r *replica) startNextTask() {
	if r.tasks.isRunning || len(r.tasks.queue) == 0 {
		return
	}
	task := r.tasks.queue[0]
	if r.canDeferTask(task) {
		if age := r.node.tick - task.queueTick; age == 0 || age == 1 && r.node.runningDeferredTask != nil {
			return
		}
		r.node.runningDeferredTask = task
	}
	r.tasks.queue[0], r.tasks.queue, r.tasks.isRunning = nil, r.tasks.queue[1:], true
	r.node.Effects.RunTask(&task.Task, func() {
		r.tasks.isRunning = false
		r.markDirty()
		if r.node.runningDeferredTask == task {
			r.node.finishDeferredTask()
		}
		switch {
		case task.done != nil:
			task.done()
		case r.isDraining || r.recovery != nil && !r.isReplacingState:
			r.recordAppliedEntries(task, func(_ *raftpb.ConfChange, membership *replicapb.Membership) { r.setMembership(membership) })
			if !r.isDraining && r.isRemovedBy(r.membership) {
				r.leaveGroup(r.membership, r.log.term)
			}
		case r.raft != nil: // otherwise a later task replaces the state
			r.completeApply(task)
		}
	})
}

func (n *Node) finishDeferredTask() {
	n.runningDeferredTask = nil
	for _, local := range n.replicas {
		if len(local.tasks.queue) > 0 && local.tasks.queue[0].queueTick != n.tick {
			local.markDirty()
		}
	}
}

func (r *replica) recordAppliedEntries(task *queuedTask, applyChange func(*raftpb.ConfChange, *replicapb.Membership)) {
	for _, entry := range task.Entries {
		r.applied = entryID{entry.GetTerm(), entry.GetIndex()}
		if entry.GetType() == raftpb.EntryConfChange {
			applyChange(mustDecodeMembershipChange(entry.Entry))
		}
	}
}

func (r *replica) completeApply(task *queuedTask) {
	r.recordAppliedEntries(task, r.applyMembershipChange)
	// Tasks merge and split Raft's requests, so its prepared responses do not fit.
	response := &raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread)}
	response.Entries = make([]*raftpb.Entry, len(task.Entries))
	for index, entry := range task.Entries {
		response.Entries[index] = entry.Entry
	}
	r.step(response)
	r.releaseReads()
	if r.isRemovedBy(r.membership) {
		r.leaveGroup(r.membership, r.log.term)
	} else if task.endsWithHashCheck() {
		r.startHashCheck(task.Entries[len(task.Entries)-1].Data)
	}
}

// replaceState stops Raft, durably installs applied and then calls resume.
func (r *replica) replaceState(applied *replicapb.AppliedState, resume func()) {
	r.stopRaft()
	r.queueTransition(state.Task{Replacement: applied}, applied, resume)
}

// queueTransition suspends the replica until task has produced the state applied.
func (r *replica) queueTransition(task state.Task, applied *replicapb.AppliedState, resume func()) {
	r.isReplacingState = true
	r.queueTask(&queuedTask{Task: task, done: func() {
		r.isReplacingState = false
		if r.adoptState(applied); r.log != nil {
			r.persistWholeLog()
		}
		resume()
	}})
}

// drainTasks suspends a replica without Raft until its queued entries are applied.
// It then calls resume, unless they removed the replica from the group.
func (r *replica) drainTasks(resume func()) {
	r.recovery, r.isDraining, r.isReplacingState = nil, true, true
	r.queueTask(&queuedTask{done: func() {
		r.isDraining, r.isReplacingState = false, false
		r.hashCheck = hashCheck{startTick: r.node.tick, alarm: r.hashCheck.alarm}
		if r.isRemovedBy(r.membership) {
			r.leaveGroup(r.membership, r.log.term)
		} else {
			resume()
		}
	}})
}
